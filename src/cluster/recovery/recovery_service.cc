#include "cluster/recovery/recovery_service.h"

#include "base/logging.h"
#include "kv/persistence/logged_entry_reader.h"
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
      source_reader_(context, peer_client, stores, executor_),
      step_runner_(context, peer_client, stores, source_reader_, executor_) {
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
    co_await survey_retired_store(path, current_ranges, report);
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

Task<> RecoveryService::survey_retired_store(const std::string& path,
                                             const std::vector<KeyRange>& excluded_ranges,
                                             SurvivorReport& report) {
  absl::StatusOr<kv::RetiredStore> store = co_await source_reader_.open_retired_store(path);
  if (!store.ok()) {
    log_warning("cannot recover from {}: {}", path, store.status().ToString());
    co_return;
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
}

void RecoveryService::add_survivors(const kv::RetiredStore& store, const std::string& path,
                                    const std::vector<KeyRange>& excluded_ranges,
                                    SurvivorReport& report) {
  const std::vector<kv::ReplayOrigin> origins =
      source_reader_.create_extractor(store).list_origins();
  for (size_t index = 0; const kv::ReplayOrigin& origin : origins) {
    const KeyRange& range = origin.descriptor.range;
    const kv::RetiredReplica& replica = store.replicas[index++];
    const bool is_damaged = replica.record.raft.hard_state.is_damaged || replica.rows.is_damaged ||
                            step_runner_.has_found_damage(path, origin.descriptor.id);
    report.survivors.push_back({context_.self.id, path, origin, is_damaged,
                                storage::intersect_ranges({range}, excluded_ranges)});
  }
}

ResultTask<std::vector<kv::ShardDescriptor>> RecoveryService::run_steps(
    std::vector<RecoveryStep> steps) {
  const std::string path = steps.empty() ? "" : steps.front().source.retired_store;
  std::vector<absl::Status> statuses;
  if (path.empty()) {
    statuses = co_await step_runner_.run_steps(steps, nullptr);
  } else {
    CO_ASSIGN_OR_RETURN(const kv::RetiredStore store,
                        co_await source_reader_.open_retired_store(path));
    statuses = co_await step_runner_.run_steps(steps, &store);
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

}  // namespace hivegraph::cluster
