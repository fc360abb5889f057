#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cluster/node.h"
#include "graph/graph_node.h"
#include "kv/key_value_service.h"
#include "server/frontend/frontend.h"
#include "server/services.h"
#include "simulated_runtime/simulation.h"
#include "simulation/coverage.h"
#include "simulation/scenario.h"

namespace hivegraph::simulation {

// What a request can use on the reactor that received it.
struct Services {
  Reactor& reactor;
  kv::Router& router;
  cluster::Administration& administration;
  graph::GraphService& graph;
  kv::KeyValueService key_value;
};

// A machine that runs every production layer up to the RESP front end. A supervisor restarts a
// process that stops by itself.
class SimulatedNode {
 public:
  static constexpr const char* data_directory = "/data";
  static std::string get_host_name(size_t index) { return fmt::format("node{}", index); }

  // Counts the events of each process when it stops.
  SimulatedNode(Machine& machine, const Scenario& scenario);
  ~SimulatedNode() { crash_process(); }

  Machine& get_machine() { return machine_; }
  const std::string& get_host() const { return machine_.host; }
  std::string get_peer_address() const;
  std::string get_client_address() const { return get_host() + ":7400"; }
  NodeId get_id() const { return id_; }  // Of the last process.
  bool is_serving() const { return node_ && node_->is_serving(); }
  bool is_running() const { return node_ != nullptr; }
  bool is_slow() const { return node_ && node_->get_slowness() != cluster::Slowness::None; }
  bool is_retired() const { return is_retired_; }

  // These two require a running process.
  SimulatedRuntime& get_runtime() { return *runtime_; }
  Services& draw_services() { return draw_element(machine_.scheduler, services_); }

  // Each of these has no effect if the process is already in the resulting state.
  void start_process();
  void crash_process(const CrashOptions& options = {});
  void shut_down_process();
  void set_paused(bool is_paused);
  // Stops the process for good.
  void retire_machine();

 private:
  cluster::NodeOptions make_options();
  void start_frontends();
  void add_event_counts();
  void on_stopped(const absl::Status& reason);

  Machine& machine_;
  const Scenario& scenario_;
  NodeId id_{};
  uint64_t boot_count_ = 0;
  bool is_retired_ = false;
  EventId restart_event_;
  std::unique_ptr<SimulatedRuntime> runtime_;
  std::unique_ptr<graph::GraphNode> graph_node_;
  std::unique_ptr<cluster::Node> node_;
  std::vector<Services> services_;
  std::optional<server::Authenticator> authenticator_;
  std::optional<server::NodeClientState> client_state_;
  std::deque<server::Services> server_services_;
  std::deque<server::Frontend> frontends_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace hivegraph::simulation
