// Gathers statistics from the reactors of this node and from the other nodes.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "runtime/task.h"
#include "server/frontend/statistics.h"
#include "server/host.h"
#include "server/monitoring/cluster_json.h"
#include "server/monitoring/top.h"
#include "server/services.h"

namespace hivegraph::server {

class Frontend;

struct ReactorSample {
  FrontendStatistics frontend;
  kv::StoreStatistics store;
  graph::GraphStatistics graph;
  std::vector<graph::HotList> hot_lists;
  size_t leaderless_replica_count = 0;
  size_t degraded_shard_count = 0;    // Led here, with a member that is down or far behind.
  size_t unrepaired_shard_count = 0;  // Led here.
  double utilization = 0;
  LatencyHistogram read_durations;  // From the socket to the reply.
  LatencyHistogram write_durations;
};

struct NodeSample {
  NodeId node{};
  uint64_t cluster_id = 0;
  bool is_serving = false;
  bool is_decommissioned = false;
  bool is_disk_full = false;
  bool is_slow = false;
  uint64_t superseded_history_count = 0;
  Duration uptime{};
  size_t memory_limit_bytes = 0;
  WallTime certificate_expiry_time;
  uint64_t reload_failure_count = 0;
  ProcessUsage process;
  rpc::TransportStatistics transport;
  std::vector<ReactorSample> reactors;

  // That of the busiest reactor, which saturates first.
  uint64_t get_remaining_capacity_percent() const;
};

// Where the time of a node's requests and reactors has gone since it started.
struct NodeProfile {
  trace::StageProfile stages;
  ReactorMeter::StateDurations state_durations{};
  Duration reactor_cpu_time{};
  Duration process_cpu_time{};
  WallTime time;
};

// The data commands that one node has answered since it started.
struct NodeTraffic {
  NodeId node{};
  std::vector<uint64_t> read_latency_counts;  // By bucket of LatencyHistogram.
  std::vector<uint64_t> write_latency_counts;
  uint64_t failure_count = 0;  // UNAVAILABLE, OVERLOADED, FULL and INDETERMINATE replies.
  uint64_t resident_memory_bytes = 0;
  std::vector<graph::HotList> hot_lists;
  uint64_t remaining_capacity_percent = 0;
  Duration uptime{};
  uint64_t rejection_count = 0;  // The other error replies, whose cause is the command or its user.
  TopReport top;
};

// One for each node. It is set up before the runtime runs, and then usable on every reactor.
class Monitor {
 public:
  Monitor(Runtime& runtime, std::string data_directory, size_t memory_limit_bytes);

  // Also answers the other nodes' requests for this node's traffic on that reactor.
  void add_reactor(Services& services, Frontend& frontend);

  // `services` must be those of the calling reactor.
  Task<NodeSample> sample_node(Services& services);
  Task<NodeProfile> measure_profile(Services& services);
  // Calls `visit` on each reactor in turn.
  Task<> visit_frontends(Services& services, std::function<void(Frontend&)> visit);

  void set_certificate_expiry_time(WallTime time) { certificate_expiry_time_ = time; }
  void record_reload_failure() { ++reload_failure_count_; }

 private:
  Task<NodeTraffic> measure_traffic(Services& services);

  Executor& executor_;
  const std::string data_directory_;
  const size_t memory_limit_bytes_;
  const MonotonicTime start_time_;
  std::atomic<WallTime> certificate_expiry_time_;
  std::atomic<uint64_t> reload_failure_count_ = 0;
  std::vector<std::pair<Services*, Frontend*>> reactors_;
};

using StatusFormatter = Json (*)(const cluster::ClusterStatus& status);
// Runs `format`, and serializes its result, off the reactors.
Task<absl::StatusOr<std::string>> format_cluster_status(Services& services, StatusFormatter format);

// Returns the traffic of each node that answers within a second.
Task<std::vector<NodeTraffic>> fetch_cluster_traffic(Services& services);

// The JSON of `status --top`, which also names the nodes that did not answer.
Json describe_cluster_top(const cluster::ClusterView& view, std::span<const NodeTraffic> nodes,
                          const Viewer& viewer);

// Returns the client address of the node at which a request of this node has waited longest.
std::string get_awaited_address(const Services& services, const trace::Trace& trace);

// Adds up the rates of each list, and returns the hottest lists first. Omits the rates that are too
// low for sampling to measure.
std::vector<graph::HotList> merge_hot_lists(std::span<const NodeTraffic> nodes);

}  // namespace hivegraph::server
