#include "legacy/log_translator.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "kv/key_value_commands.h"
#include "kv/replica/untranslated_entries.h"
#include "legacy/key_value_commands.h"
#include "legacy/row_converter.h"
#include "legacy/testing/memory_engine.h"
#include "slices/image_editor.h"
#include "slices/testing/test_node.h"

namespace hivegraph::legacy {
namespace {

using kv::ControlKind;
using kv::KeyValueAction;
using kv::legacy::StoredCommand;
using testing::ElementsAre;
using testing::IsEmpty;
using enum StoredCommand::Operation;

constexpr ClusterTime expiry(2s);

std::string mark_value(std::string_view value) { return '\0' + std::string(value); }

// Shards 1 and 2 hold the KV keys before and from "km". Shard 3 has no checkpoint.
class LogTranslatorTest : public testing::Test {
 protected:
  LogTranslatorTest() {
    EXPECT_EQ(node_.start_node(), absl::OkStatus());
    engine_.values = {{"ka", mark_value("stored")}, {"kz", mark_value("stored")}};
    for (const uint64_t id : {1, 2, 3}) replicas_[id].record.name.shard = ShardId{id};
    replicas_[1].record.set_state({{ShardId{1}, {"k", "km"}}}, raft::initial_position);
    replicas_[2].record.set_state({{ShardId{2}, {"km", "l"}}}, raft::initial_position);
  }

  raft::PersistentState& get_raft(uint64_t id) { return replicas_.at(id).record.raft; }

  raft::Position append_entry(uint64_t id, kv::PayloadKind kind, std::string_view body) {
    const raft::Position position{2, get_raft(id).entries.size() + 2};
    get_raft(id).entries.push_back({position, raft::EntryKind::Command,
                                    kv::format_entry_payload({ClusterTime(1s), kind, body})});
    get_raft(id).commit_index = position.index;
    return position;
  }

  raft::Position append_control(uint64_t id, const kv::ControlCommand& command) {
    return append_entry(id, kv::PayloadKind::Control, encode(command));
  }

  raft::Position append_writes(uint64_t id, std::initializer_list<StoredCommand> commands) {
    ByteBuffer body;
    for (const StoredCommand& command : commands) body.append_string(encode(command));
    return append_entry(id, kv::PayloadKind::LegacyCommands, body.view());
  }

  // `applied_command_count` is that of shard 1. Returns whether all logs are whole.
  bool translate_all(uint32_t applied_command_count = 0,
                     const std::vector<KeyRange>& damaged_ranges = {}) {
    const ChangeSet changes;
    std::vector<OldReplica> replicas;
    for (auto& [id, stored] : replicas_) {
      replicas.push_back({&stored, id == 1 ? applied_command_count : 0});
      if (const std::optional<kv::ShardState>& state = stored.record.state) {
        stored.rows = convert_rows({engine_, changes, damaged_ranges}, state->descriptor.range,
                                   *node_.directory, {})
                          ->image;
      }
    }
    ScratchRows rows(*node_.directory, {{engine_, changes}}, mebibyte);
    return translate_logs(replicas, rows, *node_.directory, {}).value();
  }

  std::vector<KeyValueAction> list_actions(uint64_t id) {
    std::vector<KeyValueAction> actions;
    for (const raft::Entry& entry : get_raft(id).entries) {
      if (kv::is_control_entry(entry)) continue;
      std::vector<std::string_view> commands;
      kv::parse_commands(kv::parse_entry_payload(*entry.payload).body, commands);
      for (const std::string_view command : commands) {
        actions.push_back(kv::KeyValueCommand::parse_command(command).header.action);
      }
    }
    return actions;
  }

  std::vector<bool> list_untranslated_flags(uint64_t id) {
    std::vector<bool> flags;
    std::ranges::transform(get_raft(id).entries, std::back_inserter(flags), kv::is_untranslated);
    return flags;
  }

  // Applies the log of shard 1, which must be wholly untranslated, to `rows`.
  kv::UntranslatedRun apply_untranslated_entries(slices::ShardImage rows) {
    kv::UntranslatedRun run{.entries = get_raft(1).entries,
                            .directory = *node_.directory,
                            .rows = std::move(rows),
                            .state = replicas_[1].record.state.value_or(kv::ShardState{})};
    EXPECT_EQ(apply_untranslated_run(run, {}, mebibyte), absl::OkStatus());
    return run;
  }

  static RowMap list_changes(const kv::UntranslatedRun& run) {
    RowMap rows;
    run.changes.visit_mutations([&](const storage::Mutation& mutation) {
      rows[std::string(mutation.key)] = mutation.value;
    });
    return rows;
  }

  RowMap read_rows(uint64_t id) {
    RowMap rows;
    read_image_rows(*node_.directory, replicas_.at(id).rows, rows);
    return rows;
  }

  slices::testing::TestNode node_{1};
  MemoryEngine engine_;
  std::map<uint64_t, kv::StoredReplica> replicas_;
};

TEST_F(LogTranslatorTest, EachConditionSeesTheEarlierCommandsThatTookEffect) {
  append_writes(1, {{expiry, 1, {PutIfAbsent, "ka", "refused"}},
                    {expiry, 2, {CompareAndSwap, "ka", "first", "stored"}},
                    {expiry, 3, {Put, "kb", "deleted"}},
                    {expiry, 4, {Delete, "kb"}},
                    {expiry, 3, {Put, "kb", "duplicate"}},
                    {ClusterTime(1ms), 5, {Put, "ka", "expired"}},
                    {expiry, 6, {Delete, "kb"}},
                    {expiry, 7, {CompareAndSwap, "ka", "second", "first"}},
                    {ClusterTime(), 0, {Delete, "ka"}},
                    {ClusterTime(), 8, {RecordLoss, "ka"}}});
  ASSERT_TRUE(translate_all());
  using Action = KeyValueAction;
  EXPECT_THAT(list_actions(1), ElementsAre(Action::Reject, Action::Put, Action::Put, Action::Delete,
                                           Action::Put, Action::Put, Action::Reject, Action::Put,
                                           Action::ExpireOutcomes, Action::RecordLoss));
  EXPECT_EQ(read_rows(1), (RowMap{{"ka", mark_value("stored")}}));
}

TEST_F(LogTranslatorTest, ConditionsSeeTheWritesOfAbsorbedShardsAcrossASplit) {
  append_writes(2, {{expiry, 1, {Put, "kz", "right"}}});
  const raft::Position freeze_position = append_control(2, {ControlKind::Freeze});
  append_control(1, {ControlKind::CommitMerge, "", ShardId{2}, 0, freeze_position});
  append_writes(1, {{expiry, 2, {CompareAndSwap, "kz", "merged", "right"}}});
  append_control(1, {ControlKind::Split, "kx", ShardId{3}});
  append_writes(3, {{expiry, 3, {CompareAndSwap, "kz", "split", "merged"}}});
  ASSERT_TRUE(translate_all());
  EXPECT_THAT(list_actions(1), ElementsAre(KeyValueAction::Put));
  EXPECT_THAT(list_actions(3), ElementsAre(KeyValueAction::Put));
}

TEST_F(LogTranslatorTest, FinishesTheEntryThatTheCheckpointHasDivided) {
  const raft::Position position = append_writes(
      1,
      {{expiry, 1, {Put, "kb", "applied"}}, {expiry, 2, {CompareAndSwap, "ka", "new", "stored"}}});
  append_writes(1, {{expiry, 3, {CompareAndSwap, "ka", "later", "new"}}});
  append_writes(2, {{expiry, 4, {Put, "kz", "unapplied"}}});
  ASSERT_TRUE(translate_all(/*applied_command_count=*/1));
  EXPECT_EQ(get_raft(1).base, position);
  EXPECT_THAT(list_actions(1), ElementsAre(KeyValueAction::Put));
  EXPECT_EQ(read_rows(1), (RowMap{{"ka", mark_value("new")}}));
  EXPECT_EQ(read_rows(2), (RowMap{{"kz", mark_value("stored")}}));
  EXPECT_EQ(replicas_[1].record.state.value().shard_time, ClusterTime(1s));
  EXPECT_FALSE(replicas_[1].machine_state.empty());
}

TEST_F(LogTranslatorTest, ReplicaAwaitsASnapshotIfItsDividedEntryHasNotArrived) {
  append_writes(1, {{expiry, 1, {Put, "ka", "uncommitted"}}, {expiry, 2, {Delete, "ka"}}});
  get_raft(1).commit_index = raft::initial_position.index;
  EXPECT_FALSE(translate_all(/*applied_command_count=*/1));
  EXPECT_TRUE(get_raft(1).hard_state.is_damaged);
  EXPECT_EQ(read_rows(1), (RowMap{{"ka", mark_value("stored")}}));
}

TEST_F(LogTranslatorTest, LogStaysUntranslatedFromAConditionOnADamagedKey) {
  append_writes(1, {{expiry, 1, {PutIfAbsent, "kb", "new"}}});
  append_writes(1, {{expiry, 2, {Delete, "ka"}}});
  const raft::Position last_position = append_control(1, {ControlKind::Split, "kc", ShardId{3}});
  append_writes(3, {{expiry, 3, {Delete, "kd"}}});
  EXPECT_FALSE(translate_all(/*applied_command_count=*/0, {{"ka", "kb"}}));
  EXPECT_THAT(list_untranslated_flags(1), ElementsAre(false, true, true));
  EXPECT_EQ(get_raft(1).commit_index, last_position.index);
  EXPECT_TRUE(get_raft(1).hard_state.is_damaged);
  EXPECT_THAT(list_untranslated_flags(3), ElementsAre(true));
  EXPECT_FALSE(get_raft(2).hard_state.is_damaged);
}

TEST_F(LogTranslatorTest, KeepsAWriteOfAnIntactKeyThatFollowsOneOfADamagedKey) {
  append_writes(1, {{expiry, 1, {Delete, "ka"}}});
  append_writes(1, {{expiry, 2, {PutIfAbsent, "kb", "acknowledged"}}});
  translate_all(/*applied_command_count=*/0, {{"ka", "kb"}});
  const kv::UntranslatedRun run = apply_untranslated_entries(replicas_[1].rows);
  EXPECT_EQ(list_changes(run), (RowMap{{"kb", mark_value("acknowledged")}}));
  EXPECT_THAT(run.unreadable_ranges, ElementsAre(KeyRange{"ka", std::string("ka") + '\0'}));
}

TEST_F(LogTranslatorTest, UntranslatedConditionSeesTheRowThatAnotherReplicaHasSupplied) {
  append_writes(1, {{expiry, 1, {CompareAndSwap, "ka", "refused", "stored"}},
                    {expiry, 2, {CompareAndSwap, "ka", "new", "supplied"}}});
  translate_all(/*applied_command_count=*/0, {{"ka", "kb"}});
  slices::ImageEditor editor(slices::create_empty_image(ShardId{1}, {}, {"k", "km"}));
  storage::MutationBatch batch;
  batch.put_row(storage::RowFamily::General, "ka", mark_value("supplied"));
  editor.apply_batch(batch);
  const kv::UntranslatedRun run = apply_untranslated_entries(editor.create_image());
  EXPECT_EQ(list_changes(run), (RowMap{{"ka", mark_value("new")}}));
  EXPECT_THAT(run.unreadable_ranges, IsEmpty());
}

TEST_F(LogTranslatorTest, LogStaysUntranslatedAfterAMergeWithAShardThatLacksItsFreeze) {
  append_control(1, {ControlKind::CommitMerge, "", ShardId{2}, 0, {2, 2}});
  append_writes(1, {{expiry, 1, {Delete, "kz"}}});
  EXPECT_FALSE(translate_all());
  EXPECT_THAT(list_untranslated_flags(1), ElementsAre(false, true));
}

}  // namespace
}  // namespace hivegraph::legacy
