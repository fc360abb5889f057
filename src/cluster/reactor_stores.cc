#include "cluster/reactor_stores.h"
namespace hivegraph::cluster {

Task<> ReactorStores::visit_stores(std::function<void(kv::Store&)> visit) {
  // The descending order ends on the calling reactor.
  for (size_t index = runtime.get_reactor_count(); index-- > 0;) {
    co_await switch_to(runtime.get_reactor(index));
    visit(node_store.get_store(index));
  }
}

Task<std::vector<kv::ShardStatus>> ReactorStores::list_local_replicas() {
  std::vector<kv::ShardStatus> replicas;
  for (size_t index = runtime.get_reactor_count(); index-- > 0;) {
    co_await switch_to(runtime.get_reactor(index));
    co_await node_store.get_store(index).visit_replicas(
        [&](kv::ShardStatus replica) { replicas.push_back(std::move(replica)); });
  }
  co_return replicas;
}

}  // namespace hivegraph::cluster
