#include "cluster/recovery/detached_entries.h"

#include "cluster/message_types.h"

namespace hivegraph::cluster {
namespace {

struct EntryRequest {
  ShardId shard{};
  raft::Position last_position;
};

// Needs no cluster version: it is sent only to a node that has reported detached entries.
constexpr PeerMethod<EntryRequest, std::vector<raft::Entry>> read_method{
    message_types::read_detached_entries, 30s};
constexpr Duration retention_duration = 2h;
constexpr size_t max_response_size_bytes = mebibyte;

}  // namespace

DetachedEntries::DetachedEntries(Reactor& reactor, PeerClient& peer_client)
    : peer_client_(peer_client), expiry_timer_(reactor.create_timer([this] { entries_.clear(); })) {
  peer_client.set_handler(read_method, [this](NodeId, EntryRequest request) {
    return read_entries(request.shard, request.last_position);
  });
}

void DetachedEntries::add_entries(const kv::RetiredReplica& replica) {
  for (const auto& [index, entry] : replica.detached_entries) {
    raft::Entry& offered = entries_[{replica.descriptor.id, index}];
    if (entry.position > offered.position) offered = entry;
  }
  expiry_timer_->schedule_after(retention_duration);
}

ResultTask<std::vector<raft::Entry>> DetachedEntries::read_entries(
    ShardId shard, raft::Position last_position) const {
  std::vector<raft::Entry> entries;
  for (size_t size_bytes = 0; size_bytes < max_response_size_bytes;) {
    const auto next = entries_.find({shard, last_position.index + 1});
    if (next == entries_.end() || next->second.position < last_position) break;
    const raft::Entry& entry = entries.emplace_back(next->second);
    size_bytes += sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
    last_position = entry.position;
  }
  co_return entries;
}

ResultTask<std::vector<raft::Entry>> DetachedEntries::fetch_entries(ShardId shard,
                                                                    raft::Position last_position,
                                                                    std::vector<NodeId> nodes) {
  std::vector<raft::Entry> entries;
  while (true) {
    std::vector<raft::Entry> most_recent;
    for (const NodeId node : nodes) {
      CO_ASSIGN_OR_RETURN(
          std::vector<raft::Entry> offered,
          co_await peer_client_.call_peer(node, read_method, EntryRequest{shard, last_position}));
      if (offered.empty()) continue;
      if (most_recent.empty() || offered.back().position > most_recent.back().position) {
        most_recent = std::move(offered);
      }
    }
    if (most_recent.empty()) co_return entries;
    last_position = most_recent.back().position;
    std::ranges::move(most_recent, std::back_inserter(entries));
  }
}

}  // namespace hivegraph::cluster
