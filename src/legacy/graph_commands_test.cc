#include "legacy/graph_commands.h"

#include <random>

#include "base/codec.h"
#include "graph/layout/link_rows.h"
#include "graph/shard/graph_state_machine.h"
#include "graph/testing/graph_fixture.h"
#include "rpc/endpoint.h"

namespace hivegraph::graph::legacy {
namespace {

using testing::ElementsAre;

constexpr uint64_t time_ms = 1000;
constexpr uint64_t loss_id = 77;
const EdgeId edge = make_edge(1, 2);

class StorageRows final : public MutableRows {
 public:
  StorageRows(TestStorage& storage, storage::RowReader& rows) : storage_(storage), rows_(rows) {}

  void apply_batch(const storage::MutationBatch& batch) override { storage_.apply_batch(batch); }
  std::optional<std::string_view> find_row(std::string_view key) override {
    return rows_.find_row(key);
  }
  std::optional<size_t> read_rows(const storage::PackedRange& range, storage::KeyOrder order,
                                  size_t limit, ByteBuffer& output) override {
    if (range.prefix.starts_with(lost_prefix) && !lost_prefix.empty()) return std::nullopt;
    return rows_.read_rows(range, order, limit, output);
  }

  std::string lost_prefix;

 private:
  TestStorage& storage_;
  storage::RowReader& rows_;
};

// The shard of the source of `edge` translates commands of store version 6, and then gets a leader
// of this version.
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

  ShardState& get_state() {
    return dynamic_cast<GraphStateMachine&>(*get_shard().machine).get_state();
  }

  std::vector<std::string> translate_command(std::string_view command) {
    StorageRows rows(*this, get_shard().get_rows());
    std::vector<std::string> translation;
    EXPECT_TRUE(translate_graph_command(command, get_state(), rows, translation));
    return translation;
  }

  // Also expects a replica that applies the translation to reach the same rows and state.
  void apply_command(std::string_view command) {
    const std::unique_ptr<LeaderContext> context;
    GraphStateMachine replica(get_shard(), small_options, context,
                              std::make_shared<ReactorMemory>());
    replica.load_state(std::string(get_shard().machine->save_state()));
    TestStorage replica_storage;
    replica_storage.packed_rows = packed_rows;
    replica_storage.general_rows = general_rows;
    storage::MutationBatch batch;
    for (const std::string& translated : translate_command(command)) {
      replica.apply_command(translated, /*responder=*/nullptr, batch);
    }
    replica_storage.apply_batch(batch);
    const auto remove_tombstones = [](Rows rows) {
      std::erase_if(rows, [](const auto& row) { return is_tombstone_key(row.first); });
      return rows;
    };
    ASSERT_EQ(replica_storage.packed_rows, packed_rows);
    ASSERT_EQ(remove_tombstones(replica_storage.general_rows), remove_tombstones(general_rows));
    ASSERT_EQ(list_intents(replica.get_state()), list_intents(get_state()));
    ASSERT_EQ(replica.get_state().last_version, get_state().last_version);
    ASSERT_EQ(encode(replica.get_state().loss_set), encode(get_state().loss_set));
  }

  static std::set<std::string> list_intents(ShardState& state) {
    std::set<std::string> intents;
    for (const Intent* intent : state.intents.list_intents()) {
      intents.insert(fmt::format("{} {} {} {} {} {} {}", static_cast<uint64_t>(intent->id),
                                 intent->edge.target, intent->version, intent->time_ms,
                                 bool{intent->is_add}, bool{intent->is_repair},
                                 bool{intent->is_restore}));
    }
    return intents;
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

TEST_F(GraphCommandsTest, BuildsTheIndexAtTheEdgeThatFillsTheList) {
  apply_command(format_write({.is_add = 1}, {2, 3, 3, 4}));
  EXPECT_EQ(count_index_rows(), 0);
  apply_command(format_write({.is_add = 1, .version = 10}, {5, 6}));
  EXPECT_EQ(count_index_rows(), 5);
}

TEST_F(GraphCommandsTest, LargestEntryFitsInAMessageIfEachOfItsEdgesBuildsAnIndex) {
  constexpr size_t max_edge_count = 256 * kibibyte / sizeof(EdgeRecord);
  apply_command(format_write({.is_add = 1}, {2, 3, 4}));
  size_t size_bytes = 0;
  for (const std::string& command :
       translate_command(format_write({.is_add = 1, .version = 10}, {5}))) {
    size_bytes += sizeof(uint32_t) + command.size();
  }
  ASSERT_EQ(count_index_rows(), small_options.min_indexed_link_count);
  size_bytes += (GraphOptions().min_indexed_link_count - count_index_rows()) * link_size_bytes;
  EXPECT_LT(max_edge_count * size_bytes, rpc::max_message_size_bytes - mebibyte);
}

TEST_F(GraphCommandsTest, TranslationOfRandomCommandsHasTheEffectOfTheirEdges) {
  std::mt19937_64 random(1);
  for (uint64_t sequence = 0; sequence < 30'000 && !HasFailure(); sequence += 10) {
    if (random() % 200 == 0) apply_update(static_cast<LossPhase>(random() % 3));
    std::vector<uint64_t> targets(1 + (random() % 5));
    for (uint64_t& target : targets) target = 2 + (random() % 5);
    const auto intents = get_state().intents.list_intents();
    if (intents.empty() || random() % 3 == 0) {
      const uint8_t is_repair = random() % 4 == 0 ? 1 : 0;
      const uint8_t has_properties = is_repair == 0 && random() % 4 == 0 ? 1 : 0;
      CommandHeader header{.is_repair = is_repair, .has_properties = has_properties};
      header.is_add = random() % 2;
      header.skips_restore = random() % 2;
      header.version = sequence;
      apply_command(format_write(header, targets, has_properties != 0 ? "value" : ""));
    } else {
      apply_command(format_write({.step = random() % 2 == 0 ? Step::Abort : Step::Confirm,
                                  .version = intents[random() % intents.size()]->version},
                                 targets));
    }
    // Without this, the aborts would raise the watermark beyond every later expiry.
    if (get_state().intents.list_intents().empty()) get_state().last_version = 0;
  }
}

TEST_F(GraphCommandsTest, CommandThatACheckpointDividedGivesAllEdgesOneVersion) {
  const std::vector<uint64_t> targets = {2, 3, 4, 5, 6, 7, 8};
  const std::string command = format_write({.is_add = 1}, targets);
  const std::string initial_state(get_shard().machine->save_state());
  const ClusterTime watermark = get_state().get_expiry_watermark();
  apply_command(command);
  const std::set<std::string> expected_intents = list_intents(get_state());
  const Rows expected_rows = packed_rows;

  for (uint32_t edge_count = 1; edge_count < targets.size(); ++edge_count) {
    packed_rows.clear();
    replace_leader(get_shard(), initial_state);
    translate_command(format_write({.is_add = 1}, {targets.begin(), targets.begin() + edge_count}));
    get_state().legacy_progress = {edge_count, watermark};
    replace_leader(get_shard());
    translate_command(command);
    EXPECT_EQ(packed_rows, expected_rows);
    EXPECT_EQ(list_intents(get_state()), expected_intents);
    EXPECT_EQ(get_state().legacy_progress.edge_index, 0);
  }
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

// The first add finds its edge present, so the guess gives it an intent that it did not have.
TEST_F(GraphCommandsTest, WrongGuessForALostListCostsNoWriteOfAnIntactList) {
  constexpr EdgeType lost_type{99};
  StorageRows rows(*this, get_shard().get_rows());
  rows.lost_prefix =
      Section(hash_vertex(edge.source), lost_type, SectionKind::Index).get_start_key();
  const KeyRange range = get_shard().route.descriptor.range;
  get_shard().route.descriptor.range.end = "h";  // It then has the lists of `lost_type` too.
  bool has_guesses = false;
  const auto apply = [&](std::string_view command) {
    apply_graph_command(command, get_state(), rows, has_guesses);
  };
  const auto confirm_intent = [&](uint64_t id) {
    apply(std::string(view_bytes(Step::ConfirmById)).append(view_bytes(id)));
  };
  std::string lost_add = format_write({.is_add = 1, .version = 1});
  store_value(&lost_add[offsetof(CommandHeader, type)], lost_type);
  apply(lost_add);
  EXPECT_TRUE(has_guesses);
  apply(format_write({.is_add = 1, .version = 10}, {2, 3}));
  confirm_intent(1);
  confirm_intent(2);
  apply(format_write({.version = 20}, {3}));
  confirm_intent(3);
  apply(format_write({.is_add = 1, .version = 30}, {4}));
  apply(format_write({.step = Step::Abort, .version = 1}, {4}));
  get_shard().route.descriptor.range = range;

  const auto has_link = [&](uint64_t target) {
    const EdgeId id{.type = edge.type, .source = edge.source, .target = VertexId{target}};
    return packed_rows.contains(
        std::string(get_edge_key(id, time_ms, SectionKind::Forward).view()));
  };
  EXPECT_THAT((std::array{has_link(2), has_link(3), has_link(4)}), ElementsAre(true, false, false));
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
