#include "cluster/recovery/recovery_service.h"

#include "base/logging.h"
#include "kv/persistence/logged_entry_reader.h"
#include "kv/persistence/replica_extractor.h"
#include "storage/key_ranges.h"

namespace hivegraph::cluster {
namespace {

bool is_replica_of_cluster(const kv::RetiredReplica& replica, const ClusterView& view) {
  return std::ranges::any_of(
      replica.descriptor.configuration.members,
      [&](const raft::Member& member) { return view.find_node(member.peer.node) != nullptr; });
}

void add_shard_logs(const kv::ShardLogs& logs, EntryPool& pool) {
  for (const auto& [key, logged] : logs.get_entries()) pool.add_entry(logged);
}

void add_log_files(absl::FunctionRef<absl::Status(storage::ReplayFunction)> salvage_records,
                   const std::set<ShardId>& excluded_shards, EntryPool& pool) {
  kv::LoggedEntryReader reader;
  const absl::Status status = salvage_records([&](std::string_view record) {
    return reader.visit_entries(record, [&](const kv::LoggedEntry& logged) {
      if (!excluded_shards.contains(logged.shard)) pool.add_entry(logged);
    });
  });
  if (!status.ok()) log_warning("ignoring the rest of a log: {}", status.ToString());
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
      detached_entries_(peer_client, node_files, context.options.store, executor_),
      source_reader_(context, peer_client, node_files, stores, executor_) {
  peer_client.set_handler(survey_method,
                          [this](NodeId, std::monostate) { return survey_replicas(); });
  peer_client.set_handler(survivor_survey_method, [this](NodeId, SurvivorRequest request) {
    return run_exclusively(survey_survivors(std::move(request)));
  });
  peer_client.set_handler(recover_method, [this](NodeId, std::vector<RecoveryStep> steps) {
    return run_exclusively(run_steps(std::move(steps)));
  });
}

ResultTask<NodeSurvey> RecoveryService::survey_replicas() {
  if (context_.phase == NodePhase::Starting) {
    co_return absl::FailedPreconditionError(
        fmt::format("node {} is still starting", context_.self.client_address));
  }
  std::vector<kv::ShardStatus> replicas = co_await list_all_replicas(stores_);
  std::erase_if(replicas, [](const kv::ShardStatus& replica) { return replica.is_damaged; });
  co_return NodeSurvey{context_.self, std::move(replicas)};
}

ResultTask<SurvivorReport> RecoveryService::survey_survivors(SurvivorRequest request) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> paths,
      co_await keep_retired_stores(node_files_, [](const std::string&) { return true; }));
  SurvivorReport report;
  co_await survey_current_store(request, report);
  // The current store received these keys after the others were retired.
  std::vector<KeyRange> current_ranges;
  for (const kv::ShardStatus& current : co_await list_all_replicas(stores_)) {
    current_ranges.push_back(current.route.descriptor.range);
  }
  for (const std::string& path : paths) {
    CO_RETURN_IF_ERROR(co_await survey_retired_store(path, current_ranges, report));
  }
  co_return report;
}

Task<> RecoveryService::survey_current_store(const SurvivorRequest& request,
                                             SurvivorReport& report) {
  std::vector<kv::RetiredStore> stores;
  co_await stores_.visit_stores(
      [&](kv::Store& store) { stores.push_back(store.export_replicas(request.ranges)); });
  std::set<ShardId> divergent_shards;
  for (kv::RetiredStore& store : stores) {
    add_survivors(store, "", {}, report);
    divergent_shards.merge(store.divergent_shards);
  }
  const storage::Log& log = stores_.node_store.get_log();
  co_await detached_entries_.add_entries([&](EntryPool& pool) {
    for (kv::RetiredStore& store : stores) add_shard_logs(std::exchange(store.logs, {}), pool);
    add_log_files([&](storage::ReplayFunction replay) { return log.salvage_records(replay); },
                  divergent_shards, pool);
  });
  for (size_t index = 0; index < stores.size(); ++index) {
    for (kv::ExportedLog& retained : stores[index].retained_logs) {
      co_await add_retained_log(context_.runtime.get_reactor(index), std::move(retained));
    }
  }
}

Task<> RecoveryService::add_retained_log(Reactor& spool_reactor, kv::ExportedLog log) {
  constexpr size_t batch_size_bytes = 2 * mebibyte;
  for (auto next = log.blocks.begin(); next != log.blocks.end();) {
    std::vector<std::string> blocks;
    co_await switch_to(spool_reactor);
    for (size_t size_bytes = 0; next != log.blocks.end() && size_bytes < batch_size_bytes; ++next) {
      size_bytes += next->size_bytes;
      auto contents = co_await log.spool->read_blocks(std::vector(1, *next));
      if (contents.ok()) blocks.push_back(std::move(contents->front()));
    }
    co_await switch_to(context_.reactor);
    co_await detached_entries_.add_entries([&](EntryPool& pool) {
      for (const std::string& block : blocks) {
        const kv::RetainedEntries retained =
            kv::RetainedBlockReader(block).read_entries(block.size());
        kv::ShardLogs logs;
        logs.add_entries(log.shard, retained.previous_position.term, retained.entries);
        add_shard_logs(logs, pool);
      }
    });
  }
}

StatusTask RecoveryService::survey_retired_store(const std::string& path,
                                                 const std::vector<KeyRange>& excluded_ranges,
                                                 SurvivorReport& report) {
  absl::StatusOr<kv::RetiredStore> store = co_await source_reader_.open_retired_store(path);
  if (absl::IsAlreadyExists(store.status())) co_return store.status();
  if (!store.ok()) {
    log_warning("cannot recover from {}: {}", path, store.status().ToString());
    co_return absl::OkStatus();
  }
  const std::shared_ptr<const ClusterView> view = cache_.get_view();
  // A recovered shard takes writes before the identities of its nodes are in the metadata.
  const bool has_cluster_id = co_await run_job(executor_, context_.reactor, [&] {
    return node_files_.directory.has_cluster_id(path, *view).value_or(false);
  });
  std::erase_if(store->replicas, [&](const kv::RetiredReplica& replica) {
    return !has_cluster_id && !is_replica_of_cluster(replica, *view);
  });
  add_survivors(*store, path, excluded_ranges, report);
  if (has_cluster_id || !store->replicas.empty()) {
    const auto salvage_records = [&](storage::ReplayFunction replay) {
      return kv::salvage_retired_log(node_files_.file_system,
                                     source_reader_.get_retired_log_options(path), replay);
    };
    co_await detached_entries_.add_entries([&](EntryPool& pool) {
      add_shard_logs(std::exchange(store->logs, {}), pool);
      add_log_files(salvage_records, {}, pool);
    });
  }
  co_await source_reader_.close_retired_store(path, *std::move(store));
  co_return absl::OkStatus();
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
  constexpr size_t max_concurrent_log_bytes = 8 * mebibyte;
  const auto is_concurrent = [&](size_t index) {
    return index < steps.size() && !retired_store && !steps[index].recovery.is_damage_known;
  };
  std::vector<absl::Status> statuses;
  std::vector<absl::StatusOr<std::vector<kv::LoggedEntry>>> logs(steps.size());
  while (statuses.size() < steps.size()) {
    std::vector<size_t> indexes;
    size_t size_bytes = 0;
    do {
      const size_t index = indexes.emplace_back(statuses.size() + indexes.size());
      logs[index] = co_await source_reader_.fetch_logs(steps[index].source);
      if (!logs[index].ok()) break;
      for (const kv::LoggedEntry& logged : *logs[index]) size_bytes += logged.get_size_bytes();
    } while (size_bytes < max_concurrent_log_bytes && is_concurrent(indexes.back() + 1));
    const auto run_indexed_step = [&](size_t index) {
      return run_step(steps[index], std::move(logs[index]), retired_store);
    };
    const auto results = co_await run_concurrently<absl::Status>(indexes, run_indexed_step);
    statuses.insert(statuses.end(), results.begin(), results.end());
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
                                     absl::StatusOr<std::vector<kv::LoggedEntry>> entries,
                                     const kv::RetiredStore* retired_store) {
  kv::ForcedRecovery recovery = step.recovery;
  CO_ASSIGN_OR_RETURN(recovery.entries, std::move(entries));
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
