#include "kv/replica/entry_applier.h"

#include "base/codec.h"
#include "kv/replica/shard_server.h"

namespace hivegraph::kv {
namespace {

// A replica that is catching up yields the reactor after this much.
constexpr size_t max_applied_bytes_per_iteration = 64 * kibibyte;
constexpr size_t min_applied_bytes_per_iteration = 4 * kibibyte;
constexpr raft::Index max_prefetched_entry_count = 32;
constexpr raft::Index prefetch_extension_entry_count = 3;

size_t get_payload_size(const raft::Entry& entry) {
  return entry.payload ? entry.payload->size() : 0;
}

bool holds_only_commands(const raft::Entry& entry) {
  return entry.kind != raft::EntryKind::Configuration && !is_control_entry(entry);
}

}  // namespace

EntryApplier::EntryApplier(StoreContext& context, Owner& owner, const ReplicaName& name,
                           const raft::Raft& raft, ShardState state)
    : applied_index_(raft.get_base_index()),
      state_(std::move(state)),
      rows_(ShardData(context.cache, [&waiters = context.load_waiters, shard = name.shard](
                                         std::string_view key) { waiters.add_waiter(key, shard); }),
            context.options, state_),
      context_(context),
      owner_(owner),
      name_(name),
      raft_(raft),
      replay_end_index_(context.is_started() ? 0 : raft.get_commit_index()),
      replay_control_index_(find_last_control_index()) {}

void EntryApplier::stop_applying() {
  is_stopped_ = true;
  backlog_size_bytes_ = replay_size_bytes_ = 0;
  replay_end_index_ = replay_control_index_ = 0;
}

raft::Index EntryApplier::find_last_control_index() const {
  for (raft::Index index = replay_end_index_; index > applied_index_; --index) {
    if (!holds_only_commands(raft_.get_entry(index))) return index;
  }
  return 0;
}

bool EntryApplier::has_unapplied_split() const {
  if (is_stopped_) return false;
  for (raft::Index index = applied_index_ + 1; index <= raft_.get_commit_index(); ++index) {
    const raft::Entry& entry = raft_.get_entry(index);
    if (!is_control_entry(entry)) continue;
    const auto command = decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body);
    if (command.kind == ControlKind::Split) return true;
  }
  return false;
}

void EntryApplier::set_apply_limit(std::optional<size_t> size_bytes) {
  if (std::exchange(apply_limit_bytes_, size_bytes) == 0 && size_bytes != 0)
    owner_.schedule_processing();
}

size_t EntryApplier::get_apply_limit_bytes() const {
  // Other shards can depend on a control entry.
  if (apply_limit_bytes_ == 0 && !has_only_commands_to_replay())
    return min_applied_bytes_per_iteration;
  return apply_limit_bytes_.value_or(max_applied_bytes_per_iteration);
}

// Looking ahead repeats each lookup, so it pays only while applying keeps missing the cache, or
// for a leader whose data exceeds it. The loads then overlap the replication.
void EntryApplier::prefetch_entries() {
  const bool expects_misses =
      applied_index_ < prefetch_end_index_ || (raft_.is_leader() && context_.cache.is_full());
  if (!expects_misses || get_apply_limit_bytes() == 0) return;
  if (is_replaying() && context_.effect_log.has_recovered_items(name_.shard, applied_index_ + 1))
    return;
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
    const uint64_t old_load_count = context_.cache.get_statistics().load_count;
    rows_.load_rows(*machine_, payload);
    if (context_.cache.get_statistics().load_count != old_load_count) {
      prefetch_end_index_ = prefetched_index_ + prefetch_extension_entry_count;
    }
  }
}

void EntryApplier::apply_entries() {
  if (is_stopped_) [[unlikely]] {
    backlog_end_index_ = raft_.get_commit_index();
    return;
  }
  while (backlog_end_index_ < raft_.get_commit_index()) {
    const raft::Entry& entry = raft_.get_entry(++backlog_end_index_);
    if (context_.is_replaying() && !holds_only_commands(entry)) {
      replay_control_index_ = backlog_end_index_;
    }
    const size_t size_bytes = get_payload_size(entry);
    backlog_size_bytes_ += size_bytes;
    if (backlog_end_index_ <= replay_end_index_) replay_size_bytes_ += size_bytes;
  }
  const size_t limit_bytes = get_apply_limit_bytes();
  if (limit_bytes == 0 || context_.is_replay_paused) return;
  size_t applied_size_bytes = 0;
  while (applied_index_ < backlog_end_index_ &&
         (!context_.is_started() || is_replaying() || !context_.must_await_checkpoint())) {
    if (applied_size_bytes >= limit_bytes) {
      owner_.schedule_timer(context_.reactor.get_time());
      return;
    }
    const raft::Entry& entry = raft_.get_entry(applied_index_ + 1);
    const size_t size_bytes = get_payload_size(entry);
    has_unsaved_changes_ = has_applied_entries_ = true;
    const bool had_pending_mutations = rows_.has_pending_mutations();
    if (apply_entry(entry) == Progress::Blocked) {
      prefetch_end_index_ =
          std::max(prefetch_end_index_, applied_index_ + prefetch_extension_entry_count);
      return;
    }
    ++applied_index_;
    applied_size_bytes += size_bytes;
    backlog_size_bytes_ -= size_bytes;
    if (applied_index_ <= replay_end_index_) replay_size_bytes_ -= size_bytes;
    if (ShardServer* server = owner_.find_server()) {
      server->on_entry_applied(applied_index_);
      // The requests that those mutations blocked run first, or the next entry could starve them.
      if (had_pending_mutations && server->wake_stalled_requests()) {
        applied_size_bytes = limit_bytes;
      }
    }
  }
}

Progress EntryApplier::apply_entry(const raft::Entry& entry) {
  // A snapshot can end inside an entry. If a forced recovery follows before that entry arrives,
  // another one takes its index.
  if (entry.kind != raft::EntryKind::Command || is_control_entry(entry)) [[unlikely]] {
    may_have_dirty_keys_ |= rows_.has_pending_mutations();
    if (rows_.store_pending_mutations() == Progress::Blocked) return Progress::Blocked;
    state_.applied_command_count = 0;
    machine_->abandon_command();
  }
  if (entry.kind == raft::EntryKind::Configuration) {
    owner_.apply_configuration(decode_trusted<raft::Configuration>(*entry.payload));
  }
  HIVEGRAPH_CHECK(entry.kind <= raft::EntryKind::Configuration, "unknown entry kind {}",
                  static_cast<int>(entry.kind));
  if (entry.kind != raft::EntryKind::Command) return Progress::Done;
  const EntryPayload payload = parse_entry_payload(*entry.payload);
  HIVEGRAPH_CHECK(payload.kind <= PayloadKind::Commands, "unknown payload kind {}",
                  static_cast<int>(payload.kind));
  state_.shard_time = std::max(state_.shard_time, payload.stamp);
  if (payload.kind == PayloadKind::Control) {
    const auto command = decode_trusted<ControlCommand>(payload.body);
    may_have_dirty_keys_ |=
        command.kind == ControlKind::Split || command.kind == ControlKind::CommitMerge;
    return owner_.apply_control(command);
  }
  may_have_dirty_keys_ = true;
  const int64_t old_written_bytes = context_.cache.get_statistics().net_written_bytes;
  const Progress progress = apply_command_entry(entry.position, payload);
  const int64_t growth_bytes =
      context_.cache.get_statistics().net_written_bytes - old_written_bytes;
  state_.size_bytes += growth_bytes;
  return progress;
}

// Effects are neither used nor recorded for a legacy entry, whose state machine must read rows.
Progress EntryApplier::apply_command_entry(raft::Position position, const EntryPayload& payload) {
  if (started_index_ < position.index && payload.kind == PayloadKind::Commands) {
    const MonotonicTime now = context_.reactor.get_time();
    if (const auto effects = context_.effect_log.take_recovered_effects(name_.shard, position)) {
      replay_effects(position, *effects, payload);
      return Progress::Done;
    }
    if (const auto effects = effect_receiver_.take_effects(position)) {
      replay_effects(position, *effects, payload);
      log_effects(position, *effects);
      effect_receiver_.discard_taken_effects();
      return Progress::Done;
    }
    const auto deadline = effect_receiver_.get_wait_deadline(position.index, now);
    if (deadline && !raft_.is_leader()) {
      owner_.schedule_timer(*deadline);
      return Progress::Blocked;
    }
    started_index_ = position.index;
    if (raft_.is_leader()) effect_sender_.begin_entry(now);
    if ((context_.cache.is_full() || (retained_log_ && !retained_log_->is_abandoned())) &&
        rows_.find_format() != nullptr) {
      effect_sender_.force_recording();
    }
  }
  rows_.get_data().record_effects(effect_sender_.get_effects());
  const Progress progress = rows_.apply_entry(*machine_, payload, prepare_responders(), {});
  rows_.get_data().record_effects(nullptr);
  if (progress == Progress::Blocked) return progress;
  if (const EntryEffects* recorded = effect_sender_.get_effects()) {
    const EffectsView effects{.changes = recorded->view()};
    if (retained_log_) retained_log_->append_entries(raft_, position.index, effects);
    log_effects(position, effects);
  }
  effect_sender_.finish_entry(context_.endpoint, name_, position);
  return progress;
}

// With a cache that holds all data, a restart warms it and replays without loads anyway.
void EntryApplier::log_effects(raft::Position position, EffectsView effects) {
  if (context_.cache.is_full())
    context_.effect_log.add_item({name_.shard, name_.replica, position, effects});
}

void EntryApplier::replay_effects(raft::Position position, EffectsView effects,
                                  const EntryPayload& payload) {
  context_.cache.prefetch_changes(effects.changes);
  rows_.replay_entry(*machine_, payload, prepare_responders(), effects.changes);
  if (retained_log_) retained_log_->append_entries(raft_, position.index, effects);
}

std::span<const Responder> EntryApplier::prepare_responders() {
  ShardServer* server = owner_.find_server();
  if (server) server->trace_apply(applied_index_ + 1);
  return server ? server->get_responders(applied_index_ + 1) : std::span<const Responder>();
}

}  // namespace hivegraph::kv
