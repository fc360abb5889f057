#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "cluster/metadata_cache.h"
#include "cluster/node_context.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

// Reads and writes the metadata shard for a member node.
class MetadataClient {
 public:
  // Also publishes each new descriptor of the shards that the node leads.
  MetadataClient(NodeContext& context, ReactorStores& stores, MetadataCache& cache);

  // On success the cache includes the update.
  StatusTask send_update(MetadataUpdate update);
  // On success the cache includes every update that completed before the call, and the shard
  // has every name that the cache had.
  StatusTask refresh_cache();
  // Whether the shard has yet to confirm the cache's names, which refresh_cache() makes it do.
  bool has_unconfirmed_names() const;

 private:
  ResultTask<std::string> send_request(kv::RequestKind kind, std::string payload,
                                       MonotonicTime deadline);
  ResultTask<std::string> route_request(kv::RequestKind kind, std::string payload,
                                        MonotonicTime deadline);
  StatusTask read_changes(MonotonicTime deadline);
  uint64_t get_cached_name_fingerprint() const;
  StatusTask restore_cached_names(MonotonicTime deadline);
  Task<> run_refreshes();
  void enqueue_route(const kv::Route& route);
  Task<> publish_routes();

  NodeContext& context_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  std::vector<Callback<absl::Status>> refresh_waiters_;  // They wait for the next read.
  bool is_refreshing_ = false;
  std::optional<uint64_t> confirmed_name_fingerprint_;
  absl::btree_map<ShardId, kv::Route> unpublished_routes_;
  bool is_publishing_ = false;
};

}  // namespace hivegraph::cluster
