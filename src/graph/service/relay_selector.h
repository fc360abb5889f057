#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "graph/reactor_context.h"

namespace hivegraph::graph {

// Chooses the relay through which this reactor fetches a hot list. All nodes rank the same relays
// by rendezvous hashing; if their views differ, the leader only receives a few more fetches.
class RelaySelector {
 public:
  explicit RelaySelector(ReactorContext& context) : context_(context) {}

  // Records the number of relays that the leader of `list` asks for.
  void set_relay_count(const ListId& list, uint32_t relay_count);
  uint32_t get_relay_count(const ListId& list) const;

  // Returns nullopt if the fetch should go to the leader.
  std::optional<rpc::Address> choose_relay(const ListId& list);

  // Avoids `node` for 10 s, and all relays for 500 ms so that no read waits for two timeouts.
  void report_failure(NodeId node);

 private:
  struct Choice {
    uint32_t relay_count = 0;
    std::optional<rpc::Address> relay;
    MonotonicTime expiry;  // Of `relay`.
  };

  std::optional<rpc::Address> compute_relay(const ListId& list, uint32_t relay_count);
  void refresh_nodes();

  ReactorContext& context_;
  absl::flat_hash_map<ListId, Choice> choices_;
  absl::btree_set<NodeId> nodes_;
  MonotonicTime nodes_expiry_;
  MonotonicTime suspended_until_;
  absl::btree_map<NodeId, MonotonicTime> avoided_until_;
};

}  // namespace hivegraph::graph
