#pragma once

#include <set>
#include <vector>

#include "kv/node_store.h"
#include "kv/persistence/checkpointer.h"
#include "kv/persistence/log_batcher.h"
#include "kv/persistence/recovery.h"
#include "kv/persistence/shard_scanner.h"
#include "kv/rebalancing/transfer_receiver.h"
#include "kv/rebalancing/transfer_sender.h"
#include "kv/replica/raft_transport.h"
#include "kv/replica/replica_protocol.h"
#include "kv/replica/replica_scheduler.h"
#include "kv/replica/request_dispatcher.h"
#include "slices/slice_store.h"

namespace hivegraph::kv {

// Connects the parts of one reactor's store, and delivers messages and events to its replicas.
class ReactorStore final : public Store, private ReplicaHost {
 public:
  // `recovered` holds this reactor's replicas only.
  ReactorStore(const NodeResources& resources, Reactor& reactor, rpc::Endpoint& endpoint,
               RecoveredState recovered);

  // Store
  Router& get_router() override { return router_; }
  bool check_cluster_time() override { return dispatcher_.check_cluster_time(); }
  void start(Callback<> on_started) override;
  void create_initial_replicas(const std::vector<ShardDescriptor>& descriptors,
                               Callback<> on_durable) override;
  std::vector<ShardStatus> list_replicas() override;
  Task<> visit_replicas(Callback<ShardStatus> visit) override;
  void set_route_listener(Callback<const Route&> listener) override;
  void set_member_validator(ValidateMembers validate) override {
    context_.validate_members = std::move(validate);
  }
  void set_leadership_avoided(bool is_avoided) override { is_leadership_avoided_ = is_avoided; }
  void drain_leaders(Callback<> on_drained) override;
  RetiredStore export_replicas(const std::vector<KeyRange>& ranges) override;
  void recover_replica(PreparedRecovery recovery, Callback<absl::Status> on_done) override;
  bool fence_replicas(const std::vector<Route>& routes) override;
  std::vector<ShardDescriptor> list_unconfirmed_shards() override;
  void confirm_shards(const std::vector<ShardDescriptor>& shards) override;
  StoreStatistics get_statistics() const override;
  size_t get_split_size_bytes() const override { return context_.options.split_size_bytes; }
  Executor& get_scan_executor() override { return context_.scan_executor; }
  uint64_t get_lookup_count() const override { return slice_store_.get_cache().get_hit_count(); }

 private:
  // ReplicaHost
  void schedule_replica(ShardId shard) override { replica_scheduler_.schedule_replica(shard); }
  void append_log_record(const LogRecord& record, const raft::Output& output) override;
  void send_envelope(const OutgoingEnvelope& envelope) override {
    transport_.send_envelope(envelope);
  }
  ReadConfirmer& get_read_confirmer() override { return dispatcher_.get_read_confirmer(); }
  Replica* find_replica(ShardId shard) override { return replicas_.find_replica(shard); }
  ReplicaRecord get_uninitialized_record(const ReplicaName& name) override;
  bool claim_split_replica(const ReplicaName& name) override;
  void add_split_replica(std::unique_ptr<Replica> replica) override;
  void remove_merged_replica(ShardId shard) override;
  bool is_draining() const override { return is_draining_; }
  void publish_route(const Route& route) override;
  void send_snapshot(Replica& replica, raft::Peer receiver) override;
  void scan_keys(ShardId shard, ScanOptions options, Callback<ScanResult> on_scanned) override;
  void report_checksum(Replica& replica, raft::Index index, NodeId report_node) override;

  // raft::Environment
  MonotonicTime get_time() const override { return context_.reactor.get_time(); }
  uint64_t generate_random() override { return context_.reactor.generate_random(); }
  bool is_node_down(NodeId node) override { return context_.endpoint.is_peer_down(node); }
  raft::Candidacy get_candidacy() const override;
  void on_term_ending() override { get_read_confirmer().advance_vote_epoch(); }

  void receive_envelopes(rpc::Address source, std::span<RaftEnvelope> envelopes);
  void receive_envelope(rpc::Address source, RaftEnvelope& envelope);
  void receive_removal(rpc::Address source, std::string_view message);
  void receive_checksum(rpc::Address source, std::string_view message);
  void on_peer_event(NodeId node, rpc::PeerEvent event);

  // Returns nullopt if the replica holds no data.
  std::optional<ShardStatus> describe_replica(Replica& replica);
  ReplicaProgress get_progress(ShardId shard, raft::Index index);
  Task<> wait_for_replay();
  Task<> replay_offline();
  Task<> start_replicas();
  Task<> wait_until_drained();

  Router router_;
  slices::SliceStore slice_store_;
  StoreContext context_;
  RaftTransport transport_;
  ReplicaSet replicas_;
  RequestDispatcher dispatcher_;
  ReplicaScheduler replica_scheduler_;
  Checkpointer checkpointer_;
  ShardScanner scanner_;
  ShardLineage lineage_;
  ReplicaReplacer replacer_;
  ReplicaCollector collector_;
  LogRetainer log_retainer_;
  TransferSender transfer_sender_;
  TransferReceiver transfer_receiver_;
  LogBatcher log_batcher_;

  // Recovered records without a state. Replayed splits claim theirs, and the rest become replicas.
  absl::btree_map<ShardId, ReplicaRecord> unclaimed_records_;
  Callback<const Route&> route_listener_;
  std::multiset<ShardId> running_checksums_;
  bool is_leadership_avoided_ = false;
  bool is_verifying_ = false;  // See verify_recovered_slices().
  bool is_draining_ = false;
};

}  // namespace hivegraph::kv
