#include "simulated_runtime/simulated_socket.h"

#include <algorithm>
#include <utility>

namespace hivegraph::simulation {
namespace {

constexpr size_t window_size_bytes = mebibyte;
constexpr DelayRange completion_delay{1us, 10us};
constexpr DelayRange retransmission_delay{20ms, 200ms};
constexpr Duration retransmission_timeout = 60s;
constexpr double short_read_probability = 0.05;

absl::Status make_reset_error() { return absl::UnavailableError("connection reset by peer"); }

}  // namespace

class SimulatedSocket::SocketStream final : public Stream {
 public:
  explicit SocketStream(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  ~SocketStream() override { socket_->close(); }

  void read_some(std::span<char> buffer, Callback<absl::StatusOr<size_t>> on_read) override {
    HIVEGRAPH_CHECK(!socket_->on_read_, "concurrent reads from {}", get_remote_address());
    HIVEGRAPH_CHECK(!buffer.empty(), "empty buffer in a read from {}", get_remote_address());
    socket_->read_buffer_ = buffer;
    socket_->on_read_ = std::move(on_read);
    socket_->schedule_completions();
  }

  void replace_read_buffer(std::span<char> buffer) override { socket_->read_buffer_ = buffer; }

  void write_all(std::string_view bytes, Callback<absl::Status> on_written) override {
    HIVEGRAPH_CHECK(!socket_->on_written_, "concurrent writes to {}", get_remote_address());
    socket_->on_written_ = std::move(on_written);
    if (!bytes.empty()) socket_->send_segment(bytes);
    socket_->schedule_completions();
  }

  Duration get_min_round_trip_time() const override { return 2 * socket_->link_.delay.min; }
  std::string get_remote_address() const override { return socket_->remote_address_; }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
};

SimulatedSocket::SimulatedSocket(Process& process, const Link& link, std::string remote_address)
    : scheduler_(process.machine.scheduler),
      process_(&process),
      link_(link),
      remote_address_(std::move(remote_address)) {}

void SimulatedSocket::connect_pair(const std::shared_ptr<SimulatedSocket>& first,
                                   const std::shared_ptr<SimulatedSocket>& second) {
  first->peer_ = second;
  second->peer_ = first;
}

std::unique_ptr<Stream> SimulatedSocket::create_stream() {
  return std::make_unique<SocketStream>(shared_from_this());
}

void SimulatedSocket::close() {
  if (link_.is_source_silent) {
    reset();
  } else {
    send_segment({});
  }
  process_ = nullptr;
  scheduler_.cancel_event(read_event_);
  scheduler_.cancel_event(write_event_);
  // A completion can own the stream, whose destructor calls this function again.
  const auto on_read = std::exchange(on_read_, nullptr);
  const auto on_written = std::exchange(on_written_, nullptr);
}

void SimulatedSocket::reset() {
  is_reset_ = true;
  outgoing_segments_.clear();
  schedule_completions();
}

void SimulatedSocket::send_segment(std::string_view bytes) {
  if (is_reset_ || process_ == nullptr) return;
  const Duration delay = scheduler_.draw_delay(link_.delay);
  if (outgoing_segments_.empty()) schedule_delivery(delay);
  outgoing_segments_.push_back({scheduler_.get_elapsed_time() + delay, std::string(bytes)});
  unconsumed_bytes_ += bytes.size();
}

void SimulatedSocket::schedule_delivery(Duration delay) {
  scheduler_.schedule_after(delay, [self = shared_from_this()] { self->deliver_segments(); });
}

void SimulatedSocket::deliver_segments() {
  if (is_reset_) return;
  const Duration now = scheduler_.get_elapsed_time();
  const auto peer = peer_.lock();
  const bool is_peer_closed = !peer || peer->process_ == nullptr;
  // The reset that a closed peer returns follows the segments that it has already sent.
  if (!link_.is_usable() || (is_peer_closed && peer && !peer->outgoing_segments_.empty())) {
    if (now - outgoing_segments_.front().arrival_time > retransmission_timeout) return reset();
    if (!link_.is_usable() || process_ != nullptr) {
      return schedule_delivery(scheduler_.draw_delay(retransmission_delay));
    }
  }
  if (is_peer_closed) return reset();

  while (!outgoing_segments_.empty() && outgoing_segments_.front().arrival_time <= now) {
    peer->received_bytes_ += outgoing_segments_.front().bytes;
    peer->has_received_end_ = outgoing_segments_.front().bytes.empty();
    outgoing_segments_.pop_front();
  }
  peer->schedule_completions();
  if (!outgoing_segments_.empty()) schedule_delivery(outgoing_segments_.front().arrival_time - now);
}

void SimulatedSocket::schedule_completions() {
  if (process_ == nullptr) return;
  if (can_complete_read() && !scheduler_.is_pending(read_event_)) {
    read_event_ = process_->schedule_after(scheduler_.draw_delay(completion_delay),
                                           [this] { complete_read(); });
  }
  if (can_complete_write() && !scheduler_.is_pending(write_event_)) {
    write_event_ = process_->schedule_after(scheduler_.draw_delay(completion_delay), [this] {
      std::exchange(on_written_, nullptr)(is_reset_ ? make_reset_error() : absl::OkStatus());
    });
  }
}

bool SimulatedSocket::can_complete_read() const {
  return on_read_ && (!received_bytes_.empty() || has_received_end_ || is_reset_);
}

bool SimulatedSocket::can_complete_write() const {
  return on_written_ && (unconsumed_bytes_ <= window_size_bytes || has_received_end_ || is_reset_);
}

void SimulatedSocket::complete_read() {
  auto on_read = std::exchange(on_read_, nullptr);
  if (received_bytes_.empty()) {
    on_read(has_received_end_ ? absl::OutOfRangeError("end of stream") : make_reset_error());
    return;
  }
  size_t size_bytes = std::min(read_buffer_.size(), received_bytes_.size());
  if (scheduler_.draw_boolean(short_read_probability)) {
    size_bytes = 1 + scheduler_.draw_below(size_bytes);
  }
  received_bytes_.copy(read_buffer_.data(), size_bytes);
  received_bytes_.erase(0, size_bytes);
  if (const auto peer = peer_.lock()) {
    peer->unconsumed_bytes_ -= size_bytes;
    peer->schedule_completions();
  }
  on_read(size_bytes);
}

}  // namespace hivegraph::simulation
