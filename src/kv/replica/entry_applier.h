#pragma once

#include <memory>
#include <span>

#include "kv/replica/entry_format.h"
#include "kv/replica/records.h"
#include "kv/replica/store_context.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {

class ShardServer;

// Applies the commands in the `body` of an entry, and appends their mutations to `batch`.
// `responders` is empty or has an element for each command.
void apply_commands(StateMachine& machine, std::string_view body,
                    std::span<const Responder> responders, storage::MutationBatch& batch);

// Holds a replica's applied state, and applies its committed entries to it in order. Accounts for
// the entries that remain.
class EntryApplier {
 public:
  // The replica, which applies the entries that change its group or its range.
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual void apply_configuration(raft::Configuration configuration) = 0;
    virtual Progress apply_control(const ControlCommand& command) = 0;
    virtual void mark_damaged(std::string_view cause) = 0;
    virtual ShardServer* find_server() = 0;
    // Each leads to a call of apply_entries().
    virtual void schedule_processing() = 0;
    virtual void schedule_timer(MonotonicTime deadline) = 0;
  };

  // `state` is that of the base of `raft`. All references must outlive this object.
  EntryApplier(StoreContext& context, Owner& owner, const raft::Raft& raft, ShardState state,
               slices::ShardRows& rows);

  ShardState& get_state() { return state_; }
  const ShardState& get_state() const { return state_; }
  slices::ShardRows* find_rows() const { return rows_; }  // Null after detach_rows().
  void detach_rows() { rows_ = nullptr; }
  StateMachine* find_state_machine() const { return machine_.get(); }  // Null if uninitialized.
  void set_state_machine(std::unique_ptr<StateMachine> machine) { machine_ = std::move(machine); }

  void apply_entries();
  // Applies nothing from now on, because the state is damaged.
  void stop_applying();
  bool is_stopped() const { return is_stopped_; }
  bool is_applying_commands() const { return is_applying_commands_; }

  raft::Index get_applied_index() const { return applied_index_; }
  // Whether entries have been committed since the last apply_entries().
  bool has_new_commits() const { return backlog_end_index_ < raft_.get_commit_index(); }
  bool has_unapplied_split() const;
  size_t get_unapplied_size_bytes() const { return backlog_size_bytes_; }

  // Returns whether any part of an entry was applied since the last call.
  bool take_unsaved_changes() { return std::exchange(has_unsaved_changes_, false); }

  void prefetch_read_state() const { prefetch_range(this, &state_.descriptor.epoch); }

 private:
  Progress apply_entry(const raft::Entry& entry);
  // Returns those of the next entry, and extends their traces.
  std::span<const Responder> prepare_responders();

  // A read uses the members from here to the descriptor's range.
  raft::Index applied_index_;
  std::unique_ptr<StateMachine> machine_;
  slices::ShardRows* rows_;
  bool is_applying_commands_ = false;
  bool is_stopped_ = false;
  bool has_unsaved_changes_ = false;
  ShardState state_;

  StoreContext& context_;
  Owner& owner_;
  const raft::Raft& raft_;
  // The payload size of the committed entries in (applied_index_, backlog_end_index_].
  size_t backlog_size_bytes_ = 0;
  raft::Index backlog_end_index_ = applied_index_;
};

}  // namespace hivegraph::kv
