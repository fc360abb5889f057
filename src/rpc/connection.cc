#include "rpc/connection.h"

namespace hivegraph::rpc {
namespace {

constexpr size_t min_input_capacity_bytes = 2 * kibibyte;

}  // namespace

Connection::Connection(std::unique_ptr<Stream> stream, std::shared_ptr<ConnectionCounters> counters,
                       Handlers handlers)
    : stream_(std::move(stream)), counters_(std::move(counters)), handlers_(std::move(handlers)) {
  input_.reserve(min_input_capacity_bytes);
  start_read();
}

bool Connection::write_frames(ByteBuffer& frames) {
  if (frames.empty() || !output_.empty()) return false;
  std::swap(frames, output_);
  counters_->sent_size_bytes.add_value(output_.size());
  stream_->write_all(output_.view(), [this](absl::Status status) {
    if (!status.ok()) return handlers_.on_failed(std::move(status));
    output_.clear();
    if (output_.capacity() > max_retained_capacity_bytes) output_ = {};
    handlers_.on_writable();
  });
  return true;
}

Duration Connection::get_round_trip_time(MonotonicTime now) {
  if (now >= round_trip_expiry_) {
    round_trip_expiry_ = now + 1s;
    round_trip_time_ = stream_->get_min_round_trip_time();
  }
  return round_trip_time_;
}

void Connection::start_read() {
  const std::span<char> unused(input_.data() + input_.size(), input_.capacity() - input_.size());
  stream_->read_some(unused, [this](absl::StatusOr<size_t> size_bytes) {
    absl::Status status = size_bytes.ok() ? consume_input(*size_bytes) : size_bytes.status();
    if (!status.ok()) return handlers_.on_failed(std::move(status));
    start_read();
  });
}

absl::Status Connection::consume_input(size_t received_size_bytes) {
  counters_->received_size_bytes.add_value(received_size_bytes);
  input_.resize(input_.size() + received_size_bytes);
  // Leaves room for twice this read, so that one read for each iteration drains the socket.
  const size_t preferred_capacity_bytes = std::clamp(
      std::bit_ceil(2 * input_.size()), min_input_capacity_bytes, max_retained_capacity_bytes);

  std::string_view remaining = input_.view();
  FrameParseResult result;
  while (true) {
    ASSIGN_OR_RETURN(result, parse_frame(remaining));
    if (!result.frame) break;
    counters_->remote_log_position.set_value(result.frame->stamp.log_position);
    RETURN_IF_ERROR(handlers_.on_frame(*result.frame));
    remaining.remove_prefix(result.size_bytes);
  }

  if (remaining.size() < input_.size()) {
    std::memmove(input_.data(), remaining.data(), remaining.size());
    input_.resize(remaining.size());
    if (input_.empty() && input_.capacity() > max_retained_capacity_bytes) input_ = {};
  }
  input_.reserve(std::max(result.size_bytes, preferred_capacity_bytes));
  return absl::OkStatus();
}

}  // namespace hivegraph::rpc
