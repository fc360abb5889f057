#pragma once

#include <string>
#include <vector>

#include "cluster/metadata_client.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"

namespace hivegraph::cluster {

struct ReplacementRequest {
  NodeRecord new_node;
  std::vector<NodeRecord> replaced_nodes;
};

// What one node observes. Of the results of several nodes, the greatest decides.
enum class ReplacementCheck : uint8_t {
  Unconfirmed,  // The new node does not answer at its peer address.
  Approved,
  MemberMoved,    // A replaced node answers at an address that it has not registered yet.
  MemberRunning,  // A replaced node answers at its peer address.
};

// Writes a member's record to the metadata. A new identity replaces a member only if a voter of the
// metadata shard reaches the new node at its peer address, and none reaches that member. See
// journal/node-replacement.md.
class Registrar {
 public:
  Registrar(NodeContext& context, PeerClient& peer_client, MetadataCache& cache,
            MetadataClient& client);

  // Makes one attempt, unless the record is current. Stops the node with FailedPrecondition if it
  // would replace a running member.
  StatusTask register_node();

 private:
  void identify_join_addresses();
  StatusTask confirm_replacement(std::vector<NodeId> replaced_nodes);
  ResultTask<ReplacementCheck> check_replacement(ReplacementRequest request);
  Task<bool> answers_at_peer_address(const NodeRecord& node);

  NodeContext& context_;
  PeerClient& peer_client_;
  MetadataCache& cache_;
  MetadataClient& client_;
};

}  // namespace hivegraph::cluster
