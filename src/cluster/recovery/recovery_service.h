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
#include "kv/persistence/retired_store.h"

namespace hivegraph::cluster {

// Lists the intact replicas of the current store. FailedPrecondition while the node is starting.
inline constexpr PeerMethod<std::monostate, std::vector<kv::ShardStatus>> survey_method{
    message_types::survey_replicas, 5s};
// Lists the intact parts of the damaged replicas and of those in the retired stores, and exempts
// those stores from deletion.
inline constexpr PeerMethod<std::monostate, std::vector<Survivor>> retired_survey_method{
    message_types::survey_retired_replicas, 10min};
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
  ResultTask<std::vector<kv::ShardStatus>> survey_replicas();
  ResultTask<std::vector<Survivor>> survey_retired_replicas();
  // Adds the intact parts of `replica` that lie in `usable_ranges` to `survivors`.
  void add_intact_parts(const kv::RetiredReplica& replica, const std::string& retired_store,
                        const std::vector<KeyRange>& usable_ranges,
                        std::vector<Survivor>& survivors);
  ResultTask<std::vector<kv::ShardDescriptor>> run_steps(std::vector<RecoveryStep> steps);
  StatusTask run_step(const RecoveryStep& step, const kv::RetiredReplica* retired_replica);
  ResultTask<std::vector<kv::RetiredReplica>> open_retired_store(std::string path);
  Task<> close_retired_store(std::vector<kv::RetiredReplica> replicas);
  // A retired store can be open only once.
  template <typename Result>
  ResultTask<Result> run_exclusively(ResultTask<Result> operation);

  NodeContext& context_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  RecoveryFence& fence_;
  Executor& executor_;
  DetachedEntries detached_entries_;
  bool is_busy_ = false;
};

}  // namespace hivegraph::cluster
