#pragma once

#include "cluster/placement/delay_prober.h"
#include "cluster/placement/node_condition.h"

namespace hivegraph::cluster {

// Sets NodeContext::slowness, and lowers a slow node's share of leaders step by step while its
// delay lasts, or at once if that is urgent.
//
// At most a sixth of the nodes, or one, evacuate at a time. A node first reports its claim to a
// slot and then counts the claims of all others, so of two nodes that reach each other, at least
// one counts both. It keeps the claim until it is no longer slow, and the claim of another node
// shortens its hold time.
class SlownessMonitor {
 public:
  SlownessMonitor(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                  MetadataCache& cache);

  Task<> monitor_periodically();
  const NodeCondition& get_condition() const { return condition_; }

 private:
  ResultTask<DelayReport> report_delays(DelayQuery query);
  void publish_slowness(const ResourceDelays& delays);
  Task<> update_leader_share();
  Task<> claim_evacuation();

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  DelayProber prober_;
  SlownessDetector detector_;
  NodeCondition condition_;
  bool claims_evacuation_ = false;
  MonotonicTime next_claim_time_;
};

}  // namespace hivegraph::cluster
