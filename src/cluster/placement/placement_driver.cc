#include "cluster/placement/placement_driver.h"

#include <cmath>

#include "base/logging.h"
#include "cluster/placement/action_executor.h"
#include "cluster/shard_operations.h"
#include "kv/transfer_weight.h"

namespace hivegraph::cluster {
namespace {

constexpr size_t max_concurrent_merge_count = 4;
constexpr Duration action_retry_delay = 1s;
// Until the outcomes of bulk writes expire, they can be ten times the size of a new sub-partition.
constexpr Duration move_delay_after_split = 2500ms;
// A round takes microseconds for each replica, so this bounds an idle node's processor use.
constexpr Duration idle_interval_per_replica = 2ms;
constexpr Duration max_plan_interval = 5s;
constexpr int busy_rounds_per_interval = 10;
// Below this rate a shard is too small a part of a reactor's capacity to count as hot.
constexpr double min_hot_requests_per_second = 5000;

// Returns the ratio of the shard's request rate to that of its group, for equal weights.
double compute_load_ratio(const PlacementShard& shard, PlacementInput& input) {
  if (shard.status.requests_per_second < min_hot_requests_per_second) return 1;
  double total_rate = 0;
  double total_weight = 0;
  for (auto& [id, node] : input.nodes) {
    const GroupLoad& group = node.load.get_group(shard.weight);
    total_rate += group.requests_per_second;
    total_weight += get_mean_weight(group.replicas) * group.replicas.size();
  }
  const double share = shard.weight.replica_weight * input.replication_factor;
  if (total_rate * share == 0) return 1;
  return shard.status.requests_per_second * total_weight / (total_rate * share);
}

}  // namespace

PlacementDriver::PlacementDriver(NodeContext& context, PeerClient& peer_client,
                                 ReactorStores& stores, ShardClient& shard_client,
                                 MetadataCache& cache, const NodeCondition& condition)
    : context_(context),
      peer_client_(peer_client),
      shard_client_(shard_client),
      cache_(cache),
      condition_(condition),
      tracker_(context, peer_client, stores, condition),
      neighborhood_(context, peer_client, cache) {}

Task<> PlacementDriver::run_rounds() {
  while (context_.phase == NodePhase::Running) {
    const Duration delay = co_await run_round();
    co_await sleep_for(context_.reactor, delay);
  }
}

Task<Duration> PlacementDriver::run_round() {
  changed_shards_.clear();
  std::vector<kv::ShardStatus> shards = co_await tracker_.measure_load();
  const Duration interval =
      std::max(context_.options.placement_interval, idle_interval_per_replica * std::ssize(shards));
  std::erase_if(shards,
                [this](const auto& shard) { return shard.route.leader != context_.self.id; });
  update_histories(shards);
  update_led_load(shards);
  if (!is_plan_due()) co_return interval;

  absl::btree_set<NodeId> voters;
  for (const kv::ShardStatus& shard : shards) {
    for (const NodeId voter : list_voters(shard.route.descriptor)) voters.insert(voter);
  }
  if (!voters.empty()) voters.insert(context_.self.id);  // A leader can have left its shard.
  auto nodes = co_await neighborhood_.query_nodes(std::move(voters), needs_more_candidates_);
  PlacementInput input = create_input(std::move(shards), std::move(nodes));
  const PlacementPlan plan = plan_placement(input);
  needs_more_candidates_ = plan.needs_more_candidates;
  planned_actions_.clear();
  for (const PlacementAction& action : plan.actions) {
    planned_actions_.push_back({action, input.shards[action.shard_index]});
  }
  while (!planned_actions_.empty() && can_start_action()) start_action(planned_actions_.begin());
  if (input.is_balancing_enabled && planned_actions_.empty()) start_merges(input);
  const bool is_idle = busy_shards_.empty() && changed_shards_.empty();
  if (!is_idle) last_change_time_ = context_.reactor.get_time();
  co_return is_idle ? interval : interval / busy_rounds_per_interval;
}

// The queries of a plan are most of an idle node's traffic, so plans thin out while nothing
// changes.
bool PlacementDriver::is_plan_due() {
  const MonotonicTime now = context_.reactor.get_time();
  const std::pair state(tracker_.get_fingerprint(), cache_.get_metadata().get_version());
  if (std::exchange(planned_state_, state) != state) last_change_time_ = now;
  if (context_.slowness != Slowness::None) last_change_time_ = now;
  const Duration stable_duration =
      now - std::max(last_change_time_, neighborhood_.get_last_change_time());
  if (now - last_plan_time_ < std::min(stable_duration / 8, max_plan_interval)) return false;
  last_plan_time_ = now;
  return true;
}

void PlacementDriver::update_histories(const std::vector<kv::ShardStatus>& led_shards) {
  auto previous_histories = std::exchange(histories_, {});
  const MonotonicTime now = context_.reactor.get_time();
  for (const kv::ShardStatus& shard : led_shards) {
    const kv::ShardDescriptor& descriptor = shard.route.descriptor;
    histories_.insert(previous_histories.extract(descriptor.id));
    ShardHistory& history = histories_[descriptor.id];
    if (history.range_end == descriptor.range.end) continue;
    // A shard that has just absorbed one neighbor need not wait to absorb the next.
    const bool has_merged = !history.range_end.empty() && descriptor.range.end > history.range_end;
    history.next_merge_time = has_merged ? now : now + context_.options.merge_delay;
    history.range_change_time = now;
    history.range_end = descriptor.range.end;
  }
}

void PlacementDriver::update_led_load(const std::vector<kv::ShardStatus>& led_shards) {
  led_requests_per_second_ = 0;
  double cost = 0;
  for (const kv::ShardStatus& shard : led_shards) {
    led_requests_per_second_ += shard.requests_per_second;
    cost += get_leader_cost(shard);
  }
  initial_leader_cost_ = condition_.leader_share < 1 ? std::max(initial_leader_cost_, cost) : cost;
}

// A replacement can be a temporary store, such as the mount point of a missing disk. Repair gives
// it only replicas of shards that have a majority elsewhere, but balancing could give it a
// majority.
bool PlacementDriver::has_replaced_voter() {
  const Metadata& metadata = cache_.get_metadata();
  if (std::exchange(scanned_version_, metadata.get_version()) == metadata.get_version()) {
    return !replaced_voters_.empty();
  }
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    if (node.is_replaced && replaced_nodes_.insert(node.id).second)
      replaced_voters_.insert(node.id);
  }
  // A removed node receives no replica, so the directory is scanned only during its repair.
  replaced_voters_ = metadata.select_voters(replaced_voters_);
  return !replaced_voters_.empty();
}

PlacementInput PlacementDriver::create_input(std::vector<kv::ShardStatus> led_shards,
                                             absl::btree_map<NodeId, PlacementNode> nodes) {
  const ClusterView& view = *cache_.get_view();
  PlacementInput input{
      .self = context_.self.id,
      .replication_factor = view.replication_factor,
      .cluster_reactor_count = 0,
      .is_balancing_enabled = context_.options.is_balancing_enabled && !has_replaced_voter(),
      .max_action_count = led_shards.size(),
      .max_leader_cost =
          condition_.leader_share < 1 ? condition_.leader_share * initial_leader_cost_ : INFINITY,
      .nodes = std::move(nodes)};
  for (const NodeRecord& node : view.nodes) {
    if (node.state == NodeState::Active) input.cluster_reactor_count += node.reactor_count;
  }
  for (kv::ShardStatus& status : led_shards) {
    const ShardId id = status.route.descriptor.id;
    if (status.is_changing || status.route.descriptor.configuration.is_joint() ||
        busy_shards_.contains(id) || changed_shards_.contains(id) ||
        histories_[id].next_action_time > context_.reactor.get_time()) {
      continue;
    }
    PlacementShard& shard = input.shards.emplace_back(std::move(status));
    const kv::ShardDescriptor& descriptor = shard.status.route.descriptor;
    shard.weight = compute_shard_weight(descriptor, context_.options.key_space_policies);
    shard.weight.load_factor = tracker_.update_load_factor(id, compute_load_ratio(shard, input));
    shard.is_published = cache_.get_metadata().includes_descriptor(descriptor);
    shard.is_recently_split =
        !shard.weight.is_hashed &&
        context_.reactor.get_time() < histories_[id].range_change_time + move_delay_after_split;
  }
  return input;
}

bool PlacementDriver::can_start_action() const {
  return context_.phase == NodePhase::Running &&
         running_weight_ < kv::max_outgoing_transfer_weight * context_.self.reactor_count;
}

// Only a success starts another action, and one with the same target, which now has capacity for
// it. The next round retries the others.
void PlacementDriver::start_action(std::list<PlannedAction>::iterator planned) {
  const PlacementAction action = planned->action;
  const PlacementShard shard = std::move(planned->shard);
  planned_actions_.erase(planned);
  const size_t weight =
      kv::get_transfer_weight(action.is_leader_transfer() ? 0 : shard.status.size_bytes);
  running_weight_ += weight;
  const LeaderOffer offer{.requests_per_second = shard.status.requests_per_second,
                          .source_requests_per_second = led_requests_per_second_,
                          .source_pressure = condition_.pressure,
                          .is_evacuation = action.kind == ActionKind::EvacuateLeader};
  spawn_task(track_operation(shard.status.route.descriptor.id,
                             execute_action(peer_client_, shard_client_, action, shard, offer)),
             [=, this](const absl::Status& status) {
               running_weight_ -= weight;
               if (!status.ok() || !can_start_action()) return;
               const auto next =
                   std::ranges::find_if(planned_actions_, [&](const PlannedAction& other) {
                     return other.action.target == action.target;
                   });
               if (next != planned_actions_.end()) start_action(next);
             });
}

void PlacementDriver::start_merges(const PlacementInput& input) {
  const MonotonicTime now = context_.reactor.get_time();
  for (const PlacementShard& shard : input.shards) {
    if (busy_shards_.size() >= max_concurrent_merge_count) return;
    const kv::ShardDescriptor& left = shard.status.route.descriptor;
    ShardHistory& history = histories_[left.id];
    if (history.next_merge_time > now || busy_shards_.contains(left.id)) continue;
    const kv::Route* right = cache_.get_metadata().get_routes().find_route(left.range.end);
    if (!right ||
        !is_merge_candidate(
            shard, compute_shard_weight(right->descriptor, context_.options.key_space_policies),
            input.cluster_reactor_count)) {
      continue;
    }
    // The jitter separates the attempts of adjacent shards, which exclude each other.
    const auto percentage = static_cast<int64_t>(10 + context_.reactor.generate_random() % 50);
    history.next_merge_time = now + context_.options.merge_delay * percentage / 100;
    spawn_and_ignore_result(
        track_operation(left.id, try_merge(peer_client_, shard_client_, shard.status)));
  }
}

StatusTask PlacementDriver::track_operation(ShardId shard, StatusTask operation) {
  busy_shards_.insert(shard);
  const absl::Status status = co_await operation;
  busy_shards_.erase(shard);
  changed_shards_.insert(shard);
  if (status.ok() || absl::IsResourceExhausted(status)) co_return status;
  log_debug("cannot change shard {}: {}", shard, status.ToString());
  histories_[shard].next_action_time = context_.reactor.get_time() + action_retry_delay;
  co_return status;
}

}  // namespace hivegraph::cluster
