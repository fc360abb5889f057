#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/cluster_view.h"
#include "kv/route_table.h"

namespace hivegraph::cluster {

using MetadataVersion = uint64_t;

struct ClusterSettings {
  uint64_t cluster_id = 0;
  uint32_t replication_factor = 0;
  std::vector<std::string> names;
};

// A request to change the metadata. Applying it twice has the effect of applying it once.
struct MetadataUpdate {
  std::optional<ClusterSettings> settings;  // Required in the first update. Its names are added.
  std::optional<std::string> name;
  // A new ID replaces its predecessor and the other nodes at its peer address.
  std::vector<NodeRecord> nodes;
  std::optional<std::pair<NodeId, NodeState>> node_state;
  std::vector<kv::Route> routes;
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

  ChangePage list_changes(MetadataVersion after_version, size_t max_change_count = 10'000) const;
  ChangePage list_all_changes() const { return list_changes(0, changes_.size()); }
  // Ignores a change that is not newer than get_version(), and then returns false.
  bool apply_change(std::shared_ptr<const MetadataChange> change);

  MetadataVersion get_version() const { return version_; }
  const ClusterSettings& get_settings() const { return settings_; }
  const kv::RouteTable& get_routes() const { return routes_; }
  // Whether the directory has this descriptor or a newer one.
  bool includes_descriptor(const kv::ShardDescriptor& descriptor) const;
  ClusterView create_view() const;

 private:
  const NodeRecord* find_node(NodeId id) const;
  std::vector<NodeRecord> list_nodes() const;
  absl::Status validate_removal(NodeId id) const;
  absl::StatusOr<ClusterSettings> merge_settings(const MetadataUpdate& update) const;
  void merge_node(NodeRecord node, MetadataVersion min_version);
  void append_change(MetadataChange change, MetadataVersion min_version);
  void drop_superseded_routes();

  MetadataVersion version_ = 0;
  absl::btree_map<MetadataVersion, std::shared_ptr<const MetadataChange>> changes_;
  ClusterSettings settings_;
  MetadataVersion settings_version_ = 0;
  absl::btree_map<NodeId, MetadataVersion> node_versions_;
  kv::RouteTable routes_;
  absl::btree_map<std::pair<ShardId, uint64_t /*epoch*/>, MetadataVersion> route_versions_;
  size_t max_route_count_ = 0;  // Superseded routes are dropped when there are more.
};

}  // namespace hivegraph::cluster
