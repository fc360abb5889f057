#include "cluster/metadata.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace hivegraph::cluster {
namespace {

NodeRecord make_node(uint64_t id, const std::string& host) {
  return {.id = NodeId{id}, .peer_address = host, .failure_domain = host};
}

kv::Route make_route(uint64_t id, const KeyRange& range, uint64_t epoch) {
  return {.descriptor = {.id = ShardId{id}, .range = range, .epoch = epoch}};
}

class MetadataTest : public testing::Test {
 protected:
  MetadataTest() {
    apply_update(
        {.settings = ClusterSettings{7, 3, {"first"}},
         .nodes = {make_node(1, "a"), make_node(2, "b"), make_node(3, "c"), make_node(4, "d")},
         .routes = {make_route(1, {"a", "z"}, 1)}});
  }

  void apply_update(const MetadataUpdate& update) {
    ASSERT_EQ(metadata_.apply_update(update, 0), absl::OkStatus());
  }

  Metadata copy_in_pages() const {
    Metadata copy;
    for (bool has_more = true; has_more;) {
      const ChangePage page = metadata_.list_changes(copy.get_version(), 2);
      for (const auto& change : page.changes) copy.apply_change(change);
      has_more = page.has_more;
    }
    return copy;
  }

  NodeState get_state(uint64_t id) const {
    return metadata_.create_view().find_node(NodeId{id})->state;
  }

  Metadata metadata_;
};

TEST_F(MetadataTest, DropsRouteAndItsVotersWithItsLastKey) {
  const auto add_route = [&](uint64_t id, const KeyRange& range, uint64_t epoch, uint64_t voter) {
    kv::Route route = make_route(id, range, epoch);
    route.descriptor.configuration.members.push_back({.peer = {.node = NodeId{voter}}});
    apply_update({.routes = {route}});
  };
  add_route(1, {"a", "z"}, 2, /*voter=*/1);
  const size_t change_count = metadata_.list_all_changes().changes.size();
  add_route(2, {"f", "m"}, 4, /*voter=*/2);
  add_route(1, {"a", "f"}, 4, /*voter=*/2);
  EXPECT_THAT(metadata_.list_all_voters(), testing::ElementsAre(NodeId{1}, NodeId{2}));
  add_route(3, {"m", "z"}, 3, /*voter=*/2);
  EXPECT_THAT(copy_in_pages().list_all_voters(), testing::ElementsAre(NodeId{2}));
  add_route(1, {"a", "z"}, 6, /*voter=*/3);
  EXPECT_THAT(metadata_.list_all_voters(), testing::ElementsAre(NodeId{3}));
  EXPECT_EQ(metadata_.list_all_changes().changes.size(), change_count);
}

TEST_F(MetadataTest, RepeatedUpdateChangesNothing) {
  apply_update({.name = "second"});
  const MetadataVersion version = metadata_.get_version();
  apply_update({.name = "second"});
  apply_update(metadata_.export_update());
  EXPECT_EQ(metadata_.get_version(), version);
  EXPECT_THAT(copy_in_pages().create_view().names, testing::ElementsAre("first", "second"));
}

TEST_F(MetadataTest, RefusesNamesBeyondTheLimit) {
  for (size_t index = 1; index < max_name_count; ++index)
    apply_update({.name = std::to_string(index)});
  EXPECT_TRUE(absl::IsFailedPrecondition(metadata_.apply_update({.name = "extra"}, 0)));
  apply_update({.name = "first"});
}

TEST_F(MetadataTest, DelayedRegistrationDoesNotUndoAReplacement) {
  apply_update({.nodes = {make_node(5, "a")}});
  apply_update({.nodes = {make_node(1, "a")}});
  EXPECT_EQ(get_state(1), NodeState::Removed);
  EXPECT_EQ(get_state(5), NodeState::Active);
}

TEST_F(MetadataTest, RegistrationReplacesOnlyNodesThatWereFoundUnreachable) {
  MetadataUpdate update{.nodes = {make_node(5, "a")}, .replaceable_nodes = std::vector{NodeId{1}}};
  update.nodes.front().predecessor = NodeId{2};
  EXPECT_TRUE(absl::IsFailedPrecondition(metadata_.apply_update(update, 0)));
  EXPECT_EQ(get_state(1), NodeState::Active);
  update.replaceable_nodes->push_back(NodeId{2});
  apply_update(update);
  EXPECT_EQ(get_state(1), NodeState::Removed);
  EXPECT_EQ(get_state(2), NodeState::Removed);
}

TEST_F(MetadataTest, ExportedNodeDoesNotReplaceAnotherAtItsAddress) {
  Metadata newer = copy_in_pages();
  ASSERT_TRUE(newer.apply_update({.nodes = {make_node(5, "e"), make_node(5, "a")}}, 0).ok());
  apply_update(newer.export_update());
  EXPECT_EQ(get_state(1), NodeState::Active);
  EXPECT_EQ(get_state(5), NodeState::Active);
}

TEST_F(MetadataTest, RefusesANodeThatDoesNotSupportTheClusterVersion) {
  for (NodeRecord& node : metadata_.create_view().nodes) {
    EXPECT_EQ(metadata_.get_settings().cluster_version, 1);
    node.supported_versions.max_version = 2;
    apply_update({.nodes = {node}});
  }
  EXPECT_EQ(copy_in_pages().get_settings().cluster_version, 2);
  EXPECT_TRUE(
      absl::IsFailedPrecondition(metadata_.apply_update({.nodes = {make_node(5, "e")}}, 0)));
}

TEST_F(MetadataTest, RenumberingDeliversEveryRecordToACopyWithAGreaterVersion) {
  apply_update({.routes = {make_route(1, {"a", "m"}, 2)}});
  apply_update({.renumber_after_version = 1000});
  Metadata copy;
  for (const auto& change : metadata_.list_changes(1000).changes) copy.apply_change(change);
  EXPECT_EQ(encode(copy.export_update()), encode(metadata_.export_update()));
  EXPECT_EQ(metadata_.list_all_changes().changes.size(), 7);
}

TEST_F(MetadataTest, KnownNodesCanExchangeAddresses) {
  apply_update({.nodes = {make_node(1, "b"), make_node(2, "a")}});
  EXPECT_EQ(get_state(1), NodeState::Active);
  EXPECT_EQ(get_state(2), NodeState::Active);
}

TEST_F(MetadataTest, RefusesADecommissionThatLeavesTooFewDomains) {
  apply_update({.node_state = std::pair(NodeId{1}, NodeState::Decommissioning)});
  EXPECT_FALSE(
      metadata_.apply_update({.node_state = std::pair(NodeId{2}, NodeState::Decommissioning)}, 0)
          .ok());
  EXPECT_EQ(get_state(2), NodeState::Active);
}

TEST_F(MetadataTest, KeepsARouteForEveryKeyAndDropsSupersededOnes) {
  for (uint64_t epoch = 2; epoch < 100; ++epoch)
    apply_update({.routes = {make_route(1, {"a", "m"}, epoch)}});
  const Metadata copy = copy_in_pages();
  EXPECT_EQ(copy.get_routes().find_route("b")->descriptor.epoch, 99);
  EXPECT_EQ(copy.get_routes().find_route("x")->descriptor.epoch, 1);
  EXPECT_LT(metadata_.list_all_changes().changes.size(), 10);
}

}  // namespace
}  // namespace hivegraph::cluster
