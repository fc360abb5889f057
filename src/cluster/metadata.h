#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/cluster_view.h"
#include "kv/routing/route_table.h"

namespace hivegraph::cluster {

using MetadataVersion = uint64_t;

struct ClusterSettings {
  uint64_t cluster_id = 0;
  uint32_t replication_factor = 0;
  std::vector<std::string> names;
  // Rises to the greatest version that every node supports, except the removed ones.
  rpc::ClusterVersion cluster_version = 1;
  // With the indexes of `names`. Empty while each name's ID is its index.
  std::vector<NameId> name_ids;

  NameId get_name_id(size_t index) const {
    return index < name_ids.size() ? name_ids[index] : static_cast<NameId>(index);
  }
  std::vector<NameId> list_name_ids() const;
  bool operator==(const ClusterSettings&) const = default;
};

// A request to change the metadata. Applying it twice has the effect of applying it once.
struct MetadataUpdate {
  std::optional<ClusterSettings> settings;  // Required in the first update. Its names are added.
  std::optional<std::string> name;
  // A new ID replaces its predecessor and the other nodes at its peer address, as far as
  // `replaceable_nodes` permits.
  std::vector<NodeRecord> nodes;
  std::optional<std::pair<NodeId, NodeState>> node_state;
  std::vector<kv::Route> routes;
  // The nodes that were found unreachable. An update without `settings` is a registration, and
  // fails if it would have to replace another node. Release 0.1 logged no value, which permits all.
  std::optional<std::vector<NodeId>> replaceable_nodes;
  // Finally gives every record a version above this one, so that a copy with this version receives
  // all of them. Such a copy can have followed a metadata shard that `shard recover` superseded.
  std::optional<MetadataVersion> renumber_after_version;
  std::optional<NameId> name_id;  // For `name`, if that is new.
};

// The new value of one record. The other two are null.
struct MetadataChange {
  MetadataVersion version = 0;
  std::shared_ptr<const ClusterSettings> settings;
  std::shared_ptr<const NodeRecord> node;
  kv::SharedRoute route;
};

struct ChangePage {
  std::vector<std::shared_ptr<const MetadataChange>> changes;  // Ordered by version.
  bool has_more = false;
  // Set in the replies of the metadata shard. See compute_name_fingerprint().
  std::optional<uint64_t> name_fingerprint;
};

// The membership, name registry and shard directory, as a log of numbered changes from which
// superseded ones are dropped. The metadata shard numbers the changes, and every node has a copy.
class Metadata {
 public:
  // Numbers the resulting changes from at least `min_version`. An error changes nothing. Returns
  // NotFound if there are no settings yet and `update` has none.
  absl::Status apply_update(const MetadataUpdate& update, MetadataVersion min_version);
  // Returns the update that adds this copy's content to another.
  MetadataUpdate export_update() const;

  // The receiver of a page applies it in one step.
  ChangePage list_changes(MetadataVersion after_version, size_t max_change_count = 512) const;
  ChangePage list_all_changes() const { return list_changes(0, changes_.size()); }
  // Ignores a change that is not newer than get_version(), and then returns false.
  bool apply_change(const std::shared_ptr<const MetadataChange>& change);

  MetadataVersion get_version() const { return version_; }
  const ClusterSettings& get_settings() const { return settings_; }
  const kv::RouteTable& get_routes() const { return routes_; }
  // Whether the directory has this descriptor or a newer one.
  bool includes_descriptor(const kv::ShardDescriptor& descriptor) const;
  // Returns those of `nodes` that the directory lists as a voter of some shard.
  absl::btree_set<NodeId> select_voters(absl::btree_set<NodeId> nodes) const;
  absl::btree_set<NodeId> list_all_voters() const;
  ClusterView create_view() const;
  // Returns the nodes that the registration of `node` would remove.
  std::vector<NodeId> list_replaced_nodes(const NodeRecord& node) const;

 private:
  const NodeRecord* find_node(NodeId id) const;
  std::vector<NodeRecord> list_nodes() const;
  // Returns the state in which `node` registers, given that of its earlier identities.
  NodeState get_inherited_state(const NodeRecord& node) const;
  absl::Status validate_removal(NodeId id) const;
  absl::Status validate_registration(const MetadataUpdate& update) const;
  absl::StatusOr<ClusterSettings> merge_settings(const MetadataUpdate& update) const;
  void set_settings(ClusterSettings settings, MetadataVersion min_version);
  void merge_node(NodeRecord node, MetadataVersion min_version);
  void raise_cluster_version(MetadataVersion min_version);
  void renumber_changes(MetadataVersion min_version);
  void append_change(MetadataChange change, MetadataVersion min_version);
  void apply_route(const kv::SharedRoute& route);
  // Erases the change that has the ID and the epoch of `shard`, if there is one.
  void erase_route(const kv::ShardDescriptor& shard);
  bool is_superseded(const kv::ShardDescriptor& shard) const;

  MetadataVersion version_ = 0;
  absl::btree_map<MetadataVersion, std::shared_ptr<const MetadataChange>> changes_;
  ClusterSettings settings_;
  MetadataVersion settings_version_ = 0;
  absl::btree_map<NodeId, MetadataVersion> node_versions_;
  kv::RouteTable routes_;
  absl::btree_map<std::pair<ShardId, uint64_t /*epoch*/>, MetadataVersion> route_versions_;
  absl::btree_map<NodeId, size_t> voter_counts_;  // Over the routes of `route_versions_`.
};

}  // namespace hivegraph::cluster
