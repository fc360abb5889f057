#pragma once

#include <optional>

#include "runtime/system_reactor.h"
#include "runtime/tls.h"

namespace hivegraph {

// A connected nonblocking socket that belongs to no reactor.
struct DetachedSocket {
  DetachedSocket(int socket_descriptor, std::string address)
      : descriptor(socket_descriptor), remote_address(std::move(address)) {}
  DetachedSocket(const DetachedSocket&) = delete;
  ~DetachedSocket();

  const int descriptor;
  const std::string remote_address;
  std::unique_ptr<TlsSession> tls;
};

// Bytes move just before the completion runs, so destroying the stream ends every access to a
// caller's buffer.
class SocketStream final : public Stream, public CallbackOwner {
 public:
  SocketStream(SystemReactor& reactor, std::unique_ptr<DetachedSocket> socket);

  void read_some(std::span<char> buffer, Callback<absl::StatusOr<size_t>> on_read) override;
  void replace_read_buffer(std::span<char> buffer) override { read_buffer_ = buffer; }
  void postpone_next_read(MonotonicTime deadline) override;
  bool has_buffered_input() const override {
    return socket_->tls && socket_->tls->has_buffered_input();
  }
  void write_all(std::string_view bytes, Callback<absl::Status> on_written) override;
  bool close_output() override;
  void cork_output() override;
  bool has_unacknowledged_output() const override;
  void set_remote_host_timeout(Duration timeout) override;
  Duration get_min_round_trip_time() const override;
  Duration get_receive_idle_time() const override;
  std::string get_remote_address() const override { return socket_->remote_address; }
  void discard_callbacks() override;

  // Completes once a read would not block, without reading. It counts as a write in progress.
  void wait_for_input(Callback<absl::Status> on_done);
  // Whether the remote host has closed its output, even if input remains.
  bool has_remote_closed() const;
  // Must complete before the first read or write of a TLS socket.
  void perform_handshake(Callback<absl::Status> on_done);

  // Only destruction may follow.
  std::unique_ptr<DetachedSocket> detach_socket();

 private:
  bool is_read_postponed() const { return read_timer_ && read_timer_->is_scheduled(); }
  void end_postponement();
  IoResult receive_bytes();
  IoResult send_bytes();
  // Returns false if `result` needs no wait.
  bool wait_if_blocked(IoEvent& event, const IoResult& result);
  void continue_read();
  // Returns whether the write or handshake has finished.
  bool continue_write();
  void handle_write_event();
  void check_remote_host(Duration timeout);

  SystemReactor& reactor_;
  std::unique_ptr<DetachedSocket> socket_;
  std::optional<DescriptorWatch> watch_;  // Until the socket is detached.
  std::unique_ptr<Timer> remote_host_timer_;

  IoEvent read_event_;
  std::unique_ptr<Timer> read_timer_;  // Scheduled while the read is postponed. Created on demand.
  std::span<char> read_buffer_;
  Callback<absl::StatusOr<size_t>> on_read_;

  IoEvent write_event_;
  std::string_view unwritten_bytes_;
  absl::Status write_status_;
  bool is_handshaking_ = false;
  Callback<absl::Status> on_written_;
};

}  // namespace hivegraph
