// The part of Replica that applies committed entries.
#include "base/codec.h"
#include "base/logging.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/replica.h"
#include "kv/replica/replica_protocol.h"
#include "kv/replica/shard_server.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_recent_split_count = 64;
// A replica that is catching up yields the reactor after this much.
constexpr size_t max_applied_bytes_per_iteration = 64 * kibibyte;
constexpr size_t min_applied_bytes_per_iteration = 4 * kibibyte;
constexpr raft::Index max_prefetched_entry_count = 32;
constexpr raft::Index prefetch_extension_entry_count = 3;
constexpr Duration merge_poll_interval = 1ms;

size_t get_payload_size(const raft::Entry& entry) {
  return entry.payload ? entry.payload->size() : 0;
}

bool holds_only_commands(const raft::Entry& entry) {
  return entry.kind != raft::EntryKind::Configuration && !is_control_entry(entry);
}

}  // namespace

raft::Index Replica::find_last_control_index() const {
  for (raft::Index index = replay_end_index_; index > applied_index_; --index) {
    if (!holds_only_commands(raft_.get_entry(index))) return index;
  }
  return 0;
}

bool Replica::has_unapplied_split() const {
  if (has_stopped_applying_) return false;
  for (raft::Index index = applied_index_ + 1; index <= raft_.get_commit_index(); ++index) {
    const raft::Entry& entry = raft_.get_entry(index);
    if (!is_control_entry(entry)) continue;
    const auto command = decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body);
    if (command.kind == ControlKind::Split) return true;
  }
  return false;
}

void Replica::set_apply_limit(std::optional<size_t> size_bytes) {
  if (std::exchange(apply_limit_bytes_, size_bytes) == 0 && size_bytes != 0) schedule_processing();
}

size_t Replica::get_apply_limit_bytes() const {
  // Other shards can depend on a control entry.
  if (apply_limit_bytes_ == 0 && !has_only_commands_to_replay())
    return min_applied_bytes_per_iteration;
  return apply_limit_bytes_.value_or(max_applied_bytes_per_iteration);
}

// Looking ahead repeats each lookup, so it pays only while applying keeps missing the cache.
void Replica::prefetch_entries() {
  if (applied_index_ >= prefetch_end_index_ || get_apply_limit_bytes() == 0) return;
  const raft::Index entry_count =
      apply_limit_bytes_ ? prefetch_extension_entry_count : max_prefetched_entry_count;
  if (!raft_.is_leader() && effect_receiver_.is_active(context_.reactor.get_time())) return;
  const raft::Index last_index = std::min(raft_.get_last_index(), applied_index_ + entry_count);
  for (prefetched_index_ = std::max(prefetched_index_, applied_index_);
       prefetched_index_ < last_index; ++prefetched_index_) {
    const raft::Entry& entry = raft_.get_entry(prefetched_index_ + 1);
    if (entry.kind != raft::EntryKind::Command) continue;
    const EntryPayload payload = parse_entry_payload(*entry.payload);
    // The commands after a control entry can be meant for another range.
    if (payload.kind == PayloadKind::Control) return;
    parse_commands(payload.body, commands_);
    const uint64_t old_load_count = context_.cache.get_statistics().load_count;
    machine_->prefetch_commands(commands_);
    if (context_.cache.get_statistics().load_count != old_load_count) {
      prefetch_end_index_ = prefetched_index_ + prefetch_extension_entry_count;
    }
  }
}

void Replica::apply_entries() {
  if (has_stopped_applying_) [[unlikely]] {
    backlog_end_index_ = raft_.get_commit_index();
    return;
  }
  while (backlog_end_index_ < raft_.get_commit_index()) {
    const raft::Entry& entry = raft_.get_entry(++backlog_end_index_);
    if (context_.is_replaying && !holds_only_commands(entry)) {
      replay_control_index_ = backlog_end_index_;
    }
    const size_t size_bytes = get_payload_size(entry);
    backlog_size_bytes_ += size_bytes;
    if (backlog_end_index_ <= replay_end_index_) replay_size_bytes_ += size_bytes;
  }
  const size_t limit_bytes = get_apply_limit_bytes();
  if (limit_bytes == 0) return;
  size_t applied_size_bytes = 0;
  while (applied_index_ < backlog_end_index_ &&
         (!context_.is_running || is_replaying() || !context_.is_cache_too_dirty())) {
    if (applied_size_bytes >= limit_bytes) {
      schedule_timer(context_.reactor.get_time());
      return;
    }
    const raft::Entry& entry = raft_.get_entry(applied_index_ + 1);
    const size_t size_bytes = get_payload_size(entry);
    has_changed_ = has_applied_entries_ = true;
    if (apply_entry(entry) == Progress::Blocked) {
      prefetch_end_index_ =
          std::max(prefetch_end_index_, applied_index_ + prefetch_extension_entry_count);
      return;
    }
    ++applied_index_;
    applied_size_bytes += size_bytes;
    backlog_size_bytes_ -= size_bytes;
    if (applied_index_ <= replay_end_index_) replay_size_bytes_ -= size_bytes;
    if (ShardServer* server = find_server()) server->on_entry_applied(applied_index_);
  }
}

Progress Replica::apply_entry(const raft::Entry& entry) {
  if (entry.kind == raft::EntryKind::Configuration) {
    apply_configuration(decode_trusted<raft::Configuration>(*entry.payload));
  }
  HIVEGRAPH_CHECK(entry.kind <= raft::EntryKind::Configuration, "unknown entry kind {}",
                  static_cast<int>(entry.kind));
  if (entry.kind != raft::EntryKind::Command) return Progress::Done;
  const EntryPayload payload = parse_entry_payload(*entry.payload);
  HIVEGRAPH_CHECK(payload.kind <= PayloadKind::Control, "unknown payload kind {}",
                  static_cast<int>(payload.kind));
  state_.shard_time = std::max(state_.shard_time, payload.stamp);
  if (payload.kind == PayloadKind::Control) {
    return apply_control(decode_trusted<ControlCommand>(payload.body));
  }
  const int64_t old_written_bytes = context_.cache.get_statistics().net_written_bytes;
  const Progress progress = apply_command_entry(entry.position, payload.body);
  const int64_t growth_bytes =
      context_.cache.get_statistics().net_written_bytes - old_written_bytes;
  state_.size_bytes += growth_bytes;
  state_.unwritten_growth_bytes += growth_bytes;
  return progress;
}

Progress Replica::apply_command_entry(raft::Position position, std::string_view body) {
  if (started_index_ < position.index) {
    const MonotonicTime now = context_.reactor.get_time();
    if (const auto effects = effect_receiver_.take_effects(position)) {
      replay_effects(*effects, body);
      return Progress::Done;
    }
    const auto deadline = effect_receiver_.get_wait_deadline(position.index, now);
    if (deadline && !raft_.is_leader()) {
      schedule_timer(*deadline);
      return Progress::Blocked;
    }
    started_index_ = position.index;
    if (raft_.is_leader()) effect_sender_.begin_entry(now);
    if (retained_log_ && !retained_log_->is_abandoned() && machine_->supports_effects()) {
      effect_sender_.force_recording();
    }
  }
  data_.record_effects(effect_sender_.get_effects());
  const Progress progress = apply_commands(body);
  data_.record_effects(nullptr);
  if (progress == Progress::Blocked) return progress;
  if (const EntryEffects* effects = effect_sender_.get_effects(); effects && retained_log_) {
    retained_log_->append_entries(raft_, position.index,
                                  {{effects->observations.view(), effects->changes.view()}});
  }
  effect_sender_.finish_entry(context_.endpoint, name_, position);
  return progress;
}

void Replica::replay_effects(const EffectsMessage& effects, std::string_view body) {
  ByteReader observations(effects.observations);
  data_.replay_observations(&observations);
  const Progress progress = apply_commands(body);
  data_.replay_observations(nullptr);
  HIVEGRAPH_CHECK(progress == Progress::Done && observations.ok() && observations.empty(),
                  "the effects of entry {} of shard {} do not match it", effects.position.index,
                  name_.shard);
  data_.apply_changes(effects.changes);
  if (retained_log_) {
    retained_log_->append_entries(raft_, effects.position.index,
                                  {{effects.observations, effects.changes}});
  }
}

Progress Replica::apply_commands(std::string_view body) {
  parse_commands(body, commands_);
  uint32_t& index = state_.applied_command_count;
  machine_->begin_commands(std::span(commands_).subspan(index));
  const ShardServer* server = find_server();
  const auto responders =
      server ? server->get_responders(get_applying_index()) : std::span<const Responder>();
  for (; index < commands_.size(); ++index) {
    const bool has_responder = !responders.empty() && responders[index].attempt_id != 0;
    if (machine_->apply_command(commands_[index], has_responder ? &responders[index] : nullptr) ==
        Progress::Blocked) {
      break;
    }
  }
  if (index < commands_.size()) return Progress::Blocked;
  index = 0;
  return Progress::Done;
}

void Replica::apply_configuration(raft::Configuration configuration) {
  for (const raft::Member& member : state_.descriptor.configuration.members) {
    if (!context_.is_running || configuration.find_member(member.peer.replica)) continue;
    context_.endpoint.send_message(
        {member.peer.node, name_.lane}, message_types::replica_removed,
        encode(ReplicaName{name_.shard, member.peer.replica, name_.lane}));
  }
  watch_nodes(configuration);
  state_.descriptor.configuration = std::move(configuration);
  on_descriptor_changed();
}

Progress Replica::apply_control(const ControlCommand& command) {
  switch (command.kind) {
    case ControlKind::Split:
      return apply_split(command);
    case ControlKind::CommitMerge:
      return apply_merge(command);
    case ControlKind::BeginMerge:
      state_.merge_phase = MergePhase::Preparing;
      state_.merge_right_epoch = command.right_epoch;
      break;
    case ControlKind::AbortMerge:
      state_.merge_phase = MergePhase::Aborting;
      break;
    case ControlKind::EndMerge:
      state_.merge_phase = MergePhase::None;
      break;
    case ControlKind::Freeze:
      state_.merge_phase = MergePhase::Frozen;
      state_.freeze_position = raft_.get_entry(get_applying_index()).position;
      break;
    case ControlKind::Unfreeze:
      if (state_.merge_phase == MergePhase::Frozen) state_.merge_phase = MergePhase::None;
      ++state_.descriptor.epoch;
      on_descriptor_changed();
      break;
    case ControlKind::AssignEpoch:
      state_.descriptor.epoch = command.assigned_epoch;
      on_descriptor_changed();
      break;
    case ControlKind::Checksum:
      if (context_.is_running) {
        host_.report_checksum(*this, get_applying_index(), command.report_node);
      }
      break;
    default:
      HIVEGRAPH_CHECK(false, "unknown control command {}", static_cast<int>(command.kind));
  }
  return Progress::Done;
}

Progress Replica::apply_split(const ControlCommand& command) {
  ShardState left_state = state_;
  const bool is_forced_recovery = state_.descriptor.epoch == unassigned_epoch;
  if (!is_forced_recovery) ++left_state.descriptor.epoch;
  left_state.size_bytes /= 2;
  left_state.unwritten_growth_bytes /= 2;
  left_state.is_size_measured = false;
  ShardState right_state = left_state;
  left_state.descriptor.range.end = command.split_key;
  right_state.descriptor.range.start = command.split_key;
  right_state.descriptor.id = command.right_shard;
  if (is_forced_recovery) right_state.descriptor.epoch = command.assigned_epoch;
  right_state.recent_split_positions.clear();
  std::vector<raft::Position>& positions = left_state.recent_split_positions;
  if (positions.size() == max_recent_split_count) positions.erase(positions.begin());
  positions.push_back(raft_.get_entry(get_applying_index()).position);

  ReplicaRecord record =
      host_.get_uninitialized_record({command.right_shard, name_.replica, name_.lane});
  record.set_state(std::move(right_state), raft::initial_position);
  // A replica that may have applied this split before, and forgotten it, may also have forgotten
  // what its right half acknowledged. Otherwise the right half is newer than the restored disk,
  // even if a message created it in quarantine before this entry applied.
  const raft::HardState& hard_state = raft_.get_hard_state();
  if (record.raft.commit_index <= raft::initial_position.index && record.raft.entries.empty()) {
    record.raft.hard_state.is_quarantined =
        hard_state.is_quarantined || hard_state.vote_floor.index >= get_applying_index();
  }
  auto right =
      std::make_unique<Replica>(context_, host_, std::move(record), "", data_.get_generation());
  right->has_applied_entries_ = true;
  if (machine_->split(command.split_key, *right->machine_) == Progress::Blocked) {
    right->suspend();
    return Progress::Blocked;
  }
  log_debug("shard {}: split off shard {}", name_.shard, command.right_shard);
  ++context_.statistics.split_count;
  state_ = std::move(left_state);
  on_descriptor_changed();
  if (raft_.is_leader()) {
    raft_.broadcast_commit_index();
    right->raft_.campaign();
  }
  // Recovery must replay this split before it can use the right half's log records.
  if (context_.is_running) flush_raft_output(/*force_log_record=*/true);
  host_.add_split_replica(std::move(right));
  return Progress::Done;
}

Progress Replica::apply_merge(const ControlCommand& command) {
  Replica* right = host_.find_replica(command.right_shard);
  // Every replica of the right shard acknowledged its Freeze entry before the merge committed.
  if (!right || right->is_damaged() || !right->raft_.contains_position(command.freeze_position)) {
    mark_damaged(fmt::format("shard {}, which it must absorb, is damaged or lacks entry {}",
                             command.right_shard, command.freeze_position.index));
    return Progress::Blocked;
  }
  if (!right->is_suspended_) {
    right->raft_.advance_commit_index(command.freeze_position.index);
    right->apply_entries();
  }
  if (right->is_suspended_ || right->applied_index_ < command.freeze_position.index) {
    schedule_timer(context_.reactor.get_time() + merge_poll_interval);
    return Progress::Blocked;
  }
  data_.set_generation(std::max(data_.get_generation(), right->data_.get_generation()));
  state_.shard_time = std::max(state_.shard_time, right->state_.shard_time);
  if (machine_->merge(*right->machine_) == Progress::Blocked) return Progress::Blocked;

  log_debug("shard {}: merged shard {}", name_.shard, command.right_shard);
  ++context_.statistics.merge_count;
  state_.descriptor.range.end = right->state_.descriptor.range.end;
  state_.descriptor.epoch = std::max(state_.descriptor.epoch, right->state_.descriptor.epoch) + 1;
  state_.size_bytes += right->state_.size_bytes;
  state_.unwritten_growth_bytes += right->state_.unwritten_growth_bytes;
  state_.is_size_measured &= right->state_.is_size_measured;
  state_.merge_phase = MergePhase::None;
  on_descriptor_changed();
  if (raft_.is_leader()) raft_.broadcast_commit_index();
  host_.remove_merged_replica(command.right_shard);
  return Progress::Done;
}

}  // namespace hivegraph::kv
