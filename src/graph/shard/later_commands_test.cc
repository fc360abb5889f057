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
  static constexpr ShardId right_shard{2};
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
    header.expiry = log_time_ + 5s;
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

  // Moves both lists to the right shard, whose log receives the later commands.
  void append_split() {
    append_entry(kv::PayloadKind::Control,
                 encode(kv::ControlCommand{.split_key = shard_range_.start + '\0',
                                           .right_shard = right_shard}));
    is_split_ = true;
  }

  // The first add is still open at 6 s, after its expiry, so the second is busy. `is_retry` is set
  // if a router repeats that add after a failover, and clear if the leader releases it.
  void append_add_behind_expired_intent(uint8_t is_retry) {
    append_add(1, "first");
    log_time_ = ClusterTime(6s);
    append_add(2, "last");
    append_confirmation(3);
    append_removal(3);
    append_confirmation(4);
    append_add(2, "last", is_retry);
    append_confirmation(5);
  }

  // The removal is intent 4, and stays open during the confirmation of another edge's intent 5.
  void append_unconfirmed_removal() {
    append_add(1, "first");
    append_confirmation(3);
    append_removal(2);
    append_write({.is_add = 1, .version = 3}, {VertexId{1}, VertexId{3}, 5});
    append_confirmation(5);
  }

  // The add at 6 ms is busy, and its retry with a new request ID follows the add at 7 ms.
  void append_adds_behind_removal(uint64_t removal_intent_id, uint64_t next_intent_id) {
    append_timed_add(4, /*time_ms=*/6);
    append_confirmation(removal_intent_id);
    append_timed_add(5, /*time_ms=*/7);
    append_confirmation(next_intent_id);
    append_timed_add(6, /*time_ms=*/6);
    append_removal(7);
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
    append_entry(kv::PayloadKind::Commands, body.view());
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

// The confirmation of the lost list's write looks like that of the removal, so only the request ID
// shows that the first attempt of request 3 was busy.
TEST_F(LostListReplayTest, QueuedWriteAppliesAtItsReleaseDuringAWriteOfTheLostList) {
  append_add(1, "first");
  append_confirmation(3);
  append_write({.version = 103}, {VertexId{lost_source}, VertexId{103}});
  append_removal(2);
  append_confirmation(4);
  append_timed_add(3, /*time_ms=*/6);
  append_confirmation(5);
  append_timed_add(4, /*time_ms=*/7);
  append_confirmation(6);
  append_timed_add(3, /*time_ms=*/6);
  append_removal(5);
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

TEST_F(LostListReplayTest, WriteBehindAnExpiredIntentAppliesAtItsRelease) {
  append_add_behind_expired_intent(/*is_retry=*/0);
  EXPECT_EQ(replay_log(), "last");
}

// Expected failure: see journal/reordered-recovered-writes.md.
TEST_F(LostListReplayTest, BusyWriteAppliesAtItsRetryAfterAFailover) {
  append_add_behind_expired_intent(/*is_retry=*/1);
  const std::string properties = replay_log();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(properties, "last"), "Which is: \"\"");
}

TEST_F(LostListReplayTest, BusyWriteAppliesAtItsRetryAfterAnotherEdgeIsConfirmed) {
  append_unconfirmed_removal();
  append_adds_behind_removal(/*removal_intent_id=*/4, /*next_intent_id=*/6);
  replay_log();
  EXPECT_EQ(intent_time_ms_, 7);
}

// The right shard numbers its intents from 1.
// Expected failure: see journal/reordered-recovered-writes.md.
TEST_F(LostListReplayTest, BusyWriteAppliesAtItsRetryAfterASplit) {
  append_unconfirmed_removal();
  append_split();
  append_adds_behind_removal(/*removal_intent_id=*/1, /*next_intent_id=*/2);
  replay_log();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(intent_time_ms_, 7), "Which is: 6");
}

// Expected failure: see journal/reordered-recovered-writes.md.
TEST_F(LostListReplayTest, SequentialAddsKeepTheirOrderDuringASlowWriteOfTheLostList) {
  append_add(1, "first");
  append_confirmation(3);
  append_write({.version = 103}, {VertexId{lost_source}, VertexId{103}});
  append_removal(2);
  append_confirmation(5);
  append_timed_add(3, /*time_ms=*/6);
  append_confirmation(6);
  append_timed_add(4, /*time_ms=*/7);
  append_timed_add(5, /*time_ms=*/6);
  append_confirmation(4);
  append_removal(6);
  replay_log();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(intent_time_ms_, 6), "Which is: 7");
}

}  // namespace
}  // namespace hivegraph::graph
