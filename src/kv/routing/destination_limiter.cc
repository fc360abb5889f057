#include "kv/routing/destination_limiter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace hivegraph::kv {
namespace {

constexpr int max_idle_sample_count = 60;
constexpr double substantial_share = 0.1;
// A read of a healthy node can wait for a write that a slow one commits. A destination with that
// much less waiting time than the worst node is therefore taken to be healthy.
constexpr int max_age_sum_ratio = 8;
constexpr int samples_per_second = 1s / DestinationLimiter::control_interval;
constexpr size_t max_unqueued_request_count = 4;
constexpr Duration max_irreducible_age = 10ms;  // Beyond twice the baseline.
// Latencies are twice the mean age, and a controlled queue overshoots its limit by as much again.
constexpr int read_to_mean_age_ratio = 6;
// A shard with fewer requests holds most of its node's waiting time by chance.
constexpr size_t min_congested_shard_request_count = 3;

const RouterSample::mapped_type& find_shards(const RouterSample& sample, NodeId node) {
  static const RouterSample::mapped_type no_shards;
  const auto entry = sample.find(node);
  return entry == sample.end() ? no_shards : entry->second;
}

std::vector<Duration> list_ages(const RouterSample::mapped_type& shards, const auto& is_included) {
  std::vector<Duration> all_ages;
  for (const auto& [shard, ages] : shards) {
    if (is_included(shard)) all_ages.insert(all_ages.end(), ages.begin(), ages.end());
  }
  return all_ages;
}

std::vector<Duration> list_ages(const RouterSample::mapped_type& shards) {
  return list_ages(shards, [](ShardId) { return true; });
}

Duration sum_ages(std::span<const Duration> ages) { return std::reduce(ages.begin(), ages.end()); }

Duration compute_mean_age(std::span<const Duration> ages) {
  return ages.empty() ? 0ns : sum_ages(ages) / std::ssize(ages);
}

}  // namespace

// The baseline rises by at most half, so that the start of an overload hardly changes it.
void DestinationLimiter::update_baseline(const RouterSample& sample) {
  has_reduced_share_ = false;
  for (auto& [id, node] : nodes_) node = {.idle_sample_count = node.idle_sample_count + 1};
  Duration max_age{};
  for (const auto& [id, shards] : sample) {
    nodes_[id].idle_sample_count = 0;
    max_age = std::max(max_age, compute_mean_age(list_ages(shards)));
  }
  absl::erase_if(nodes_, [](const auto& entry) {
    return entry.second.idle_sample_count > max_idle_sample_count;
  });
  const Duration baseline = thresholds_.baseline;
  const Duration change = sample.empty() ? 0ns : std::min(max_age, 2 * baseline + 1ms) - baseline;
  thresholds_ = {.baseline = baseline + change / (change > 0ns ? 2 : 8)};
}

void DestinationLimiter::update_shares(const RouterSample& sample, bool is_lagging) {
  for (const auto& [id, shards] : sample) nodes_[id].idle_sample_count = 0;
  update_thresholds(sample);
  has_reduced_share_ = false;
  for (auto& [id, node] : nodes_) {
    const RouterSample::mapped_type& shards = find_shards(sample, id);
    if (node.remaining_sample_count == 0) {
      const Duration initial_limit = 2 * thresholds_.baseline + initial_queue_age;
      if (!is_lagging || compute_mean_age(list_ages(shards)) <= initial_limit) continue;
      node.remaining_sample_count = samples_per_second;
    }
    update_node(node, shards);
    const bool is_reduced = node.controller.limit.share < 1 || !node.shard_controllers.empty();
    node.remaining_sample_count = is_reduced ? samples_per_second : node.remaining_sample_count - 1;
    has_reduced_share_ |= is_reduced;
  }
}

// Queueing that two thirds of the nodes have is not worth refusals: it can be local, and short
// queues everywhere would shrink the batches on which the throughput depends.
void DestinationLimiter::update_thresholds(const RouterSample& sample) {
  if (nodes_.empty()) return;
  std::vector<Duration> ages;
  Duration max_age_sum{};
  for (const auto& [id, node] : nodes_) {
    const std::vector<Duration> node_ages = list_ages(find_shards(sample, id));
    ages.push_back(compute_mean_age(node_ages) - thresholds_.baseline);
    max_age_sum = std::max(max_age_sum, sum_ages(node_ages));
  }
  const auto common_age = ages.begin() + (std::ssize(ages) - 1) / 3;
  std::ranges::nth_element(ages, common_age);
  // It falls slowly, or each refusal that shortens all queues would cause more.
  const Duration queue_age =
      std::clamp(target_queue_age + 2 * *common_age, target_queue_age, max_queue_age);
  thresholds_.queue_age = std::max(queue_age, thresholds_.queue_age * 31 / 32);
  thresholds_.min_age_sum = max_age_sum / max_age_sum_ratio;
}

// A shard gets a controller of its own if its node is congested only because of it. The node is
// then judged by its other shards.
void DestinationLimiter::update_node(Node& node, const RouterSample::mapped_type& shards) const {
  const auto is_shared = [&](ShardId shard) { return !node.shard_controllers.contains(shard); };
  const Duration age_limit = node.controller.get_age_limit(thresholds_);
  const std::vector<Duration> node_ages = list_ages(shards, is_shared);
  const Duration age_sum = sum_ages(node_ages);
  const auto count = std::ssize(node_ages);
  if (age_sum > count * age_limit && node.controller.limit.share >= substantial_share) {
    for (const auto& [shard, ages] : shards) {
      if (is_shared(shard) && ages.size() >= min_congested_shard_request_count &&
          age_sum - sum_ages(ages) <= (count - std::ssize(ages)) * age_limit) {
        node.shard_controllers.try_emplace(shard);
      }
    }
  }
  node.controller.update_share(list_ages(shards, is_shared), thresholds_);
  for (auto& [shard, controller] : node.shard_controllers) {
    const auto entry = shards.find(shard);
    controller.update_share(entry == shards.end() ? std::span<const Duration>() : entry->second,
                            thresholds_);
  }
  absl::erase_if(node.shard_controllers,
                 [](const auto& entry) { return entry.second.limit.share == 1; });
}

Duration DestinationLimiter::Controller::get_age_limit(const Thresholds& thresholds) const {
  return 2 * std::max(thresholds.baseline, irreducible_age) + thresholds.queue_age;
}

// The requests of a draining queue still grow older, so only their count shows that the share is
// low enough. A few requests can also be blocked while all later ones pass, so the share falls only
// while further requests become overdue. A low share rises once the old requests have been
// answered.
void DestinationLimiter::Controller::update_share(std::span<const Duration> ages,
                                                  const Thresholds& thresholds) {
  const Duration age = compute_mean_age(ages);
  const Duration age_limit = get_age_limit(thresholds);
  const double age_ratio = 1.0 * age / age_limit;
  // A change takes about one latency to show, so a longer queue needs smaller steps.
  const double gain = std::min(1.0, 0.5 * control_interval / age_limit);
  const bool is_draining =
      ages.size() < std::exchange(previous_count, ages.size()) * (1 - gain / 8);
  const bool has_newly_overdue = std::ranges::any_of(ages, [&](Duration request_age) {
    return request_age > age_limit &&
           request_age <= age_limit + std::max(age_limit, control_interval);
  });
  const bool is_suspect = has_newly_overdue && sum_ages(ages) >= thresholds.min_age_sum;
  double& share = limit.share;
  if (share >= substantial_share) futile_sample_count = 0;
  if (age <= age_limit || (!is_suspect && share >= substantial_share)) {
    const double step = age_ratio < 0.5 || age_ratio > 1 ? 0.04 : 0.02 * gain;
    share = std::min(1.0, share + (share + 0.05) * step);
    irreducible_age -= irreducible_age / 256;
  } else if (has_newly_overdue && !is_draining) {
    share *= std::pow(std::min(age_ratio, 4.0), -gain / 4);
    const Duration max_age = max_irreducible_age + 2 * thresholds.baseline;
    if (share < substantial_share && ages.size() <= max_unqueued_request_count &&
        ++futile_sample_count >= samples_per_second && age <= max_age) {
      irreducible_age = max_age;
    }
  }
  limit.max_read_age = share < 1 ? read_to_mean_age_ratio * age_limit : Duration::max();
}

DestinationLimiter::Limit DestinationLimiter::get_limit(NodeId leader, ShardId shard) const {
  const auto node = nodes_.find(leader);
  if (node == nodes_.end()) return {};
  const Limit& node_limit = node->second.controller.limit;
  const auto entry = node->second.shard_controllers.find(shard);
  if (entry == node->second.shard_controllers.end()) return node_limit;
  return std::ranges::min(node_limit, entry->second.limit, {}, &Limit::share);
}

}  // namespace hivegraph::kv
