#include "base/codec.h"
#include "graph/graph_node.h"
#include "graph/shard/intent_table.h"
#include "graph/testing/graph_fixture.h"
#include "kv/persistence/replica_extractor.h"
#include "kv/replica/entry_format.h"
#include "legacy/graph_commands.h"
#include "legacy/store_formats.h"
#include "simulated_runtime/memory_engine.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::graph::legacy {
namespace {

// Replays a log of writes, by default of store version 6, to edge 1 -> 2, beside a list that no
// replica can read.
class LostListReplayTest : public testing::Test {
 protected:
  static constexpr uint64_t lost_source = 9;
  static constexpr ShardId right_shard{2};
  const KeyRange shard_range_ = kv::get_key_space_range(key_space_prefix);

  void append_write(CommandHeader header, EdgeRecord record = {VertexId{1}, VertexId{2}, 5},
                    std::string_view properties = "") {
    header.type = test_type;
    header.edge_count = 1;
    header.expiry = log_time_ + 5s;
    append_command(fmt::format("{}{}{}", view_bytes(header), view_bytes(record), properties));
  }
  void append_add(uint64_t request, std::string_view properties) {
    append_write({.is_add = 1, .has_properties = 1, .version = request},
                 {VertexId{1}, VertexId{2}, 5}, properties);
  }
  void append_lost_write() {
    append_write({.version = 100}, {VertexId{lost_source}, VertexId{100}});
  }
  raft::Index get_last_index() const { return record_.raft.entries.back().position.index; }
  void append_removal(uint64_t request) { append_write({.version = request}); }
  void append_confirmation(uint64_t intent_id) {
    append_command(fmt::format("{}{}", view_bytes(Step::ConfirmById), view_bytes(intent_id)));
  }

  // Appends an add in the current format, whose leader has observed that the edge is absent.
  void append_observed_add(EdgeRecord record, uint64_t request, std::string_view properties) {
    ByteBuffer command;
    command.append_value(BeginHeader{
        .type = test_type, .edge_count = 1, .first_sequence = request, .expiry = log_time_ + 5s});
    command.append_value(BeginEdge{record});
    kv::append_field(command, kv::CommandField::Properties, properties);
    append_command(command.view(), kv::PayloadKind::Commands);
  }

  // Moves both lists to the right shard, whose log receives the later commands.
  void append_split() {
    append_entry(kv::PayloadKind::Control,
                 encode(kv::ControlCommand{.split_key = shard_range_.start + '\0',
                                           .right_shard = right_shard}));
    is_split_ = true;
  }

  // Returns the properties of the edge, which are empty if it is absent.
  std::string replay_log() {
    simulation::Simulation simulation(1);
    simulation::Machine& machine = simulation.add_machine("node");
    simulation::SimulatedRuntime runtime(machine, /*reactor_count=*/1);
    GraphNode graph(1, small_options);
    kv::StoreOptions options;
    options.key_spaces[key_space_prefix] = graph.get_state_machine_factory();
    hivegraph::legacy::add_store_formats(small_options, options);
    const std::string lost_key(Section(make_edge(lost_source, 1).get_forward_list())
                                   .get_sibling(SectionKind::Index)
                                   .get_start_key());
    const std::string end_key(
        Section(make_edge(1, lost_source).get_reverse_list()).get_start_key());
    {
      const auto engine = simulation::open_memory_engine(machine.disk, "/engine").value();
      EXPECT_EQ(engine->create_batch()->commit(), absl::OkStatus());
    }
    machine.disk.corrupt_rows("/engine", {lost_key, end_key}, /*is_known=*/true);
    kv::RetiredStore store{.engine =
                               simulation::open_memory_engine(machine.disk, "/engine").value()};
    const kv::ShardDescriptor shard{ShardId{1}, shard_range_, 1};
    record_.set_state({shard}, raft::initial_position);
    store.add_replica({shard, record_});
    store.logs.add_entries(right_shard, raft::initial_position.term, right_entries_);
    const kv::ReplicaExtractor extractor(
        runtime.get_reactor(0),
        runtime.create_executor("replay", 1, Runtime::JobPriority::Foreground), options, store);
    std::optional<std::string> properties;
    spawn_task(
        extractor.extract_parts({shard_range_}, {}),
        [&](absl::StatusOr<kv::ExtractedParts> result) {
          EXPECT_EQ(result.value().parts.size(), is_split_ ? 3 : 2);
          properties =
              result->rows.changed_rows[std::string(get_properties_key(make_edge(1, 2)).view())];
          replayed_index_ = result->parts.back().state.source_position.index;
          for (const auto& part : result->parts) record_intents(part.machine_state);
        });
    EXPECT_TRUE(simulation.run_until([&] { return properties.has_value(); }, 10s));
    return properties.value_or("error");
  }

  size_t intent_count_ = 0;  // After the replay.
  raft::Index replayed_index_ = 0;

 private:
  void record_intents(std::string_view machine_state) {
    struct SavedStatePrefix {
      uint64_t last_version = 0;
      IntentTable::Snapshot intents;
    } prefix;
    ByteReader input(machine_state);
    read_encoded(input, prefix);
    intent_count_ += prefix.intents.records.size();
  }

  void append_command(std::string_view command,
                      kv::PayloadKind kind = kv::PayloadKind::LegacyCommands) {
    ByteBuffer body;
    body.append_string(command);
    append_entry(kind, body.view());
  }

  void append_entry(kv::PayloadKind kind, std::string_view body) {
    auto& entries = is_split_ ? right_entries_ : record_.raft.entries;
    entries.push_back({{1, entries.size() + 2},
                       raft::EntryKind::Command,
                       kv::format_entry_payload({log_time_, kind, body})});
  }

  kv::ReplicaRecord record_;
  std::vector<raft::Entry> right_entries_;
  bool is_split_ = false;
  ClusterTime log_time_;
};

TEST_F(LostListReplayTest, ReplayEndsBeforeTheFirstWriteOfTheLostList) {
  append_add(1, "kept");
  append_confirmation(1);
  const raft::Index expected_index = get_last_index();
  append_lost_write();
  append_confirmation(2);
  append_add(2, "later");
  EXPECT_EQ(replay_log(), "kept");
  EXPECT_EQ(intent_count_, 0);
  EXPECT_EQ(replayed_index_, expected_index);
}

TEST_F(LostListReplayTest, CommandsWithObservationsReplayBeyondAWriteOfTheLostList) {
  append_observed_add({VertexId{lost_source}, VertexId{100}}, 1, "lost");
  append_observed_add({VertexId{1}, VertexId{2}, 5}, 2, "later");
  EXPECT_EQ(replay_log(), "later");
  EXPECT_EQ(intent_count_, 1);
  EXPECT_EQ(replayed_index_, get_last_index());
}

TEST_F(LostListReplayTest, ReplayIsCompleteIfNoWriteNeedsTheLostList) {
  append_add(1, "first");
  append_add(2, "last");
  append_removal(3);
  append_confirmation(1);
  append_removal(3);
  append_confirmation(2);
  append_add(2, "last");
  append_confirmation(3);
  EXPECT_EQ(replay_log(), "last");
  EXPECT_EQ(intent_count_, 0);
  EXPECT_EQ(replayed_index_, get_last_index());
}

// Whether the confirmation is for the add or for the lost list's write depends on the lost keys.
TEST_F(LostListReplayTest, BusyWriteThatWasNotResentIsNotApplied) {
  append_add(1, "kept");
  append_lost_write();
  append_confirmation(2);
  append_removal(2);
  append_confirmation(1);
  EXPECT_EQ(replay_log(), "kept");
  EXPECT_EQ(intent_count_, 1);  // The recovered shard asks the reverse link for its outcome.
}

TEST_F(LostListReplayTest, WriteOfTheLostListStopsOnlyItsHalfOfASplit) {
  append_split();
  append_add(1, "kept");
  append_confirmation(1);
  append_lost_write();
  append_removal(2);
  append_confirmation(3);
  EXPECT_EQ(replay_log(), "kept");
}

}  // namespace
}  // namespace hivegraph::graph::legacy
