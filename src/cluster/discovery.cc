#include "cluster/discovery.h"

#include "base/containers.h"
#include "base/logging.h"

namespace hivegraph::cluster {
namespace {

constexpr PeerMethod<DiscoveryRequest, DiscoveryResponse> discover_method{message_types::discover,
                                                                          3s};
constexpr std::string_view proposal_file_name = "proposal";
constexpr Duration contact_interval = 100ms;
constexpr size_t contacts_per_interval = 3;
constexpr size_t max_known_address_count = 65'536;

// Returns how long to leave an address alone after contacting it.
Duration get_contact_delay(const absl::Status& result) {
  if (result.ok()) return 1s;
  return absl::IsUnavailable(result) ? 0s : 5s;
}

}  // namespace

Discovery::Discovery(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                     ReactorStores& stores, MetadataCache& cache, Gossip& gossip)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      stores_(stores),
      cache_(cache),
      gossip_(gossip),
      known_addresses_(context.options.join_addresses.begin(),
                       context.options.join_addresses.end()) {
  peer_client.set_handler(discover_method, [this](NodeId source, DiscoveryRequest request) {
    return serve_discovery(source, std::move(request));
  });
  peer_client.set_handler(propose_method, [this](NodeId, ClusterProposal proposal) {
    return accept_proposal(std::move(proposal));
  });
}

absl::Status Discovery::load_proposal() {
  ASSIGN_OR_RETURN(proposal_, node_files_.load_record<ClusterProposal>(proposal_file_name));
  return absl::OkStatus();
}

bool Discovery::has_log_records() const {
  return stores_.node_store.get_log().get_durable_position() > 0;
}

std::string Discovery::describe_missing_metadata() const {
  return fmt::format(
      "node {} holds the data of a cluster, but {} is missing. Start a member of that cluster or "
      "restore the file; to start without the data, move the data directory away",
      context_.self.client_address, node_files_.directory.get_path(metadata_file_name));
}

std::string Discovery::describe_missing_cluster() const {
  if (has_log_records()) return describe_missing_metadata();
  return fmt::format("node {} has not joined a cluster; {}", context_.self.client_address,
                     node_files_.directory.describe_missing_cluster());
}

// A new cluster would answer as if that data had never existed.
bool Discovery::holds_earlier_data() const {
  return has_log_records() || node_files_.directory.has_retired_stores();
}

StatusTask Discovery::find_cluster() {
  if (holds_earlier_data()) {
    log_warning("{}", describe_missing_cluster());
  } else {
    log_info("waiting for `init` or for a member of a cluster at a join address");
  }
  co_await await_callback([this](auto on_found) {
    on_found_ = std::move(on_found);
    spawn_task(contact_join_addresses());
  });
  if (has_log_records() && !cache_.get_metadata().create_view().find_node(context_.self.id)) {
    co_return absl::FailedPreconditionError(
        fmt::format("cannot join cluster {}, which does not list this node: {}", chosen_cluster_id_,
                    describe_missing_metadata()));
  }
  co_return absl::OkStatus();
}

void Discovery::resume_cluster(const Metadata& metadata) {
  if (!on_found_ || chosen_cluster_id_ != 0) return;
  chosen_cluster_id_ = metadata.get_settings().cluster_id;
  cache_.apply_changes(metadata.list_all_changes());
  std::exchange(on_found_, nullptr)();
}

Task<> Discovery::contact_join_addresses() {
  const std::vector<std::string>& addresses = context_.options.join_addresses;
  for (size_t count = 0; on_found_ && !addresses.empty();) {
    const std::string& address = addresses[count++ % addresses.size()];
    if (busy_addresses_.insert(address).second) {
      spawn_task(contact_address(address), [this, &address](const auto& response) {
        const absl::Status& result = response.status();
        if (result.ok() && response->has_retired_stores) {
          retired_store_holders_.insert(response->node.client_address);
        }
        if (!result.ok() && !absl::IsUnavailable(result)) {
          log_warning("cannot join through {}: {}", address, result.ToString());
        }
        run_after(context_.reactor, get_contact_delay(result),
                  [this, &address] { busy_addresses_.erase(address); });
      });
    }
    if (count % contacts_per_interval == 0) co_await sleep_for(context_.reactor, contact_interval);
  }
}

ResultTask<DiscoveryResponse> Discovery::contact_address(std::string address, uint64_t token,
                                                         Invitees invitees) {
  const auto identity = co_await peer_client_.identify_peer(address);
  CO_RETURN_IF_ERROR(identity.status());
  const DiscoveryRequest request{
      .peer_address = cache_.is_member() ? "" : context_.self.peer_address, .token = token};
  auto response = co_await peer_client_.call_peer(identity->node, discover_method, request);
  CO_RETURN_IF_ERROR(response.status());
  if (response->cluster_id == 0 && is_expected_node(response->node, invitees)) {
    response->cluster_id = cache_.get_view()->cluster_id;
    CO_RETURN_IF_ERROR(co_await announce_cluster(identity->node, response->cluster_id));
  } else if (contains(context_.options.join_addresses, address) ||
             has_proposal_for(response->cluster_id)) {
    co_await join_cluster(identity->node, response->cluster_id);
  }
  co_return response;
}

bool Discovery::is_expected_node(const NodeRecord& node, Invitees invitees) const {
  return std::ranges::any_of(cache_.get_view()->nodes, [&](const NodeRecord& member) {
    return member.id == node.id ||
           (member.state != NodeState::Removed && node.replaces(member) &&
            (member.id == node.predecessor || (invitees == Invitees::EmptyReplacements &&
                                               member.join_fingerprint == node.join_fingerprint)));
  });
}

StatusTask Discovery::announce_cluster(NodeId node, rpc::ClusterId cluster_id) {
  const DiscoveryRequest request{.cluster_id = cluster_id};
  co_return (co_await peer_client_.call_peer(node, discover_method, request)).status();
}

ResultTask<DiscoveryResponse> Discovery::serve_discovery(NodeId source, DiscoveryRequest request) {
  co_await join_cluster(source, request.cluster_id);
  DiscoveryResponse response{
      .node = context_.self,
      .cluster_id = cache_.is_member() ? cache_.get_view()->cluster_id : chosen_cluster_id_,
      .has_retired_stores = node_files_.directory.has_retired_stores()};
  if (response.cluster_id != 0) co_return response;
  if (request.peer_address.empty() && !std::exchange(was_contacted_by_member_, true)) {
    log_warning(
        "a running cluster has had a member at this peer address. To replace that member, "
        "--join must list a running one");
  }
  if (!request.peer_address.empty() && known_addresses_.size() < max_known_address_count)
    known_addresses_.insert(request.peer_address);
  if (request.token != 0) {
    if (holds_earlier_data()) co_return absl::DataLossError(describe_missing_cluster());
    token_ = request.token;
    response.known_addresses.assign(known_addresses_.begin(), known_addresses_.end());
    response.accepted_proposal = proposal_;
  }
  co_return response;
}

ResultTask<bool> Discovery::accept_proposal(ClusterProposal proposal) {
  if (cache_.is_member() || chosen_cluster_id_ != 0 || proposal.token != token_) co_return false;
  proposal_ = std::move(proposal);
  CO_RETURN_IF_ERROR(co_await node_files_.save_record(proposal_file_name, proposal_));
  co_return true;
}

bool Discovery::has_proposal_for(rpc::ClusterId cluster_id) const {
  return proposal_.metadata.settings && proposal_.metadata.settings->cluster_id == cluster_id;
}

Task<> Discovery::join_cluster(NodeId member, rpc::ClusterId cluster_id) {
  if (!on_found_ || is_joining_ || cluster_id == 0) co_return;
  if (chosen_cluster_id_ != 0 && chosen_cluster_id_ != cluster_id) co_return;
  chosen_cluster_id_ = cluster_id;
  if (has_proposal_for(cluster_id)) {
    Metadata initial_metadata;
    const absl::Status status = initial_metadata.apply_update(proposal_.metadata, 0);
    HIVEGRAPH_CHECK(status.ok(), "invalid initial metadata: {}", status.ToString());
    cache_.apply_changes(initial_metadata.list_all_changes());
  } else {
    is_joining_ = true;
    const absl::Status status = co_await gossip_.pull_changes(member);
    is_joining_ = false;
    if (!status.ok()) co_return;
  }
  known_addresses_.clear();
  std::exchange(on_found_, nullptr)();
}

std::vector<kv::ShardDescriptor> Discovery::list_initial_shards() const {
  std::vector<kv::ShardDescriptor> descriptors;
  if (!has_proposal_for(cache_.get_view()->cluster_id)) return descriptors;
  for (const kv::Route& route : proposal_.metadata.routes) descriptors.push_back(route.descriptor);
  return descriptors;
}

StatusTask Discovery::discard_proposal() {
  if (std::exchange(proposal_, {}).number == 0) co_return absl::OkStatus();
  co_return co_await run_job(node_files_.executor, context_.reactor, [this] {
    return node_files_.file_system.remove_path(node_files_.directory.get_path(proposal_file_name));
  });
}

}  // namespace hivegraph::cluster
