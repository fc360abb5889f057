#pragma once

#include <memory>
#include <vector>

#include "cluster/metadata.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

// A node's copy of the metadata. Once the node is a member, each change is persisted and passed to
// the transport and to every reactor's view and router.
class MetadataCache {
 public:
  MetadataCache(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                ReactorStores& stores);

  // Reads the persisted copy, which exists if the node is a member. Blocks. Returns
  // FailedPrecondition for an unsupported cluster version; learning of one later stops the node.
  absl::Status load_copy();
  // Makes the node a member of the cluster whose changes it has applied.
  StatusTask become_member();
  bool is_member() const { return is_member_; }

  void apply_changes(const ChangePage& page);
  // `listener` runs after changes have been applied, and learns whether the view changed.
  void add_listener(Callback<bool> listener) { listeners_.push_back(std::move(listener)); }
  StatusTask save_copy();
  // Lists all changes in short steps. A change that is superseded meanwhile can precede its
  // successor.
  Task<ChangePage> copy_changes();

  const Metadata& get_metadata() const { return metadata_; }
  // Call it on the reactor with that index.
  const std::shared_ptr<const ClusterView>& get_view(size_t reactor_index = 0) const {
    return views_[reactor_index];
  }

 private:
  absl::Status validate_cluster_version() const;
  void publish_membership();
  void publish_view();
  void publish_grid();
  void publish_routes(std::vector<kv::SharedRoute> routes);
  Task<> save_changes();

  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  Metadata metadata_;
  std::vector<std::shared_ptr<const ClusterView>> views_;
  std::vector<Callback<bool>> listeners_;
  bool is_member_ = false;
  bool is_saving_ = false;
};

}  // namespace hivegraph::cluster
