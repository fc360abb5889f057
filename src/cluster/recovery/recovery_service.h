#pragma once

#include <vector>

#include "cluster/message_types.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"
#include "cluster/recovery/detached_entries.h"
#include "cluster/recovery/recovery_fence.h"
#include "cluster/recovery/recovery_plan.h"
#include "cluster/recovery/step_runner.h"

namespace hivegraph::cluster {

struct NodeSurvey {
  NodeRecord node;  // As configured. Without the metadata shard, a new identity cannot register.
  std::vector<kv::ShardStatus> replicas;  // The intact ones of the current store.
};

// Returns FailedPrecondition while the node is starting.
inline constexpr PeerMethod<std::monostate, NodeSurvey> survey_method{
    message_types::survey_replicas, 5s};

struct SurvivorRequest {
  std::vector<KeyRange> ranges;
};
struct SurvivorReport {
  std::vector<Survivor> survivors;
};

// Lists the replicas of all stores that can supply `ranges`, offers their entries to
// fetch_outline(), and exempts the retired stores from deletion.
inline constexpr PeerMethod<SurvivorRequest, SurvivorReport> survivor_survey_method{
    message_types::survey_survivors, 10min};
// Carries out steps that have the same node and store, and returns the shards of those that
// succeed.
inline constexpr PeerMethod<std::vector<RecoveryStep>, std::vector<kv::ShardDescriptor>>
    recover_method{message_types::recover_replicas, 60min};

// A surviving node's side of `shard recover`: it answers the three methods above.
class RecoveryService {
 public:
  RecoveryService(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                  ReactorStores& stores, MetadataCache& cache, RecoveryFence& fence);

 private:
  ResultTask<NodeSurvey> survey_replicas();
  ResultTask<SurvivorReport> survey_survivors(SurvivorRequest request);
  Task<> survey_current_store(const SurvivorRequest& request, SurvivorReport& report);
  Task<> add_retained_log(Reactor& spool_reactor, kv::ExportedLog log);
  Task<> survey_retired_store(const std::string& path, const std::vector<KeyRange>& excluded_ranges,
                              SurvivorReport& report);
  void add_survivors(const kv::RetiredStore& store, const std::string& path,
                     const std::vector<KeyRange>& excluded_ranges, SurvivorReport& report);
  ResultTask<std::vector<kv::ShardDescriptor>> run_steps(std::vector<RecoveryStep> steps);
  // One recovery at a time bounds the memory.
  template <typename Result>
  ResultTask<Result> run_exclusively(ResultTask<Result> operation);

  NodeContext& context_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  RecoveryFence& fence_;
  Executor& executor_;
  DetachedEntries detached_entries_;
  SourceReader source_reader_;
  StepRunner step_runner_;
  bool is_busy_ = false;
};

}  // namespace hivegraph::cluster
