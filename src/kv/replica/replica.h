#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "kv/replica/entry_applier.h"
#include "kv/replica/raft_envelope.h"
#include "kv/replica/read_confirmer.h"
#include "kv/replica/retained_log.h"
#include "trace/quorum_tracer.h"

namespace hivegraph::kv {

class Leader;
class Replica;
class ShardServer;

// What a replica needs from the store that holds it.
class ReplicaHost : public raft::Environment {
 public:
  // Calls Replica::process_events in this reactor iteration.
  virtual void schedule_replica(ShardId shard) = 0;
  // Calls Replica::on_persisted once `record` and the entries of `output` are durable, unless the
  // replica was replaced.
  virtual void append_log_record(const LogRecord& record, const raft::Output& output) = 0;
  virtual void send_envelope(const OutgoingEnvelope& envelope) = 0;
  virtual ReadConfirmer& get_read_confirmer() = 0;

  virtual Replica* find_replica(ShardId shard) = 0;
  // Returns the record that a split's new replica starts from: it may have voted already.
  virtual ReplicaRecord get_uninitialized_record(const ReplicaName& name) = 0;
  // Frees the shard ID for that replica. Returns false if it has left its group meanwhile.
  virtual bool claim_split_replica(const ReplicaName& name) = 0;
  virtual void add_split_replica(std::unique_ptr<Replica> replica) = 0;
  virtual void remove_merged_replica(ShardId shard) = 0;

  // Whether leaders must hand over, because the node is about to stop.
  virtual bool is_draining() const = 0;
  virtual void publish_route(const Route& route) = 0;
  virtual void send_snapshot(Replica& replica, raft::Peer receiver) = 0;
  virtual void scan_keys(ShardId shard, ScanOptions options, Callback<ScanResult> on_scanned) = 0;
  // Sends `report_node` a checksum of the replica's keys as they are now.
  virtual void report_checksum(Replica& replica, raft::Index index, NodeId report_node) = 0;
};

// One member of a shard's Raft group: it carries out Raft's output and drives its EntryApplier.
class Replica final : public Shard, private EntryApplier::Owner {
 public:
  // `rows` must have the range of the descriptor, and stay valid until detach_rows().
  Replica(StoreContext& context, ReplicaHost& host, ReplicaRecord record,
          std::string_view machine_state, slices::ShardRows& rows);
  ~Replica() override;

  const ReplicaName& get_name() const { return name_; }
  bool is_initialized() const { return applier_.find_state_machine() != nullptr; }
  raft::Raft& get_raft() { return raft_; }
  raft::Index get_applied_index() const { return applier_.get_applied_index(); }
  // Null unless the replica leads and has applied the entries of all earlier leaders.
  Leader* get_leader() { return leader_.get(); }

  // For an initialized replica.
  const ShardState& get_state() const { return applier_.get_state(); }
  StateMachine& get_state_machine() { return *applier_.find_state_machine(); }
  Route get_route() const;
  // The descriptor has not changed since this index was applied.
  // An estimate of the logical size, which differs between replicas. Zero after detach_rows().
  uint64_t get_size_bytes() const;

  // Passes `input` the Raft state machine, to which it delivers an event.
  void deliver_to_raft(const auto& input) {
    if (is_suspended_ || is_fenced_) return;
    input(raft_);
    on_raft_input();
  }
  void receive_envelope(rpc::Address source, RaftEnvelope& envelope);
  void receive_raft_message(raft::Message&& message);
  // Frees the applied entries up to `replicated_index`, which no member will ask for again.
  void discard_replicated_entries(raft::Index replicated_index);
  // Frees the entries up to `index`, which must be applied, after the retained log has copied them.
  void compact_log(raft::Index index);
  // Null unless the LogRetainer has set it. It receives each entry that leaves the memory.
  std::shared_ptr<RetainedLog>& get_retained_log() { return retained_log_; }
  // For a leader: the last index that every member holds durably.
  raft::Index get_replicated_index() const;
  // `sync_duration` is from the append of the log record.
  void on_persisted(uint64_t log_sequence, uint64_t write_sequence, Duration sync_duration);
  const trace::QuorumTracer& get_quorum_tracer() const { return quorum_tracer_; }
  // Continues the entries and operations that a pause of applying has blocked.
  void resume_blocked_work();

  void schedule_processing() override {
    if (!std::exchange(is_scheduled_, true)) host_.schedule_replica(name_.shard);
  }
  void schedule_timer(MonotonicTime deadline) override;
  void process_events();
  // Whether process_events() would leave the committed entries for a later ApplyBatch.
  bool can_postpone_apply() const;
  size_t get_unapplied_size_bytes() const { return applier_.get_unapplied_size_bytes(); }
  // Whether it is neither suspended nor damaged, and so applies committed entries that remain.
  bool is_applying() const {
    return has_unapplied_commits() && !is_suspended_ && !applier_.is_stopped();
  }
  // Whether a committed split has yet to create its right half. Destroying the replica then would
  // take a voter's data from that half, which this node has not left.
  bool has_unapplied_split() const { return applier_.has_unapplied_split(); }
  bool has_unapplied_commits() const { return get_applied_index() < raft_.get_commit_index(); }

  // For a leader. Stamps and proposes an entry.
  raft::Index propose_entry(PayloadKind kind, std::string_view body);
  bool is_serving() { return find_server() != nullptr; }
  // For a serving leader. Makes the proposed commands an entry now.
  void flush_proposals();

  // Stops all activity for good, before the replica is destroyed or replaced.
  void suspend();
  bool is_suspended() const { return is_suspended_; }
  // Stops leading and applying until a snapshot has replaced the replica, and deletes nothing.
  void mark_damaged(std::string_view cause) override;
  // Marks the replica as damaged if its rows are.
  void check_rows();
  bool is_damaged() const { return raft_.get_hard_state().is_damaged; }
  // Marks a replica that has left its group and is yet to be destroyed.
  void mark_obsolete() { is_obsolete_ = true; }
  bool is_obsolete() const { return is_obsolete_; }
  // Marks a replica that may hold acknowledged writes which the current history of its keys lacks.
  // The ReplicaReplacer saves it before it deletes its keys.
  void mark_divergent() { is_divergent_ = true; }
  bool is_divergent() const { return is_divergent_ || raft_.get_hard_state().is_divergent; }
  // If the router knows a newer shard for the start key, returns true. The replica then neither
  // serves nor takes part in Raft, and only applies the entries that it knows to be committed.
  bool fence_if_superseded();
  bool is_fenced() const { return is_fenced_; }

  ReplicaRecord export_record();
  // Returns the replica as of its applied index. Copies no row. Invalid after detach_rows().
  StoredReplica export_replica();
  // For a checkpoint. Gives the rows the record and the state machine's state, if they changed.
  void save_changes();
  // Null after detach_rows().
  slices::ShardRows* find_rows() const { return applier_.find_rows(); }
  // A follower that is about to lead prefetches and keeps its pages as a leader does.
  void set_successor(bool is_successor);
  // For a suspended replica whose rows are removed or replaced. No later checkpoint includes it.
  void detach_rows() { applier_.detach_rows(); }

  // Among hundreds of replicas, few are in the CPU cache. These start loading the state that a
  // read, an input of Raft and process_events() use. Only the last two read the object itself.
  void prefetch_read_state() const {
    __builtin_prefetch(this);
    applier_.prefetch_read_state();
  }
  void prefetch_raft_state() const {
    prefetch_range(this, &raft_);
    raft_.prefetch_common_state();
    __builtin_prefetch(&applier_);
  }
  void prefetch_applier_state() const { prefetch_range(&applier_, &watched_nodes_); }
  void prefetch_leader_state() const;
  void prefetch_responders() const;

  // Shard
  Reactor& get_reactor() override { return context_.reactor; }
  const ShardDescriptor& get_descriptor() const override { return get_state().descriptor; }
  storage::RowReader& get_rows() override;
  ClusterTime get_shard_time() const override { return get_state().shard_time; }
  raft::Index get_applying_index() const override { return get_applied_index() + 1; }
  bool has_unrecorded_loss() const override;
  void record_loss() override;
  bool has_presumed_loss() const override { return get_state().has_presumed_loss; }
  ProposalNumber propose_command(std::string_view command, const Responder* responder) override;
  bool has_applied(ProposalNumber proposal) const override;
  void defer_write(size_t size_bytes, Callback<> retry) override;
  char* allocate_reply(const Responder& responder, size_t size_bytes) override;
  void send_error(const Responder& responder, const absl::Status& error) override;
  void wake_reads() override;
  void scan_keys(ScanOptions options, Callback<ScanResult> on_scanned) override;
  void request_split(std::string_view key) override;
  // Returns true once the uncommitted entries are saved, and otherwise starts to save them.
  bool ensure_uncommitted_entries_saved();

 private:
  // The log of a replica whose split could not be replayed. Raft cannot hold entries without a
  // state.
  struct DetachedLog {
    std::vector<raft::Entry> entries;
    raft::Index commit_index = 0;
  };

  static std::unique_ptr<const DetachedLog> detach_log(ReplicaRecord& record);
  ShardServer* find_server() override;
  ShardServer& get_server();
  // Whether `message` shows that its sender is in this replica's term and counts toward a quorum.
  bool is_term_confirmation(const raft::Message& message) const;
  // Whether the log must record the commit index now, although Raft has nothing to write.
  bool is_commit_record_due();
  void on_raft_input();
  void trace_commits();
  void apply_entries();
  void send_raft_message(const raft::Message& message, raft::EntryRange log_entries,
                         raft::Index replicated_index);
  // Half of a replica's inputs are acknowledgments that commit nothing, and need no processing.
  void on_acknowledgment(raft::Index previous_commit_index);
  void update_leadership();
  void update_role();
  void resign_leadership();
  // With `force_log_record`, logs the commit index even if Raft has nothing to write.
  void flush_raft_output(bool force_log_record = false);
  void release_persisted_write();
  void watch_nodes(const raft::Configuration& configuration);
  void on_descriptor_changed();
  void publish_route();

  // Defined in replica_control.cc.
  void apply_configuration(raft::Configuration configuration) override;
  Progress apply_control(const ControlCommand& command) override;
  void apply_split(const ControlCommand& command);
  Progress apply_merge(const ControlCommand& command);

  StoreContext& context_;
  ReplicaHost& host_;
  const ReplicaName name_;
  std::unique_ptr<Leader> leader_;
  bool is_scheduled_ = false;
  bool is_suspended_ = false;
  bool is_fenced_ = false;
  bool is_obsolete_ = false;
  bool is_divergent_ = false;
  bool has_changed_ = true;
  // As of the last process_events(). Reading their sources would take a cache miss.
  bool has_apply_backlog_ = false;
  bool has_waiting_operation_ = false;
  bool is_successor_ = false;
  bool has_leader_role_ = false;  // That of the rows.
  uint32_t last_sync_us_ = 0;
  trace::QuorumTracer quorum_tracer_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  // Log records up to this one belong to a predecessor of this object.
  const uint64_t initial_log_sequence_;
  uint64_t log_sequence_;
  uint64_t withheld_write_sequence_ = 0;
  raft::Index logged_commit_index_;
  MonotonicTime commit_record_deadline_ = MonotonicTime::max();
  raft::Index replicated_index_ = 0;  // As the leader last reported it.
  ApplyBatch apply_batch_;
  const std::unique_ptr<const DetachedLog> detached_log_;  // Null if the replica is initialized.
  raft::Raft raft_;
  EntryApplier applier_;
  std::shared_ptr<RetainedLog> retained_log_;
  std::unique_ptr<Timer> timer_;
  std::vector<NodeId> watched_nodes_;
  raft::Index descriptor_index_;
  raft::Position saving_position_;  // The last one of the entries that are being saved, or were.
  raft::Position saved_position_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::kv
