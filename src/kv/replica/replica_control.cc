// The part of Replica that applies configurations, splits, merges and other control entries.
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "base/codec.h"
#include "base/logging.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/replica.h"
#include "kv/replica/replica_protocol.h"
#include "kv/replica/untranslated_entries.h"
#include "slices/slice_store.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_recent_split_count = 64;
constexpr size_t max_merged_history_count = 8;
constexpr Duration merge_poll_interval = 1ms;
// No replica has this ID. The rows of a removed right half have it until the split returns.
constexpr ShardId discarded_shard{UINT64_MAX};

// Keeps the latest merges of both shards. Those of `right` can be far older than those of `left`,
// because a split gives them to both halves.
void record_merge(ShardState& left, const ShardState& right, raft::TermHistory right_history) {
  std::multimap<ClusterTime, std::pair<ShardId, raft::TermHistory>> merges;
  for (const ShardState* state : {&std::as_const(left), &right}) {
    for (size_t index = 0; index < state->merged_histories.size(); ++index) {
      merges.emplace(index < state->merge_times.size() ? state->merge_times[index] : ClusterTime{},
                     state->merged_histories[index]);
    }
  }
  merges.emplace(left.shard_time, std::pair(right.descriptor.id, std::move(right_history)));

  left.merged_histories.clear();
  left.merge_times.clear();
  std::set<ShardId> kept_shards;
  for (auto& [time, merge] : std::views::reverse(merges)) {
    if (kept_shards.size() == max_merged_history_count) break;
    if (!kept_shards.insert(merge.first).second) continue;
    left.merged_histories.insert(left.merged_histories.begin(), std::move(merge));
    left.merge_times.insert(left.merge_times.begin(), time);
  }
}

}  // namespace

void Replica::apply_configuration(raft::Configuration configuration) {
  ShardState& state = applier_.get_state();
  for (const raft::Member& member : state.descriptor.configuration.members) {
    if (!context_.is_started() || configuration.find_member(member.peer.replica)) continue;
    context_.endpoint.send_message(
        {member.peer.node, name_.lane}, message_types::replica_removed,
        encode(ReplicaName{name_.shard, member.peer.replica, name_.lane}));
  }
  if (raft_.is_leader()) raft_.broadcast_commit_index();
  watch_nodes(configuration);
  state.descriptor.configuration = std::move(configuration);
  on_descriptor_changed();
}

Progress Replica::apply_control(const ControlCommand& command) {
  ShardState& state = applier_.get_state();
  if (raft_.is_leader()) raft_.broadcast_commit_index();
  switch (command.kind) {
    case ControlKind::Split:
      apply_split(command);
      break;
    case ControlKind::CommitMerge:
      return apply_merge(command);
    case ControlKind::BeginMerge:
      state.merge_phase = MergePhase::Preparing;
      state.merge_right_epoch = command.right_epoch;
      break;
    case ControlKind::AbortMerge:
      state.merge_phase = MergePhase::Aborting;
      break;
    case ControlKind::EndMerge:
      state.merge_phase = MergePhase::None;
      break;
    case ControlKind::Freeze:
      state.merge_phase = MergePhase::Frozen;
      state.freeze_position = raft_.get_entry(get_applying_index()).position;
      break;
    case ControlKind::Unfreeze:
      if (state.merge_phase == MergePhase::Frozen) state.merge_phase = MergePhase::None;
      ++state.descriptor.epoch;
      on_descriptor_changed();
      break;
    case ControlKind::AssignEpoch:
      state.descriptor.epoch = command.assigned_epoch;
      on_descriptor_changed();
      break;
    case ControlKind::Checksum:
      if (context_.is_started()) {
        host_.report_checksum(*this, get_applying_index(), command.report_node);
      }
      break;
    default:
      HIVEGRAPH_CHECK(false, "unknown control command {}", static_cast<int>(command.kind));
  }
  return Progress::Done;
}

void Replica::apply_split(const ControlCommand& command) {
  if (!command.split_command.empty()) {
    storage::MutationBatch batch;
    get_state_machine().apply_command(command.split_command, /*responder=*/nullptr, batch);
    find_rows()->apply_batch(batch);
  }
  ShardState& state = applier_.get_state();
  ShardState left_state = state;
  const bool is_forced_recovery = state.descriptor.epoch == unassigned_epoch;
  if (!is_forced_recovery) ++left_state.descriptor.epoch;
  ShardState right_state = left_state;
  left_state.descriptor.range.end = command.split_key;
  right_state.descriptor.range.start = command.split_key;
  right_state.descriptor.id = command.right_shard;
  if (is_forced_recovery) right_state.descriptor.epoch = command.assigned_epoch;
  right_state.recent_split_positions.clear();
  right_state.loss_record_term = 0;  // Its terms start again.
  std::vector<raft::Position>& positions = left_state.recent_split_positions;
  if (positions.size() == max_recent_split_count) positions.erase(positions.begin());
  positions.push_back(raft_.get_entry(get_applying_index()).position);

  ReplicaRecord record =
      host_.get_uninitialized_record({command.right_shard, name_.replica, name_.lane});
  record.set_state(std::move(right_state), raft::initial_position);
  // As a leader, it would replicate entries that no replica can apply.
  record.raft.hard_state.is_damaged |= std::ranges::any_of(record.raft.entries, is_untranslated);
  if (raft::Term& loss_term = record.raft.hard_state.loss_term; has_unrecorded_loss()) {
    loss_term = std::max(loss_term, raft::initial_position.term);
  }
  // A replica that may have applied this split before, and forgotten it, may also have forgotten
  // what its right half acknowledged. Otherwise the right half is newer than the restored disk,
  // even if a message created it in quarantine before this entry applied.
  const raft::HardState& hard_state = raft_.get_hard_state();
  if (record.raft.commit_index <= raft::initial_position.index && record.raft.entries.empty()) {
    record.raft.hard_state.is_quarantined =
        hard_state.is_quarantined || hard_state.vote_floor.index >= get_applying_index();
  }
  const bool is_claimed = host_.claim_split_replica(record.name);
  slices::ShardRows& right_rows = context_.slice_store.split_at(
      name_.shard, command.split_key, is_claimed ? command.right_shard : discarded_shard);
  auto right = std::make_unique<Replica>(context_, host_, std::move(record), "", right_rows);
  get_state_machine().split(command.split_key, right->get_state_machine());
  log_debug("shard {}: split off shard {}", name_.shard, command.right_shard);
  ++context_.statistics.split_count;
  state = std::move(left_state);
  on_descriptor_changed();
  // Recovery must replay this split before it can use the right half's log records.
  if (context_.is_started()) flush_raft_output(/*force_log_record=*/true);
  context_.router.update_route(right->get_route());
  if (!is_claimed) {
    right->suspend();
    context_.slice_store.remove_shard(discarded_shard);
    return;
  }
  if (raft_.is_leader()) right->raft_.campaign();
  host_.add_split_replica(std::move(right));
}

Progress Replica::apply_merge(const ControlCommand& command) {
  ShardState& state = applier_.get_state();
  Replica* right = host_.find_replica(command.right_shard);
  // Every replica of the right shard acknowledged its Freeze entry before the merge committed.
  if (right) right->check_rows();
  if (!right || right->is_damaged() || !right->raft_.contains_position(command.freeze_position)) {
    mark_damaged(fmt::format("shard {}, which it must absorb, is damaged or lacks entry {}",
                             command.right_shard, command.freeze_position.index));
    return Progress::Blocked;
  }
  if (!right->is_suspended_) {
    right->raft_.advance_commit_index(command.freeze_position.index);
    right->applier_.apply_entries();
  }
  if (right->is_suspended_ || right->get_applied_index() < command.freeze_position.index) {
    schedule_timer(context_.reactor.get_time() + merge_poll_interval);
    return Progress::Blocked;
  }
  state.shard_time = std::max(state.shard_time, right->get_state().shard_time);
  get_state_machine().merge(right->get_state_machine());

  log_debug("shard {}: merged shard {}", name_.shard, command.right_shard);
  ++context_.statistics.merge_count;
  state.descriptor.range.end = right->get_state().descriptor.range.end;
  state.descriptor.epoch =
      std::max(state.descriptor.epoch, right->get_state().descriptor.epoch) + 1;
  record_merge(state, right->get_state(), right->raft_.get_committed_history());
  state.merge_phase = MergePhase::None;
  on_descriptor_changed();
  right->suspend();
  right->detach_rows();
  context_.slice_store.merge_shards(name_.shard, command.right_shard);
  host_.remove_merged_replica(command.right_shard);
  return Progress::Done;
}

}  // namespace hivegraph::kv
