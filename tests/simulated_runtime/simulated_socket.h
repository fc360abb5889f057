#pragma once

#include <deque>
#include <memory>
#include <string>

#include "simulated_runtime/simulated_reactor.h"

namespace hivegraph::simulation {

// One direction of the path between two hosts.
struct Link {
  DelayRange delay;
  bool is_blocked = false;
  bool is_source_silent = false;
  bool is_target_silent = false;

  bool is_usable() const { return !is_blocked && !is_source_silent && !is_target_silent; }
};

// The kernel's state for one end of a TCP connection. It outlives its stream and its process for as
// long as it has segments to deliver.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(Process& process, const Link& link, std::string remote_address);

  static void connect_pair(const std::shared_ptr<SimulatedSocket>& first,
                           const std::shared_ptr<SimulatedSocket>& second);
  // Destroying the stream closes the socket.
  std::unique_ptr<Stream> create_stream();

  bool belongs_to(const Process& process) const { return process_ == &process; }
  bool sends_on(const Link& link) const { return &link_ == &link; }

  // Drops the pending completions. The peer reads the end of the stream after the bytes sent.
  void close();
  // Fails the pending and later operations, and drops the bytes in transit.
  void reset();

 private:
  class SocketStream;

  struct Segment {
    Duration arrival_time;
    std::string bytes;  // Empty at the end of the stream.
  };

  void send_segment(std::string_view bytes);
  void schedule_delivery(Duration delay);
  void deliver_segments();
  void schedule_completions();
  bool can_complete_read() const;
  bool can_complete_write() const;
  void complete_read();

  Scheduler& scheduler_;
  Process* process_;  // Null once closed.
  const Link& link_;
  std::string remote_address_;
  std::weak_ptr<SimulatedSocket> peer_;

  std::deque<Segment> outgoing_segments_;
  size_t unconsumed_bytes_ = 0;  // Sent, and not yet read by the peer.
  std::string received_bytes_;
  bool has_received_end_ = false;
  bool is_reset_ = false;

  std::span<char> read_buffer_;
  Callback<absl::StatusOr<size_t>> on_read_;
  Callback<absl::Status> on_written_;
  EventId read_event_;
  EventId write_event_;
};

}  // namespace hivegraph::simulation
