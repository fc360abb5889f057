#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "cluster/metadata_cache.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/placement/slowness_detector.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

// Samples the local node's delays, exchanges them with peers, and sets NodeContext::slowness. An
// idle node without delays sends nothing.
class DelayProber {
 public:
  DelayProber(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
              MetadataCache& cache);

  Task<> probe_periodically();

 private:
  struct PeerSample {
    ResourceDelays delays;
    Duration added_round_trip{};
  };

  ResultTask<ResourceDelays> report_delays() const;
  Task<bool> has_new_activity();
  std::vector<NodeId> choose_peers();
  Task<ResourceDelays> sample_delays(std::vector<NodeId> peers);
  Task<Duration> measure_log_delay();
  Task<std::optional<PeerSample>> probe_peer(NodeId peer);

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  SlownessDetector detector_;
  // Includes the samples of busy reactors. Peers compare with it, because a busy reactor also
  // lengthens their round trips.
  SlownessDetector unfiltered_history_;
  ResourceDelays unfiltered_delays_;  // Of the current period.
  size_t busy_sample_count_ = 0;      // In the current period.
  size_t sample_count_ = 0;
  uint64_t activity_count_ = 0;
  std::vector<ResourceDelays> peer_delays_;  // From the last sample.
  absl::btree_map<NodeId, Duration> min_round_trips_;
};

}  // namespace hivegraph::cluster
