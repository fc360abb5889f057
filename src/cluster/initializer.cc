#include "cluster/initializer.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "base/logging.h"
#include "cluster/initial_layout.h"

namespace hivegraph::cluster {
namespace {

// Exceeds the interval at which a started node contacts its join addresses.
constexpr Duration survey_interval = 300ms;
// How long the node at a known address may take to start listening.
constexpr Duration node_start_timeout = 1500ms;
// A proposal grows with the cluster. Sent to all nodes at once, it delays heartbeats until they
// expire.
constexpr size_t proposal_batch_size = 16;

struct Survey {
  absl::btree_map<NodeId, NodeRecord> nodes;
  ClusterProposal newest_proposal;
  bool has_unreachable_address = false;
};

uint64_t generate_nonzero_random(Reactor& reactor) { return reactor.generate_random() >> 11 | 1; }

// Contacts every address that the local node knows, then those that their nodes know, and so on.
ResultTask<Survey> survey_nodes(NodeContext& context, Discovery& discovery, uint64_t token) {
  Survey survey;
  std::vector<std::string> pending_addresses = {context.self.peer_address};
  absl::btree_set<std::string> seen_addresses = {context.self.peer_address};
  while (!pending_addresses.empty()) {
    auto responses = co_await run_concurrently<absl::StatusOr<DiscoveryResponse>>(
        std::exchange(pending_addresses, {}),
        [&](const std::string& address) { return discovery.contact_address(address, token); });
    for (absl::StatusOr<DiscoveryResponse>& response : responses) {
      if (absl::IsDataLoss(response.status())) {
        co_return absl::FailedPreconditionError(response.status().message());
      }
      survey.has_unreachable_address |= !response.ok();
      if (!response.ok()) continue;
      if (response->cluster_id != 0) {
        co_return absl::AlreadyExistsError(already_initialized_message);
      }
      survey.nodes[response->node.id] = response->node;
      if (response->accepted_proposal.number > survey.newest_proposal.number) {
        survey.newest_proposal = std::move(response->accepted_proposal);
      }
      for (const std::string& address : response->known_addresses) {
        if (seen_addresses.insert(address).second) pending_addresses.push_back(address);
      }
    }
  }
  co_return survey;
}

// Repeats the survey until it finds no further node, to include those that have just started.
ResultTask<Survey> survey_until_stable(NodeContext& context, Discovery& discovery, uint64_t token) {
  const MonotonicTime start_deadline = context.reactor.get_time() + node_start_timeout;
  std::optional<size_t> previous_node_count;
  while (true) {
    CO_ASSIGN_OR_RETURN(Survey survey, co_await survey_nodes(context, discovery, token));
    if (previous_node_count == survey.nodes.size() &&
        (!survey.has_unreachable_address || context.reactor.get_time() >= start_deadline)) {
      co_return survey;
    }
    previous_node_count = survey.nodes.size();
    // The jitter keeps concurrent runs from invalidating each other's tokens repeatedly.
    const Duration jitter(context.reactor.generate_random() % (survey_interval.count() / 2));
    co_await sleep_for(context.reactor, survey_interval + jitter);
  }
}

absl::Status validate_domains(const std::vector<NodeRecord>& nodes, uint32_t replication_factor) {
  absl::btree_set<std::string> domains;
  for (const NodeRecord& node : nodes) domains.insert(node.failure_domain);
  if (domains.size() >= replication_factor) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("waiting for {} failure domains; found {} on {} nodes: {}", replication_factor,
                  domains.size(), nodes.size(), fmt::join(domains, ", ")));
}

absl::Status validate_addresses(const std::vector<NodeRecord>& nodes) {
  absl::btree_set<std::string> addresses;
  for (const NodeRecord& node : nodes) {
    if (addresses.insert(node.peer_address).second) continue;
    return absl::UnavailableError(fmt::format(
        "several nodes advertise the peer address {}; check --advertise-host", node.peer_address));
  }
  return absl::OkStatus();
}

StatusTask send_proposal(PeerClient& peer_client, const ClusterProposal& proposal,
                         std::vector<NodeRecord> nodes) {
  const auto votes =
      co_await run_concurrently<absl::StatusOr<bool>>(nodes, [&](const NodeRecord& node) {
        return peer_client.call_peer(node.id, propose_method, proposal);
      });
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (votes[index].value_or(false)) continue;
    co_return absl::UnavailableError(
        fmt::format("node {} did not accept the new cluster: {}", nodes[index].client_address,
                    votes[index].ok() ? "another initialization is running"
                                      : votes[index].status().ToString()));
  }
  co_return absl::OkStatus();
}

}  // namespace

StatusTask create_cluster(NodeContext& context, PeerClient& peer_client, Discovery& discovery,
                          uint32_t replication_factor) {
  const uint64_t token = generate_nonzero_random(context.reactor);
  CO_ASSIGN_OR_RETURN(Survey survey, co_await survey_until_stable(context, discovery, token));
  std::vector<NodeRecord> nodes;
  for (const auto& [id, node] : survey.nodes) nodes.push_back(node);
  CO_RETURN_IF_ERROR(validate_addresses(nodes));
  CO_RETURN_IF_ERROR(validate_domains(nodes, replication_factor));

  ClusterProposal proposal = std::move(survey.newest_proposal);
  if (proposal.number == 0) {
    proposal.metadata = {
        .settings = ClusterSettings{generate_nonzero_random(context.reactor), replication_factor,
                                    context.options.initial_names},
        .nodes = nodes,
        .routes = create_initial_layout(nodes, replication_factor, context.options)};
  } else if (proposal.metadata.settings->replication_factor != replication_factor) {
    co_return absl::FailedPreconditionError(
        fmt::format("an interrupted initialization with {} replicas must be completed, got {}",
                    proposal.metadata.settings->replication_factor, replication_factor));
  }
  proposal.token = token;
  ++proposal.number;

  for (size_t index = 0; index < nodes.size(); index += proposal_batch_size) {
    const auto end = nodes.begin() + std::min(index + proposal_batch_size, nodes.size());
    CO_RETURN_IF_ERROR(co_await send_proposal(peer_client, proposal, {nodes.begin() + index, end}));
  }

  const rpc::ClusterId cluster_id = proposal.metadata.settings->cluster_id;
  log_info("created cluster {} of {} nodes", cluster_id, nodes.size());
  // A node that misses this message learns the outcome from a peer.
  co_await run_concurrently<absl::Status>(nodes, [&](const NodeRecord& node) {
    return discovery.announce_cluster(node.id, cluster_id);
  });
  co_return absl::OkStatus();
}

}  // namespace hivegraph::cluster
