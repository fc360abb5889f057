#include "cluster/node.h"

#include <absl/container/btree_set.h>

#include <numeric>

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/administrator.h"
#include "cluster/disk_monitor.h"
#include "cluster/local_store.h"
#include "cluster/member_validator.h"
#include "cluster/membership_manager.h"
#include "cluster/metadata_state_machine.h"
#include "cluster/placement/candidacy.h"
#include "cluster/placement/placement_driver.h"
#include "cluster/placement/slowness_monitor.h"
#include "cluster/progress_recorder.h"
#include "cluster/recovering_runtime.h"
#include "cluster/recovery/metadata_rebuild.h"
#include "cluster/recovery/recovery_service.h"
#include "cluster/recovery/sole_voter_check.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration confirmation_poll_interval = 5ms;
constexpr Duration superseded_history_poll_interval = 1s;

// The parts of this layer, in the order of their dependencies.
struct Components {
  NodeContext context;
  PeerClient peer_client;
  NodeFiles node_files;
  ReactorStores stores;
  ProgressFiles& progress_files;
  ShardClient shard_client{context.reactor, stores.get_router()};
  MetadataCache cache{context, peer_client, node_files, stores};
  MetadataClient client{context, stores, cache};
  Gossip gossip{context, peer_client, cache, client};
  MemberValidator member_validator{context, peer_client, stores, cache, client, gossip};
  Discovery discovery{context, peer_client, node_files, stores, cache, gossip};
  StatusCollector collector{context, peer_client, stores, cache, gossip};
  MembershipManager membership{context, peer_client, node_files, cache, client, collector};
  DiskMonitor disk_monitor{context, node_files, stores, [this] { membership.publish_record(); }};
  RecoveryFence fence{context, peer_client, node_files, stores, cache, client};
  RecoveryService recovery{context, peer_client, node_files, stores, cache, fence};
  SoleVoterCheck sole_voter_check{context, peer_client, stores, cache, client, gossip};
  Administrator administrator{context, peer_client, node_files, stores,    shard_client,
                              cache,   client,      discovery,  collector, fence};
  ProgressRecorder recorder{context, peer_client, node_files, stores, progress_files};
  SlownessMonitor slowness_monitor{context, peer_client, stores, cache};
  PlacementDriver placement{context,      peer_client, stores,
                            shard_client, cache,       slowness_monitor.get_condition()};
};

class ClusterNode final : public Node {
 public:
  ClusterNode(Runtime& runtime, NodeOptions options)
      : options_(std::move(options)),
        directory_(runtime.get_file_system(), options_.data_directory),
        runtime_(runtime, directory_),
        reactor_(runtime.get_reactor(0)) {
    options_.store.key_spaces[metadata_key_prefix] = create_metadata_state_machine;
    options_.store.write_superseded_file =
        std::bind_front(&DataDirectory::write_superseded_file, &directory_);
  }

  ~ClusterNode() override {
    components_.reset();
    store_.stores.reset();  // Before the transport.
  }

  absl::Status open() {
    ASSIGN_OR_RETURN(store_, open_local_store(runtime_, directory_, options_));
    return directory_.invalidate_on_data_loss(assemble_node());
  }

  NodeId get_id() const override { return directory_.get_node_id(); }
  kv::Store& get_store(size_t reactor_index) override {
    return store_.stores->get_store(reactor_index);
  }
  rpc::Endpoint& get_endpoint(size_t reactor_index) override {
    return transport_->get_endpoint(reactor_index);
  }
  rpc::TransportStatistics get_transport_statistics() const override {
    return transport_->get_statistics();
  }
  Administration& get_administration(size_t reactor_index) override {
    return *proxies_[reactor_index];
  }
  const ClusterView& get_view(size_t reactor_index) const override {
    return *components_->cache.get_view(reactor_index);
  }
  bool is_serving() const override { return components_->context.is_serving; }
  ClientLoad& get_client_load() override { return components_->context.client_load; }
  Slowness get_slowness() const override { return components_->context.slowness; }
  uint64_t get_superseded_history_count() const override {
    return components_->context.superseded_history_count;
  }
  void announce_shutdown() override {
    components_->context.is_stopping = true;
    publish_candidacy(components_->context, components_->stores);
  }
  void shut_down() override {
    announce_shutdown();
    reactor_.post([this] { spawn_task(drain_and_stop()); });
  }

 private:
  absl::Status assemble_node() {
    RETURN_IF_ERROR(rebuild_metadata_file(runtime_.get_file_system(), directory_, *store_.stores));
    if (store_.is_copy)
      log_warning("the store is a copy or may be outdated; its replicas must catch up to vote");
    RETURN_IF_ERROR(create_transport());
    RETURN_IF_ERROR(store_.stores->create_stores(transport_->get_endpoints(), store_.is_copy));
    create_components();
    initial_recovery_level_ = components_->fence.get_recovery_level();
    RETURN_IF_ERROR(load_membership());
    RETURN_IF_ERROR(adopt_files());
    reactor_.post([this] { spawn_task(start()); });
    return absl::OkStatus();
  }

  // Any quarantine is durable by now, so the next start need not take the files for a copy.
  absl::Status adopt_files() {
    ProgressRecord record = store_.progress.get_loaded_record();
    record.log_position = store_.stores->get_log().get_durable_position();
    store_.progress.add_start(transport_->get_start_record());
    RETURN_IF_ERROR(store_.progress.save_record(std::move(record)));
    return directory_.remove_outdated_mark();
  }

  // Leaves out a downtime that only the wall clock shows, because that clock may have been stepped.
  ClusterTime estimate_start_time() {
    constexpr Duration min_clock_step_duration = 500ms;
    const ProgressRecord& record = store_.progress.get_loaded_record();
    const auto estimate_time = [&](WallTime wall_time) {
      return estimate_cluster_time(record, store_.stores->get_recovered_time(),
                                   {wall_time, reactor_.get_time(), options_.boot_id});
    };
    const ClusterTime monotonic_estimate = estimate_time(record.wall_time);
    const ClusterTime wall_estimate = estimate_time(reactor_.get_wall_time());
    if (wall_estimate - monotonic_estimate < min_clock_step_duration) return wall_estimate;
    unconfirmed_time_offset_ =
        wall_estimate.time_since_epoch() - reactor_.get_time().time_since_epoch();
    previous_peers_ = record.peers;
    return monotonic_estimate;
  }

  absl::Status create_transport() {
    storage::Log& log = store_.stores->get_log();
    rpc::TransportOptions options{
        .node = get_id(),
        .listen_address = options_.peer_listen_address,
        .advertised_address = options_.peer_address,
        .peer_secret = options_.peer_secret,
        .supported_versions = options_.supported_versions,
        .get_log_progress =
            [&log] { return rpc::LogProgress{log.get_durable_position(), log.get_end_position()}; },
        .peer_records = store_.progress.get_loaded_record().peers,
        .earlier_starts = store_.progress.get_loaded_record().starts,
        .shard_peers = store_.stores->get_recovered_peers(),
        .generation = store_.progress.get_generation(),
        .is_store_copy = store_.is_copy,
        .is_removed =
            [this](NodeId node) {
              const NodeRecord* record = get_view(0).find_node(node);
              return record && record->state == NodeState::Removed;
            },
        .get_recovery_level =
            [this](uint32_t peer_level) {
              // A new member learns of the recoveries before it serves.
              const bool is_informed = components_->context.is_serving ||
                                       transport_->get_start_record().log_position > 0;
              return is_informed ? components_->fence.get_recovery_level(peer_level) : 0;
            },
        .get_initial_recovery_level = [this] { return initial_recovery_level_; },
        .on_store_old = std::bind_front(&ClusterNode::restart_in_quarantine, this),
        .on_store_confirmed = [this](NodeId peer) { unconfirmed_peers_.erase(peer); },
        .on_store_disputed = [this] { is_store_disputed_ = true; },
        .on_store_forked = [this] { discard_forked_store(); },
        .on_recovery_refused =
            [this] {
              if (!std::exchange(is_store_marked_, true))
                runtime_.request_stop(directory_.mark_recovery_refused());
            },
        .on_process_duplicated =
            [this](NodeId peer) {
              stop_as_duplicate(
                  fmt::format("is a copy of a running node, which node {} reaches", peer));
            },
        .max_send_queue_size_bytes = options_.max_send_queue_size_bytes,
        .max_unaggregated_peer_count = options_.max_unaggregated_peer_count};
    const std::vector<NodeId> peers = store_.stores->get_recovered_peers();
    unconfirmed_peers_.insert(peers.begin(), peers.end());
    ASSIGN_OR_RETURN(transport_, rpc::create_transport(runtime_, std::move(options)));
    const ClusterTime cluster_time = estimate_start_time();
    for (rpc::Endpoint* endpoint : transport_->get_endpoints()) {
      endpoint->observe_cluster_time(cluster_time);
    }
    return absl::OkStatus();
  }

  // Blocks the reactor, which must not run another callback on the outdated store.
  void restart_in_quarantine(NodeId peer, rpc::OldStoreEvidence evidence) {
    if (is_abandoned_store(evidence)) {
      return stop_as_duplicate(fmt::format(
          "is an old store of a node that has since run on another one, as node {} remembers",
          peer));
    }
    restart_with_mark([&] { return directory_.mark_outdated(evidence.remembered_generation); },
                      fmt::format("node {} has seen writes that this store lacks", peer));
  }

  // Nobody has restored such a store, and it would evict the current one: the node has moved away
  // from it, or no other replica could bring it up to date.
  bool is_abandoned_store(const rpc::OldStoreEvidence& evidence) const {
    const NodeRecord* record = get_view(0).find_node(get_id());
    if (store_.is_copy || !evidence.is_process_unknown || !record) return false;
    return get_view(0).replication_factor == 1 ||
           (evidence.has_node_moved &&
            record->peer_address == transport_->get_advertised_address());
  }

  void discard_forked_store() {
    const std::string reason = "a majority of the peers has another history";
    if (get_view(0).replication_factor > 1) {
      return restart_with_mark([this] { return directory_.mark_forked(); }, reason);
    }
    // No other replica could rebuild the node.
    runtime_.request_stop(absl::FailedPreconditionError(
        fmt::format("{} than {}. Unless it has run in a restore test, delete store/progress and "
                    "store/progress-2 in it",
                    reason, options_.data_directory)));
  }

  void restart_with_mark(absl::FunctionRef<absl::Status()> write_mark, const std::string& reason) {
    if (std::exchange(is_store_marked_, true)) return;
    const absl::Status status = write_mark();
    runtime_.request_stop(status.ok() ? absl::AbortedError(reason) : status);
  }

  void stop_as_duplicate(std::string_view reason) {
    if (!std::exchange(is_store_marked_, true))
      runtime_.request_stop(directory_.mark_duplicate(reason));
  }

  // Peers refuse a copy while its original answers, but would accept it at that node's next
  // restart.
  void stop_if_original_runs() {
    const NodeRecord* record = get_view(0).find_node(get_id());
    if (!record) return;
    transport_->identify_peer(record->peer_address, reactor_, [this](const auto& identity) {
      if (!absl::IsAlreadyExists(identity.status())) return;
      stop_as_duplicate("is a copy of a running node: " + std::string(identity.status().message()));
    });
  }

  void create_components() {
    NodeRecord self{.id = get_id(),
                    .peer_address = transport_->get_advertised_address(),
                    .client_address = options_.client_address,
                    .http_address = options_.http_address,
                    .failure_domain = options_.failure_domain,
                    .reactor_count = static_cast<uint32_t>(runtime_.get_reactor_count()),
                    .predecessor = directory_.get_predecessor(),
                    .supported_versions = options_.supported_versions,
                    .store_mount = options_.store_mount};
    self.join_fingerprint = compute_join_fingerprint(options_.join_addresses, self.peer_address);
    Executor& executor = runtime_.create_executor("metadata", 1, Runtime::JobPriority::Foreground);
    // NOLINTNEXTLINE(modernize-make-unique): a NodeContext cannot be moved.
    components_.reset(new Components{{options_, runtime_, reactor_, self},
                                     {reactor_, *transport_, get_endpoint(0)},
                                     {reactor_, runtime_.get_file_system(), executor, directory_},
                                     {runtime_, *store_.stores},
                                     store_.progress});
    for (size_t index = 0; index < runtime_.get_reactor_count(); ++index) {
      proxies_.push_back(create_administration_proxy(components_->administrator, reactor_,
                                                     runtime_.get_reactor(index)));
    }
  }

  absl::Status load_membership() {
    components_->context.has_restored_cache = store_.is_copy;
    components_->context.was_data_directory_empty =
        store_.progress.get_loaded_record().sequence == 0 && !store_.is_copy &&
        directory_.get_predecessor() == NodeId{};
    // Peers can replace the metadata, and the proposal is obsolete once the replicas exist.
    const bool has_log_records = store_.stores->get_log().get_durable_position() > 0;
    for (const absl::Status& status :
         {components_->discovery.load_proposal(), components_->cache.load_copy()}) {
      if (absl::IsDataLoss(status) && has_log_records) {
        log_warning("ignoring a damaged file: {}", std::string(status.message()));
      } else {
        RETURN_IF_ERROR(status);
      }
    }
    if (!components_->cache.is_member() && store_.is_copy && !has_log_records) {
      return absl::DataLossError("the store was copied before it joined a cluster");
    }
    return absl::OkStatus();
  }

  Task<> start() {
    log_info("starting node {} at peer address {}", get_id(), transport_->get_advertised_address());
    if (!components_->cache.is_member()) {
      absl::Status status = co_await components_->discovery.find_cluster();
      if (status.ok()) status = co_await components_->cache.become_member();
      if (!status.ok()) co_return runtime_.request_stop(status);
      log_info("joined cluster {}", get_view(0).cluster_id);
    }
    stop_if_original_runs();
    components_->gossip.start([this](const NodeRecord& peer) { invite_replacement(peer); });
    components_->fence.start_exchanges();
    co_await wait_for_confirmations();
    co_await components_->fence.wait_for_exchanges();
    if (store_.is_copy) co_await pull_from_gossip_peers();
    if (is_store_disputed_) co_await sleep_for(reactor_, options_.startup_peer_timeout);
    if (unconfirmed_time_offset_) {
      co_await components_->recorder.count_unconfirmed_downtime(*unconfirmed_time_offset_,
                                                                previous_peers_);
    }
    // Without a record a restart cannot count its downtime, and expired writes could still commit.
    co_await components_->recorder.save_if_changed();
    co_await start_stores();
    co_await components_->disk_monitor.check_space();
    advance_phase(NodePhase::Running);
    spawn_task(components_->disk_monitor.check_periodically());
    spawn_task(components_->recorder.save_periodically());
    spawn_task(count_superseded_histories_periodically());
    spawn_task(components_->membership.maintain_membership());
    spawn_task(components_->sole_voter_check.check_periodically());
    spawn_task(components_->slowness_monitor.monitor_periodically());
    spawn_task(components_->placement.run_rounds());
  }

  // Restored former members of a shard can elect a leader, which must receive no request.
  Task<> pull_from_gossip_peers() {
    co_await run_concurrently<absl::Status>(
        list_gossip_peers(get_view(0), get_id()),
        [this](NodeId peer) { return components_->gossip.pull_changes(peer); });
  }

  // A status request must not wait for the disk.
  Task<> count_superseded_histories_periodically() {
    while (true) {
      const auto counts = co_await run_job(components_->node_files.executor, reactor_, [this] {
        return directory_.count_superseded_histories();
      });
      if (counts.ok()) {
        components_->context.superseded_history_count = counts->history_count;
        components_->context.superseded_log_tail_count = counts->log_tail_count;
      }
      co_await sleep_for(reactor_, superseded_history_poll_interval);
    }
  }

  // A node that others join through need not list them, and so cannot find them after retiring
  // its store.
  void invite_replacement(const NodeRecord& peer) {
    if (!contains(options_.join_addresses, peer.peer_address)) return;
    spawn_and_ignore_result(components_->discovery.contact_address(peer.peer_address, /*token=*/0,
                                                                   Invitees::KnownStores));
  }

  // Gives the peers the chance to prove the store old before its replicas vote.
  Task<> wait_for_confirmations() {
    const MonotonicTime deadline = reactor_.get_time() + options_.startup_peer_timeout;
    const absl::btree_set<NodeId> peers = unconfirmed_peers_;
    for (const NodeId peer : peers) get_endpoint(0).watch_peer(peer);
    while (!unconfirmed_peers_.empty() && reactor_.get_time() < deadline) {
      co_await sleep_for(reactor_, confirmation_poll_interval);
    }
    for (const NodeId peer : peers) get_endpoint(0).unwatch_peer(peer);
  }

  Task<> start_stores() {
    co_await run_on_all_stores(&kv::Store::start);
    if (const auto shards = components_->discovery.list_initial_shards(); !shards.empty()) {
      co_await run_on_all_stores([&shards](kv::Store& store, Callback<> on_done) {
        store.create_initial_replicas(shards, std::move(on_done));
      });
    }
    spawn_and_ignore_result(components_->discovery.discard_proposal());
  }

  Task<> drain_and_stop() {
    const NodePhase previous_phase = components_->context.phase;
    if (previous_phase == NodePhase::Draining) co_return;
    advance_phase(NodePhase::Draining);
    if (previous_phase == NodePhase::Running) {
      co_await run_on_all_stores(&kv::Store::drain_leaders);
      co_await components_->recorder.save_if_changed();
      (co_await components_->cache.save_copy()).IgnoreError();
    }
    runtime_.request_stop(absl::OkStatus());
  }

  void advance_phase(NodePhase phase) {
    components_->context.phase = std::max(components_->context.phase, phase);
    components_->membership.update_serving_state();
  }

  using StoreOperation = std::function<void(kv::Store&, Callback<>)>;

  Task<> run_on_all_stores(StoreOperation operation) {
    std::vector<size_t> indexes(runtime_.get_reactor_count());
    std::iota(indexes.begin(), indexes.end(), 0);
    co_await run_concurrently<std::monostate>(
        indexes, [&](size_t index) { return run_on_store(index, operation); });
  }

  Task<std::monostate> run_on_store(size_t index, StoreOperation operation) {
    co_await switch_to(runtime_.get_reactor(index));
    co_await await_callback([&](auto on_done) { operation(get_store(index), std::move(on_done)); });
    co_await switch_to(reactor_);
    co_return std::monostate();
  }

  NodeOptions options_;
  DataDirectory directory_;
  RecoveringRuntime runtime_;
  Reactor& reactor_;
  LocalStore store_;
  bool is_store_marked_ = false;  // Only the first evidence against the store has an effect.
  bool is_store_disputed_ = false;
  uint32_t initial_recovery_level_ = 0;
  absl::btree_set<NodeId> unconfirmed_peers_;
  // Of cluster time from the monotonic clock, if the wall clock is right about the downtime.
  std::optional<Duration> unconfirmed_time_offset_;
  std::vector<rpc::PeerRecord> previous_peers_;  // Those that can refute that offset.
  std::unique_ptr<rpc::Transport> transport_;
  std::unique_ptr<Components> components_;
  std::vector<std::unique_ptr<Administration>> proxies_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> open_node(Runtime& runtime, NodeOptions options) {
  auto node = std::make_unique<ClusterNode>(runtime, std::move(options));
  RETURN_IF_ERROR(node->open());
  return node;
}

}  // namespace hivegraph::cluster
