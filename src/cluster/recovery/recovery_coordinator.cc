#include "cluster/recovery/recovery_coordinator.h"

#include <absl/container/btree_set.h>

#include <random>

#include "base/logging.h"
#include "cluster/recovery/recovery_service.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration poll_interval = 200ms;
// How long live replicas get to end their quarantine or receive a snapshot, and elect a leader.
constexpr Duration election_timeout = 5s;
constexpr Duration replay_timeout = 20s;
constexpr Duration metadata_timeout = 20s;
// Each damaged copy of a shard can take two attempts before its intact parts are usable.
constexpr int max_attempt_count = 20;

// Orders two recoveries of which the later has no record of the earlier. Cluster time alone cannot:
// it omits downtime, and restarts at zero with a new store.
uint64_t compute_min_epoch(WallTime wall_time, ClusterTime cluster_time) {
  // Precedes every cluster, so the result exceeds the epochs that earlier releases derived from
  // cluster time. Epochs stay below 2^53, which every JSON parser can represent, until 2040.
  constexpr WallTime origin = std::chrono::sys_days(std::chrono::year(2023) / 1 / 1);
  // A recovery level has 32 bits, and each later recovery must be able to raise it.
  constexpr Duration max_age = std::chrono::seconds(INT32_MAX);
  const Duration wall_age = std::clamp(wall_time, origin, origin + max_age) - origin;
  const Duration age = std::max(wall_age, cluster_time.time_since_epoch());
  return static_cast<uint64_t>(age / 1s) * recovery_epoch_increment;
}

class RecoveryCoordinator {
 public:
  RecoveryCoordinator(const RecoveryContext& context, bool is_dry_run)
      : context_(context.node),
        peer_client_(context.peer_client),
        stores_(context.stores),
        cache_(context.cache),
        client_(context.client),
        fence_(context.fence),
        executor_(context.executor),
        is_dry_run_(is_dry_run) {}

  ResultTask<RecoveryPreview> preview_recovery() {
    CO_ASSIGN_OR_RETURN(const std::vector<LostRange> lost_ranges, co_await wait_for_lost_ranges());
    CO_ASSIGN_OR_RETURN(const RecoveryPlan plan, co_await create_plan(lost_ranges));
    RecoveryPreview preview{.shards_without_survivor = plan.shards_without_survivor};
    for (const RecoveryStep& step : plan.steps) {
      for (const kv::ShardDescriptor& shard : step.recovery.shards) {
        preview.sources.push_back({shard.range, live_records_.at(step.source.node).client_address,
                                   step.source.retired_store, step.recovery.is_damage_known});
      }
    }
    std::ranges::sort(preview.sources, {}, [](const auto& source) { return source.range.start; });
    preview.missing_nodes = list_missing_nodes(lost_ranges, /*lost_nodes=*/{});
    co_return preview;
  }

  ResultTask<std::vector<kv::ShardDescriptor>> recover_shards(std::vector<std::string> lost_nodes) {
    // The first change of a recovered metadata shard can overwrite records that only caches have.
    const ChangePage cached_metadata = co_await cache_.copy_changes();
    RecoveryPlan plan;
    for (int attempt_count = 0;; ++attempt_count) {
      // Epochs have a resolution of 1 s, so no plan may share its second with an earlier one. The
      // survey follows the wait, because a majority can return meanwhile.
      co_await sleep_for(context_.reactor, 1s);
      CO_ASSIGN_OR_RETURN(const auto lost_ranges, co_await wait_for_lost_ranges());
      if (const auto nodes = list_missing_nodes(lost_ranges, lost_nodes); !nodes.empty()) {
        co_return absl::FailedPreconditionError(fmt::format(
            "recovered {} shards; {} nodes do not answer and may only be restarting. Start them, "
            "or, "
            "if their acknowledged writes are lost for good, name them with --lost-node {}",
            recovered_shards_.size(), nodes.size(), fmt::join(nodes, ",")));
      }
      CO_ASSIGN_OR_RETURN(plan, co_await create_plan(lost_ranges));
      if (plan.steps.empty()) break;
      if (attempt_count == max_attempt_count) {
        co_return absl::UnavailableError(
            fmt::format("recovered {} shards, but not shard {}; see the log of node {}",
                        recovered_shards_.size(), plan.steps.front().recovery.source.id,
                        plan.steps.front().source.node));
      }
      co_await fence_.add_routes(plan.placeholder_routes);
      CO_RETURN_IF_ERROR(co_await run_steps(plan.steps));
    }
    if (!recovered_shards_.empty()) co_await restore_metadata(cached_metadata);
    if (!plan.shards_without_survivor.empty()) {
      co_return absl::DataLossError(
          fmt::format("recovered {} shards, but no live node has a replica of shards {}",
                      recovered_shards_.size(), fmt::join(plan.shards_without_survivor, ", ")));
    }
    std::ranges::sort(recovered_shards_, {}, [](const auto& shard) { return shard.range.start; });
    co_return recovered_shards_;
  }

 private:
  using StoreName = std::pair<NodeId, std::string /*retired_store*/>;

  StatusTask survey_nodes(std::vector<NodeId> nodes) {
    auto responses = co_await run_concurrently<absl::StatusOr<NodeSurvey>>(
        nodes, [this](NodeId node) { return peer_client_.call_peer(node, survey_method, {}); });
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (absl::IsUnavailable(responses[index].status())) continue;
      CO_ASSIGN_OR_RETURN(NodeSurvey response, std::move(responses[index]));
      survey_[nodes[index]] = std::move(response.replicas);
      live_records_[nodes[index]] = std::move(response.node);
    }
    co_return absl::OkStatus();
  }

  StatusTask survey_cluster() {
    survey_.clear();
    live_records_.clear();
    const std::shared_ptr<const ClusterView> view = cache_.get_view();
    absl::btree_set<NodeId> nodes = {context_.self.id};
    for (const NodeRecord& node : view->nodes) nodes.insert(node.id);
    CO_RETURN_IF_ERROR(co_await survey_nodes({nodes.begin(), nodes.end()}));

    // A node that has retired its store cannot register its new identity without the metadata
    // shard.
    absl::btree_set<std::string> addresses(context_.options.join_addresses.begin(),
                                           context_.options.join_addresses.end());
    for (const NodeRecord& node : view->nodes) addresses.insert(node.peer_address);
    for (const NodeRecord& node : view->nodes) {
      if (survey_.contains(node.id)) addresses.erase(node.peer_address);
    }
    const auto identities = co_await run_concurrently<absl::StatusOr<NodeId>>(
        std::vector(addresses.begin(), addresses.end()),
        [this](const std::string& address) { return identify_member(peer_client_, address); });
    nodes.clear();
    for (const absl::StatusOr<NodeId>& node : identities) {
      if (node.ok() && !survey_.contains(*node)) nodes.insert(*node);
    }
    co_return co_await survey_nodes({nodes.begin(), nodes.end()});
  }

  // A later identity offers whatever its machine still has of the earlier one's store.
  bool has_live_successor(const NodeRecord& record) const {
    return std::ranges::any_of(live_records_,
                               [&](const auto& entry) { return entry.second.replaces(record); });
  }

  // Returns the names of the voters of `lost_ranges` that can return with writes that no live node
  // has, except those that `lost_nodes` names. No timeout can show that a node stays away.
  std::vector<std::string> list_missing_nodes(const std::vector<LostRange>& lost_ranges,
                                              const std::vector<std::string>& lost_nodes) const {
    absl::btree_set<NodeId> silent_voters;
    for (const LostRange& lost : lost_ranges) {
      for (const NodeId voter : list_voters(lost.shard)) {
        if (!survey_.contains(voter)) silent_voters.insert(voter);
      }
    }
    const std::shared_ptr<const ClusterView> view = cache_.get_view();
    absl::btree_set<std::string> names;
    for (const NodeId voter : silent_voters) {
      const NodeRecord* known = view->find_node(voter);
      const NodeRecord record = known != nullptr ? *known : NodeRecord{.id = voter};
      const auto names_voter = [&](const std::string& name) {
        return record.has_address_or_id(name);
      };
      if (record.state != NodeState::Removed && !has_live_successor(record) &&
          std::ranges::none_of(lost_nodes, names_voter)) {
        names.insert(known != nullptr ? record.client_address : fmt::format("{}", voter));
      }
    }
    return {names.begin(), names.end()};
  }

  std::vector<NodeId> list_live_nodes() const {
    std::vector<NodeId> nodes;
    for (const auto& [node, replicas] : survey_) nodes.push_back(node);
    return nodes;
  }

  // This also completes a recovery that was interrupted before it had spread its routes.
  Task<> spread_recovered_routes() {
    std::vector<kv::Route> routes;
    for (const auto& [node, replicas] : survey_) {
      for (const kv::ShardStatus& replica : replicas) {
        const kv::ShardDescriptor& shard = replica.route.descriptor;
        if (shard.epoch >= recovery_epoch_increment) routes.push_back({shard});
      }
    }
    co_await fence_.add_routes(std::move(routes));
    co_await run_concurrently<absl::Status>(
        list_live_nodes(), [this](NodeId node) { return fence_.exchange_routes(node); });
  }

  // Its range can still change.
  bool has_replaying_survivor(const std::vector<LostRange>& lost_ranges) const {
    const auto is_replaying = [&](const kv::ShardStatus& replica) {
      return replica.unapplied_size_bytes > 0 &&
             std::ranges::any_of(lost_ranges, [&](const LostRange& lost) {
               return lost.range.overlaps(replica.route.descriptor.range);
             });
    };
    return std::ranges::any_of(survey_, [&](const auto& entry) {
      return std::ranges::any_of(entry.second, is_replaying);
    });
  }

  Task<std::vector<LostRange>> evaluate_survey() {
    return run_job(executor_, context_.reactor,
                   [this, routes = stores_.get_router().get_routes().list_shared_routes()] {
                     std::vector<kv::Route> directory;
                     directory.reserve(routes.size());
                     for (const kv::SharedRoute& route : routes) directory.push_back(*route);
                     return find_lost_ranges(directory, survey_);
                   });
  }

  // Repeats the survey while the cluster can still change its result without a recovery.
  ResultTask<std::vector<LostRange>> wait_for_lost_ranges() {
    const MonotonicTime replay_deadline = context_.reactor.get_time() + replay_timeout;
    absl::btree_map<ShardId, MonotonicTime> first_loss_times;
    while (true) {
      const absl::Status status = co_await survey_cluster();
      const MonotonicTime now = context_.reactor.get_time();
      if (status.ok()) {
        if (!is_dry_run_) co_await spread_recovered_routes();
        std::vector<LostRange> lost_ranges = co_await evaluate_survey();
        bool may_change = co_await run_job(executor_, context_.reactor, [&] {
          return now < replay_deadline && has_replaying_survivor(lost_ranges);
        });
        auto previous_loss_times = std::exchange(first_loss_times, {});
        for (const LostRange& lost : lost_ranges) {
          if (!lost.has_live_majority) continue;
          const MonotonicTime time = previous_loss_times.emplace(lost.shard.id, now).first->second;
          first_loss_times[lost.shard.id] = time;
          may_change |= now < time + election_timeout;
        }
        if (!may_change) co_return lost_ranges;
      } else if (now >= replay_deadline) {
        co_return status;
      }
      co_await sleep_for(context_.reactor, poll_interval);
    }
  }

  StatusTask survey_survivors(NodeId node, const SurvivorRequest& request,
                              std::vector<Survivor>& survivors,
                              std::vector<kv::LoggedEntry>& entries) {
    auto report = co_await peer_client_.call_peer(node, survivor_survey_method, request);
    CO_RETURN_IF_ERROR(report.status());
    for (Survivor& survivor : report->survivors) {
      std::ranges::copy(tried_ranges_[{node, survivor.retired_store}],
                        std::back_inserter(survivor.excluded_ranges));
      survivors.push_back(std::move(survivor));
    }
    co_return co_await fetch_outline(
        peer_client_, node, [&](kv::LoggedEntry logged) { entries.push_back(std::move(logged)); });
  }

  ResultTask<RecoveryPlan> create_plan(const std::vector<LostRange>& lost_ranges) {
    if (lost_ranges.empty()) co_return RecoveryPlan();
    SurvivorRequest request;
    for (const LostRange& lost : lost_ranges) request.ranges.push_back(lost.range);
    std::vector<Survivor> survivors;
    std::map<NodeId, std::vector<kv::LoggedEntry>> entries_by_node;
    const auto statuses =
        co_await run_concurrently<absl::Status>(list_live_nodes(), [&](NodeId node) {
          return survey_survivors(node, request, survivors, entries_by_node[node]);
        });
    for (const absl::Status& status : statuses) CO_RETURN_IF_ERROR(status);
    const uint64_t min_epoch = compute_min_epoch(context_.reactor.get_wall_time(),
                                                 peer_client_.endpoint.get_cluster_time());
    std::mt19937_64 generator(context_.reactor.generate_random());
    co_return co_await run_job(executor_, context_.reactor, [&] {
      LogSurvey log_survey;
      for (auto& [node, entries] : std::exchange(entries_by_node, {})) {
        for (kv::LoggedEntry& entry : entries) {
          log_survey.locations.emplace(entry.shard, node);
          log_survey.logs.add_entry(std::move(entry));
        }
      }
      return plan_recovery(lost_ranges, survivors, log_survey, min_epoch,
                           [&] { return kv::make_shard_id(generator()); });
    });
  }

  StatusTask run_steps(const std::vector<RecoveryStep>& steps) {
    absl::btree_map<StoreName, std::vector<RecoveryStep>> steps_by_store;
    for (const RecoveryStep& step : steps) {
      const StoreName store{step.source.node, step.source.retired_store};
      steps_by_store[store].push_back(step);
      if (store.second.empty() || !step.recovery.is_damage_known) continue;
      for (const kv::ShardDescriptor& shard : step.recovery.shards) {
        tried_ranges_[store].push_back(shard.range);
      }
    }
    for (const auto& entry : steps_by_store) {
      CO_ASSIGN_OR_RETURN(const auto shards, co_await peer_client_.call_peer(
                                                 entry.first.first, recover_method, entry.second));
      std::ranges::copy(shards, std::back_inserter(recovered_shards_));
    }
    co_return absl::OkStatus();
  }

  // The first attempts fail at once, until the router finds the shard reachable again.
  Task<> restore_metadata(const ChangePage& cached_metadata) {
    const MetadataUpdate update = co_await run_job(executor_, context_.reactor, [&] {
      Metadata metadata;
      for (const SharedChange& change : cached_metadata.changes) metadata.apply_change(change);
      return metadata.export_update();
    });
    const MonotonicTime deadline = context_.reactor.get_time() + metadata_timeout;
    while (context_.reactor.get_time() < deadline) {
      if ((co_await client_.send_update(update)).ok()) co_return;
      co_await sleep_for(context_.reactor, poll_interval);
    }
    log_warning("the metadata shard is still unavailable after the recovery");
  }

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  MetadataClient& client_;
  RecoveryFence& fence_;
  Executor& executor_;
  const bool is_dry_run_;
  ReplicaSurvey survey_;
  absl::btree_map<NodeId, NodeRecord> live_records_;  // Of the nodes of `survey_`.
  // A damaged replica stays in its retired store, but has supplied all that it can of these ranges.
  absl::btree_map<StoreName, std::vector<KeyRange>> tried_ranges_;
  std::vector<kv::ShardDescriptor> recovered_shards_;
};

}  // namespace

ResultTask<std::vector<kv::ShardDescriptor>> recover_lost_shards(
    RecoveryContext context, std::vector<std::string> lost_nodes) {
  // This updates the cache from the node with the newest metadata.
  co_await context.collector.collect_reports();
  RecoveryCoordinator coordinator(context, /*is_dry_run=*/false);
  co_return co_await coordinator.recover_shards(std::move(lost_nodes));
}

ResultTask<RecoveryPreview> preview_lost_shards(RecoveryContext context) {
  co_await context.collector.collect_reports();
  RecoveryCoordinator coordinator(context, /*is_dry_run=*/true);
  co_return co_await coordinator.preview_recovery();
}

}  // namespace hivegraph::cluster
