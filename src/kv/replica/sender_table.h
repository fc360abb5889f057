#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "kv/routing/protocol.h"

namespace hivegraph::kv {

// The routers that can be waiting for an answer from this reactor. A table for each shard would
// take a cache miss for each request.
class SenderTable {
 public:
  void record_sender(const ReceivedRequest& received) {
    const rpc::Address& sender = received.request.responder.address;
    const auto [entry, is_new] = deadlines_.try_emplace({sender.node, sender.lane});
    entry->second = std::max(entry->second, received.deadline);
    if (is_new && std::has_single_bit(deadlines_.size())) {
      absl::erase_if(deadlines_,
                     [&](const auto& other) { return other.second < received.arrival_time; });
    }
  }

  // In ascending order.
  std::vector<rpc::Address> list_senders(MonotonicTime now) const {
    std::vector<rpc::Address> senders;
    for (const auto& [sender, deadline] : deadlines_) {
      if (deadline >= now) senders.push_back({sender.first, sender.second});
    }
    std::ranges::sort(senders);
    return senders;
  }

 private:
  // The latest deadline among each router's requests.
  absl::flat_hash_map<std::pair<NodeId, Lane>, MonotonicTime> deadlines_;
};

}  // namespace hivegraph::kv
