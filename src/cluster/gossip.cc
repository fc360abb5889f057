#include "cluster/gossip.h"

#include "cluster/message_types.h"

namespace hivegraph::cluster {
namespace {

constexpr PeerMethod<MetadataVersion, ChangePage> pull_method{message_types::pull_changes, 2s};
constexpr Duration announcement_delay = 20ms;  // Batches the changes of a burst.

}  // namespace

std::vector<NodeId> list_gossip_peers(const ClusterView& view, NodeId self) {
  std::vector<NodeId> ring;
  for (const NodeRecord& node : view.nodes) {
    if (node.state != NodeState::Removed && node.id != self) ring.push_back(node.id);
  }
  std::ranges::rotate(ring, std::ranges::upper_bound(ring, self));
  std::vector<NodeId> peers;
  for (size_t distance = 1; distance <= ring.size(); distance *= 2) {
    peers.push_back(ring[distance - 1]);
  }
  return peers;
}

Gossip::Gossip(NodeContext& context, PeerClient& peer_client, MetadataCache& cache,
               MetadataClient& client)
    : context_(context),
      peer_client_(peer_client),
      cache_(cache),
      client_(client),
      announcement_timer_(context.reactor.create_timer([this] { announce_version(); })) {
  peer_client.set_handler(pull_method, std::bind_front(&Gossip::serve_pull, this));
  peer_client.endpoint.set_message_handler(
      message_types::announce_version, [this](rpc::Address source, std::string_view message) {
        observe_version(source.node, ByteReader(message).read_value<MetadataVersion>());
      });
  cache.add_listener([this](bool /*has_view_changed*/) {
    if (!announcement_timer_->is_scheduled())
      announcement_timer_->schedule_after(announcement_delay);
  });
}

void Gossip::start(Callback<const NodeRecord&> on_unreachable) {
  spawn_task(pull_periodically(std::move(on_unreachable)));
}

void Gossip::observe_version(NodeId peer, MetadataVersion version) {
  if (!cache_.is_member()) return;
  newest_announcement_ = std::max(newest_announcement_, {version, peer});
  if (!is_pulling_announced_changes_) spawn_task(pull_announced_changes());
}

ResultTask<ChangePage> Gossip::serve_pull(NodeId peer, MetadataVersion after_version) {
  // No node pulls from a new one until it has learned of it, which may be possible only from it.
  observe_version(peer, after_version);
  if (!cache_.is_member()) co_return absl::UnavailableError("the node is not a member yet");
  co_return cache_.get_metadata().list_changes(after_version);
}

StatusTask Gossip::pull_changes(NodeId peer) {
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const ChangePage page,
        co_await peer_client_.call_peer(peer, pull_method, cache_.get_metadata().get_version()));
    cache_.apply_changes(page);
    if (!page.has_more) co_return absl::OkStatus();
  }
}

ResultTask<Metadata> Gossip::fetch_metadata(NodeId peer) {
  Metadata metadata;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ChangePage page,
                        co_await peer_client_.call_peer(peer, pull_method, metadata.get_version()));
    for (const SharedChange& change : page.changes) metadata.apply_change(change);
    if (!page.has_more) co_return metadata;
  }
}

Task<> Gossip::pull_periodically(Callback<const NodeRecord&> on_unreachable) {
  size_t failure_count = 0;
  for (size_t round = 0;; ++round) {
    const std::shared_ptr<const ClusterView> view = cache_.get_view();
    const std::vector<NodeId> peers = list_gossip_peers(*view, context_.self.id);
    if (!peers.empty()) {
      const NodeId peer = peers[round % peers.size()];
      const absl::Status status = co_await pull_changes(peer);
      failure_count = status.ok() ? 0 : failure_count + 1;
      if (!status.ok()) on_unreachable(*view->find_node(peer));
      if (failure_count >= peers.size()) {
        const size_t index = context_.reactor.generate_random() % view->nodes.size();
        spawn_and_ignore_result(pull_changes(view->nodes[index].id));
      }
    }
    co_await sleep_for(context_.reactor, context_.options.gossip_interval);
  }
}

void Gossip::announce_version() {
  const MetadataVersion version = cache_.get_metadata().get_version();
  for (const NodeId peer : list_gossip_peers(*cache_.get_view(), context_.self.id)) {
    peer_client_.endpoint.send_message({.node = peer}, message_types::announce_version,
                                       view_bytes(version));
  }
}

Task<> Gossip::pull_announced_changes() {
  is_pulling_announced_changes_ = true;
  while (newest_announcement_.first > cache_.get_metadata().get_version()) {
    const NodeId peer = std::exchange(newest_announcement_, {}).second;
    // If the members were restored from snapshots, another node has changes that they abandoned.
    const NodeRecord* record = cache_.get_view()->find_node(peer);
    const bool is_member = record && record->state != NodeState::Removed;
    if (!is_member && (co_await client_.refresh_cache()).ok()) continue;
    (co_await pull_changes(peer)).IgnoreError();  // A periodic pull makes up for a failure.
  }
  is_pulling_announced_changes_ = false;
}

}  // namespace hivegraph::cluster
