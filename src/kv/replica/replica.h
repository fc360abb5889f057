#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kv/replica/effect_stream.h"
#include "kv/replica/entry_format.h"
#include "kv/replica/records.h"
#include "kv/replica/retained_log.h"
#include "kv/replica/store_context.h"

namespace hivegraph::kv {

class Leader;
class Replica;
class ShardServer;

struct ShardMeasurement {
  uint64_t epoch = 0;            // Zero if the replica no longer exists.
  int64_t correction_bytes = 0;  // The actual size less ShardState::size_bytes at that time.
  std::string median_key;        // Empty if the shard has no keys.
};

// What a replica needs from the store that holds it.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  // Calls Replica::process_events in this reactor iteration.
  virtual void schedule_replica(ShardId shard) = 0;
  // Calls Replica::on_persisted once `record` is durable, unless the replica was replaced.
  virtual void append_log_record(const LogRecord& record, uint64_t write_sequence) = 0;

  virtual Replica* find_replica(ShardId shard) = 0;
  // Returns the record that a split's new replica starts from: it may have voted already.
  virtual ReplicaRecord get_uninitialized_record(const ReplicaName& name) = 0;
  // Destroys `replica` and its keys instead if it has been removed from its group meanwhile.
  virtual void add_split_replica(std::unique_ptr<Replica> replica) = 0;
  virtual void remove_merged_replica(ShardId shard) = 0;

  virtual void publish_route(const Route& route) = 0;
  virtual void send_snapshot(Replica& replica, raft::Peer receiver) = 0;
  virtual void scan_keys(ShardId shard, ScanOptions options, Callback<ScanResult> on_scanned) = 0;
  // Measures the shard in a checkpoint that starts within `max_delay`.
  virtual void measure_shard(ShardId shard, Duration max_delay,
                             Callback<ShardMeasurement> on_measured) = 0;
  // Sends `report_node` a checksum of the replica's keys as they are now.
  virtual void report_checksum(Replica& replica, raft::Index index, NodeId report_node) = 0;
};

// One member of a shard's Raft group: it carries out Raft's output and applies committed entries.
class Replica final : public Shard {
 public:
  Replica(StoreContext& context, ReplicaHost& host, ReplicaRecord record,
          std::string_view machine_state, storage::CacheGeneration generation);
  ~Replica() override;

  const ReplicaName& get_name() const { return name_; }
  bool is_initialized() const { return machine_ != nullptr; }
  raft::Raft& get_raft() { return raft_; }
  raft::Index get_applied_index() const { return applied_index_; }
  // Null unless the replica leads and has applied the entries of all earlier leaders.
  Leader* get_leader() { return leader_.get(); }

  // For an initialized replica.
  const ShardState& get_state() const { return state_; }
  StateMachine& get_state_machine() { return *machine_; }
  Route get_route() const;
  // The descriptor has not changed since this index was applied.
  raft::Index get_descriptor_index() const { return descriptor_index_; }
  uint64_t get_size_bytes() const { return std::max<int64_t>(state_.size_bytes, 0); }
  void correct_size(int64_t correction_bytes);

  // Passes `input` the Raft state machine, to which it delivers an event.
  void deliver_to_raft(const auto& input) {
    if (is_suspended_ || is_fenced_) return;
    input(raft_);
    update_leadership();
    schedule_processing();
  }
  void receive_raft_message(raft::Message message);
  // Frees the applied entries up to `replicated_index`, which no member will ask for again.
  void discard_replicated_entries(raft::Index replicated_index);
  // Frees the entries up to `index`, which must be applied, after the retained log has copied them.
  void compact_log(raft::Index index);
  // Null unless the LogRetainer has set it. It receives each applied entry.
  std::shared_ptr<RetainedLog>& get_retained_log() { return retained_log_; }
  // For a leader: the last index that every member holds durably.
  raft::Index get_replicated_index() const;
  void on_persisted(uint64_t log_sequence, uint64_t write_sequence);
  void add_effect_subscriber(NodeId node);
  void receive_effects(EffectsMessage message);
  // Unlike the effects of current entries, these are never dropped. The caller bounds their memory.
  void receive_retained_effects(raft::Position position, EffectsView effects);
  // A load or a checkpoint has finished.
  void resume_blocked_work();

  void schedule_processing() {
    if (!std::exchange(is_scheduled_, true)) host_.schedule_replica(name_.shard);
  }
  void process_events();
  size_t get_unapplied_size_bytes() const { return backlog_size_bytes_; }
  bool has_long_replay() const { return backlog_size_bytes_ > min_long_replay_bytes; }
  // The part of that size which was committed after the node restarted.
  size_t get_catch_up_size_bytes() const { return backlog_size_bytes_ - replay_size_bytes_; }
  // Whether entries that were committed before the node restarted are unapplied.
  bool is_replaying() const { return applied_index_ < replay_end_index_ && !is_suspended_; }
  // These two are for the ReplayScheduler. A limit bounds the size of the entries applied in one
  // reactor iteration. Zero defers them, as long as they all hold commands.
  bool has_only_commands_to_replay() const { return applied_index_ >= replay_control_index_; }
  void set_apply_limit(std::optional<size_t> size_bytes);
  // Whether a committed split has yet to create its right half. Destroying the replica then would
  // take a voter's data from that half, which this node has not left.
  bool has_unapplied_split() const;
  bool has_unapplied_commits() const { return applied_index_ < raft_.get_commit_index(); }

  // For a leader. Stamps and proposes an entry.
  raft::Index propose_entry(PayloadKind kind, std::string_view body);

  // Stops all activity for good, before the replica is destroyed or replaced.
  void suspend();
  bool is_suspended() const { return is_suspended_; }
  // Stops leading and applying until a snapshot has replaced the replica, and deletes nothing.
  void mark_damaged(std::string_view cause);
  bool is_damaged() const { return raft_.get_hard_state().is_damaged; }
  // Marks a replica that has left its group and is yet to be destroyed.
  void mark_obsolete() { is_obsolete_ = true; }
  bool is_obsolete() const { return is_obsolete_; }
  // If the router knows a newer shard for the start key, returns true. The replica then neither
  // serves nor takes part in Raft, and only applies the entries that it knows to be committed.
  bool fence_if_superseded();
  bool is_fenced() const { return is_fenced_; }
  // False if its keys and state are still those that it was created with from the engine.
  bool has_applied_entries() const { return has_applied_entries_; }

  ReplicaRecord export_record();
  // Adds the replica to a checkpoint if it has changed since the last full one.
  void save_changes(LocalWrites& writes, const storage::DirtySet& dirty_set);
  void discard_changes() { has_changed_ = false; }

  // Shard
  Reactor& get_reactor() override { return context_.reactor; }
  const ShardDescriptor& get_descriptor() const override { return state_.descriptor; }
  ShardData& get_data() override { return data_; }
  ClusterTime get_shard_time() const override { return state_.shard_time; }
  raft::Index get_applying_index() const override { return applied_index_ + 1; }
  void propose_command(std::string_view command, const Responder* responder) override;
  char* allocate_reply(const Responder& responder, size_t size_bytes) override;
  void send_error(const Responder& responder, const absl::Status& error) override;
  void wake_reads() override;
  void scan_keys(ScanOptions options, Callback<ScanResult> on_scanned) override;
  void request_split(std::string_view key) override;

 private:
  // The log of a replica whose split could not be replayed. Raft cannot hold entries without a
  // state.
  struct DetachedLog {
    std::vector<raft::Entry> entries;
    raft::Index commit_index = 0;
  };

  static DetachedLog detach_log(ReplicaRecord& record);
  ShardServer* find_server();
  ShardServer& get_server();
  void update_leadership();
  void resign_leadership();
  // With `force_log_record`, logs the commit index even if Raft has nothing to write.
  void flush_raft_output(bool force_log_record = false);
  void release_persisted_write();
  void schedule_timer(MonotonicTime deadline);
  void watch_nodes(const raft::Configuration& configuration);
  void on_descriptor_changed();
  void publish_route();

  // Defined in replica_apply.cc.
  raft::Index find_last_control_index() const;
  size_t get_apply_limit_bytes() const;
  void prefetch_entries();
  void apply_entries();
  Progress apply_entry(const raft::Entry& entry);
  Progress apply_command_entry(raft::Position position, std::string_view body);
  void replay_effects(const EffectsMessage& effects, std::string_view body);
  Progress apply_commands(std::string_view body);
  void apply_configuration(raft::Configuration configuration);
  Progress apply_control(const ControlCommand& command);
  Progress apply_split(const ControlCommand& command);
  Progress apply_merge(const ControlCommand& command);

  StoreContext& context_;
  ReplicaHost& host_;
  const ReplicaName name_;
  ShardState state_;
  raft::Index applied_index_;
  raft::Index descriptor_index_;
  // Log records up to this one belong to a predecessor of this object.
  const uint64_t initial_log_sequence_;
  uint64_t log_sequence_;
  const DetachedLog detached_log_;
  raft::Raft raft_;
  ShardData data_;
  std::unique_ptr<StateMachine> machine_;
  std::unique_ptr<Leader> leader_;

  // The payload size of the committed entries in (applied_index_, backlog_end_index_].
  size_t backlog_size_bytes_ = 0;
  raft::Index backlog_end_index_;
  raft::Index replay_end_index_;
  raft::Index replay_control_index_;  // Of the last control or configuration entry to replay.
  size_t replay_size_bytes_ = 0;      // The part of the backlog up to `replay_end_index_`.
  std::optional<size_t> apply_limit_bytes_;
  uint64_t withheld_write_sequence_ = 0;
  raft::Index prefetched_index_ = 0;
  raft::Index prefetch_end_index_ = 0;  // Prefetching stops once this index is applied.

  std::shared_ptr<RetainedLog> retained_log_;
  EffectSender effect_sender_;
  EffectReceiver effect_receiver_;
  // No later entry is partly applied. A checkpoint can hold a part of the first one.
  raft::Index started_index_ = applied_index_ + 1;

  bool is_scheduled_ = false;
  bool is_suspended_ = false;
  bool has_stopped_applying_ = false;
  bool is_fenced_ = false;
  bool is_obsolete_ = false;
  bool has_applied_entries_ = false;
  bool has_changed_ = true;
  std::unique_ptr<Timer> timer_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  std::vector<NodeId> watched_nodes_;
  std::vector<std::string_view> commands_;  // Reused for each entry.
};

}  // namespace hivegraph::kv
