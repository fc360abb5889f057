#pragma once

#include <string>
#include <vector>

#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"
#include "cluster/recovery/recovery_plan.h"
#include "kv/persistence/replica_extractor.h"

namespace hivegraph::cluster {

// Opens the local sources of a recovery, and connects them to the log entries of all nodes.
class SourceReader {
 public:
  SourceReader(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
               Executor& executor)
      : context_(context), peer_client_(peer_client), stores_(stores), executor_(executor) {}

  // Changes no file, so a store can be open any number of times.
  ResultTask<kv::RetiredStore> open_retired_store(std::string path);
  storage::LogOptions get_retired_log_options(const std::string& path) const;

  // Returns the replicas of `source` with its logs. `retired_store` is null for the current store.
  Task<kv::RetiredStore> read_source(const ReplaySource& source,
                                     const kv::RetiredStore* retired_store);
  // `store` must outlive the result.
  kv::ReplicaExtractor create_extractor(const kv::RetiredStore& store);

 private:
  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  Executor& executor_;
};

}  // namespace hivegraph::cluster
