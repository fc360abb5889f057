#include "bench/stores/resp_connection.h"

#include <charconv>
#include <cstring>
#include <utility>

namespace hivegraph::bench {
namespace {

constexpr Duration reconnect_interval = 100ms;
constexpr Duration silence_timeout = 500ms;
constexpr size_t initial_input_capacity = 4 * kibibyte;
// A driver that is behind its schedule must read in one iteration the replies to all that it sends.
constexpr size_t preferred_input_capacity = 512 * kibibyte;
constexpr size_t max_header_size = 24;
constexpr std::string_view line_end = "\r\n";

char* store_header(char* output, char marker, size_t length) {
  *output = marker;
  return store_bytes(std::to_chars(output + 1, output + max_header_size, length).ptr, line_end);
}

}  // namespace

RespConnection::RespConnection(Reactor& reactor, std::string address,
                               const client::ClientOptions& options, ReplyHandler on_reply)
    : reactor_(reactor),
      address_(std::move(address)),
      options_(options),
      on_reply_(std::move(on_reply)),
      input_(initial_input_capacity),
      timer_(reactor.create_timer([this] { handle_timer(); })) {
  timer_->schedule_after(0ms);
}

void RespConnection::queue_command(Operation* operation,
                                   std::span<const std::string_view> arguments) {
  size_t max_size = max_header_size;
  for (const std::string_view argument : arguments) max_size += argument.size() + max_header_size;
  char* output = store_header(queued_output_.extend(max_size), '*', arguments.size());
  for (const std::string_view argument : arguments) {
    output = store_header(output, '$', argument.size());
    output = store_bytes(store_bytes(output, argument), line_end);
  }
  queued_output_.resize(output - queued_output_.data());
  pending_.push_back(operation);
}

void RespConnection::flush_commands() {
  if (queued_output_.empty() || !sending_output_.empty()) return;
  std::swap(queued_output_, sending_output_);
  stream_->write_all(sending_output_.view(), [this](const absl::Status& status) {
    sending_output_.clear();
    status.ok() ? flush_commands() : close_stream();
  });
}

void RespConnection::handle_timer() {
  timer_->schedule_after(reconnect_interval);
  if (pending_.empty()) progress_time_ = reactor_.get_time();
  is_silent_ = reactor_.get_time() - progress_time_ > silence_timeout;
  const Duration timeout = is_open_ ? options_.reply_timeout : options_.connect_timeout;
  if (reactor_.get_time() - progress_time_ > timeout) close_stream();
  if (!stream_ && !is_connecting_) start_connect();
}

void RespConnection::start_connect() {
  is_connecting_ = true;
  reactor_.get_network().connect(
      address_, options_.connect_timeout, [this](absl::StatusOr<std::unique_ptr<Stream>> stream) {
        is_connecting_ = false;
        stream.ok() ? start_handshake(*std::move(stream)) : close_stream();
      });
}

// A paused server still accepts connections, so only its first reply opens one.
void RespConnection::start_handshake(std::unique_ptr<Stream> stream) {
  stream_ = std::move(stream);
  if (options_.user.empty()) {
    queue_command(nullptr, {"PING"});
  } else {
    queue_command(nullptr, {"AUTH", options_.user, options_.password});
  }
  flush_commands();
  start_read();
}

void RespConnection::start_read() {
  stream_->read_some(std::span(input_).subspan(input_size_),
                     [this](const absl::StatusOr<size_t>& size_bytes) {
                       size_bytes.ok() ? handle_input(*size_bytes) : close_stream();
                     });
}

void RespConnection::handle_input(size_t size_bytes) {
  progress_time_ = reactor_.get_time();
  is_silent_ = false;
  std::string_view input(input_.data(), input_size_ + size_bytes);
  const bool was_full = input.size() == input_.size();
  client::ParseResult result{};
  for (size_t reply_size = 0;
       (result = framer_.find_reply(input, reply_size)) == client::ParseResult::Complete;
       input.remove_prefix(reply_size)) {
    Operation* const operation = pending_.empty() ? nullptr : pending_.front();
    if (pending_.empty() || (!is_open_ && input.starts_with('-'))) return close_stream();
    pending_.pop_front();
    if (is_open_) on_reply_(operation, input.substr(0, reply_size));
    is_open_ = has_finished_first_attempt_ = true;
  }
  if (result == client::ParseResult::Malformed) return close_stream();
  std::memmove(input_.data(), input.data(), input.size());
  input_size_ = input.size();
  if (was_full && input_.size() < std::max(preferred_input_capacity, 2 * input_size_)) {
    input_.resize(2 * input_.size());
  }
  start_read();
}

void RespConnection::close_stream() {
  stream_.reset();
  queued_output_.clear();
  sending_output_.clear();
  input_size_ = 0;
  framer_ = {};
  has_finished_first_attempt_ = true;
  const std::deque<Operation*> pending = std::exchange(pending_, {});
  if (!std::exchange(is_open_, false)) return;
  for (Operation* operation : pending) {
    on_reply_(operation, "-DISCONNECTED the connection failed or timed out\r\n");
  }
}

}  // namespace hivegraph::bench
