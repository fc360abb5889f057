#include "cluster/administrator.h"

#include <fmt/format.h>

#include <deque>

#include "base/containers.h"
#include "cluster/initializer.h"
#include "cluster/placement/reserved_moves.h"
#include "cluster/recovery/metadata_rebuild.h"
#include "cluster/recovery/recovery_coordinator.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration poll_interval = 50ms;
constexpr Duration availability_timeout = 30s;
constexpr Duration initial_layout_timeout = 3s;
constexpr size_t concurrent_comparison_count = 4;
constexpr int max_comparison_attempt_count = 50;
constexpr Duration comparison_retry_timeout = 60s;
// Limits the wait for a range whose replicas keep making progress. Its size adds to it.
constexpr Duration comparison_progress_timeout = 10min;
constexpr Duration comparison_retry_interval = 200ms;

bool has_initial_layout(const ShardReport& shard) {
  const kv::Route& route = shard.status.route;
  const bool is_presplit =
      route.descriptor.range != kv::get_key_space_range(route.descriptor.range.start.front());
  return !shard.is_under_replicated &&
         (!is_presplit || route.leader == list_voters(route.descriptor).front());
}

absl::Status validate_move(const ClusterView& view, const kv::ShardDescriptor& shard,
                           const NodeRecord& source, const NodeRecord& target) {
  if (!contains(list_voters(shard), source.id)) {
    return absl::InvalidArgumentError(
        fmt::format("source node {} has no replica of shard {}", source.client_address, shard.id));
  }
  if (contains(list_voters(shard), target.id)) {
    return absl::InvalidArgumentError(fmt::format(
        "target node {} already has a replica of shard {}", target.client_address, shard.id));
  }
  if (target.state != NodeState::Active) {
    return absl::InvalidArgumentError(
        fmt::format("target node {} is being decommissioned", target.client_address));
  }
  if (target.is_disk_full) {
    return absl::InvalidArgumentError(
        fmt::format("target node {} is short of disk space", target.client_address));
  }
  for (const NodeId voter : replace_voter(shard, source.id, {})) {
    const NodeRecord* other = view.find_node(voter);
    if (other && other->failure_domain == target.failure_domain) {
      return absl::InvalidArgumentError(
          fmt::format("shard {} already has a replica in failure domain '{}'", shard.id,
                      target.failure_domain));
    }
  }
  return absl::OkStatus();
}

// The reply of the call that removed the node can have been lost.
absl::StatusOr<NodeId> resolve_node_to_remove(const ClusterView& view, std::string_view node) {
  absl::StatusOr<NodeId> member = view.resolve_node(node);
  if (!absl::IsNotFound(member.status())) return member;
  ASSIGN_OR_RETURN(const NodeId removed, view.resolve_node(node, /*is_removed=*/true));
  const auto unfinished =
      std::ranges::find(view.nodes, NodeState::Decommissioning, &NodeRecord::state);
  if (unfinished == view.nodes.end() || node == fmt::to_string(format_as(removed))) return removed;
  return absl::InvalidArgumentError(fmt::format(
      "no member has the address '{}', and node {} at {} is still being decommissioned; "
      "specify an ID",
      node, unfinished->id, unfinished->client_address));
}

// Returns one of `nodes` that is not removed, an active one if possible, or null.
const NodeRecord* find_member(const ClusterView& view, const std::vector<NodeId>& nodes) {
  const NodeRecord* record = view.find_node(
      std::ranges::min(nodes, {}, [&](NodeId id) { return view.find_node(id)->state; }));
  return record->state == NodeState::Removed ? nullptr : record;
}

// An unavailable shard counts as one, because it can have moved to `nodes`.
uint64_t count_replicas(const ClusterStatus& status, const std::vector<NodeId>& nodes) {
  uint64_t replica_count = 0;
  for (const ShardReport& shard : status.shards) {
    if (!shard.is_available) {
      ++replica_count;
      continue;
    }
    for (const raft::Member& member : shard.status.route.descriptor.configuration.members) {
      replica_count += contains(nodes, member.peer.node) ? 1 : 0;
    }
  }
  return replica_count;
}

}  // namespace

Administrator::Administrator(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                             ReactorStores& stores, ShardClient& shard_client, MetadataCache& cache,
                             MetadataClient& client, Discovery& discovery,
                             StatusCollector& collector, RecoveryFence& fence)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      stores_(stores),
      shard_client_(shard_client),
      cache_(cache),
      client_(client),
      discovery_(discovery),
      collector_(collector),
      fence_(fence) {}

StatusTask Administrator::initialize_cluster(uint32_t replication_factor) {
  if (replication_factor != 1 && replication_factor != 3 && replication_factor != 5) {
    co_return absl::InvalidArgumentError(
        fmt::format("the replica count must be 1, 3 or 5, got {}", replication_factor));
  }
  CO_RETURN_IF_ERROR(
      co_await create_cluster(context_, peer_client_, discovery_, replication_factor));
  co_return co_await wait_until_available();
}

StatusTask Administrator::wait_until_available() {
  const MonotonicTime start_time = context_.reactor.get_time();
  while (context_.reactor.get_time() < start_time + availability_timeout) {
    co_await sleep_for(context_.reactor, poll_interval);
    if (!is_member()) continue;
    const bool has_timed_out = context_.reactor.get_time() > start_time + initial_layout_timeout;
    bool is_available = false;
    co_await collector_.inspect_status([&](const ClusterStatus& status) {
      is_available = status.unavailable_shard_count == 0 &&
                     (has_timed_out || std::ranges::all_of(status.shards, has_initial_layout));
    });
    if (is_available) co_return absl::OkStatus();
  }
  co_return absl::DeadlineExceededError("the cluster was created, but not all of its shards serve");
}

StatusTask Administrator::inspect_status(StatusInspector inspect) {
  co_await collector_.inspect_status(std::move(inspect));
  co_return absl::OkStatus();
}

ResultTask<uint64_t> Administrator::decommission_node(std::string node) {
  CO_RETURN_IF_ERROR(co_await client_.refresh_cache());
  CO_ASSIGN_OR_RETURN(const NodeId id, resolve_node_to_remove(*cache_.get_view(), node));
  // The node can take a new ID at any step, so each step finds the current one.
  while (true) {
    const std::shared_ptr<const ClusterView> view = cache_.get_view();
    const std::vector<NodeId> identities = view->list_identities(id);
    const NodeRecord* member = find_member(*view, identities);
    if (member && member->state == NodeState::Active) {
      if (member->id != id) {
        co_return absl::FailedPreconditionError(
            fmt::format("node {} was replaced by node {}, which is an active member at {}", id,
                        member->id, member->client_address));
      }
      CO_RETURN_IF_ERROR(co_await set_node_state(id, NodeState::Decommissioning));
      continue;
    }
    uint64_t replica_count = 0;
    co_await collector_.inspect_status(
        [&](const ClusterStatus& status) { replica_count = count_replicas(status, identities); });
    if (replica_count > 0 || !member) co_return replica_count;
    CO_RETURN_IF_ERROR(co_await set_node_state(member->id, NodeState::Removed));
  }
}

StatusTask Administrator::set_node_state(NodeId node, NodeState state) {
  return client_.send_update({.node_state = std::pair(node, state)});
}

ResultTask<std::vector<ShardId>> Administrator::list_dependent_shards(std::string node) {
  return collector_.list_dependent_shards(std::move(node));
}

ResultTask<kv::ShardDescriptor> Administrator::find_shard(
    ShardId shard, std::optional<kv::ShardDescriptor>* following_shard) {
  absl::StatusOr<kv::ShardDescriptor> descriptor =
      absl::NotFoundError(fmt::format("no shard has the ID {}", shard));
  co_await collector_.inspect_status([&](const ClusterStatus& status) {
    const auto get_id = [](const ShardReport& other) { return other.status.route.descriptor.id; };
    auto report = std::ranges::find(status.shards, shard, get_id);
    if (report == status.shards.end()) return;
    descriptor = report->status.route.descriptor;
    if (following_shard && ++report != status.shards.end()) {
      *following_shard = report->status.route.descriptor;
    }
  });
  co_return descriptor;
}

StatusTask Administrator::split_shard(ShardId shard, std::string split_key) {
  CO_ASSIGN_OR_RETURN(const kv::ShardDescriptor descriptor, co_await find_shard(shard));
  if (!split_key.empty() && !descriptor.range.contains(split_key)) {
    co_return absl::InvalidArgumentError(
        fmt::format("the split key is outside the range of shard {}", shard));
  }
  co_return co_await shard_client_.split_at_key(descriptor, std::move(split_key));
}

StatusTask Administrator::merge_shard(ShardId shard) {
  std::optional<kv::ShardDescriptor> right;
  CO_ASSIGN_OR_RETURN(const kv::ShardDescriptor left, co_await find_shard(shard, &right));
  if (!right || right->lane != left.lane) {
    co_return absl::FailedPreconditionError(fmt::format(
        "shard {} ends at a boundary that `init` created; only the results of splits merge",
        shard));
  }
  co_return co_await align_and_merge(peer_client_, shard_client_, left, *right);
}

StatusTask Administrator::move_replica(ShardId shard, std::string source_node,
                                       std::string target_node) {
  CO_ASSIGN_OR_RETURN(const kv::ShardDescriptor descriptor, co_await find_shard(shard));
  const std::shared_ptr<const ClusterView> view = cache_.get_view();
  CO_ASSIGN_OR_RETURN(const NodeId source, view->resolve_node(source_node));
  CO_ASSIGN_OR_RETURN(const NodeId target, view->resolve_node(target_node));
  CO_RETURN_IF_ERROR(
      validate_move(*view, descriptor, *view->find_node(source), *view->find_node(target)));
  co_return co_await change_voters_with_reservations(peer_client_, shard_client_, descriptor,
                                                     replace_voter(descriptor, source, target));
}

StatusTask Administrator::transfer_leader(ShardId shard, std::string target_node) {
  CO_ASSIGN_OR_RETURN(const kv::ShardDescriptor descriptor, co_await find_shard(shard));
  CO_ASSIGN_OR_RETURN(const NodeId target, cache_.get_view()->resolve_node(target_node));
  co_return co_await shard_client_.transfer_leadership(descriptor, target);
}

ResultTask<std::vector<kv::ShardDescriptor>> Administrator::recover_shards(
    std::vector<std::string> lost_nodes) {
  if (!is_member())
    CO_RETURN_IF_ERROR(
        co_await resume_retired_cluster(context_, peer_client_, node_files_, discovery_));
  co_return co_await recover_lost_shards(
      {context_, peer_client_, stores_, cache_, client_, collector_, fence_, node_files_.executor},
      std::move(lost_nodes));
}

ResultTask<RecoveryPreview> Administrator::preview_recovery() {
  if (!is_member()) {
    co_return absl::FailedPreconditionError(
        "this node belongs to no cluster, so it cannot plan a dry run; use the address of a "
        "member. "
        "If every node has retired its store, start them all and omit --dry-run");
  }
  co_return co_await preview_lost_shards(
      {context_, peer_client_, stores_, cache_, client_, collector_, fence_, node_files_.executor});
}

// Follows the key range and not one shard, which can split or merge meanwhile.
ResultTask<ReplicaComparison> Administrator::compare_range(KeyRange range) {
  ReplicaComparison comparison;
  const MonotonicTime start_time = context_.reactor.get_time();
  MonotonicTime progress_time = start_time;
  MonotonicTime retry_deadline = MonotonicTime::max();
  for (int attempt_count = 0; range.start < range.end;) {
    CO_ASSIGN_OR_RETURN(const kv::ShardStatus shard,
                        co_await shard_client_.describe_shard(range.start));
    const MonotonicTime attempt_time = context_.reactor.get_time();
    const absl::Status status = co_await shard_client_.compare_checksums(shard.route.descriptor);
    const MonotonicTime now = context_.reactor.get_time();
    // An early Aborted means that another operation is running, which can be a move. A late one
    // means that the replicas make progress. Half of the timeout allows for clock rates.
    if (absl::IsAborted(status) && now - attempt_time > kv::checksum_timeout / 2) {
      progress_time = std::min(now, start_time + comparison_progress_timeout);
      retry_deadline = MonotonicTime::max();
    }
    const MonotonicTime deadline = progress_time + get_replica_change_timeout(shard.size_bytes);
    if (absl::IsFailedPrecondition(status)) {
      retry_deadline = std::min(retry_deadline, now + comparison_retry_timeout);
    }
    if ((absl::IsAborted(status) && now < deadline) ||
        (absl::IsFailedPrecondition(status) && now < retry_deadline &&
         ++attempt_count < max_comparison_attempt_count)) {
      co_await sleep_for(context_.reactor, comparison_retry_interval);
      continue;
    }
    if (!absl::IsDataLoss(status)) CO_RETURN_IF_ERROR(status);
    if (!status.ok()) comparison.divergent_shards.push_back(shard.route.descriptor);
    ++comparison.shard_count;
    retry_deadline = MonotonicTime::max();
    range.start = shard.route.descriptor.range.end;
  }
  co_return comparison;
}

ResultTask<ReplicaComparison> Administrator::compare_replicas() {
  std::deque<KeyRange> remaining_ranges;
  co_await collector_.inspect_status([&](const ClusterStatus& status) {
    for (const ShardReport& shard : status.shards) {
      remaining_ranges.push_back(shard.status.route.descriptor.range);
    }
  });
  ReplicaComparison total;
  std::vector<KeyRange> ranges;
  while (!remaining_ranges.empty()) {
    ranges.push_back(std::move(remaining_ranges.front()));
    remaining_ranges.pop_front();
    if (ranges.size() < concurrent_comparison_count && !remaining_ranges.empty()) continue;
    const auto comparisons = co_await run_concurrently<absl::StatusOr<ReplicaComparison>>(
        std::exchange(ranges, {}), [this](const KeyRange& range) { return compare_range(range); });
    for (const absl::StatusOr<ReplicaComparison>& comparison : comparisons) {
      CO_RETURN_IF_ERROR(comparison.status());
      total.shard_count += comparison->shard_count;
      std::ranges::copy(comparison->divergent_shards, std::back_inserter(total.divergent_shards));
    }
  }
  co_return total;
}

ResultTask<ReplicaComparison> Administrator::compare_shard(ShardId shard) {
  CO_ASSIGN_OR_RETURN(const kv::ShardDescriptor descriptor, co_await find_shard(shard));
  co_return co_await compare_range(descriptor.range);
}

// The cached names go first, so that a shard which has lost one cannot give its ID to `name`.
StatusTask Administrator::create_name(std::string name, std::optional<NameId> id) {
  if (client_.has_unconfirmed_names()) CO_RETURN_IF_ERROR(co_await client_.refresh_cache());
  co_return co_await client_.send_update({.name = std::move(name), .name_id = id});
}

StatusTask Administrator::refresh_view() { return client_.refresh_cache(); }

}  // namespace hivegraph::cluster
