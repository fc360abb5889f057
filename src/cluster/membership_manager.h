#pragma once

#include <absl/container/btree_set.h>

#include "cluster/metadata_client.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/registrar.h"
#include "cluster/status_collector.h"

namespace hivegraph::cluster {

// Keeps a member's record in the metadata current, and acts on the removal of nodes.
class MembershipManager {
 public:
  MembershipManager(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                    MetadataCache& cache, MetadataClient& client, StatusCollector& collector);

  Task<> maintain_membership();
  // Publishes a change of a registered node's record before the next periodic check.
  void publish_record();
  // Derives NodeContext::is_serving.
  void update_serving_state();

 private:
  void refresh_if_metadata_voter();
  Task<> reconcile_restored_cache();
  Task<> leave_if_replaced();
  void forget_removed_nodes();
  Task<> remove_retired_stores();

  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  MetadataCache& cache_;
  MetadataClient& client_;
  StatusCollector& collector_;
  Registrar registrar_;
  bool has_retired_stores_;
  MetadataVersion checked_version_ = 0;  // As of the last forget_removed_nodes().
  bool has_removed_voter_ = false;       // In the routes of that version.
  absl::btree_set<NodeId> forgotten_nodes_;
};

}  // namespace hivegraph::cluster
