#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/metadata_client.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

// Spreads and persists the routes of recovered shards, and stops the local replicas that they
// supersede. Metadata gossip cannot do that: the superseded replicas can include a majority of the
// metadata shard, whose versions compete with those of its successor.
//
// Two nodes exchange their routes when one starts or reaches the other again, and a node passes new
// ones on to its gossip peers. See journal/shard-recovery.md.
class RecoveryFence {
 public:
  // Reads the persisted routes. Blocks.
  RecoveryFence(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                ReactorStores& stores, MetadataCache& cache, MetadataClient& client);

  // For a member that is starting.
  void start_exchanges();
  // Waits for the exchanges in progress, for at most 1 s. The replicas may start afterwards.
  Task<> wait_for_exchanges();

  // Completes when `routes` are in effect on every reactor and durable.
  Task<> add_routes(std::vector<kv::Route> routes);
  // Does the same on `node` with all known routes, and adds those that it knows.
  StatusTask exchange_routes(NodeId node);
  // See rpc::TransportOptions.
  uint32_t get_recovery_level(uint32_t peer_level = 0) const;

 private:
  struct Record {
    std::vector<kv::Route> routes;
    // The cached metadata can include changes that the recovered metadata shard lacks.
    bool needs_metadata_reconciliation = false;
  };

  // Returns whether `route` is new.
  bool record_route(const kv::Route& route);
  std::vector<kv::Route> list_recorded_routes() const;
  Task<> apply_routes(std::vector<kv::Route> routes);
  Task<> save_record();
  Task<> keep_stores_retired_before(std::vector<kv::Route> routes);
  ResultTask<std::vector<kv::Route>> serve_exchange(rpc::ClusterId cluster_id,
                                                    std::vector<kv::Route> routes);
  StatusTask exchange_with_address(std::string address);
  void start_exchange(StatusTask exchange);
  Task<> reconcile_metadata();

  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  MetadataClient& client_;
  kv::RouteTable routes_;
  // One route of each known recovery, even if later ones have superseded all of its routes.
  absl::btree_map<uint32_t, kv::Route> routes_by_level_;
  size_t pending_exchange_count_ = 0;
  MonotonicTime last_exchange_start_time_;
  bool has_superseded_replica_ = false;
  bool needs_reconciliation_ = false;
  bool is_reconciling_ = false;
};

// Exempts the retired stores that `is_selected` accepts from automatic deletion, and returns their
// paths. `is_selected` runs off the reactor.
ResultTask<std::vector<std::string>> keep_retired_stores(
    NodeFiles& node_files, std::function<bool(const std::string& path)> is_selected);

// Returns the node of this cluster that listens at the peer address `address`.
ResultTask<NodeId> identify_member(PeerClient& peer_client, std::string address);

}  // namespace hivegraph::cluster
