#include "simulation/simulated_cluster.h"

#include "simulation/coverage.h"

namespace hivegraph::simulation {

SimulatedCluster::SimulatedCluster(uint64_t seed)
    : Simulation(seed), scenario_(draw_scenario(*this)) {
  while (nodes_.size() < scenario_.node_count) add_node();
}

SimulatedNode& SimulatedCluster::add_node() {
  return nodes_.emplace_back(add_machine(SimulatedNode::get_host_name(nodes_.size())), scenario_);
}

std::vector<SimulatedNode*> SimulatedCluster::list_nodes() {
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : nodes_) {
    if (!node.is_retired()) nodes.push_back(&node);
  }
  return nodes;
}

SimulatedNode& SimulatedCluster::draw_node() {
  const std::vector<SimulatedNode*> nodes = list_nodes();
  return *draw_element(*this, nodes);
}

SimulatedNode* SimulatedCluster::find_node(NodeId id) {
  const auto node = std::ranges::find(nodes_, id, &SimulatedNode::get_id);
  return node == nodes_.end() ? nullptr : &*node;
}

Task<> SimulatedCluster::sleep_for(DelayRange duration) {
  co_await await_callback(
      [&](auto resume) { schedule_after(draw_delay(duration), std::move(resume)); });
}

void SimulatedCluster::run_task(Task<> task) {
  bool is_done = false;
  spawn_task(std::move(task), [&] { is_done = true; });
  HIVEGRAPH_CHECK(run_until([&] { return is_done; }, 10min), "a request was never answered");
}

void SimulatedCluster::set_majority_lost(bool is_lost) {
  majority_loss_time_ = is_lost ? std::optional(get_elapsed_time()) : std::nullopt;
}

void SimulatedCluster::set_repair_due(bool is_due) {
  repair_end_time_ = is_due ? Duration::max() : std::min(repair_end_time_, get_elapsed_time());
}

Task<absl::StatusOr<cluster::ClusterStatus>> SimulatedCluster::fetch_status() {
  auto outcome = co_await send_request<cluster::ClusterStatus>(
      [](Services& services, MonotonicTime, auto on_done) {
        services.administration.get_status(std::move(on_done));
      });
  co_return std::move(outcome.result);
}

void SimulatedCluster::check_full_error(std::string_view message, bool can_add_data) {
  HIVEGRAPH_CHECK(can_add_data, "a request that adds no data failed with {}", message);
  const auto is_cause = [&](SimulatedNode& node) {
    return message.find(node.get_client_address()) != std::string_view::npos &&
           node.get_machine().disk.has_lacked_space();
  };
  HIVEGRAPH_CHECK(std::ranges::any_of(nodes_, is_cause), "a disk that never lacked space caused {}",
                  message);
}

Services* SimulatedCluster::draw_serving_reactor() {
  std::vector<SimulatedNode*> nodes = list_nodes();
  std::erase_if(nodes, [this](const SimulatedNode* node) {
    return !node->is_serving() || (entry_node_ != nullptr && node != entry_node_);
  });
  return nodes.empty() ? nullptr : &draw_element(*this, nodes)->draw_services();
}

void SimulatedCluster::resume_client(uint64_t request_number, Callback<> resume) {
  released_clients_[{get_elapsed_time(), request_number}] = std::move(resume);
  schedule_after(10us, [this] { released_clients_.extract(released_clients_.begin()).mapped()(); });
}

void SimulatedCluster::record_data_outcome(const absl::Status& status, Duration start_time,
                                           AllowedErrors allowed_errors) {
  if (status.ok()) {
    ++success_count_;
    HIVEGRAPH_CHECK(!majority_loss_time_ || start_time <= *majority_loss_time_,
                    "a request succeeded while no shard had a majority");
    return;
  }
  ++failure_count_;
  last_error_ = status;
  if (absl::IsFailedPrecondition(status) && allowed_errors.refusal_until_repair &&
      can_refuse_edge_write(start_time)) {
    return count_event<"refused writes">();
  }
  HIVEGRAPH_CHECK(absl::IsUnavailable(status) || absl::IsUnknown(status) ||
                      absl::IsResourceExhausted(status) || absl::IsOutOfRange(status),
                  "a valid request failed with {}", status.ToString());
}

}  // namespace hivegraph::simulation
