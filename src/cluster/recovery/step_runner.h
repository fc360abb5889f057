#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/recovery/row_exchange.h"

namespace hivegraph::cluster {

// Carries out the steps of a recovery plan that have their source on this node. A step verifies the
// source's rows, completes them from other sources, replays the logs and installs the result.
class StepRunner {
 public:
  StepRunner(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
             SourceReader& reader, Executor& executor);

  // Returns the outcome of each step. All must have the same store, which is `retired_store` unless
  // that is null. See also kv::Store::recover_replica().
  Task<std::vector<absl::Status>> run_steps(const std::vector<RecoveryStep>& steps,
                                            const kv::RetiredStore* retired_store);

  // Whether a step has found damage in that replica. The path of the current store is empty.
  bool has_found_damage(const std::string& store_path, ShardId shard) const {
    return damaged_replicas_.contains({store_path, shard});
  }

 private:
  ResultTask<kv::PreparedRecovery> prepare_step(const RecoveryStep& step,
                                                const kv::RetiredStore* retired_store);
  StatusTask salvage_rows(const RecoveryStep& step, kv::RetiredStore& store);
  StatusTask install_replicas(Lane lane, absl::StatusOr<kv::PreparedRecovery> prepared);

  NodeContext& context_;
  ReactorStores& stores_;
  SourceReader& reader_;
  Executor& executor_;
  RowExchange row_exchange_;
  std::set<std::pair<std::string, ShardId>> damaged_replicas_;
};

}  // namespace hivegraph::cluster
