#include "server/frontend/request.h"

#include <fmt/format.h>

#include "kv/reply_credit.h"
#include "server/frontend/connection.h"
#include "server/frontend/frontend.h"

namespace hivegraph::server {
namespace {

// Bounds both the number of attempts of a read and the share of its work that is repeated.
constexpr size_t credit_growth_factor = 16;
constexpr size_t max_reused_argument_bytes = 256;
// With less time, starting a write would turn a certain refusal into an unknown outcome.
constexpr Duration min_write_timeout = 100ms;

static_assert(sizeof(Request) <= 4 * cache_line_size_bytes);

}  // namespace

void Request::start_command(Connection& connection, const CommandSpec* command,
                            MonotonicTime start_time, const CommandDeadlines& deadlines) {
  is_complete_ = is_retried_ = is_rejected_ = has_retained_arguments_ = false;
  connection_ = &connection;
  command_ = command;
  start_time_ = start_time;
  deadline_ = command != nullptr && command->is_write() ? deadlines.write.time_since_epoch()
                                                        : deadlines.read.time_since_epoch();
  reply_ = {};
  reservation_ = connection.get_admission().start_request(command);
  credit_bytes_ = 0;
  subject_ = {};

  connection.get_frontend().get_recorder().record_start();
  if (command == nullptr) trace_.restart(get_time());
}

void Request::start_trace(Duration socket_wait) {
  get_session().usage.last_command = command_;
  get_session().usage.last_command_time = start_time_;
  trace_.restart(start_time_ - socket_wait);
  trace_.add_wait({NodeId{}, trace::Timestamp(start_time_).get_us_since(trace_.get_end_time()),
                   trace::Stage::Socket});
}

void Request::record_reply(trace::ReplyBatch& batch, MonotonicTime now) {
  connection_->get_frontend().record_reply(*this, batch, now);
}

MonotonicTime Request::get_time() const {
  return connection_->get_frontend().get_reactor().get_time();
}

Services& Request::get_services() const { return connection_->get_frontend().get_services(); }

bool Request::is_draining() const {
  return connection_->get_frontend().get_drain_phase() != DrainPhase::None;
}

Session& Request::get_session() const { return connection_->get_session(); }

void Request::reserve_window(size_t size_bytes) {
  if (size_bytes <= reservation_.window_bytes) return;
  connection_->get_admission().resize_window(reservation_, size_bytes);
}

void Request::declare_lookups(size_t lookup_count) {
  const size_t weight = command_->is_write() ? AdmissionController::write_cost : 1;
  connection_->get_admission().set_cost(
      reservation_, lookup_count * weight / AdmissionController::lookups_per_cost);
}

bool Request::reserve_memory(size_t size_bytes) {
  if (connection_->get_admission().try_reserve_memory(reservation_, size_bytes)) [[likely]] {
    reserve_window(size_bytes);
    return true;
  }
  retain_arguments();
  set_awaited_bytes(size_bytes);
  return false;
}

void Request::set_awaited_bytes(size_t size_bytes) {
  awaited_bytes_ = size_bytes;
  connection_->get_admission().adjust_starved_count(size_bytes != 0 ? 1 : -1);
  connection_->schedule_flush();
}

// Credits are powers of two, so that the reads of a hot key can still be coalesced.
size_t Request::acquire_credit(size_t expected_bytes, size_t max_bytes) {
  retain_arguments();
  if (credit_bytes_ == 0) {
    max_credit_bytes_ = max_bytes;
    const auto likely_bytes = std::max<size_t>({expected_bytes, get_session().expected_credit_bytes,
                                                AdmissionController::min_memory_bytes});
    credit_bytes_ = std::min(std::bit_ceil(likely_bytes), max_bytes);
    AdmissionController& admission = connection_->get_admission();
    const size_t spare_bytes = admission.get_spare_bytes();
    if (!reserve_memory(credit_bytes_)) return 0;
    // Memory that would be idle saves a second attempt.
    const size_t generous_bytes =
        spare_bytes >= max_bytes ? max_bytes : std::bit_floor(spare_bytes);
    if (generous_bytes > std::max<size_t>(credit_bytes_, max_small_size_bytes) &&
        admission.try_reserve_memory(reservation_, generous_bytes)) {
      credit_bytes_ = generous_bytes;
    }
  }
  return credit_bytes_ == max_credit_bytes_ ? kv::unlimited_credit : credit_bytes_;
}

bool Request::consume_credit(size_t size_bytes) {
  uint32_t& expected_bytes = get_session().expected_credit_bytes;
  expected_bytes = std::max<size_t>(size_bytes, expected_bytes - (expected_bytes / 8));
  if (size_bytes <= credit_bytes_ || credit_bytes_ == max_credit_bytes_ ||
      connection_->get_admission().try_reserve_memory(reservation_, size_bytes)) {
    return true;
  }
  raise_credit(size_bytes);
  return false;
}

// The handler runs later even if memory is free, because the caller is a lower layer.
void Request::raise_credit(size_t size_bytes) {
  connection_->get_frontend().record_credit_retry();
  trace_.append_response(get_time());
  size_bytes = std::max<size_t>(size_bytes, get_session().expected_credit_bytes);
  credit_bytes_ = std::min<size_t>(std::bit_ceil(size_bytes), max_credit_bytes_);
  AdmissionController& admission = connection_->get_admission();
  admission.get_large_memory().adjust_usage(std::exchange(reservation_.large_bytes, 0), 0);
  admission.resize_window(reservation_, AdmissionController::min_window_bytes);
  set_awaited_bytes(credit_bytes_);
}

bool Request::acquire_claims(std::span<const Claim> claims) {
  if (has_claims() || connection_->get_conflicts().acquire_claims(*this, claims)) return true;
  retain_arguments();
  connection_->get_admission().adjust_dependent_count(1);
  return false;
}

void Request::release_claims() {
  connection_->get_frontend().release_claims(connection_->get_conflicts(), *this);
}

OvertakenWrites& Request::get_overtaken_writes() const {
  return connection_->get_conflicts().get_overtaken_writes();
}

SheddingState Request::get_shedding_state() const {
  return connection_->get_admission().get_shedder().get_state();
}

void Request::refuse_for_destination() {
  Frontend& frontend = connection_->get_frontend();
  frontend.get_budget().shedder.record_refusal(frontend.get_reactor().get_time());
  fail(ErrorKind::Overloaded, "the leader of a shard of this command is congested");
}

void Request::resume_with_claims() {
  connection_->get_admission().adjust_dependent_count(-1);
  get_session().usage.blocker.end_stage(trace_, trace::Stage::Ordering, get_time());
  run_handler();
}

Arguments Request::get_arguments() const {
  if (has_retained_arguments_) return retained_arguments_->views;
  return Arguments(connection_->get_frontend().get_parsed_command().arguments).subspan(1);
}

void Request::retain_arguments() {
  if (has_retained_arguments_) return;
  if (!retained_arguments_) retained_arguments_ = std::make_unique<RetainedArguments>();
  auto& [bytes, views] = *retained_arguments_;
  const Arguments arguments = get_arguments();
  size_t size_bytes = 0;
  for (const std::string_view argument : arguments) size_bytes += argument.size();
  bytes.resize(size_bytes);
  views.clear();
  views.reserve(arguments.size());
  char* output = bytes.data();
  for (const std::string_view argument : arguments) {
    views.emplace_back(output, argument.size());
    output = store_bytes(output, argument);
  }
  has_retained_arguments_ = true;
}

MonotonicTime Request::get_deadline() const {
  if (!command_->is_write()) return MonotonicTime(deadline_);
  return connection_->convert_uptime(rpc::Uptime(deadline_));
}

MonotonicTime Request::update_deadline() {
  if (!command_->is_write()) {
    deadline_ = connection_->extend_read_deadline(MonotonicTime(deadline_)).time_since_epoch();
  }
  return get_deadline();
}

void Request::run_handler() {
  Frontend& frontend = connection_->get_frontend();
  const MonotonicTime now = frontend.get_reactor().get_time();
  get_session().usage.blocker.end_stage(trace_, trace::Stage::Admission, now);
  if (command_->is_refusable() || command_->is_write()) {
    if (update_deadline() - now <= (command_->is_write() ? min_write_timeout : 0ns)) [[unlikely]] {
      return fail(ErrorKind::Unavailable, "the deadline passed before the command could start");
    }
    if (frontend.get_poll_monitor().has_long_pause_since(start_time_, now)) [[unlikely]] {
      return fail(ErrorKind::Unavailable, "the node was paused before the command could start");
    }
  }
  ArgumentReader reader(get_arguments());
  command_->handler(*this, reader);
  if (!reader.ok()) complete_with_status(reader.get_status());
}

// A request has usually left the processor's cache while it waited, so its misses are overlapped.
ReplyWriter Request::start_reply() {
  prefetch_fields();
  connection_->get_conflicts().prefetch_claims(*this);
  return {connection_->get_replies().start_reply(reply_, reservation_.large_bytes != 0),
          get_session().version};
}

void Request::complete_with_status(const absl::Status& status) {
  if (status.ok()) return complete([](ReplyWriter& writer) { writer.write_simple_string("OK"); });
  if (credit_bytes_ != 0 && kv::is_credit_error(status)) {
    return raise_credit(credit_growth_factor * credit_bytes_);
  }
  fail(get_error_kind(status), {status.message().data(), status.message().size()});
}

void Request::fail(ErrorKind kind, std::string_view message) {
  connection_->get_frontend().record_error(kind);
  is_rejected_ = is_rejection(kind);
  complete([&](ReplyWriter& writer) {
    writer.write_error(fmt::format("{} {}", error_prefixes[static_cast<size_t>(kind)], message));
  });
}

void Request::finish_reply() {
  is_complete_ = true;
  // A handler can find an invalid argument after it has started to wait.
  if (awaited_bytes_ != 0) set_awaited_bytes(0);
  if (has_retained_arguments_ &&
      std::max(retained_arguments_->bytes.capacity(),
               retained_arguments_->views.capacity() * sizeof(std::string_view)) >
          max_reused_argument_bytes) {
    retained_arguments_.reset();
  }
  connection_->finish_request(*this);
}

}  // namespace hivegraph::server
