#include "cluster/status_collector.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "base/containers.h"
#include "base/mix_bits.h"
#include "cluster/gossip.h"
#include "cluster/message_types.h"
#include "cluster/redundancy_query.h"
#include "cluster/shard_operations.h"
#include "runtime/core_scheduler.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph::cluster {
namespace {

constexpr PeerMethod<std::monostate, ReplicaReport> report_method{message_types::report_replicas,
                                                                  1s};
constexpr PeerMethod<std::vector<NodeId>, ReplicaReports> delegation_method{
    message_types::collect_reports, report_method.timeout + 500ms};
constexpr int min_delegation_count = 2;
constexpr int max_delegation_count = 6;
// Longer than a shard is without a leader during a split or a leader transfer.
constexpr Duration confirmation_delay = 100ms;
constexpr size_t replicas_per_step = 1024;
// An operator waits for a summary, and most of all when the cluster is overloaded.
constexpr double summary_backlog = 0.5;

// Such a follower acknowledges entries, but its shard would pause if it had to lead.
bool has_long_replay(const kv::ShardStatus& replica) {
  return replica.is_recovering && replica.unapplied_size_bytes > kv::min_long_replay_bytes;
}

// A node whose record has not arrived yet counts as a failure domain of its own.
size_t count_failure_domains(const ClusterView& view, const std::vector<NodeId>& nodes) {
  std::vector<std::string_view> domains;
  size_t unknown_node_count = 0;
  for (const NodeId node : nodes) {
    const NodeRecord* record = view.find_node(node);
    if (!record) {
      ++unknown_node_count;
    } else if (!contains(domains, record->failure_domain)) {
      domains.emplace_back(record->failure_domain);
    }
  }
  return domains.size() + unknown_node_count;
}

using ReplicaLocations = absl::flat_hash_set<std::pair<ShardId, NodeId>>;

// `leader_status` is null if no node claims to lead the shard. What a leader knows of a follower
// can predate that node's restart or restore, so a voter counts only if its own report agrees.
ShardReport assess_shard(const kv::Route& route, const kv::ShardStatus* leader_status,
                         const std::vector<NodeId>& unusable_nodes,
                         const ReplicaLocations& locations, const ReplicaReports& reports,
                         const ClusterView& view) {
  ShardReport shard{.status = {.route = route}};
  const bool has_leader = leader_status && leader_status->route.term >= route.term &&
                          leader_status->route.descriptor.epoch == route.descriptor.epoch;
  if (has_leader) shard.status = *leader_status;
  const auto is_healthy = [&](NodeId node) {
    return reports.contains(node) && !contains(shard.status.lagging_nodes, node);
  };
  const kv::ShardDescriptor& descriptor = shard.status.route.descriptor;
  std::vector<NodeId> healthy_voters = list_voters(descriptor);
  const auto mark_lagging_if = [&](const auto& predicate) {
    for (const NodeId node : healthy_voters) {
      if (is_healthy(node) && predicate(node, reports.at(node))) {
        shard.status.lagging_nodes.push_back(node);
      }
    }
  };
  mark_lagging_if([&](NodeId node, const ReplicaReport& report) {
    return report.is_starting || contains(unusable_nodes, node);
  });
  shard.is_available =
      has_leader && !shard.status.is_stalled && has_majority(descriptor, is_healthy);
  // These prove no outage: a stopping or verifying node still votes, and a report can predate a
  // split.
  mark_lagging_if([&](NodeId node, const ReplicaReport& report) {
    return report.is_stopping || report.is_verifying ||
           (report.packed_shard_ids && !locations.contains({descriptor.id, node}));
  });
  std::erase_if(healthy_voters, std::not_fn(is_healthy));
  shard.is_under_replicated = count_failure_domains(view, healthy_voters) < view.replication_factor;
  if (!shard.is_available) shard.status.route.leader = {};
  return shard;
}

std::vector<NodeStatus> summarize_nodes(const ClusterView& view,
                                        const std::vector<ShardReport>& shards,
                                        const ReplicaReports& reports) {
  absl::btree_map<NodeId, NodeStatus> totals;
  for (const ShardReport& shard : shards) {
    for (const raft::Member& member : shard.status.route.descriptor.configuration.members) {
      NodeStatus& node = totals[member.peer.node];
      ++node.replica_count;
      node.size_bytes += shard.status.size_bytes;
    }
    NodeStatus& leader = totals[shard.status.route.leader];
    ++leader.leader_count;
    leader.requests_per_second += shard.status.requests_per_second;
  }
  std::vector<NodeStatus> nodes;
  for (const NodeRecord& record : view.nodes) {
    if (record.state == NodeState::Removed) continue;
    NodeStatus& node = nodes.emplace_back(totals[record.id]);
    node.record = record;
    node.is_live = reports.contains(record.id);
  }
  std::ranges::sort(nodes, {}, [](const NodeStatus& node) { return node.record.client_address; });
  return nodes;
}

using RemainingNodes = absl::btree_map<NodeId, const NodeStatus*>;

// Whether some up-to-date voter on `nodes` reaches a majority of such voters.
bool keeps_majority(const ShardReport& shard, const RemainingNodes& nodes,
                    size_t stopped_learner_count) {
  const kv::ShardDescriptor& descriptor = shard.status.route.descriptor;
  std::vector<NodeId> voters = list_voters(descriptor);
  std::erase_if(voters, [&](NodeId voter) {
    return !nodes.contains(voter) || contains(shard.status.lagging_nodes, voter);
  });
  // Each of those learners can replace one of them before it stops.
  voters.resize(voters.size() - std::min(voters.size(), stopped_learner_count));
  return std::ranges::any_of(voters, [&](NodeId candidate) {
    return has_majority(descriptor, [&](NodeId voter) {
      return contains(voters, voter) && !contains(nodes.at(candidate)->unreachable_peers, voter) &&
             !contains(nodes.at(voter)->unreachable_peers, candidate);
    });
  });
}

void copy_node_state(const ClusterView& view, const ReplicaReport& report, NodeStatus& node) {
  node.is_starting = report.is_starting;
  node.unreachable_peers = report.unreachable_peers;
  node.is_stopping = report.is_stopping;
  node.is_verifying = report.is_verifying;
  node.slowness = report.slowness;
  node.superseded_history_count = report.superseded_history_count;
  node.superseded_log_tail_count = report.superseded_log_tail_count;
  node.has_replaced_missing_store = report.was_data_directory_empty &&
                                    std::ranges::any_of(view.nodes, [&](const NodeRecord& other) {
                                      return other.is_replaced && node.record.replaces(other);
                                    });
}

}  // namespace

ClusterStatus summarize_reports(const ClusterView& view, const ChangePage& directory,
                                const ReplicaReports& reports) {
  constexpr uint64_t work_per_shard_ns = 1000;
  constexpr uint64_t work_per_location_ns = 100;
  kv::RouteTable routes;
  for (const SharedChange& change : directory.changes) {
    yield_to_reactors(work_per_shard_ns);
    if (change->route) routes.update_route(change->route);
  }
  std::map<ShardId, kv::ShardStatus> leaders;
  absl::btree_set<ShardId> replaying_shards;
  absl::btree_map<ShardId, std::vector<NodeId>> unusable_nodes;
  absl::btree_map<ShardId, uint64_t> follower_sizes_bytes;
  ReplicaLocations locations;
  absl::btree_map<NodeId, uint64_t> damaged_replica_counts;
  absl::btree_map<NodeId, uint64_t> replaying_replica_counts;
  for (const auto& [node, report] : reports) {
    if (report.packed_shard_ids) {
      for (ByteReader input(*report.packed_shard_ids); !input.empty();) {
        yield_to_reactors(work_per_location_ns);
        locations.emplace(input.read_value<ShardId>(), node);
      }
    }
    for (ByteReader input(report.encoded_replicas); !input.empty();) {
      yield_to_reactors(work_per_shard_ns);
      kv::ShardStatus replica;
      read_encoded(input, replica);
      HIVEGRAPH_CHECK(input.ok(), "malformed replica report of node {}", node);
      const ShardId id = replica.route.descriptor.id;
      routes.update_route(replica.route);
      if (has_long_replay(replica)) {
        replaying_shards.insert(id);
        ++replaying_replica_counts[node];
      }
      if (replica.is_damaged || replica.is_quarantined) unusable_nodes[id].push_back(node);
      if (replica.is_damaged) ++damaged_replica_counts[node];
      if (replica.route.leader != node) {
        follower_sizes_bytes[id] = replica.size_bytes;
        continue;
      }
      const auto [leader, is_new] = leaders.try_emplace(id);
      if (is_new || replica.route.term > leader->second.route.term) {
        leader->second = std::move(replica);
      }
    }
  }

  ClusterStatus status{.cluster_id = view.cluster_id,
                       .cluster_version = view.cluster_version,
                       .replication_factor = view.replication_factor,
                       .view = view};
  for (const kv::SharedRoute& route : routes.list_shared_routes()) {
    yield_to_reactors(work_per_shard_ns);
    const ShardId id = route->descriptor.id;
    const auto leader = leaders.extract(id);
    ShardReport& shard = status.shards.emplace_back(assess_shard(
        *route, leader ? &leader.mapped() : nullptr, unusable_nodes[id], locations, reports, view));
    if (shard.status.size_bytes == 0 && !shard.is_available) {
      shard.status.size_bytes = follower_sizes_bytes[id];
    }
    shard.is_under_replicated |= replaying_shards.contains(id);
    status.unavailable_shard_count += shard.is_available ? 0 : 1;
    status.under_replicated_shard_count += shard.is_under_replicated ? 1 : 0;
    status.unrepaired_shard_count += shard.status.needs_repair ? 1 : 0;
  }
  status.nodes = summarize_nodes(view, status.shards, reports);
  for (NodeStatus& node : status.nodes) {
    node.damaged_replica_count = damaged_replica_counts[node.record.id];
    node.replaying_replica_count = replaying_replica_counts[node.record.id];
    if (node.is_live) copy_node_state(view, reports.at(node.record.id), node);
  }
  return status;
}

std::vector<ShardId> find_dependent_shards(const ClusterStatus& status,
                                           const std::vector<NodeId>& nodes) {
  const auto is_stopped = [&](NodeId node) { return contains(nodes, node); };
  RemainingNodes remaining_nodes;
  for (const NodeStatus& other : status.nodes) {
    if (other.is_live && !is_stopped(other.record.id)) remaining_nodes[other.record.id] = &other;
  }
  std::vector<ShardId> dependent_shards;
  for (const ShardReport& shard : status.shards) {
    const kv::ShardDescriptor& descriptor = shard.status.route.descriptor;
    size_t stopped_count = 0;
    size_t stopped_learner_count = 0;
    for (const auto& [peer, role] : descriptor.configuration.members) {
      stopped_count += is_stopped(peer.node);
      stopped_learner_count += is_stopped(peer.node) && role == raft::MemberRole::Learner;
    }
    if (!shard.is_available ||
        (stopped_count > 0 && !keeps_majority(shard, remaining_nodes, stopped_learner_count))) {
      dependent_shards.push_back(descriptor.id);
    }
  }
  return dependent_shards;
}

StatusCollector::StatusCollector(NodeContext& context, PeerClient& peer_client,
                                 ReactorStores& stores, MetadataCache& cache, Gossip& gossip)
    : context_(context),
      peer_client_(peer_client),
      stores_(stores),
      cache_(cache),
      gossip_(gossip),
      executor_(context.runtime.create_executor("status", 1, Runtime::JobPriority::Background)) {
  peer_client.set_handler(report_method,
                          [this](NodeId, std::monostate) { return create_report(); });
  peer_client.set_handler(delegation_method, [this](NodeId, std::vector<NodeId> nodes) {
    return serve_delegation(std::move(nodes));
  });
  peer_client.set_handler(redundancy_method,
                          [this](NodeId, NodeId node) { return assess_redundancy(*this, node); });
}

ResultTask<ReplicaReport> StatusCollector::create_report() {
  if (!cache_.is_member()) co_return absl::UnavailableError("the node is not a member yet");
  const bool is_starting = context_.phase == NodePhase::Starting;
  std::vector<kv::ShardStatus> replicas = co_await stores_.list_local_replicas();
  const bool is_verifying = std::ranges::any_of(replicas, &kv::ShardStatus::is_verifying);
  ByteBuffer output;
  ByteBuffer shard_ids;
  std::vector<NodeId> unreachable_peers;
  for (; !replicas.empty(); replicas.pop_back()) {
    if (replicas.size() % replicas_per_step == 0) co_await sleep_for(context_.reactor, 0s);
    const kv::ShardStatus& replica = replicas.back();
    shard_ids.append_value(replica.route.descriptor.id);
    for (const auto& [peer, role] : replica.route.descriptor.configuration.members) {
      if (peer_client_.endpoint.is_peer_down(peer.node) &&
          !contains(unreachable_peers, peer.node)) {
        unreachable_peers.push_back(peer.node);
      }
    }
    const NodeId leader = replica.route.leader;
    if (leader == NodeId{} || leader == context_.self.id || has_long_replay(replica) ||
        replica.is_damaged || replica.is_quarantined ||
        peer_client_.endpoint.is_peer_down(leader)) {
      append_encoded(output, replica);
    }
  }
  co_return ReplicaReport{cache_.get_metadata().get_version(),
                          std::string(output.view()),
                          context_.self,
                          context_.slowness,
                          context_.superseded_history_count,
                          is_starting,
                          context_.is_stopping,
                          std::string(shard_ids.view()),
                          std::move(unreachable_peers),
                          context_.was_data_directory_empty,
                          context_.superseded_log_tail_count,
                          is_verifying};
}

Task<ReplicaReports> StatusCollector::query_directly(std::vector<NodeId> nodes) {
  auto responses = co_await run_concurrently<absl::StatusOr<ReplicaReport>>(
      nodes, [this](NodeId node) { return peer_client_.call_peer(node, report_method, {}); });
  ReplicaReports reports;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (responses[index].ok()) reports.emplace(nodes[index], *std::move(responses[index]));
  }
  co_return reports;
}

ResultTask<ReplicaReports> StatusCollector::serve_delegation(std::vector<NodeId> nodes) {
  co_return co_await query_directly(std::move(nodes));
}

// A node's ID selects its delegate, so a later query reuses the connection.
Task<ReplicaReports> StatusCollector::query_through_delegates(std::vector<NodeId> nodes,
                                                              std::vector<NodeId> delegates) {
  absl::btree_map<NodeId, std::vector<NodeId>> shares;
  for (const NodeId node : nodes) {
    shares[delegates[mix_bits(static_cast<uint64_t>(node)) % delegates.size()]].push_back(node);
  }
  std::erase_if(delegates, [&](NodeId delegate) { return !shares.contains(delegate); });
  auto responses =
      co_await run_concurrently<absl::StatusOr<ReplicaReports>>(delegates, [&](NodeId delegate) {
        return peer_client_.call_peer(delegate, delegation_method, shares[delegate]);
      });
  ReplicaReports reports;
  for (absl::StatusOr<ReplicaReports>& response : responses) {
    if (response.ok()) reports.merge(*response);
  }
  co_return reports;
}

// A missing report can be the fault of its delegate or of a connection that opens slowly. So the
// remaining nodes are queried again, through other delegates, until that yields no further report.
Task<ReplicaReports> StatusCollector::query_large_cluster(std::vector<NodeId> nodes) {
  std::vector<NodeId> delegates = {context_.self.id};
  const auto stride = static_cast<size_t>(std::sqrt(nodes.size()));
  for (size_t index = 0; index < nodes.size(); index += stride) {
    if (nodes[index] != context_.self.id) delegates.push_back(nodes[index]);
  }
  ReplicaReports reports = co_await query_directly(delegates);
  const auto has_reported = [&](NodeId node) { return reports.contains(node); };
  std::erase_if(delegates, std::not_fn(has_reported));
  if (delegates.empty()) co_return co_await query_directly(std::move(nodes));
  std::erase_if(nodes, has_reported);
  for (int count = 1; count <= max_delegation_count && !nodes.empty(); ++count) {
    reports.merge(co_await query_through_delegates(nodes, delegates));
    if (std::erase_if(nodes, has_reported) == 0 && count >= min_delegation_count) break;
    std::ranges::rotate(delegates, delegates.begin() + 1);
  }
  co_return reports;
}

Task<ReplicaReports> StatusCollector::query_known_nodes() {
  // A removed node can still run and hold replicas.
  absl::btree_set<NodeId> node_set = cache_.get_metadata().list_all_voters();
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    if (node.state != NodeState::Removed) node_set.insert(node.id);
  }
  std::vector<NodeId> nodes(node_set.begin(), node_set.end());
  if (nodes.size() <= context_.options.max_direct_node_count)
    return query_directly(std::move(nodes));
  return query_large_cluster(std::move(nodes));
}

Task<ReplicaReports> StatusCollector::collect_reports() {
  const std::shared_ptr<const ClusterView> queried_view = cache_.get_view();
  ReplicaReports reports = co_await query_known_nodes();
  const auto newest = std::ranges::max_element(
      reports, {}, [](const auto& report) { return report.second.metadata_version; });
  if (newest != reports.end() &&
      newest->second.metadata_version > cache_.get_metadata().get_version()) {
    (co_await gossip_.pull_changes(newest->first)).IgnoreError();
  }
  if (cache_.get_view() != queried_view) reports = co_await query_known_nodes();
  co_return reports;
}

Task<> StatusCollector::inspect_status(StatusInspector inspect) {
  co_await inspect_reports(
      [&](const ClusterStatus& status, const ReplicaReports&) { inspect(status); });
}

// The process at an address can have any identity that was ever registered there, or one whose
// change of address is not registered yet.
ResultTask<std::vector<ShardId>> StatusCollector::list_dependent_shards(std::string address_or_id) {
  absl::btree_set<NodeId> nodes;
  absl::btree_set<ShardId> shards;
  co_await inspect_reports([&](const ClusterStatus& status, const ReplicaReports& reports) {
    for (const auto& [id, report] : reports) {
      if (report.node.has_address_or_id(address_or_id)) nodes.insert(id);
    }
    for (const NodeRecord& node : status.view.nodes) {
      if (node.has_address_or_id(address_or_id)) nodes.insert(node.id);
    }
    for (const NodeId node : nodes) {
      for (const ShardId shard : find_dependent_shards(status, node)) shards.insert(shard);
    }
  });
  if (nodes.empty()) {
    const absl::Status status = cache_.get_view()->resolve_node(address_or_id).status();
    co_return status.ok() ? absl::UnavailableError("the node has just joined") : status;
  }
  co_return std::vector<ShardId>(shards.begin(), shards.end());
}

// Asks a second time if a shard seems to be in an election, or if most nodes seem to be down, as
// they do after a pause of this process until it has reconnected.
Task<> StatusCollector::inspect_reports(
    Callback<const ClusterStatus&, const ReplicaReports&> inspect) {
  for (const bool is_final : {false, true}) {
    const ReplicaReports reports = co_await collect_reports();
    const std::shared_ptr<const ClusterView> view = cache_.get_view();
    ChangePage directory = co_await cache_.copy_changes();
    const auto is_electing = [&](const ShardReport& shard) {
      return !shard.is_available && has_majority(shard.status.route.descriptor, [&](NodeId node) {
        return reports.contains(node);
      });
    };
    CoreScheduler& scheduler = context_.reactor.get_scheduler();
    const bool is_inspected = co_await run_job(executor_, context_.reactor, [&] {
      scheduler.set_backlog(WorkClass::Maintenance, summary_backlog);
      const ClusterStatus status = summarize_reports(*view, std::exchange(directory, {}), reports);
      const bool is_confirmed = is_final || (2 * reports.size() > status.nodes.size() &&
                                             std::ranges::none_of(status.shards, is_electing));
      if (is_confirmed) inspect(status, reports);
      scheduler.set_backlog(WorkClass::Maintenance, 0);
      return is_confirmed;
    });
    if (is_inspected) co_return;
    co_await sleep_for(context_.reactor, confirmation_delay);
  }
}

}  // namespace hivegraph::cluster
