#include "server/frontend/request.h"

#include <fmt/format.h>

#include "server/frontend/connection.h"
#include "server/frontend/frontend.h"

namespace hivegraph::server {
namespace {

// A reply up to this size, such as a page of the default limit, is never discarded.
constexpr size_t max_small_reply_size_bytes = 6 * kibibyte;
constexpr size_t min_variable_reply_size_bytes = 16 * kibibyte;

static_assert(sizeof(Request) == 2 * cache_line_size_bytes);

}  // namespace

Services& Request::get_services() const { return *frontend_.options_.services; }

Session& Request::get_session() const { return connection_->get_session(); }

void Request::reserve_window(size_t size_bytes) {
  has_variable_size_ = size_bytes == variable_size;
  connection_->reserve_window(
      *this, has_variable_size_ ? get_session().variable_reply_size_bytes : size_bytes);
}

bool Request::reserve_memory(size_t size_bytes) {
  if (connection_->reserve_memory(*this, size_bytes)) return true;
  fail(ErrorKind::Overloaded, fmt::format("no memory for a query of {} bytes", size_bytes));
  return false;
}

bool Request::acquire_claims(std::initializer_list<Claim> claims) {
  const uint64_t scope = get_session().id;
  if (has_claims() || frontend_.conflicts_.acquire_claims(*this, scope, claims)) return true;
  retain_arguments();
  return false;
}

Arguments Request::get_arguments() const {
  if (retained_arguments_) return retained_arguments_->views;
  return Arguments(frontend_.parsed_command_.arguments).subspan(1);
}

void Request::retain_arguments() {
  if (retained_arguments_) return;
  const Arguments arguments = get_arguments();
  retained_arguments_ = std::make_unique<RetainedArguments>();
  auto& [strings, views] = *retained_arguments_;
  strings = std::vector<std::string>(arguments.begin(), arguments.end());
  views.assign(strings.begin(), strings.end());
}

void Request::run_handler() {
  if (command_->is_refusable() && frontend_.reactor_.get_time() >= deadline_) [[unlikely]] {
    return fail(ErrorKind::Unavailable, "the deadline passed before the command could start");
  }
  ArgumentReader reader(get_arguments());
  command_->handler(*this, reader);
  if (!reader.ok()) complete_with_status(reader.get_status());
}

// A request has usually left the processor's cache while it waited, so its misses are overlapped.
ReplyWriter Request::start_reply() {
  prefetch_fields();
  frontend_.conflicts_.prefetch_claims(*this);
  return {connection_->get_replies().start_reply(reply_), get_session().version};
}

void Request::complete_with_status(const absl::Status& status) {
  if (status.ok()) return complete([](ReplyWriter& writer) { writer.write_simple_string("OK"); });
  fail(get_error_kind(status), {status.message().data(), status.message().size()});
}

void Request::fail(ErrorKind kind, std::string_view message) {
  complete([&](ReplyWriter& writer) { write_error(writer, kind, message); });
}

void Request::write_error(ReplyWriter& writer, ErrorKind kind, std::string_view message) {
  const auto index = static_cast<size_t>(kind);
  ++frontend_.statistics_.error_counts[index];
  writer.write_error(fmt::format("{} {}", error_prefixes[index], message));
}

void Request::finish_reply(ReplyWriter& writer) {
  const size_t size_bytes = writer.get_buffer().size() - reply_.offset;
  if (has_variable_size_) {
    size_t& estimate = get_session().variable_reply_size_bytes;
    estimate = std::max({size_bytes, estimate - (estimate / 8), min_variable_reply_size_bytes});
  }
  // Only reads have large replies, so discarding one hides no effect.
  if (size_bytes > max_small_reply_size_bytes && frontend_.is_memory_exhausted() &&
      command_->is_refusable()) [[unlikely]] {
    ByteBuffer earlier_replies;
    earlier_replies.append(writer.get_buffer().view().substr(0, reply_.offset));
    writer.get_buffer() = std::move(earlier_replies);
    write_error(writer, ErrorKind::Overloaded, "no memory for the reply");
  }
  connection_->get_replies().finish_reply(reply_);
  is_complete_ = true;
  frontend_.finish_request(*this);
  connection_->finish_request(*this);
}

void Request::reset() {
  retained_arguments_.reset();
  window_bytes_ = memory_bytes_ = following_refusal_count_ = 0;
  is_complete_ = is_retried_ = has_variable_size_ = has_vertex_ = false;
}

}  // namespace hivegraph::server
