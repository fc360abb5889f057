#include "legacy/graph_commands.h"

#include "graph/layout/link_rows.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph::legacy {
namespace {

using testing::ElementsAre;

constexpr uint64_t time_ms = 1000;
constexpr uint64_t loss_id = 77;
const EdgeId edge = make_edge(1, 2);

// The shard of the source of `edge` applies commands of store version 6, and then gets a leader of
// this version.
class GraphCommandsTest : public GraphFixture {
 protected:
  GraphCommandsTest() {
    for (const VertexId vertex : {edge.source, edge.target}) {
      split_shard(Section({edge.type, Direction::In, vertex}).get_start_key());
    }
    simulation.run_for(10ms);
  }

  static Key get_index_key() { return get_edge_key(edge, time_ms, SectionKind::Index); }
  TestShard& get_shard() { return find_shard(get_index_key().view()); }

  kv::LegacyProgress apply_step(std::string_view command) {
    storage::MutationBatch batch;
    kv::LegacyProgress progress{};
    wait_until([&] {
      progress = apply_graph_command(*get_shard().machine, command, get_shard().get_rows(), batch);
      return progress != kv::LegacyProgress::Blocked;
    });
    apply_batch(batch);
    return progress;
  }

  void apply_command(std::string_view command) {
    while (apply_step(command) != kv::LegacyProgress::Finished) evict_keys();
  }

  std::string format_write(CommandHeader header, const std::vector<uint64_t>& targets = {2},
                           std::string_view properties = "") {
    header.type = edge.type;
    header.edge_count = targets.size();
    header.expiry = ClusterTime(simulation.get_elapsed_time() + 4s);
    std::string command(view_bytes(header));
    for (uint64_t ordinal = 0; const uint64_t target : targets) {
      command += view_bytes(EdgeRecord{edge.source, VertexId{target}, time_ms, ordinal++});
    }
    return command.append(properties);
  }

  void apply_update(LossPhase phase, bool is_remote = false,
                    std::vector<std::string> tombstone_keys = {}) {
    struct Update {
      Loss loss;
      std::vector<std::string> tombstone_keys;
    };
    const Update update{{get_shard().route.descriptor.range, loss_id, phase, is_remote, is_remote},
                        std::move(tombstone_keys)};
    apply_command(std::string(view_bytes(CommandHeader{.step = Step::UpdateLoss})) +
                  encode(update));
  }

  void upgrade_shard() {
    replace_leader(get_shard());
    simulation.run_for(200ms);
  }

  size_t count_index_rows() const {
    return std::ranges::count_if(packed_rows, [](const auto& row) {
      return Section::from_key(row.first).get_kind() == SectionKind::Index;
    });
  }

  EdgeIntegrity read_integrity() {
    return call_service<EdgeIntegrity>(&GraphService::read_integrity, edge, time_ms).value();
  }
};

TEST_F(GraphCommandsTest, HeaderHasTheBytesOfStoreVersion6) {
  const CommandHeader header{Step::Commit,    1, 0, 0, 1, 0, 0, 0, 1, EdgeType{7}, 2, 3, 4,
                             ClusterTime(5ns)};
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(std::bit_cast<std::array<uint8_t, 32>>(header), "")),
            "0289070002000000030000000000000004000000000000000500000000000000");
}

TEST_F(GraphCommandsTest, NewLeaderCompletesALoggedAddWithItsProperties) {
  apply_command(format_write({.is_add = 1, .has_properties = 1}, {2}, "value"));
  upgrade_shard();
  expect_edge_time(edge, time_ms);
  EXPECT_EQ(get_edge(edge).value().second, "value");
  EXPECT_TRUE(remove_edge(edge).value());
  simulation.run_for(200ms);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(GraphCommandsTest, RemovalFindsTheStoredTimeAndItsAbortRestoresTheEdge) {
  ASSERT_TRUE(add_edge(edge, time_ms + 5).value());
  simulation.run_for(200ms);
  const uint64_t version = get_shard().shard_time.time_since_epoch().count() + 1;
  apply_command(format_write({}));
  EXPECT_EQ(count_rows(), 1);  // The reverse link.
  apply_command(format_write({.step = Step::Abort, .version = version}));
  upgrade_shard();
  expect_edge_time(edge, time_ms + 5);
}

TEST_F(GraphCommandsTest, BuildsTheIndexInTheStepThatFillsTheList) {
  const std::string command = format_write({.is_add = 1}, {2, 3, 3, 4, 5, 6});
  std::vector<size_t> row_counts;
  for (bool is_finished = false; !is_finished;) {
    is_finished = apply_step(command) == kv::LegacyProgress::Finished;
    row_counts.push_back(count_index_rows());
  }
  EXPECT_THAT(row_counts, ElementsAre(0, 0, 0, 0, 4, 5));
}

TEST_F(GraphCommandsTest, CommandThatACheckpointDividedGivesAllEdgesOneVersion) {
  const std::string command = format_write({.is_add = 1}, {2, 3, 4, 5, 6, 7, 8});
  const std::string initial_state(get_shard().machine->save_state());
  apply_command(command);
  const std::string expected_state(get_shard().machine->save_state());
  const Rows expected_rows = std::exchange(packed_rows, {});

  replace_leader(get_shard(), initial_state);
  while (apply_step(command) != kv::LegacyProgress::Finished) {
    EXPECT_GT(get_shard().machine->get_applied_step_count(), 0);
    replace_leader(get_shard());
  }
  EXPECT_EQ(packed_rows, expected_rows);
  const auto get_last_version = [](std::string_view state) {
    return load_value<uint64_t>(&state[sizeof(uint32_t)]);
  };
  EXPECT_EQ(get_last_version(expected_state),
            get_shard().shard_time.time_since_epoch().count() + 1);
  EXPECT_EQ(get_last_version(std::string(get_shard().machine->save_state())),
            get_last_version(expected_state));
}

TEST_F(GraphCommandsTest, StateOfVersion6CanHavePropertiesOfAnyType) {
  struct StoredState {
    uint64_t last_version = 0;
  };
  ASSERT_TRUE(add_edge(edge, time_ms, "value").value());
  simulation.run_for(200ms);
  replace_leader(get_shard(), encode(StoredState{}));
  EXPECT_EQ(get_edge(edge).value().second, "value");
  EXPECT_TRUE(remove_edge(edge).value());
  simulation.run_for(200ms);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(GraphCommandsTest, LoggedRepairStillHonorsALoggedRemoval) {
  ASSERT_TRUE(add_edge(edge, time_ms).value());
  simulation.run_for(1s);
  packed_rows.erase(std::string(get_edge_key(edge, time_ms, SectionKind::Forward).view()));
  apply_update(LossPhase::LegacyUnrepaired);
  apply_command(format_write({.uses_add_records = 1, .version = 1}));
  apply_command(format_write({.is_add = 1, .is_repair = 1, .uses_add_records = 1, .version = 2}));
  const std::string tombstone_key(get_tombstone_key(edge).view());
  EXPECT_TRUE(general_rows.contains(tombstone_key));
  apply_update(LossPhase::LegacyCleaning);
  apply_update(LossPhase::Repaired, /*is_remote=*/false, {tombstone_key});
  upgrade_shard();
  expect_edge_time(edge, std::nullopt);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(GraphCommandsTest, UnrepairedLossAcceptsWritesAndIsNoEvidenceUntilItsRepair) {
  const auto report_loss = [&] {
    get_shard().stop_serving();
    get_shard().has_lost_writes = true;
    get_shard().machine->start_serving();
    simulation.run_for(10ms);
  };
  apply_update(LossPhase::LegacyUnrepaired);
  upgrade_shard();
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_EQ(count_rows(), 0);
  EXPECT_THAT(read_integrity(),
              ElementsAre(Integrity::Unknown, Integrity::Unknown, Integrity::Intact));

  report_loss();
  EXPECT_THAT(add_edge(edge, time_ms).status().ToString(), testing::HasSubstr("verify --repair"));
  EXPECT_EQ(read_integrity().front(), Integrity::Unknown);
  const std::string key(get_index_key().view());
  visit_result([](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); },
               &GraphService::end_repair, key,
               call_service<LossPage>(&GraphService::read_losses, key).value().losses.back().id);
  report_loss();
  EXPECT_EQ(read_integrity().front(), Integrity::Lost);
}

using GraphCommandsDeathTest = GraphCommandsTest;

TEST_F(GraphCommandsDeathTest, UnknownStepIsNotApplied) {
  EXPECT_DEATH(apply_command(format_write({.step = Step{200}})), "unknown legacy step 200");
}

TEST_F(GraphCommandsTest, RemoteLossNeedsNoRepair) {
  apply_update(LossPhase::LegacyUnrepaired, /*is_remote=*/true);
  upgrade_shard();
  EXPECT_EQ(read_integrity(), EdgeIntegrity{});
  EXPECT_TRUE(add_edge(edge, time_ms).value());
}

}  // namespace
}  // namespace hivegraph::graph::legacy
