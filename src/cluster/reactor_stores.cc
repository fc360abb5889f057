#include "cluster/reactor_stores.h"
#include <iterator>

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
  co_await visit_stores([&](kv::Store& store) {
    std::ranges::move(store.list_replicas(), std::back_inserter(replicas));
  });
  co_return replicas;
}

}  // namespace hivegraph::cluster
