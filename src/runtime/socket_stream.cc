#include "runtime/socket_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "runtime/tcp_statistics.h"

#include "runtime/reactor_meter.h"

namespace hivegraph {
namespace {

constexpr Duration keepalive_idle_time = 1s;
constexpr Duration keepalive_interval = 1s;

IoResult get_socket_result(ssize_t size_bytes, IoResult::Wait wait) {
  if (size_bytes > 0) return {.size_bytes = static_cast<size_t>(size_bytes)};
  if (size_bytes == 0) return {.status = absl::OutOfRangeError("the connection was closed")};
  if (errno == EAGAIN) return {.wait = wait};
  return {.status = absl::UnavailableError(std::generic_category().message(errno))};
}

}  // namespace

DetachedSocket::~DetachedSocket() {
  tls.reset();
  close(descriptor);
}

SocketStream::SocketStream(SystemReactor& reactor, std::unique_ptr<DetachedSocket> socket)
    : reactor_(reactor),
      socket_(std::move(socket)),
      watch_(std::in_place, reactor.get_poller(), socket_->descriptor),
      read_event_(reactor.get_poller(), [this] { continue_read(); }),
      write_event_(reactor.get_poller(), [this] { handle_write_event(); }) {
  reactor.add_callback_owner(*this);
}

std::unique_ptr<DetachedSocket> SocketStream::detach_socket() {
  HIVEGRAPH_CHECK(!on_read_ && !on_written_, "a stream with an operation in progress cannot move");
  watch_.reset();
  return std::move(socket_);
}

bool SocketStream::close_output() {
  if (socket_->tls) socket_->tls->send_close_notification();
  shutdown(socket_->descriptor, SHUT_WR);
  return true;
}

void SocketStream::cork_output() {
  const int is_enabled = 1;
  setsockopt(socket_->descriptor, IPPROTO_TCP, TCP_CORK, &is_enabled, sizeof(is_enabled));
}

bool SocketStream::has_unacknowledged_output() const {
  int size_bytes = 0;
  return ioctl(socket_->descriptor, SIOCOUTQ, &size_bytes) == 0 && size_bytes > 0;
}

void SocketStream::set_remote_host_timeout(Duration timeout) {
  const auto set_option = [this](int level, int name, int64_t value) {
    const int option = static_cast<int>(value);
    setsockopt(socket_->descriptor, level, name, &option, sizeof(option));
  };
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, keepalive_idle_time / 1s);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, keepalive_interval / 1s);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, (timeout - keepalive_idle_time) / keepalive_interval);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  remote_host_timer_ = reactor_.create_timer([this, timeout] { check_remote_host(timeout); });
  remote_host_timer_->schedule_after(timeout);
}

// Pending output suspends the keepalive probes. TCP_USER_TIMEOUT would cover that, but it also
// disconnects a reachable host whose receive window stays closed.
void SocketStream::check_remote_host(Duration timeout) {
  const Duration idle_time = get_receive_idle_time();
  if (idle_time < timeout) {
    remote_host_timer_->schedule_after(timeout - idle_time);
  } else if (is_retransmitting(socket_->descriptor)) {
    shutdown(socket_->descriptor, SHUT_RDWR);
  } else {
    remote_host_timer_->schedule_after(keepalive_interval);
  }
}

Duration SocketStream::get_min_round_trip_time() const {
  return read_min_round_trip_time(socket_->descriptor);
}

Duration SocketStream::get_receive_idle_time() const {
  return read_receive_idle_time(socket_->descriptor);
}

void SocketStream::discard_callbacks() {
  const auto discarded = std::pair(std::move(on_read_), std::move(on_written_));
}

bool SocketStream::wait_if_blocked(IoEvent& event, const IoResult& result) {
  if (result.wait == IoResult::Wait::None) return false;
  const IoDirection direction =
      result.wait == IoResult::Wait::Readable ? IoDirection::Read : IoDirection::Write;
  watch_->record_blocked(direction);
  watch_->wait_until_ready(direction, event);
  return true;
}

void SocketStream::read_some(std::span<char> buffer, Callback<absl::StatusOr<size_t>> on_read) {
  HIVEGRAPH_CHECK(!on_read_ && !buffer.empty(), "a read is in progress or the buffer is empty");
  read_buffer_ = buffer;
  on_read_ = std::move(on_read);
  if (has_buffered_input()) {
    read_event_.set_ready();
  } else if (!is_read_postponed()) {
    watch_->wait_until_ready(IoDirection::Read, read_event_);
  }
}

void SocketStream::postpone_next_read(MonotonicTime deadline) {
  if (on_read_ || has_buffered_input()) return;
  if (!read_timer_) read_timer_ = reactor_.create_timer([this] { end_postponement(); });
  read_timer_->schedule_at(deadline);
}

void SocketStream::end_postponement() {
  read_timer_->cancel();
  if (!on_read_) return;
  if (watch_->is_ready(IoDirection::Read)) return read_event_.set_ready();
  watch_->wait_until_ready(IoDirection::Read, read_event_);
}

IoResult SocketStream::receive_bytes() {
  if (socket_->tls) return socket_->tls->read_some(read_buffer_);
  return get_socket_result(recv(socket_->descriptor, read_buffer_.data(), read_buffer_.size(), 0),
                           IoResult::Wait::Readable);
}

void SocketStream::continue_read() {
  const IoResult result = receive_bytes();
  if (wait_if_blocked(read_event_, result)) return;
  if (result.status.ok() && result.size_bytes < read_buffer_.size() &&
      (!socket_->tls || socket_->tls->needs_input())) {
    watch_->record_short_read();
  }
  auto on_read = std::exchange(on_read_, nullptr);
  if (result.status.ok()) {
    on_read(result.size_bytes);
  } else {
    on_read(result.status);
  }
}

void SocketStream::write_all(std::string_view bytes, Callback<absl::Status> on_written) {
  HIVEGRAPH_CHECK(!on_written_, "a write is in progress");
  unwritten_bytes_ = bytes;
  on_written_ = std::move(on_written);
  if (continue_write()) write_event_.set_ready();
  // A read that empties the socket at any other time makes Linux send a bare acknowledgment.
  if (is_read_postponed()) end_postponement();
}

void SocketStream::wait_for_input(Callback<absl::Status> on_done) {
  on_written_ = std::move(on_done);
  watch_->wait_until_ready(IoDirection::Read, write_event_);
}

bool SocketStream::has_remote_closed() const {
  pollfd request{.fd = socket_->descriptor, .events = POLLRDHUP};
  return poll(&request, 1, /*timeout=*/0) > 0;
}

void SocketStream::perform_handshake(Callback<absl::Status> on_done) {
  is_handshaking_ = true;
  write_all({}, std::move(on_done));
}

IoResult SocketStream::send_bytes() {
  const ReactorStateScope sending(ReactorState::Sending);
  if (is_handshaking_) return socket_->tls->continue_handshake();
  if (socket_->tls) return socket_->tls->write_some(unwritten_bytes_);
  return get_socket_result(
      send(socket_->descriptor, unwritten_bytes_.data(), unwritten_bytes_.size(), MSG_NOSIGNAL),
      IoResult::Wait::Writable);
}

bool SocketStream::continue_write() {
  while (write_status_.ok() && (is_handshaking_ || !unwritten_bytes_.empty())) {
    const IoResult result = send_bytes();
    if (wait_if_blocked(write_event_, result)) return false;
    is_handshaking_ = false;
    unwritten_bytes_.remove_prefix(result.size_bytes);
    write_status_ = result.status;
  }
  return true;
}

void SocketStream::handle_write_event() {
  if (continue_write()) std::exchange(on_written_, nullptr)(write_status_);
}

}  // namespace hivegraph
