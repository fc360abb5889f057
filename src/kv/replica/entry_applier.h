#pragma once

#include <memory>
#include <optional>

#include "kv/replica/effect_stream.h"
#include "kv/replica/entry_format.h"
#include "kv/replica/retained_log.h"
#include "kv/replica/row_adapter.h"

namespace hivegraph::kv {

class ShardServer;

// Holds a replica's applied state, and applies its committed entries to it in order: through the
// state machine, or from the leader's effects. Accounts for the entries that remain.
class EntryApplier {
 public:
  // The replica, which applies the entries that change its group or its range.
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual void apply_configuration(raft::Configuration configuration) = 0;
    virtual Progress apply_control(const ControlCommand& command) = 0;
    virtual ShardServer* find_server() = 0;
    // Each leads to a call of apply_entries().
    virtual void schedule_processing() = 0;
    virtual void schedule_timer(MonotonicTime deadline) = 0;
  };

  // `state` is that of the base of `raft`. All references must outlive this object.
  EntryApplier(StoreContext& context, Owner& owner, const ReplicaName& name, const raft::Raft& raft,
               ShardState state);

  ShardState& get_state() { return state_; }
  const ShardState& get_state() const { return state_; }
  RowAdapter& get_rows() { return rows_; }
  StateMachine* find_state_machine() const { return machine_.get(); }  // Null if uninitialized.
  void set_state_machine(std::unique_ptr<StateMachine> machine) { machine_ = std::move(machine); }
  EffectSender& get_effect_sender() { return effect_sender_; }
  EffectReceiver& get_effect_receiver() { return effect_receiver_; }
  std::shared_ptr<RetainedLog>& get_retained_log() { return retained_log_; }

  void apply_entries();
  // Starts the loads that the following entries need.
  void prefetch_entries();
  // The log has new entries from `first_index` on.
  void on_entries_replaced(raft::Index first_index) {
    prefetched_index_ = std::min(prefetched_index_, first_index - 1);
  }
  // Applies nothing from now on, because the state is damaged.
  void stop_applying();
  bool is_stopped() const { return is_stopped_; }

  raft::Index get_applied_index() const { return applied_index_; }
  // Whether entries have been committed since the last apply_entries().
  bool has_new_commits() const { return backlog_end_index_ < raft_.get_commit_index(); }
  bool has_unapplied_split() const;
  size_t get_unapplied_size_bytes() const { return backlog_size_bytes_; }
  size_t get_catch_up_size_bytes() const { return backlog_size_bytes_ - replay_size_bytes_; }
  bool is_replaying() const { return applied_index_ < replay_end_index_; }
  bool has_only_commands_to_replay() const { return applied_index_ >= replay_control_index_; }
  void set_apply_limit(std::optional<size_t> size_bytes);

  bool has_applied_entries() const { return has_applied_entries_; }
  // For the right half of a split.
  void inherit_applied_entries() { has_applied_entries_ = may_have_dirty_keys_ = true; }
  // Whether any part of a command, split or merge was applied since mark_keys_clean().
  bool may_have_dirty_keys() const { return may_have_dirty_keys_; }
  void mark_keys_clean() { may_have_dirty_keys_ = false; }
  // Returns whether any part of an entry was applied since the last call.
  bool take_unsaved_changes() { return std::exchange(has_unsaved_changes_, false); }
  bool has_unsaved_changes() const { return has_unsaved_changes_; }

  void prefetch_read_state() const {
    prefetch_range(this, &state_.descriptor.epoch);
    prefetch_range(&state_.pending_mutations, &rows_ + 1);
  }

 private:
  raft::Index find_last_control_index() const;
  size_t get_apply_limit_bytes() const;
  Progress apply_entry(const raft::Entry& entry);
  Progress apply_command_entry(raft::Position position, const EntryPayload& payload);
  void replay_effects(raft::Position position, EffectsView effects, const EntryPayload& payload);
  void log_effects(raft::Position position, EffectsView effects);
  // Returns those of the next entry, and extends their traces.
  std::span<const Responder> prepare_responders();

  // A read uses the members from here to the descriptor's range, and `rows_`.
  raft::Index applied_index_;
  std::unique_ptr<StateMachine> machine_;
  ShardState state_;
  RowAdapter rows_;

  StoreContext& context_;
  Owner& owner_;
  const ReplicaName& name_;
  const raft::Raft& raft_;
  bool is_stopped_ = false;
  bool has_applied_entries_ = false;
  bool has_unsaved_changes_ = false;
  bool may_have_dirty_keys_ = false;

  // The payload size of the committed entries in (applied_index_, backlog_end_index_].
  size_t backlog_size_bytes_ = 0;
  raft::Index backlog_end_index_ = applied_index_;
  raft::Index replay_end_index_;
  raft::Index replay_control_index_;  // Of the last control or configuration entry to replay.
  size_t replay_size_bytes_ = 0;      // The part of the backlog up to `replay_end_index_`.
  std::optional<size_t> apply_limit_bytes_;
  raft::Index prefetched_index_ = 0;
  raft::Index prefetch_end_index_ = 0;  // Prefetching stops once this index is applied.
  // No later entry is partly applied. A checkpoint can hold a part of the first one.
  raft::Index started_index_ = applied_index_ + 1;

  std::shared_ptr<RetainedLog> retained_log_;
  EffectReceiver effect_receiver_;
  EffectSender effect_sender_;
};

}  // namespace hivegraph::kv
