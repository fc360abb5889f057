#include "cluster/recovery/recovery_service.h"

#include "base/logging.h"
#include "cluster/recovery/older_nodes.h"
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

// Its plan would ignore intact writes that this node has.
ResultTask<std::vector<older_nodes::Survivor>> refuse_older_coordinator(std::string address) {
  co_return absl::FailedPreconditionError(fmt::format(
      "an upgraded node must coordinate the recovery: repeat the command with --address {}",
      address));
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
      detached_entries_(peer_client, executor_),
      source_reader_(context, peer_client, node_files, stores, executor_) {
  peer_client.set_handler(survey_method,
                          [this](NodeId, std::monostate) { return survey_replicas(); });
  peer_client.set_handler(survivor_survey_method, [this](NodeId, SurvivorRequest request) {
    return run_exclusively(survey_survivors(std::move(request)));
  });
  peer_client.set_handler(older_nodes::retired_survey_method, [this](NodeId, std::monostate) {
    return refuse_older_coordinator(context_.self.client_address);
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

ResultTask<SurvivorReport> RecoveryService::survey_survivors(SurvivorRequest request) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> paths,
      co_await keep_retired_stores(node_files_, [](const std::string&) { return true; }));
  SurvivorReport report;
  std::vector<kv::RetiredStore> current_stores;
  co_await stores_.visit_stores(
      [&](kv::Store& store) { current_stores.push_back(store.export_replicas(request.ranges)); });
  std::vector<kv::ShardLogs> logs;
  for (kv::RetiredStore& store : current_stores) {
    add_survivors(store, "", {}, report);
    logs.push_back(std::move(store.logs));
  }
  // The current store received these keys after the others were retired.
  std::vector<KeyRange> current_ranges;
  for (const kv::ShardStatus& current : co_await list_all_replicas(stores_)) {
    current_ranges.push_back(current.route.descriptor.range);
  }
  for (const std::string& path : paths) {
    absl::StatusOr<kv::RetiredStore> store = co_await source_reader_.open_retired_store(path);
    if (absl::IsAlreadyExists(store.status())) co_return store.status();
    if (!store.ok()) {
      log_warning("cannot recover from {}: {}", path, store.status().ToString());
      continue;
    }
    std::erase_if(store->replicas, [this](const kv::RetiredReplica& replica) {
      return !is_replica_of_cluster(replica, *cache_.get_view());
    });
    add_survivors(*store, path, current_ranges, report);
    if (!store->replicas.empty()) logs.push_back(std::move(store->logs));
    co_await source_reader_.close_retired_store(path, *std::move(store));
  }
  co_await detached_entries_.add_logs(std::move(logs));
  co_return report;
}

void RecoveryService::add_survivors(const kv::RetiredStore& store, const std::string& path,
                                    const std::vector<KeyRange>& excluded_ranges,
                                    SurvivorReport& report) {
  const kv::ReplicaExtractor extractor(context_.reactor, executor_, context_.options.store, store);
  const std::vector<KeyRange> damaged_ranges = store.engine->get_damaged_ranges();
  for (size_t index = 0; const kv::ReplayOrigin& origin : extractor.list_origins()) {
    const KeyRange& range = origin.descriptor.range;
    const bool is_damaged = store.replicas[index++].record.raft.hard_state.is_damaged ||
                            !storage::intersect_ranges({range}, damaged_ranges).empty();
    report.survivors.push_back({context_.self.id, path, origin, is_damaged,
                                storage::intersect_ranges({range}, excluded_ranges)});
  }
}

Task<std::vector<absl::Status>> RecoveryService::run_store_steps(
    const std::vector<RecoveryStep>& steps, const kv::RetiredStore* retired_store) {
  // Concurrent steps share their checkpoints, but the others hold rows in memory or open stores.
  std::vector<const RecoveryStep*> concurrent_steps;
  for (const RecoveryStep& step : steps) {
    if (retired_store || step.recovery.is_damage_known) break;
    concurrent_steps.push_back(&step);
  }
  std::vector<absl::Status> statuses = co_await run_concurrently<absl::Status>(
      concurrent_steps, [this](const RecoveryStep* step) { return run_step(*step, nullptr); });
  while (statuses.size() < steps.size()) {
    statuses.push_back(co_await run_step(steps[statuses.size()], retired_store));
  }
  co_return statuses;
}

ResultTask<std::vector<kv::ShardDescriptor>> RecoveryService::run_steps(
    std::vector<RecoveryStep> steps) {
  std::ranges::sort(steps, {},
                    [](const RecoveryStep& step) { return step.recovery.is_damage_known; });
  const std::string path = steps.empty() ? "" : steps.front().source.retired_store;
  std::vector<absl::Status> statuses;
  if (path.empty()) {
    statuses = co_await run_store_steps(steps, nullptr);
  } else {
    CO_ASSIGN_OR_RETURN(kv::RetiredStore store, co_await source_reader_.open_retired_store(path));
    statuses = co_await run_store_steps(steps, &store);
    co_await source_reader_.close_retired_store(path, std::move(store));
  }

  std::vector<kv::ShardDescriptor> shards;
  std::vector<kv::Route> routes;
  absl::Status error;
  for (size_t index = 0; index < steps.size(); ++index) {
    const kv::ForcedRecovery& recovery = steps[index].recovery;
    log_warning("recovery from the replica of shard {} in {}: {}", recovery.source.id,
                path.empty() ? "the current store" : path, statuses[index].ToString());
    // The coordinator does not repeat such a step, so it would fall back to an older source.
    if (!path.empty() && recovery.is_damage_known && !absl::IsAborted(statuses[index])) {
      error.Update(statuses[index]);
    }
    if (!statuses[index].ok()) continue;
    for (const kv::ShardDescriptor& shard : recovery.shards) {
      shards.push_back(shard);
      routes.push_back({shard});
    }
  }
  co_await fence_.add_routes(std::move(routes));
  CO_RETURN_IF_ERROR(error);
  co_return shards;
}

StatusTask RecoveryService::run_step(const RecoveryStep& step,
                                     const kv::RetiredStore* retired_store) {
  kv::ForcedRecovery recovery = step.recovery;
  CO_ASSIGN_OR_RETURN(recovery.entries, co_await source_reader_.fetch_logs(step.source));
  kv::RetiredStore source;
  if (retired_store) {
    source = co_await run_job(executor_, context_.reactor, [&] {
      return retired_store->select_replicas(step.source.range, std::exchange(recovery.entries, {}));
    });
  } else if (recovery.is_damage_known) {
    source = co_await source_reader_.read_current_store(step.source);
    source = source.select_replicas(step.source.range, {});
  }
  if (recovery.is_damage_known) {
    CO_ASSIGN_OR_RETURN(recovery.supplied_rows,
                        co_await source_reader_.fetch_damaged_rows(source, step.other_sources));
  }
  const size_t index =
      get_reactor_index(step.recovery.source.lane, context_.runtime.get_reactor_count());
  co_await switch_to(context_.runtime.get_reactor(index));
  const absl::Status status = co_await await_callback<absl::Status>([&](auto on_done) {
    stores_.node_store.get_store(index).recover_replica(recovery, retired_store ? &source : nullptr,
                                                        std::move(on_done));
  });
  co_await switch_to(context_.reactor);
  co_return status;
}

}  // namespace hivegraph::cluster
