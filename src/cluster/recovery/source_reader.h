#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"
#include "cluster/recovery/recovery_plan.h"
#include "kv/persistence/retired_store.h"

namespace hivegraph::cluster {

// Opens the local sources of a recovery, and completes them with the entries and rows of other
// stores. It also supplies rows to the other nodes.
class SourceReader {
 public:
  struct RowRequest {
    kv::ReplayOrigin target;
    std::vector<KeyRange> ranges;
    ReplaySource source;
    std::vector<ReplaySource> other_sources;  // They can supply the damaged keys of `source`.
  };

  SourceReader(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
               ReactorStores& stores, Executor& executor);

  // Returns AlreadyExists if the store is open. Pass the result to close_retired_store(), once its
  // engine has no other owner.
  ResultTask<kv::RetiredStore> open_retired_store(std::string path);
  storage::LogOptions get_retired_log_options(const std::string& path) const;
  Task<> close_retired_store(std::string path, kv::RetiredStore store);
  // Returns the replicas of `source` in the current store, with a snapshot of their keys.
  Task<kv::RetiredStore> read_current_store(const ReplaySource& source);

  ResultTask<std::vector<kv::LoggedEntry>> fetch_logs(const ReplaySource& source);
  // Finds all damage in the replicas of `store`, and asks `other_sources` for those keys.
  ResultTask<std::vector<kv::SuppliedRows>> fetch_damaged_rows(
      const kv::RetiredStore& store, const std::vector<ReplaySource>& other_sources);

 private:
  ResultTask<kv::SuppliedRows> supply_rows(RowRequest request);
  ResultTask<kv::SuppliedRows> reproduce_rows(const RowRequest& request, kv::RetiredStore& store);

  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  Executor& executor_;
  std::set<std::string> open_paths_;
};

}  // namespace hivegraph::cluster
