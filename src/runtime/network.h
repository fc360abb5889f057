// TCP streams. Each object belongs to one reactor. A completion never runs inside the call that
// started the operation, nor after its object was destroyed; it may destroy that object.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace hivegraph {

class Reactor;

// Permits one read and one write in progress. Their buffers must stay valid until the completion
// runs or the stream is destroyed, which closes it.
class Stream {
 public:
  virtual ~Stream() = default;

  // Completes with at least one byte, or with OutOfRange at the end of the stream.
  virtual void read_some(std::span<char> buffer, Callback<absl::StatusOr<size_t>> on_read) = 0;
  // Redirects the read in progress, which has stored nothing in its previous buffer.
  virtual void replace_read_buffer(std::span<char> buffer) = 0;

  // A hint that the next read_some() need not complete before `deadline` or the next write,
  // whichever is first. Input then accumulates, and the write carries its acknowledgment.
  virtual void postpone_next_read(MonotonicTime /*deadline*/) {}

  // Whether the last read left received bytes undelivered, such as a part of a TLS record.
  virtual bool has_buffered_input() const { return false; }

  // Starts sending before it returns.
  virtual void write_all(std::string_view bytes, Callback<absl::Status> on_written) = 0;

  // Signals the end of the output, if the transport can. No write may be in progress or follow.
  // Returns false if it cannot.
  virtual bool close_output() { return false; }
  // A hint to send the end of the following writes in one packet with close_output().
  virtual void cork_output() {}
  // Whether written bytes have yet to reach the remote host, so that a reset would discard them.
  virtual bool has_unacknowledged_output() const { return false; }

  // Probes the remote host, and ends the stream once it has not answered for `timeout`, which must
  // exceed 1 s. Input that arrives later is rejected. The stream cannot be transferred afterwards.
  virtual void set_remote_host_timeout(Duration /*timeout*/) {}

  // The shortest round trip that the transport protocol has measured recently; zero if unknown.
  virtual Duration get_min_round_trip_time() const { return {}; }
  // The time since data or an acknowledgment last arrived from the remote host; zero if unknown.
  virtual Duration get_receive_idle_time() const { return {}; }

  virtual std::string get_remote_address() const = 0;
};

// Destroying a listener closes its socket.
class Listener {
 public:
  virtual ~Listener() = default;

  virtual std::string get_local_address() const = 0;
  // From now on, closes a new connection that would take a file descriptor reserved for peers.
  virtual void exclude_peer_descriptors() {}

  using HandshakeHandler = absl::AnyInvocable<Callback<std::unique_ptr<Stream>>()>;
  // `handler` runs when a connection that needs a handshake is accepted. The callback that it
  // returns receives the stream after that handshake, instead of the listener's `on_accepted`.
  virtual void set_handshake_handler(HandshakeHandler /*handler*/) {}
};

// Addresses have the form HOST:PORT.
class Network {
 public:
  virtual ~Network() = default;

  virtual absl::StatusOr<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Stream>> on_accepted) = 0;

  virtual void connect(const std::string& address, Duration timeout,
                       Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected) = 0;

  // Moves a stream with no operation in progress to `target`, where `on_transferred` runs.
  virtual void transfer_stream(std::unique_ptr<Stream> stream, Reactor& target,
                               Callback<std::unique_ptr<Stream>> on_transferred) = 0;
};

}  // namespace hivegraph
