#include "kv/reactor_store.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/persistence/replica_export.h"
#include "kv/persistence/startup_verifier.h"
#include "kv/rebalancing/leader.h"

namespace hivegraph::kv {
namespace {

constexpr Duration poll_interval = 5ms;
constexpr Duration replay_poll_interval = 1ms;
// A larger store verifies the rest of its deltas while it serves.
constexpr Duration max_verification_delay = 500ms;
constexpr Duration drain_timeout = 2s;

bool is_needed_for_election(raft::MessageKind kind) {
  using enum raft::MessageKind;
  return kind == PreVote || kind == Vote || kind == ReportRequest;
}

// No other member can become the leader, and send such a replica a snapshot.
bool is_only_voter(const Replica& replica) {
  return std::ranges::all_of(replica.get_descriptor().configuration.members,
                             [&](const raft::Member& member) {
                               return member.peer.replica == replica.get_name().replica ||
                                      member.role == raft::MemberRole::Learner;
                             });
}

slices::SliceStoreOptions create_slice_store_options(const NodeResources& resources) {
  // A cache with huge pages can exceed its capacity by three of them.
  constexpr size_t min_huge_page_memory_bytes = 64 * mebibyte;
  // Bounds the address space that each cache reserves.
  constexpr size_t max_growth_ratio = 8;
  const StoreOptions& node_options = resources.options;
  const size_t reactor_count = resources.runtime.get_reactor_count();
  slices::SliceStoreOptions options = node_options.slice_store;
  const size_t share_bytes = node_options.memory_bytes / reactor_count;
  options.memory_bytes =
      std::clamp(node_options.max_memory_bytes, share_bytes, max_growth_ratio * share_bytes);
  options.scrub_interval = node_options.scrub_interval;
  if (node_options.on_store_created && share_bytes >= min_huge_page_memory_bytes) {
    options.prefault_executor =
        &resources.runtime.create_executor("prefault", 1, Runtime::JobPriority::Background);
  }
  return options;
}

}  // namespace

ReactorStore::ReactorStore(const NodeResources& resources, Reactor& reactor,
                           rpc::Endpoint& endpoint, RecoveredState recovered)
    : router_(reactor, endpoint),
      slice_store_(reactor, resources.directory, create_slice_store_options(resources), {}),
      context_{resources, reactor, endpoint, router_, slice_store_},
      transport_(reactor, endpoint, resources.runtime.get_reactor_count(),
                 std::bind_front(&ReactorStore::receive_envelopes, this)),
      replicas_(context_, *this, std::move(recovered.reactor_state)),
      dispatcher_(context_, replicas_, [this] { replica_scheduler_.process_loaded_replicas(); }),
      replica_scheduler_(context_, replicas_,
                         [this] { checkpointer_.on_changes(log_batcher_.flush_records()); }),
      checkpointer_(context_, replicas_),
      scanner_(context_, replicas_),
      lineage_(replicas_),
      replacer_(context_, *this, replicas_, checkpointer_, lineage_),
      collector_(reactor, router_, *this, replicas_, replacer_, context_.get_node()),
      log_retainer_(context_, replicas_),
      transfer_sender_(context_, replicas_, log_retainer_),
      transfer_receiver_(context_, replicas_, replacer_, collector_),
      log_batcher_(reactor, resources.log, replicas_, log_retainer_) {
  slice_store_.set_memory_limit(context_.get_reactor_share(context_.options.memory_bytes));
  if (context_.options.on_store_created) context_.options.on_store_created(reactor, slice_store_);
  slice_store_.set_damage_handler([this](ShardId, const absl::Status&) {
    // The shard can have split since the read that found the damage.
    for (Replica* replica : replicas_.list_replicas()) replica->check_rows();
  });
  slice_store_.set_repair_filter([this](ShardId shard) {
    const Replica* replica = find_replica(shard);
    return replica != nullptr && is_only_voter(*replica);
  });
  for (auto& [shard, stored] : recovered.replicas) {
    if (stored.record.state) {
      router_.update_route(replicas_.create_replica(std::move(stored)).get_route());
    } else {
      slice_store_.install_slices(create_shard_image(stored));
      unclaimed_records_.emplace(shard, std::move(stored.record));
    }
  }
  if (context_.is_offline) reactor.post([this] { spawn_task(replay_offline()); });
  const auto set_handler = [&](rpc::MessageType type, auto method) {
    endpoint.set_message_handler(type, std::bind_front(method, this));
  };
  set_handler(message_types::replica_removed, &ReactorStore::receive_removal);
  set_handler(message_types::checksum_report, &ReactorStore::receive_checksum);
  endpoint.add_peer_listener(std::bind_front(&ReactorStore::on_peer_event, this));
}

void ReactorStore::start(Callback<> on_started) {
  spawn_task(start_replicas(), std::move(on_started));
}

Task<> ReactorStore::wait_for_replay() {
  while (std::ranges::any_of(replicas_.list_replicas(), &Replica::is_applying)) {
    co_await sleep_for(context_.reactor, replay_poll_interval);
  }
}

Task<> ReactorStore::replay_offline() {
  co_await wait_for_replay();
  co_await checkpointer_.save_and_stop();
}

// Apply reads no row, so even a replica whose rows are damaged replays its whole log first.
Task<> ReactorStore::start_replicas() {
  const MonotonicTime verification_deadline = get_time() + max_verification_delay;
  is_verifying_ = true;
  spawn_task(verify_recovered_slices(context_, replicas_), [this] { is_verifying_ = false; });
  co_await wait_for_replay();
  while (is_verifying_ && get_time() < verification_deadline) {
    co_await sleep_for(context_.reactor, replay_poll_interval);
  }
  log_debug("reactor {} has replayed its log", context_.reactor.get_index());
  for (auto& [shard, record] : std::exchange(unclaimed_records_, {})) {
    if (record.raft.commit_index != 0) {
      log_error("shard {}: its split cannot be replayed, so the replica awaits a snapshot", shard);
    }
    replicas_.create_replica({std::move(record)});
  }
  context_.phase = StorePhase::Running;
  for (Replica* replica : replicas_.list_replicas()) {
    replica->check_rows();
    replica->deliver_to_raft([](raft::Raft& raft) { raft.ensure_leader(); });
  }
  spawn_task(collector_.check_periodically());
  spawn_task(checkpointer_.wait_for_checkpoint(0s));  // It releases the replayed log.
}

void ReactorStore::create_initial_replicas(const std::vector<ShardDescriptor>& descriptors,
                                           Callback<> on_durable) {
  std::vector<ShardDescriptor> local_descriptors;
  for (const ShardDescriptor& descriptor : descriptors) {
    router_.update_route({descriptor});
    if (descriptor.configuration.find_member(context_.get_node()) &&
        get_reactor_index(descriptor.lane, context_.runtime.get_reactor_count()) ==
            context_.reactor.get_index()) {
      local_descriptors.push_back(descriptor);
    }
  }
  spawn_task(replacer_.install_initial_replicas(std::move(local_descriptors)),
             std::move(on_durable));
}

std::optional<ShardStatus> ReactorStore::describe_replica(Replica& replica) {
  if (!replica.is_initialized() || replica.is_suspended()) return std::nullopt;
  Leader* leader = replica.get_leader();
  ShardStatus status = leader ? leader->get_admin_handler().get_status()
                              : ShardStatus{replica.get_route(), replica.get_size_bytes()};
  status.last_position = replica.get_raft().get_last_position();
  status.unapplied_size_bytes = replica.get_unapplied_size_bytes();
  status.is_quarantined = replica.get_raft().get_hard_state().is_quarantined;
  status.is_damaged = replica.is_damaged();
  status.is_verifying = is_verifying_;
  status.needs_repair = leader != nullptr && replica.get_state_machine().needs_repair();
  status.vote_threshold = replica.get_raft().get_vote_threshold();
  if (replica.get_raft().get_configuration() != replica.get_descriptor().configuration) {
    status.logged_configuration = replica.get_raft().get_configuration();
  }
  // An elected leader serves only once it has applied the entries of earlier terms.
  status.is_stalled = leader ? leader->is_stalled() : replica.get_raft().is_leader();
  if (is_remnant(replica)) status.last_position = replica.get_state().source_position;
  status.source_epoch = replica.get_state().source_epoch;
  status.is_recovering =
      !context_.is_started() || transfer_receiver_.is_catching_up(replica.get_name().shard);
  return status;
}

Task<> ReactorStore::visit_replicas(Callback<ShardStatus> visit) {
  constexpr size_t replicas_per_step = 1024;
  std::string start_key;
  for (size_t count = 1; Replica* replica = replicas_.find_next_replica(start_key); ++count) {
    start_key = replica->get_descriptor().range.start;
    if (auto status = describe_replica(*replica)) visit(*std::move(status));
    if (count % replicas_per_step == 0) co_await sleep_for(context_.reactor, 0s);
  }
}

std::vector<ShardStatus> ReactorStore::list_replicas() {
  std::vector<ShardStatus> statuses;
  for (Replica* replica : replicas_.list_replicas()) {
    if (auto status = describe_replica(*replica)) statuses.push_back(*std::move(status));
  }
  return statuses;
}

void ReactorStore::set_route_listener(Callback<const Route&> listener) {
  route_listener_ = std::move(listener);
  router_.set_unreachable_listener(
      [this](const ShardDescriptor& shard) { publish_route({shard}); });
}

raft::Candidacy ReactorStore::get_candidacy() const {
  if (is_draining_) return raft::Candidacy::None;
  // A new leader serves only once it has applied its log.
  return is_leadership_avoided_ || context_.is_apply_paused ? raft::Candidacy::LastResort
                                                            : raft::Candidacy::Normal;
}

void ReactorStore::drain_leaders(Callback<> on_drained) {
  is_draining_ = true;
  for (Replica* replica : replicas_.list_replicas()) replica->schedule_processing();
  spawn_task(wait_until_drained(), std::move(on_drained));
}

Task<> ReactorStore::wait_until_drained() {
  const MonotonicTime deadline = get_time() + drain_timeout;
  const auto is_handing_over = [](Replica* replica) {
    return replica->get_raft().is_leader() && replica->get_raft().is_transferring_leadership();
  };
  do {
    co_await sleep_for(context_.reactor, poll_interval);
  } while (get_time() < deadline &&
           std::ranges::any_of(replicas_.list_replicas(), is_handing_over));
}

RetiredStore ReactorStore::export_replicas(const std::vector<KeyRange>& ranges) {
  return export_recovery_sources(replicas_, ranges);
}

void ReactorStore::recover_replica(PreparedRecovery recovery, Callback<absl::Status> on_done) {
  spawn_task(replacer_.recover_replica(std::move(recovery)), std::move(on_done));
}

std::vector<ShardDescriptor> ReactorStore::list_unconfirmed_shards() {
  std::vector<ShardDescriptor> shards;
  for (Replica* replica : replicas_.list_replicas()) {
    if (!replica->is_initialized() || replica->is_fenced() ||
        !replica->get_raft().needs_confirmation())
      continue;
    shards.push_back(replica->get_descriptor());
    shards.back().configuration = replica->get_raft().get_unconfirmed_configuration();
  }
  return shards;
}

void ReactorStore::confirm_shards(const std::vector<ShardDescriptor>& shards) {
  for (const ShardDescriptor& shard : shards) {
    Replica* replica = find_replica(shard.id);
    if (!replica || !replica->get_raft().needs_confirmation() ||
        replica->get_raft().get_unconfirmed_configuration() != shard.configuration) {
      continue;
    }
    replica->deliver_to_raft([](raft::Raft& raft) { raft.confirm_configuration(); });
  }
}

bool ReactorStore::fence_replicas(const std::vector<Route>& routes) {
  bool has_superseded_replica = false;
  for (const Route& route : routes) {
    router_.update_route(route);
    for (Replica* replica : replicas_.list_overlapping_replicas(route.descriptor.range)) {
      has_superseded_replica |= replica->fence_if_superseded();
    }
  }
  // A leader can rely on an entry of another shard, such as a seal, that the recovery has lost.
  for (Replica* replica : replicas_.list_replicas()) {
    if (Leader* leader = replica->get_leader()) leader->restart_serving();
  }
  return has_superseded_replica;
}

StoreStatistics ReactorStore::get_statistics() const {
  StoreStatistics statistics = context_.statistics;
  statistics.retained_log_size_bytes = log_retainer_.get_disk_size_bytes();
  statistics.engine_metrics = slice_store_.get_metrics();
  statistics.engine_usage = slice_store_.get_usage();
  statistics.engine_memory_bytes = slice_store_.get_memory_bytes();
  const slices::PageCache& cache = slice_store_.get_cache();
  statistics.cache_bytes = cache.get_used_bytes();
  statistics.cache_capacity_bytes = cache.get_capacity_bytes();
  statistics.cache_hit_count = cache.get_hit_count();
  statistics.cache_eviction_count = cache.get_eviction_count();
  statistics.backlog = slice_store_.get_backlog();
  statistics.is_overloaded = slice_store_.is_overloaded();
  statistics.is_waiting_for_space = slice_store_.is_waiting_for_space();
  statistics.is_engine_idle = slice_store_.is_idle();
  for (Replica* replica : replicas_.list_replicas()) {
    statistics.replica_count += replica->is_initialized() ? 1 : 0;
    statistics.leader_count += replica->get_leader() ? 1 : 0;
    statistics.damaged_replica_count += replica->is_damaged() ? 1 : 0;
    statistics.raft_log_size_bytes += replica->get_raft().get_log_size_bytes();
  }
  return statistics;
}

void ReactorStore::append_log_record(const LogRecord& record, const raft::Output& output) {
  log_batcher_.add_record(record, output);
}

ReplicaRecord ReactorStore::get_uninitialized_record(const ReplicaName& name) {
  ReplicaRecord record;
  if (Replica* replica = find_replica(name.shard)) {
    record = replica->export_record();
  } else if (unclaimed_records_.contains(name.shard)) {
    record = unclaimed_records_.at(name.shard);
  }
  if (record.name.replica == name.replica) return record;
  return {.name = name,
          .raft = {.hard_state = {.is_quarantined = replicas_.get_reactor_state().is_store_copy}}};
}

bool ReactorStore::claim_split_replica(const ReplicaName& name) {
  const Replica* existing = find_replica(name.shard);
  const auto unclaimed = unclaimed_records_.find(name.shard);
  if (replicas_.get_tombstones().covers(name) ||
      (existing && (existing->is_suspended() || existing->get_name().replica != name.replica)) ||
      (unclaimed != unclaimed_records_.end() && unclaimed->second.name.replica != name.replica)) {
    return false;
  }
  if (unclaimed_records_.erase(name.shard) > 0) slice_store_.remove_shard(name.shard);
  replicas_.erase_replica(name.shard);
  return true;
}

void ReactorStore::add_split_replica(std::unique_ptr<Replica> replica) {
  replicas_.add_replica(std::move(replica));
}

void ReactorStore::remove_merged_replica(ShardId shard) {
  replicas_.erase_replica(shard);
  replicas_.get_tombstones().raise(shard, merged_shard_tombstone);
}

void ReactorStore::publish_route(const Route& route) {
  if (route_listener_) route_listener_(route);
}

void ReactorStore::send_snapshot(Replica& replica, raft::Peer receiver) {
  transfer_sender_.add_transfer(replica, receiver);
}

void ReactorStore::scan_keys(ShardId shard, ScanOptions options, Callback<ScanResult> on_scanned) {
  spawn_task(scanner_.scan_keys(*find_replica(shard), std::move(options)),
             [on_scanned = std::move(on_scanned)](std::optional<ScanResult> result) mutable {
               if (result) on_scanned(*std::move(result));
             });
}

void ReactorStore::report_checksum(Replica& replica, raft::Index index, NodeId report_node) {
  const auto position = running_checksums_.insert(replica.get_name().shard);
  spawn_task(scanner_.compute_checksum(replica), [=, this, name = replica.get_name()](
                                                     std::optional<uint64_t> checksum) {
    running_checksums_.erase(position);
    context_.endpoint.send_message({report_node, name.lane}, message_types::checksum_report,
                                   encode(ChecksumReport{name.shard, index, checksum}));
  });
}

void ReactorStore::receive_envelopes(rpc::Address source, std::span<RaftEnvelope> envelopes) {
  if (replicas_.exceeds_cpu_cache()) prefetch_receivers(replicas_, envelopes);
  for (RaftEnvelope& envelope : envelopes) receive_envelope(source, envelope);
  replica_scheduler_.process_loaded_replicas();
}

void ReactorStore::receive_envelope(rpc::Address source, RaftEnvelope& envelope) {
  if (!context_.is_started()) [[unlikely]]
    return;
  const ReplicaName name{envelope.shard, envelope.message.to.replica, envelope.lane};
  Replica* replica = find_replica(name.shard);
  if (!replica) {
    if (!envelope.message.is_request() || replicas_.get_tombstones().covers(name)) return;
    replica = &replicas_.create_replica({get_uninitialized_record(name)});
  }
  const ReplicaId local_replica = replica->get_name().replica;
  if (local_replica == name.replica) [[likely]] {
    if (envelope.descriptor && replica->get_raft().get_hard_state().is_quarantined &&
        lineage_.is_newer_than_restore(*envelope.descriptor)) {
      replica->deliver_to_raft([](raft::Raft& raft) { raft.end_quarantine(); });
    }
    replica->receive_envelope(source, envelope);
  } else if (local_replica < name.replica && replica->is_initialized() &&
             !is_needed_for_election(envelope.message.kind)) {
    collector_.check_replica(*replica);  // It first compares the replica with the leader's history.
  } else if (local_replica < name.replica) {
    // A node joins a group again only after its earlier replica's removal has been committed.
    replacer_.destroy_replica(*replica, local_replica);
  }
}

void ReactorStore::receive_removal(rpc::Address /*source*/, std::string_view message) {
  const auto name = decode_trusted<ReplicaName>(message);
  Replica* replica = find_replica(name.shard);
  if (context_.is_started() && replica && replica->get_name().replica == name.replica) {
    if (replica->is_initialized() && !has_logged_removal(*replica)) {
      replica->mark_obsolete();
      return collector_.check_replica(*replica);
    }
    replacer_.destroy_replica(*replica, name.replica);
  }
}

ReplicaProgress ReactorStore::get_progress(ShardId shard, raft::Index index) {
  const Replica* replica = find_replica(shard);
  const raft::Index applied_index = replica ? replica->get_applied_index() : 0;
  if (applied_index >= index) return {index, running_checksums_.contains(shard)};
  // The shard's transfer can be queued behind those of other shards.
  return {applied_index + transfer_receiver_.get_received_chunk_count(), !context_.is_started()};
}

void ReactorStore::receive_checksum(rpc::Address source, std::string_view message) {
  const auto report = decode_trusted<ChecksumReport>(message);
  if (report.progress_query_index) {
    const ChecksumReport reply{
        .shard = report.shard,
        .progress = get_progress(report.shard, *report.progress_query_index)};
    context_.endpoint.send_message(source, message_types::checksum_report, encode(reply));
  } else if (Replica* replica = find_replica(report.shard); replica && replica->get_leader()) {
    replica->get_leader()->get_admin_handler().receive_checksum(source.node, report);
  }
}

void ReactorStore::on_peer_event(NodeId node, rpc::PeerEvent event) {
  if (!context_.is_started()) return;
  for (Replica* replica : replicas_.list_replicas()) {
    replica->deliver_to_raft([&](raft::Raft& raft) {
      event == rpc::PeerEvent::Down ? raft.on_node_down(node) : raft.on_node_up(node);
    });
  }
}

}  // namespace hivegraph::kv
