#include "server/monitoring/readiness_probe.h"

#include "base/containers.h"

namespace hivegraph::server {
namespace {

constexpr size_t sampled_shard_count = 9;
constexpr Duration leader_timeout = 1s;
constexpr Duration result_lifetime = 50ms;
// Bounds the share of time in which a node that is catching up queries the whole cluster.
constexpr int replica_check_backoff_factor = 4;

struct LeaderSample {
  size_t shard_count = 0;
  size_t completed_count = 0;
  size_t reached_count = 0;     // Leaders that a majority has confirmed.
  size_t up_to_date_count = 0;  // Of those, the ones that do not report this node as lagging.

  bool is_majority(size_t count) const { return 2 * count > shard_count; }
};

// Prefers shards with a local replica, which spreads the nodes' probes over the cluster.
Task<std::vector<std::string>> select_sample_keys(kv::Store& store) {
  std::vector<std::string> local_keys;
  co_await store.visit_replicas([&](const kv::ShardStatus& replica) {
    local_keys.push_back(replica.route.descriptor.range.start);
  });
  std::vector<std::string> keys(std::min(local_keys.size(), sampled_shard_count));
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = local_keys[index * local_keys.size() / keys.size()];
  }
  for (const auto& route :
       store.get_router().get_routes().list_shared_routes(sampled_shard_count)) {
    const std::string& key = route->descriptor.range.start;
    if (keys.size() < sampled_shard_count && !contains(keys, key)) keys.push_back(key);
  }
  co_return keys;
}

// Completes as soon as a majority is up to date, so that one silent leader delays no probe.
void query_leaders(kv::Router& router, NodeId node, const std::vector<std::string>& keys,
                   MonotonicTime deadline, Callback<LeaderSample> on_done) {
  if (keys.empty()) return on_done({});
  struct Query {
    LeaderSample sample;
    Callback<LeaderSample> on_done;
  };
  const auto query = std::make_shared<Query>(LeaderSample{keys.size()}, std::move(on_done));
  const auto add_response = [query, node](const absl::StatusOr<kv::ShardStatus>& shard) {
    LeaderSample& sample = query->sample;
    ++sample.completed_count;
    sample.reached_count += shard.ok();
    sample.up_to_date_count += shard.ok() && !contains(shard->lagging_nodes, node);
    if (query->on_done && (sample.is_majority(sample.up_to_date_count) ||
                           sample.completed_count == sample.shard_count)) {
      std::exchange(query->on_done, nullptr)(sample);
    }
  };
  for (const std::string& key : keys) {
    kv::send_admin_request(router, key, {kv::AdminOperation::Describe}, deadline, add_response);
  }
}

}  // namespace

Task<absl::Status> ReadinessProbe::check_readiness() {
  CO_RETURN_IF_ERROR(check_local_state());
  if (services_.reactor.get_time() >= result_expiry_time_) {
    co_await await_callback([this](auto on_done) {
      waiters_.emplace_back(std::move(on_done));
      if (waiters_.size() > 1) return;
      spawn_task(check_cluster(), std::bind_front(&ReadinessProbe::finish_check, this));
    });
    CO_RETURN_IF_ERROR(check_local_state());
  }
  co_return result_;
}

absl::Status ReadinessProbe::check_local_state() const {
  if (is_draining_) return absl::UnavailableError("shutting down");
  return services_.node.is_serving() ? absl::OkStatus() : absl::UnavailableError("not serving");
}

Task<absl::Status> ReadinessProbe::check_cluster() {
  const Reactor& reactor = services_.reactor;
  kv::Store& store = services_.node.get_store(reactor.get_index());
  const std::vector<std::string> keys = co_await select_sample_keys(store);
  const auto sample = co_await await_callback<LeaderSample>([&](auto on_done) {
    query_leaders(store.get_router(), services_.node.get_id(), keys,
                  reactor.get_time() + leader_timeout, std::move(on_done));
  });
  if (replica_result_.ok() && !sample.is_majority(sample.up_to_date_count)) {
    replica_result_ = absl::UnavailableError("catching up");
  }
  if (!sample.is_majority(sample.reached_count)) {
    co_return absl::UnavailableError(fmt::format("reaches the leaders of {} of {} sampled shards",
                                                 sample.reached_count, sample.shard_count));
  }
  const MonotonicTime start_time = reactor.get_time();
  const bool is_confirmed = replica_result_.ok() && !catch_up_state_.has_unchecked_shard;
  if (!is_confirmed && start_time >= next_replica_check_time_) {
    replica_result_ = co_await check_replicas();
    // A pause of the process must not count as the cost of the check.
    const Duration cost = std::min<Duration>(reactor.get_time() - start_time, leader_timeout);
    next_replica_check_time_ = reactor.get_time() + replica_check_backoff_factor * cost;
  }
  co_return replica_result_;
}

Task<absl::Status> ReadinessProbe::check_replicas() {
  const NodeId node = services_.node.get_id();
  CO_RETURN_IF_ERROR(co_await await_callback<absl::Status>([&](auto on_done) {
    services_.get_administration().inspect_status(
        [&](const cluster::ClusterStatus& status) {
          catch_up_state_ = cluster::assess_catch_up(status, node, catch_up_state_);
        },
        std::move(on_done));
  }));
  const size_t lagging_count = catch_up_state_.count_lagging_replicas();
  if (lagging_count == 0) co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::format("catching up: {} lagging replicas", lagging_count));
}

void ReadinessProbe::finish_check(const absl::Status& result) {
  result_ = result;
  result_expiry_time_ = services_.reactor.get_time() + result_lifetime;
  for (Callback<>& waiter : std::exchange(waiters_, {})) waiter();
}

}  // namespace hivegraph::server
