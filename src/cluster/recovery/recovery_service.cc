#include "cluster/recovery/recovery_service.h"

#include "base/logging.h"
#include "kv/persistence/replica_extractor.h"
#include "storage/key_ranges.h"

namespace hivegraph::cluster {
namespace {

bool is_replica_of_cluster(const kv::RetiredReplica& replica, const ClusterView& view) {
  return std::ranges::any_of(
      replica.descriptor.configuration.members,
      [&](const raft::Member& member) { return view.find_node(member.peer.node) != nullptr; });
}

// Lists each reactor's replicas in one step, so that a merge cannot hide a key range.
Task<std::vector<kv::ShardStatus>> list_all_replicas(ReactorStores& stores) {
  std::vector<kv::ShardStatus> replicas;
  co_await stores.visit_stores([&](kv::Store& store) {
    std::ranges::move(store.list_replicas(), std::back_inserter(replicas));
  });
  co_return replicas;
}

}  // namespace

template <typename Result>
ResultTask<Result> RecoveryService::run_exclusively(ResultTask<Result> operation) {
  if (std::exchange(is_busy_, true)) {
    co_return absl::FailedPreconditionError(fmt::format(
        "node {} is still running an earlier `shard recover`", context_.self.client_address));
  }
  absl::StatusOr<Result> result = co_await operation;
  is_busy_ = false;
  co_return result;
}

RecoveryService::RecoveryService(NodeContext& context, PeerClient& peer_client,
                                 NodeFiles& node_files, ReactorStores& stores, MetadataCache& cache,
                                 RecoveryFence& fence)
    : context_(context),

      node_files_(node_files),
      stores_(stores),
      cache_(cache),
      fence_(fence),
      executor_(context.runtime.create_executor("recovery", 1, Runtime::JobPriority::Foreground)),
      detached_entries_(context.reactor, peer_client) {
  peer_client.set_handler(survey_method,
                          [this](NodeId, std::monostate) { return survey_replicas(); });
  peer_client.set_handler(retired_survey_method, [this](NodeId, std::monostate) {
    return run_exclusively(survey_retired_replicas());
  });
  peer_client.set_handler(recover_method, [this](NodeId, std::vector<RecoveryStep> steps) {
    return run_exclusively(run_steps(std::move(steps)));
  });
}

ResultTask<std::vector<kv::ShardStatus>> RecoveryService::survey_replicas() {
  if (context_.phase == NodePhase::Starting) {
    co_return absl::FailedPreconditionError(
        fmt::format("node {} is still starting", context_.self.client_address));
  }
  std::vector<kv::ShardStatus> replicas = co_await list_all_replicas(stores_);
  std::erase_if(replicas, [](const kv::ShardStatus& replica) { return replica.is_damaged; });
  co_return replicas;
}

ResultTask<std::vector<kv::RetiredReplica>> RecoveryService::open_retired_store(std::string path) {
  using Result = absl::StatusOr<std::vector<kv::RetiredReplica>>;
  return run_job(executor_, context_.reactor, [this, path = std::move(path)]() -> Result {
    // Opening a missing engine would create one.
    RETURN_IF_ERROR(node_files_.file_system.list_directory(path + "/engine").status());
    ASSIGN_OR_RETURN(const std::shared_ptr<storage::Engine> engine,
                     context_.options.open_engine(path + "/engine"));
    storage::LogOptions log_options = context_.options.log;
    log_options.directory = path + "/log";
    return kv::read_retired_replicas(context_.runtime, engine, log_options, path + "/changes");
  });
}

Task<> RecoveryService::close_retired_store(std::vector<kv::RetiredReplica> replicas) {
  co_await run_job(executor_, context_.reactor, [&replicas] {
    replicas.clear();
    return std::monostate();
  });
}

ResultTask<std::vector<Survivor>> RecoveryService::survey_retired_replicas() {
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> paths,
      co_await keep_retired_stores(node_files_, [](const std::string&) { return true; }));
  std::vector<Survivor> survivors;
  std::vector<KeyRange> usable_ranges = {{"", std::string(1, kv::local_key_prefix)}};
  std::vector<kv::RetiredReplica> damaged_replicas;
  co_await stores_.visit_stores([&](kv::Store& store) {
    std::ranges::move(store.list_damaged_replicas(), std::back_inserter(damaged_replicas));
  });
  for (const kv::RetiredReplica& replica : damaged_replicas) {
    const kv::ReplicaExtractor extractor(context_.reactor, executor_, context_.options.store,
                                         replica);
    CO_RETURN_IF_ERROR(co_await extractor.find_damage());
    add_intact_parts(replica, "", usable_ranges, survivors);
  }
  // The current store received these keys after the others were retired.
  for (const kv::ShardStatus& current : co_await list_all_replicas(stores_)) {
    storage::subtract_range(usable_ranges, current.route.descriptor.range);
  }
  for (const std::string& path : paths) {
    auto replicas = co_await open_retired_store(path);
    if (!replicas.ok()) {
      log_warning("cannot recover from {}: {}", path, replicas.status().ToString());
      continue;
    }
    for (const kv::RetiredReplica& replica : *replicas) {
      if (!is_replica_of_cluster(replica, *cache_.get_view())) continue;
      detached_entries_.add_entries(replica);
      add_intact_parts(replica, path, usable_ranges, survivors);
    }
    co_await close_retired_store(*std::move(replicas));
  }
  co_return survivors;
}

void RecoveryService::add_intact_parts(const kv::RetiredReplica& replica,
                                       const std::string& retired_store,
                                       const std::vector<KeyRange>& usable_ranges,
                                       std::vector<Survivor>& survivors) {
  const kv::ReplicaExtractor extractor(context_.reactor, executor_, context_.options.store,
                                       replica);
  for (KeyRange& range : storage::intersect_ranges(extractor.list_intact_ranges(), usable_ranges)) {
    survivors.push_back({context_.self.id, retired_store, replica.descriptor,
                         kv::get_last_position(replica.record), !replica.detached_entries.empty(),
                         replica.record.state.value_or(kv::ShardState{}).source_epoch});
    survivors.back().descriptor.range = std::move(range);
  }
}

ResultTask<std::vector<kv::ShardDescriptor>> RecoveryService::run_steps(
    std::vector<RecoveryStep> steps) {
  std::vector<absl::Status> statuses;
  if (steps.empty() || steps.front().retired_store.empty()) {
    // Concurrent steps share their checkpoints.
    statuses = co_await run_concurrently<absl::Status>(
        steps, [this](const RecoveryStep& step) { return run_step(step, nullptr); });
  } else {
    CO_ASSIGN_OR_RETURN(auto replicas, co_await open_retired_store(steps.front().retired_store));
    for (const RecoveryStep& step : steps) {
      const auto replica = std::ranges::find(replicas, step.recovery.source.id,
                                             [](const auto& other) { return other.descriptor.id; });
      statuses.push_back(absl::NotFoundError("the retired store has changed"));
      if (replica != replicas.end()) statuses.back() = co_await run_step(step, &*replica);
    }
    co_await close_retired_store(std::move(replicas));
  }

  std::vector<kv::ShardDescriptor> shards;
  std::vector<kv::Route> routes;
  for (size_t index = 0; index < steps.size(); ++index) {
    const auto& [node, retired_store, recovery, detached_entry_nodes] = steps[index];
    log_warning("recovery from the replica of shard {} in {}: {}", recovery.source.id,
                retired_store.empty() ? "the current store" : retired_store,
                statuses[index].ToString());
    if (!statuses[index].ok()) continue;
    for (const kv::ShardDescriptor& shard : recovery.shards) {
      shards.push_back(shard);
      routes.push_back({shard});
    }
  }
  co_await fence_.add_routes(std::move(routes));
  co_return shards;
}

StatusTask RecoveryService::run_step(const RecoveryStep& step,
                                     const kv::RetiredReplica* retired_replica) {
  kv::ForcedRecovery recovery = step.recovery;
  CO_ASSIGN_OR_RETURN(recovery.later_entries, co_await detached_entries_.fetch_entries(
                                                  recovery.source.id, step.detached_entry_nodes));
  const size_t index =
      get_reactor_index(step.recovery.source.lane, context_.runtime.get_reactor_count());
  co_await switch_to(context_.runtime.get_reactor(index));
  const absl::Status status = co_await await_callback<absl::Status>([&](auto on_done) {
    stores_.node_store.get_store(index).recover_replica(recovery, retired_replica,
                                                        std::move(on_done));
  });
  co_await switch_to(context_.reactor);
  co_return status;
}

}  // namespace hivegraph::cluster
