#include "cluster/recovery/source_reader.h"

#include "cluster/recovery/detached_entries.h"

namespace hivegraph::cluster {

ResultTask<kv::RetiredStore> SourceReader::open_retired_store(std::string path) {
  return run_job(executor_, context_.reactor, [this, path = std::move(path)] {
    return kv::read_retired_replicas(context_.runtime, executor_, path + "/slices",
                                     get_retired_log_options(path));
  });
}

storage::LogOptions SourceReader::get_retired_log_options(const std::string& path) const {
  storage::LogOptions log_options = context_.options.log;
  log_options.directory = path + "/log";
  return log_options;
}

Task<kv::RetiredStore> SourceReader::read_source(const ReplaySource& source,
                                                 const kv::RetiredStore* retired_store) {
  kv::RetiredStore store;
  if (retired_store != nullptr) {
    store = retired_store->select_replicas(source.range);
  } else {
    const size_t index = get_reactor_index(source.lane, context_.runtime.get_reactor_count());
    co_await switch_to(context_.runtime.get_reactor(index));
    kv::RetiredStore exported = stores_.node_store.get_store(index).export_replicas({source.range});
    store = exported.select_replicas(source.range);
    store.logs = std::move(exported.logs);  // They can have grown since the survey.
    exported = {};
    co_await switch_to(context_.reactor);
  }
  for (const kv::LoggedEntry& logged : source.outline) store.logs.add_entry(logged);
  store.read_outlined_entries = [this, locations = source.log_locations](ShardId shard,
                                                                         raft::Position first) {
    std::vector<NodeId> nodes;
    for (const auto& [logged_shard, node] : locations) {
      if (logged_shard != shard) continue;
      nodes.insert(node == context_.self.id ? nodes.begin() : nodes.end(), node);
    }
    return fetch_consecutive_entries(peer_client_, std::move(nodes), shard, first);
  };
  co_return store;
}

kv::ReplicaExtractor SourceReader::create_extractor(const kv::RetiredStore& store) {
  return {context_.reactor, executor_, context_.options.store,
          stores_.node_store.get_slice_directory(), store};
}

}  // namespace hivegraph::cluster
