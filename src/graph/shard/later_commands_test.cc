#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "graph/graph_node.h"
#include "graph/shard/intent_table.h"
#include "graph/testing/graph_fixture.h"
#include "kv/persistence/replica_extractor.h"
#include "kv/replica/entry_format.h"
#include "simulated_runtime/memory_engine.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::graph {
namespace {

// Replays a log of writes to edge 1 -> 2, after two writes to a list that is then lost.
class LostListReplayTest : public testing::Test {
 protected:
  static constexpr uint64_t lost_source = 9;
  const KeyRange shard_range_ = kv::get_key_space_range(key_space_prefix);

  // On the leader, both removals had an intent.
  LostListReplayTest() {
    for (const uint64_t request : {101, 102}) {
      append_write({.version = request}, {VertexId{lost_source}, VertexId{request}});
    }
    append_confirmation(1);
    append_confirmation(2);
  }

  void append_write(WriteHeader header, EdgeRecord record = {VertexId{1}, VertexId{2}, 5},
                    std::string_view properties = "") {
    header.type = test_type;
    header.edge_count = 1;
    header.expiry = ClusterTime(5s);
    append_command(fmt::format("{}{}{}", view_bytes(header), view_bytes(record), properties));
  }
  void append_add(uint64_t request, std::string_view properties, uint8_t is_retry = 0) {
    append_write({.is_add = 1, .has_properties = 1, .is_retry = is_retry, .version = request},
                 {VertexId{1}, VertexId{2}, 5}, properties);
  }
  void append_timed_add(uint64_t request, uint32_t time_ms) {
    append_write({.is_add = 1, .version = request}, {VertexId{1}, VertexId{2}, time_ms});
  }
  void append_removal(uint64_t request) { append_write({.version = request}); }
  void append_confirmation(uint64_t intent_id) {
    append_command(fmt::format("{}{}", view_bytes(WriteStep::ConfirmById), view_bytes(intent_id)));
  }

  // Returns the properties of the edge, which are empty if it is absent.
  std::string replay_log() {
    simulation::Simulation simulation(1);
    simulation::Machine& machine = simulation.add_machine("node");
    simulation::SimulatedRuntime runtime(machine, /*reactor_count=*/1);
    GraphNode graph(1, small_options);
    kv::StoreOptions options;
    options.key_spaces[key_space_prefix] = graph.get_state_machine_factory();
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
    const kv::ReplicaExtractor extractor(
        runtime.get_reactor(0),
        runtime.create_executor("replay", 1, Runtime::JobPriority::Foreground), options, store);
    std::optional<std::string> properties;
    spawn_task(
        extractor.extract_parts({shard_range_}, {}),
        [&](absl::StatusOr<kv::ExtractedParts> result) {
          EXPECT_EQ(result.value().parts.size(), 2);
          properties =
              result->rows.changed_rows[std::string(get_properties_key(make_edge(1, 2)).view())];
          for (const auto& part : result->parts) record_intents(part.machine_state);
        });
    EXPECT_TRUE(simulation.run_until([&] { return properties.has_value(); }, 10s));
    return properties.value_or("error");
  }

  size_t intent_count_ = 0;  // After the replay.
  // Of the last intent after the replay. That of a removal has the time of the stored edge.
  uint64_t intent_time_ms_ = 0;

 private:
  void record_intents(std::string_view machine_state) {
    struct SavedStatePrefix {
      uint64_t last_version = 0;
      IntentTable::Snapshot intents;
    } prefix;
    ByteReader input(machine_state);
    read_encoded(input, prefix);
    intent_count_ += prefix.intents.records.size();
    if (!prefix.intents.records.empty()) intent_time_ms_ = prefix.intents.records.back().time_ms;
  }

  void append_command(std::string_view command) {
    ByteBuffer body;
    body.append_string(command);
    record_.raft.entries.push_back(
        {{1, record_.raft.entries.size() + 2},
         raft::EntryKind::Command,
         kv::format_entry_payload({ClusterTime(), kv::PayloadKind::Commands, body.view()})});
  }

  kv::ReplicaRecord record_;
};

TEST_F(LostListReplayTest, QueuedWritesApplyInTheOrderOfTheirRelease) {
  append_add(1, "first");
  append_add(2, "last");
  append_removal(3);
  append_confirmation(3);
  append_removal(3);
  append_confirmation(4);
  append_add(2, "last");
  append_confirmation(5);
  EXPECT_EQ(replay_log(), "last");
}

TEST_F(LostListReplayTest, BusyWriteAppliesAtItsRetryWithANewRequestId) {
  append_add(1, "first");
  append_confirmation(3);
  append_write({.is_add = 1, .version = 2}, {VertexId{1}, VertexId{3}, 5});
  append_removal(3);
  append_confirmation(4);
  append_timed_add(4, /*time_ms=*/6);
  append_confirmation(5);
  append_timed_add(5, /*time_ms=*/7);
  append_confirmation(6);
  append_timed_add(6, /*time_ms=*/6);
  append_removal(7);
  replay_log();
  EXPECT_EQ(intent_time_ms_, 7);
}

// On the leader, the add to the lost list found its edge and had no intent.
TEST_F(LostListReplayTest, RepeatedWriteAppliesAtItsFirstPosition) {
  append_write({.is_add = 1, .version = 103}, {VertexId{lost_source}, VertexId{103}});
  append_add(1, "first");
  append_confirmation(3);
  append_removal(2);
  append_confirmation(4);
  append_timed_add(3, /*time_ms=*/6);
  append_confirmation(5);
  append_timed_add(4, /*time_ms=*/7);
  append_timed_add(5, /*time_ms=*/6);
  append_removal(6);
  replay_log();
  EXPECT_EQ(intent_time_ms_, 6);
}

TEST_F(LostListReplayTest, RetryOfAnAppliedWriteChangesNothing) {
  append_add(1, "first");
  append_confirmation(3);
  append_add(2, "last");
  append_add(1, "first", /*is_retry=*/1);
  EXPECT_EQ(replay_log(), "last");
}

TEST_F(LostListReplayTest, AbortedRemovalKeepsTheEdge) {
  append_add(1, "kept");
  append_confirmation(3);
  append_removal(2);
  append_write({.version = 103}, {VertexId{lost_source}, VertexId{103}});
  append_confirmation(5);
  append_add(3, "refused");
  append_write({.step = WriteStep::Abort, .version = 4});
  EXPECT_EQ(replay_log(), "kept");
  EXPECT_EQ(intent_count_, 0);
}

// The recovered shard would undo the write if a recovery of its reverse link had lost it.
TEST_F(LostListReplayTest, ConfirmedWriteLeavesNoIntent) {
  append_add(1, "confirmed");
  append_confirmation(3);
  EXPECT_EQ(replay_log(), "confirmed");
  EXPECT_EQ(intent_count_, 0);
}

// Expected failure: see journal/reordered-recovered-writes.md.
TEST_F(LostListReplayTest, BusyWriteThatWasNotResentIsNotApplied) {
  append_add(1, "kept");
  append_write({.version = 103}, {VertexId{lost_source}, VertexId{103}});
  append_confirmation(4);
  append_add(2, "refused");
  append_confirmation(3);
  const std::string properties = replay_log();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(properties, "kept"), "Which is: \"refused\"");
}

// Expected failure: see journal/reordered-recovered-writes.md.
TEST_F(LostListReplayTest, BusyWriteAppliesAtItsRetryDuringAWriteOfTheLostList) {
  append_add(1, "first");
  append_confirmation(3);
  append_write({.version = 103}, {VertexId{lost_source}, VertexId{103}});
  append_removal(2);
  append_confirmation(4);
  append_timed_add(3, /*time_ms=*/6);
  append_confirmation(5);
  append_timed_add(4, /*time_ms=*/7);
  append_confirmation(6);
  append_timed_add(5, /*time_ms=*/6);
  append_removal(6);
  replay_log();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(intent_time_ms_, 7), "Which is: 6");
}

}  // namespace
}  // namespace hivegraph::graph
