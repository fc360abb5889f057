#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "cluster/message_types.h"
#include "cluster/metadata_cache.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/placement/slowness_detector.h"
#include "cluster/reactor_stores.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::cluster {

enum class DelayQuery : uint8_t { Probe, EvacuationClaim, UrgentEvacuationClaim };

struct DelayReport {
  UsageSummary summary;
  bool claims_evacuation = false;  // See SlownessMonitor.
};

inline constexpr PeerMethod<DelayQuery, DelayReport> report_delays_method{
    message_types::report_delays, 1s};

// Samples the local node's delays and loads, and collects those of its gossip peers. It uses only
// the runtime and the log, so it is independent of the cache and the engine.
class DelayProber {
 public:
  DelayProber(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
              MetadataCache& cache)
      : context_(context), peer_client_(peer_client), stores_(stores), cache_(cache) {}

  // Takes about one second. If `may_idle` and the node has done no work, it sends nothing.
  Task<MeasuredPeriod> measure_period(bool may_idle);
  // Those that have arrived in the last few periods.
  std::vector<UsageSummary> list_peer_summaries() const;

 private:
  struct Counters {
    MonotonicTime time;
    ProcessUsage process;
    ReadWaits read_waits;
    uint64_t activity_count = 0;
  };

  struct Sample {
    Duration lateness{};
    double cpu_share = 0;               // Of the sampled reactor or of the process, if greater.
    std::optional<Duration> log_delay;  // Unless nothing awaited a sync.
    Duration added_round_trip{};
  };

  struct Peer {
    Duration min_round_trip = Duration::max();
    UsageSummary summary;
    MonotonicTime summary_expiry_time;
  };

  Task<Counters> read_counters();
  double compute_cpu_share(Duration cpu_time, Duration elapsed) const;
  MeasuredPeriod summarize_period(const std::vector<Sample>& samples, const Counters& start,
                                  const Counters& end) const;
  std::vector<NodeId> choose_peers();
  Task<Sample> take_sample(std::vector<NodeId> peers);
  Task<std::optional<Duration>> measure_log_delay();
  // Returns how much the round trip exceeds the shortest one so far.
  Task<std::optional<Duration>> probe_peer(NodeId id);

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  size_t sample_count_ = 0;
  uint64_t activity_count_ = 0;  // At the start of the last period.
  absl::btree_map<NodeId, Peer> peers_;
};

}  // namespace hivegraph::cluster
