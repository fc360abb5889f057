#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <vector>

#include "runtime/network.h"
#include "server/frontend/poll_monitor.h"
#include "server/frontend/request.h"
#include "server/frontend/statistics.h"

namespace hivegraph::server {

// Shared by the frontends of a node.
struct ConnectionCounters {
  std::atomic<uint64_t> accepted_count = 0;
  std::atomic<size_t> backlogged_count = 0;
};

struct FrontendOptions {
  Services* services = nullptr;  // For the command handlers.
  Role initial_role = Role::None;
  // Bounds the requests and replies, and separately the input buffers.
  size_t memory_bytes = 32 * mebibyte;
  size_t max_connection_count = 10'000;
  Duration slow_request_threshold = 250ms;
};

// Which connections a frontend closes. Each phase includes those before it.
enum class DrainPhase : uint8_t {
  None,
  AfterReply,  // Those that are sending their last pending reply.
  Idle,        // Those without a pending request.
  All,         // The others start no input that they have not read yet.
};

// The client connections of one reactor, and what they share. Not thread-safe. It must live until
// the runtime has stopped.
class Frontend {
 public:
  Frontend(Reactor& reactor, const CommandTable& commands, ConnectionCounters& counters,
           const FrontendOptions& options);
  ~Frontend();

  Reactor& get_reactor() const { return reactor_; }
  const FrontendStatistics& get_statistics() const { return statistics_; }

  // Counts the connections, including those being transferred to this frontend. Thread-safe.
  size_t get_assigned_connection_count() const { return assigned_connection_count_; }

  // Hands a stream that this reactor has just accepted to `target`, which may be this frontend.
  void assign_connection(std::unique_ptr<Stream> stream, Frontend& target);

  // Closes connections between two replies. Every request that was started gets its reply.
  void drain_connections(DrainPhase phase);

  void visit_sessions(absl::FunctionRef<void(Session&)> visit);

 private:
  friend class Connection;
  friend class Request;

  void add_connection(std::unique_ptr<Stream> stream, MonotonicTime earliest_input_time);

  std::unique_ptr<Request> allocate_request();
  void release_request(std::unique_ptr<Request> request);
  void finish_request(Request& request);
  void log_slow_request(const Request& request, Duration latency);
  bool acquire_log_permit();

  bool is_memory_exhausted() const {
    return statistics_.request_memory_bytes >= options_.memory_bytes;
  }
  bool is_memory_scarce() const {
    return statistics_.request_memory_bytes >= options_.memory_bytes / 4 * 3;
  }
  bool is_input_memory_exhausted() const {
    return statistics_.input_memory_bytes >= options_.memory_bytes;
  }
  bool is_input_memory_scarce() const {
    return statistics_.input_memory_bytes >= options_.memory_bytes / 2;
  }
  // Bounds the reservations of a connection's requests in progress. It shrinks while the reactor
  // has many, which keeps its iterations short enough for Raft and liveness messages.
  size_t get_window_size() const {
    return executing_request_count_ < 4096 ? 4 * mebibyte : 128 * kibibyte;
  }
  size_t get_connection_memory_limit() const {
    if (!is_memory_scarce()) return options_.memory_bytes / 2;
    return is_memory_exhausted() ? 0 : 64 * kibibyte;
  }

  void schedule_flush(Connection& connection);
  void schedule_resume(Connection& connection);
  void run_unblocked_requests();
  void flush_connections();
  void check_connections();

  Reactor& reactor_;
  const CommandTable& commands_;
  ConnectionCounters& counters_;
  const FrontendOptions options_;
  FrontendStatistics statistics_;
  PollMonitor poll_monitor_;
  ConflictTable conflicts_;
  // Covers the replies that a short stall accumulates, for which new pages would prolong it.
  BufferPool buffer_pool_{std::max(mebibyte, options_.memory_bytes / 8)};
  ParsedCommand parsed_command_;
  std::vector<std::unique_ptr<Request>> request_pool_;
  std::vector<ClaimSet*> unblocked_requests_;
  std::vector<Connection*> flush_queue_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Connection>> connections_;  // By session ID.
  std::atomic<size_t> assigned_connection_count_ = 0;
  size_t executing_request_count_ = 0;
  size_t recent_log_count_ = 0;
  DrainPhase drain_phase_ = DrainPhase::None;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace hivegraph::server
