#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <vector>

#include "runtime/network.h"
#include "server/frontend/poll_monitor.h"
#include "server/frontend/request_pool.h"
#include "server/frontend/request_recorder.h"
#include "server/frontend/statistics.h"

namespace hivegraph::cluster {
class Node;
}

namespace hivegraph::server {

struct FrontendOptions {
  Services* services = nullptr;  // For the command handlers.
  Role initial_role = Role::None;
  // Bounds the small requests and replies. Large ones and the input buffers each get half as much.
  size_t memory_bytes = 32 * mebibyte;
  size_t max_connection_count = 10'000;
  Duration slow_request_threshold = 20ms;
};

// Which connections a frontend closes. Each phase includes those before it.
enum class DrainPhase : uint8_t {
  None,
  AfterReply,  // Those that are sending their last pending reply.
  Idle,        // Those without a pending request.
  All,         // The others start no input that they have not read yet.
};

struct AcceptTimes {
  PollTime earliest_input_time;
  MonotonicTime accept_time;
};

// The client connections of one reactor, and what they share. Not thread-safe. It must live until
// the runtime has stopped.
class Frontend {
 public:
  Frontend(Reactor& reactor, const rpc::UptimeClock& uptime_clock, const CommandTable& commands,
           NodeClientState& node_state, const FrontendOptions& options);
  ~Frontend();

  Reactor& get_reactor() const { return reactor_; }
  rpc::Uptime get_uptime() const { return uptime_clock_.get_uptime(); }
  FrontendStatistics get_statistics() const;

  // Counts the connections, including those being transferred to this frontend. Thread-safe.
  size_t get_assigned_connection_count() const { return assigned_connection_count_; }

  // Call it when this reactor accepts a TCP connection, before any TLS handshake: a proxy holds its
  // client's commands until that has finished.
  AcceptTimes record_accept();
  // Hands an accepted stream to `target`, which may be this frontend.
  void assign_connection(std::unique_ptr<Stream> stream, AcceptTimes accept, Frontend& target);
  // The same for a stream that this reactor has just accepted.
  void assign_connection(std::unique_ptr<Stream> stream, Frontend& target) {
    assign_connection(std::move(stream), record_accept(), target);
  }

  // Closes connections between two replies. Every request that was started gets its reply.
  void drain_connections(DrainPhase phase);

  // Omits the connections that are closed and only wait for their requests.
  void visit_sessions(absl::FunctionRef<void(Session&)> visit);
  // Discards the connection's pending replies. Its started commands still take effect.
  void close_connection(uint64_t session_id);
  RequestRecorder& get_recorder() { return recorder_; }

  // The remaining calls are for its connections and requests.

  Services& get_services() const { return *options_.services; }
  const CommandTable& get_commands() const { return commands_; }
  DrainPhase get_drain_phase() const { return drain_phase_; }
  // No request of a drained connection has a later deadline.
  MonotonicTime get_drain_deadline() const { return drain_deadline_; }
  NodeClientState& get_node_state() const { return node_state_; }
  ClientBudget& get_budget() { return budget_; }
  PollMonitor& get_poll_monitor() { return poll_monitor_; }
  RequestPool& get_request_pool() { return request_pool_; }
  // Holds the command that is being dispatched.
  ParsedCommand& get_parsed_command() { return parsed_command_; }

  // The requests that waited for them run later.
  void release_claims(ConflictTable& conflicts, Request& request);
  // Records the latency and the cost of `request`.
  void finish_request(Request& request);
  void record_reply(Request& request, trace::ReplyBatch& batch, MonotonicTime now) {
    if (const SlowRequest* slow = recorder_.record_reply(request, batch, now))
      log_slow_request(*slow);
  }
  void record_error(ErrorKind kind) { ++statistics_.error_counts[static_cast<size_t>(kind)]; }
  void record_dropped_connection() { ++statistics_.dropped_connection_count; }
  void record_memory_wait() { ++statistics_.memory_wait_count; }
  void record_credit_retry() { ++statistics_.credit_retry_count; }
  bool acquire_log_permit();
  // See cluster::ClientLoad::record_backlog().
  void report_backlog();

  void schedule_flush(Connection& connection);
  void schedule_resume(Connection& connection);

 private:
  void add_connection(std::unique_ptr<Stream> stream, AcceptTimes accept);
  void log_slow_request(const SlowRequest& request);
  void run_unblocked_requests();
  void flush_connections();
  void check_connections();
  void update_budget(cluster::Node& node);

  Reactor& reactor_;
  const rpc::UptimeClock& uptime_clock_;
  const CommandTable& commands_;
  NodeClientState& node_state_;
  const FrontendOptions options_;
  FrontendStatistics statistics_;
  ClientBudget budget_{reactor_, options_.memory_bytes, node_state_};
  PollMonitor poll_monitor_;
  ParsedCommand parsed_command_;
  RequestPool request_pool_;
  std::vector<ClaimSet*> unblocked_requests_;
  std::vector<Connection*> flush_queue_;
  // By session ID. The order of a hash table would differ between replays of a simulation.
  absl::btree_map<uint64_t, std::unique_ptr<Connection>> connections_;
  std::atomic<size_t> assigned_connection_count_ = 0;
  size_t recent_log_count_ = 0;
  DrainPhase drain_phase_ = DrainPhase::None;
  MonotonicTime drain_deadline_ = MonotonicTime::max();
  std::unique_ptr<Timer> check_timer_;
  RequestRecorder recorder_{reactor_, commands_, node_state_, options_.slow_request_threshold};
};

}  // namespace hivegraph::server
