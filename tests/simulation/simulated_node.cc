#include "simulation/simulated_node.h"

#include "base/logging.h"
#include "server/commands/commands.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::simulation {
namespace {

std::string format_peer_address(const std::string& host) { return host + ":7500"; }

absl::Status run_temporary_runtime(const std::function<std::shared_ptr<void>(Runtime&)>& start) {
  count_event<"offline replay steps">();
  Simulation simulation(/*seed=*/1);
  SimulatedRuntime runtime(simulation.add_machine("temporary"));
  const std::shared_ptr<void> components = start(runtime);
  const bool has_stopped =
      simulation.run_until([&] { return runtime.get_stop_reason().has_value(); });
  HIVEGRAPH_CHECK(has_stopped, "a step of the offline replay did not finish");
  absl::Status status = runtime.get_stop_reason().value_or(absl::OkStatus());
  runtime.crash();
  return status;
}

}  // namespace

SimulatedNode::SimulatedNode(Machine& machine, const Scenario& scenario)
    : machine_(machine), scenario_(scenario) {
  if (machine.scheduler.draw_boolean(0.5)) machine.disk.enable_directory_syncs();
  start_process();
}

std::string SimulatedNode::get_peer_address() const { return format_peer_address(get_host()); }

cluster::NodeOptions SimulatedNode::make_options() {
  cluster::NodeOptions options = scenario_.node_options;
  options.data_directory = data_directory;
  options.boot_id = fmt::format("{}", boot_count_);
  options.peer_listen_address = options.peer_address = get_peer_address();
  options.client_address = get_client_address();
  options.failure_domain = get_host();
  for (size_t index = 0; index < scenario_.node_count; ++index) {
    options.join_addresses.push_back(format_peer_address(get_host_name(index)));
  }
  options.store.key_spaces[graph::key_space_prefix] = graph_node_->get_state_machine_factory();
  options.store.key_spaces[kv::user_key_prefix] = graph_node_->get_key_value_factory();
  if (machine_.scheduler.draw_boolean(0.3)) options.store.max_recovered_log_bytes = 2 * kibibyte;
  options.store.run_temporary_runtime = run_temporary_runtime;
  options.key_space_policies[graph::key_space_prefix] = {graph::get_initial_split_keys,
                                                         graph::get_spread_group};
  options.initial_names = {"follow", "like"};
  return options;
}

void SimulatedNode::start_process() {
  if (runtime_ || is_retired_) return;
  const size_t reactor_count = 1 + machine_.scheduler.draw_below(scenario_.max_reactor_count);
  runtime_ = std::make_unique<SimulatedRuntime>(machine_, reactor_count);
  runtime_->set_stop_handler([this](const absl::Status& reason) { on_stopped(reason); });
  graph_node_ = std::make_unique<graph::GraphNode>(reactor_count, scenario_.graph_options);
  auto node = cluster::open_node(*runtime_, make_options());
  if (!node.ok()) {
    HIVEGRAPH_CHECK(absl::IsResourceExhausted(node.status()) || absl::IsAborted(node.status()),
                    "{} cannot start: {}", get_host(), node.status().ToString());
    on_stopped(node.status());
    return;
  }
  node_ = *std::move(node);
  id_ = node_->get_id();
  log_info("{} started as node {} with {} reactors", get_host(), id_, reactor_count);
  for (size_t index = 0; index < reactor_count; ++index) {
    Reactor& reactor = runtime_->get_reactor(index);
    kv::Router& router = node_->get_router(index);
    rpc::Endpoint& endpoint = node_->get_endpoint(index);
    services_.push_back({reactor, router, node_->get_administration(index),
                         graph_node_->create_service(reactor, router, endpoint),
                         kv::KeyValueService(reactor, endpoint, router)});
  }
  start_frontends();
}

void SimulatedNode::start_frontends() {
  server::Authenticator& authenticator = authenticator_.emplace(*runtime_, server::UserMap());
  server::NodeClientState& client_state = client_state_.emplace();
  const size_t memory_bytes =
      scenario_.frontend_memory_bytes != 0
          ? scenario_.frontend_memory_bytes
          : draw_choice<size_t>(machine_.scheduler, {32, 256, 4096}) * kibibyte;
  for (Services& services : services_) {
    server_services_.push_back(
        {services.reactor, *node_, services.graph, services.key_value, authenticator, nullptr});
    frontends_.emplace_back(
        services.reactor, node_->get_endpoint(services.reactor.get_index()),
        server::get_command_table(), client_state,
        server::FrontendOptions{&server_services_.back(), server::Role::Admin, memory_bytes});
  }
  listener_ = *runtime_->get_reactor(0).get_network().listen(
      get_client_address(), [this](std::unique_ptr<Stream> stream) {
        server::Frontend& target = frontends_[machine_.scheduler.draw_below(frontends_.size())];
        frontends_.front().assign_connection(std::move(stream), target);
      });
}

void SimulatedNode::crash_process(const CrashOptions& options) {
  machine_.scheduler.cancel_event(restart_event_);
  if (!runtime_) return;
  runtime_->crash(options);
  if (!options.resets_connections) ++boot_count_;
  add_event_counts();
  listener_.reset();
  frontends_.clear();
  server_services_.clear();
  services_.clear();
  node_.reset();
  graph_node_.reset();
  runtime_.reset();
}

void SimulatedNode::shut_down_process() {
  if (node_) node_->shut_down();
}

void SimulatedNode::set_paused(bool is_paused) {
  if (!runtime_) return;
  if (is_paused) {
    runtime_->pause();
  } else {
    runtime_->resume();
  }
}

void SimulatedNode::retire_machine() {
  is_retired_ = true;
  crash_process();
}

void SimulatedNode::add_event_counts() {
  for (const server::Frontend& frontend : frontends_) {
    const server::FrontendStatistics statistics = frontend.get_statistics();
    count_event<"client memory waits">(statistics.memory_wait_count);
    count_event<"credit retries">(statistics.credit_retry_count);
    count_event<"dropped client connections">(statistics.dropped_connection_count);
  }
  for (const Services& services : services_) {
    const kv::StoreStatistics store =
        node_->get_store(services.reactor.get_index()).get_statistics();
    count_event<"elections">(store.election_count);
    count_event<"applied splits">(store.split_count);
    count_event<"applied merges">(store.merge_count);
    count_event<"received_log_bytes">(store.received_log_bytes);
    count_event<"snapshots">(store.installed_snapshot_count);
    count_event<"damaged replicas">(store.detected_damage_count);
    count_event<"checkpoints">(store.checkpoint_count);
    count_event<"page loads">(store.engine_metrics.loaded_page_count);
    count_event<"page evictions">(store.cache_eviction_count);
    count_event<"closed slices">(store.engine_metrics.closed_slice_count);
    count_event<"folded pages">(store.engine_metrics.folded_page_count);
    count_event<"rewrites">(store.engine_metrics.rewrite_count);
    count_event<"resaves">(store.engine_metrics.resave_count);
    const graph::GraphStatistics graph = services.graph.get_statistics();
    count_event<"coalesced reads">(graph.coalesced_read_count);
    count_event<"relayed fetches">(graph.relayed_fetch_count);
    count_event<"relay timeouts">(graph.relay_timeout_count);
    count_event<"intent waits">(graph.intent_wait_count);
    count_event<"aborted intents">(graph.aborted_intent_count);
  }
}

void SimulatedNode::on_stopped(const absl::Status& reason) {
  log_info("{} stopped: {}", get_host(), reason.ToString());
  crash_process();
  Scheduler& scheduler = machine_.scheduler;
  restart_event_ =
      scheduler.schedule_after(scheduler.draw_delay({1ms, 1s}), [this] { start_process(); });
}

}  // namespace hivegraph::simulation
