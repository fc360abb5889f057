#include "cluster/recovery/detached_entries.h"

#include "cluster/message_types.h"

namespace hivegraph::cluster {
namespace {

struct EntryRequest {
  ShardId shard{};
  raft::Index first_index = 0;
};

// Needs no cluster version: it is sent only to a node that has reported detached entries.
constexpr PeerMethod<EntryRequest, std::vector<raft::Entry>> read_method{
    message_types::read_detached_entries, 30s};
constexpr Duration retention_duration = 2h;
constexpr size_t max_response_size_bytes = mebibyte;

void keep_later_entry(const raft::Entry& entry, raft::Entry& kept) {
  if (entry.position > kept.position) kept = entry;
}

}  // namespace

DetachedEntries::DetachedEntries(Reactor& reactor, PeerClient& peer_client)
    : peer_client_(peer_client), expiry_timer_(reactor.create_timer([this] { entries_.clear(); })) {
  peer_client.set_handler(read_method, [this](NodeId, EntryRequest request) {
    return read_entries(request.shard, request.first_index);
  });
}

void DetachedEntries::add_entries(const kv::RetiredReplica& replica) {
  for (const auto& [index, entry] : replica.detached_entries) {
    keep_later_entry(entry, entries_[{replica.descriptor.id, index}]);
  }
  expiry_timer_->schedule_after(retention_duration);
}

ResultTask<std::vector<raft::Entry>> DetachedEntries::read_entries(ShardId shard,
                                                                   raft::Index first_index) const {
  std::vector<raft::Entry> entries;
  size_t size_bytes = 0;
  for (auto next = entries_.lower_bound({shard, first_index});
       next != entries_.end() && next->first.first == shard && size_bytes < max_response_size_bytes;
       ++next) {
    const raft::Entry& entry = entries.emplace_back(next->second);
    size_bytes += sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
  }
  co_return entries;
}

ResultTask<std::vector<raft::Entry>> DetachedEntries::fetch_entries(ShardId shard,
                                                                    std::vector<NodeId> nodes) {
  std::map<raft::Index, raft::Entry> entries_by_index;
  for (const NodeId node : nodes) {
    for (EntryRequest request{shard};;) {
      CO_ASSIGN_OR_RETURN(const std::vector<raft::Entry> offered,
                          co_await peer_client_.call_peer(node, read_method, request));
      if (offered.empty()) break;
      for (const raft::Entry& entry : offered)
        keep_later_entry(entry, entries_by_index[entry.position.index]);
      request.first_index = offered.back().position.index + 1;
    }
  }
  std::vector<raft::Entry> entries;
  entries.reserve(entries_by_index.size());
  for (auto& [index, entry] : entries_by_index) entries.push_back(std::move(entry));
  co_return entries;
}

}  // namespace hivegraph::cluster
