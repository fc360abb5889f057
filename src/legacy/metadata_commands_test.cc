#include "legacy/metadata_commands.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "cluster/name_registry.h"

namespace hivegraph::legacy {
namespace {

using cluster::ClusterSettings;
using cluster::MetadataUpdate;
using cluster::NodeState;
using testing::ElementsAre;

// Returns the view of a replica that applies the translations.
cluster::ClusterView apply_translations(rpc::ClusterVersion version,
                                        std::vector<MetadataUpdate> updates) {
  updates.insert(updates.begin(), {.settings = ClusterSettings{7, 1, {"first"}, version}});
  cluster::Metadata scratch;
  cluster::Metadata replica;
  for (const MetadataUpdate& update : updates) {
    const std::string command = translate_metadata_command(encode(update), ClusterTime(), scratch);
    EXPECT_EQ(replica.apply_update(decode_trusted<MetadataUpdate>(command), 0), absl::OkStatus());
    scratch = load_metadata(encode(scratch.list_all_changes()));
  }
  return replica.create_view();
}

TEST(MetadataCommandsTest, IdOfNewOrRestoredNameIsItsIndexOnlyBelowVersion4) {
  const std::vector<MetadataUpdate> updates = {
      {.name = "block"},
      {.name = "block"},
      {.settings = ClusterSettings{7, 1, {"first", "mute"}}},
      {.name = "tag"}};
  EXPECT_THAT(apply_translations(3, updates).name_ids, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(apply_translations(4, updates).name_ids,
              ElementsAre(0, cluster::hash_name("block"), 1, cluster::hash_name("tag")));
}

TEST(MetadataCommandsTest, SuccessorInheritsADecommissionOnlyFromVersion4) {
  const auto get_successor_state = [](rpc::ClusterVersion version) {
    const auto register_node = [&](uint64_t id, uint64_t predecessor) {
      cluster::NodeRecord node;
      node.id = NodeId{id};
      node.predecessor = NodeId{predecessor};
      node.peer_address = node.failure_domain = std::to_string(id);
      node.supported_versions = {1, version};
      return MetadataUpdate{.nodes = {node}};
    };
    const cluster::ClusterView view = apply_translations(
        version, {register_node(1, 0),
                  register_node(2, 0),
                  {.node_state = std::pair(NodeId{2}, NodeState::Decommissioning)},
                  register_node(3, 2)});
    return view.find_node(NodeId{3})->state;
  };
  EXPECT_EQ(get_successor_state(3), NodeState::Active);
  EXPECT_EQ(get_successor_state(4), NodeState::Decommissioning);
}

}  // namespace
}  // namespace hivegraph::legacy
