#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/mix_bits.h"
#include "base/types.h"

namespace hivegraph::rpc {

// Selects the reactor whose link carries all messages to a peer. Thread-safe.
//
// The index is the sum of the two nodes' ranks among all known nodes, so the reactors' link counts
// differ by at most two. Nodes that know the same nodes select the same link, and then each
// direction carries the other's TCP acknowledgments and timestamps. Agreement affects only speed.
class LinkAssignment {
 public:
  explicit LinkAssignment(NodeId local_node) : local_node_(local_node) { add_node(local_node); }

  void add_node(NodeId node) {
    const std::lock_guard lock(mutex_);
    const auto position = std::ranges::lower_bound(keys_, get_key(node));
    if (position == keys_.end() || *position != get_key(node))
      keys_.insert(position, get_key(node));
  }

  void remove_node(NodeId node) {
    const std::lock_guard lock(mutex_);
    std::erase(keys_, get_key(node));
  }

  size_t get_peer_count() const {
    const std::lock_guard lock(mutex_);
    return keys_.size() - 1;
  }

  size_t select_reactor_index(NodeId peer, size_t reactor_count) const {
    const std::lock_guard lock(mutex_);
    return (get_rank(local_node_) + get_rank(peer)) % reactor_count;
  }

 private:
  // In the order of the IDs, the peers in one column of the routing grid could share a reactor.
  static uint64_t get_key(NodeId node) { return mix_bits(static_cast<uint64_t>(node)); }

  size_t get_rank(NodeId node) const {
    return std::ranges::lower_bound(keys_, get_key(node)) - keys_.begin();
  }

  const NodeId local_node_;
  mutable std::mutex mutex_;
  std::vector<uint64_t> keys_;  // Sorted.
};

}  // namespace hivegraph::rpc
