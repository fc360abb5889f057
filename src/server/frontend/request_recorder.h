#pragma once

#include <array>
#include <memory>
#include <vector>

#include "runtime/reactor.h"
#include "server/frontend/request.h"
#include "trace/profile.h"
#include "trace/sampler.h"

namespace hivegraph::server {

// An entry of SLOWLOG.
struct SlowRequest {
  uint64_t id = 0;  // Rises with each slow request of the node.
  WallTime end_time;
  const CommandSpec* command = nullptr;
  Subject subject;
  std::shared_ptr<const ClientIdentity> client;
  trace::Trace trace;
};

// Aggregates the traces and costs of one reactor's data commands. Its memory is bounded.
class RequestRecorder {
 public:
  static constexpr size_t max_slow_request_count = 128;

  RequestRecorder(Reactor& reactor, const CommandTable& commands, NodeClientState& node_state,
                  Duration slow_threshold);

  // Each request makes these calls in this order: when it starts, when it has its result, and when
  // its reply leaves. record_reply() returns the request's entry if it has got one, or else null.
  void record_start() {
    ++started_count_;
    if (!std::exchange(is_ticking_, true)) schedule_tick();
  }
  void record_result(Request& request, uint32_t cost, MonotonicTime now);
  const SlowRequest* record_reply(Request& request, trace::ReplyBatch& batch, MonotonicTime now);

  // Of all requests that were not rejected, from the socket to the reply.
  const trace::LatencyHistogram& get_durations(bool is_write) const {
    return durations_[is_write ? 1 : 0];
  }
  const trace::StageProfile& get_profile() const { return profile_; }
  uint64_t get_slow_request_count() const { return slow_request_count_; }
  // The newest ones, in no particular order.
  const std::vector<SlowRequest>& get_slow_requests() const { return slow_requests_; }
  void clear_slow_requests();
  TopReport create_top_report(NodeId local_node) const;

 private:
  struct ClientEntry {
    trace::RecentSum weight;  // Its cost.
    std::shared_ptr<const ClientIdentity> connection;
    // The candidate of a Boyer-Moore vote, which finds the command with most of the cost.
    const CommandSpec* command = nullptr;
    int64_t vote_margin = 0;
  };
  struct CommandTotals {
    uint64_t cost = 0;
    uint64_t request_count = 0;
  };
  struct CommandEntry {
    trace::RecentSum cost;
    trace::RecentSum request_count;
  };
  struct ListEntry {
    trace::RecentSum weight;  // Its cost.
    uint64_t sample_count = 0;
  };
  struct WaitEntry {
    trace::RecentSum weight;  // In microseconds.
    trace::RecentSum slow_request_count;
    std::shared_ptr<const ClientIdentity> client;
  };
  // The node and the stage, the index of the command, and the hash of the client's group.
  using WaitKey = std::tuple<NodeId, trace::Stage, size_t, size_t>;

  void schedule_tick();
  void handle_tick();
  double compute_rate(uint64_t recent_sum) const;
  bool acquire_slow_permit(MonotonicTime now);
  void record_client_cost(Session& session, const CommandSpec& command, int64_t cost,
                          MonotonicTime now);
  void record_list_cost(const Subject& subject, uint32_t cost, MonotonicTime now);
  void record_wait(Request& request, bool is_slow, uint32_t weight, MonotonicTime now);
  const SlowRequest& record_slow_request(Request& request);

  Reactor& reactor_;
  const CommandTable& commands_;
  NodeClientState& node_state_;
  const Duration slow_threshold_;
  const MonotonicTime start_time_;
  trace::Sampler request_sampler_;
  trace::Sampler cost_sampler_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  bool is_ticking_ = false;
  uint64_t slow_request_count_ = 0;
  size_t slow_permit_count_ = 0;
  MonotonicTime slow_permit_renewal_time_;
  // Both by index in the command table. Each tick moves the first to the second.
  std::vector<CommandTotals> new_command_costs_;
  std::vector<CommandEntry> command_costs_;
  std::array<trace::LatencyHistogram, 2> durations_;
  trace::RecentTable<size_t, ClientEntry> client_load_;  // By the hash of the client's group.
  trace::RecentTable<graph::ListId, ListEntry> list_costs_;
  trace::RecentTable<WaitKey, WaitEntry> waits_;
  std::vector<SlowRequest> slow_requests_;  // A ring buffer.
  size_t next_slow_index_ = 0;
  std::unique_ptr<Timer> tick_timer_;
  trace::StageProfile profile_;
};

}  // namespace hivegraph::server
