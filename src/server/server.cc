#include "server/server.h"

#include <csignal>
#include <deque>
#include <filesystem>

#include "base/logging.h"
#include "graph/graph_node.h"
#include "legacy/log_translator.h"
#include "runtime/descriptor_budget.h"
#include "runtime/pinned_directory.h"
#include "runtime/task.h"
#include "runtime/termination_signal.h"
#include "server/allocator.h"
#include "server/bad_sector_check.h"
#include "server/commands/commands.h"
#include "server/data_directory_setup.h"
#include "server/frontend/frontend.h"
#include "server/memory_budget.h"
#include "server/memory_controller.h"
#include "server/monitoring/http_routes.h"
#include "server/monitoring/monitor.h"
#include "server/upgrade_check.h"

namespace hivegraph::server {
namespace {

// The longest duration of each phase. A client is least likely to be sending a command when it has
// just been answered, and every request completes within 5 s. See journal/rolling-restarts.md.
constexpr std::pair<DrainPhase, Duration> drain_schedule[] = {
    {DrainPhase::AfterReply, 250ms}, {DrainPhase::Idle, 750ms}, {DrainPhase::All, 5s}};
constexpr Duration drain_poll_interval = 2ms;
// A restarted reactor replays its log before it takes part in Raft.
constexpr size_t max_replay_bytes_per_reactor = 64 * mebibyte;

graph::GraphOptions make_graph_options(const ServerOptions& options, const MemoryBudget& budget) {
  graph::GraphOptions graph = options.graph;
  graph.write_state_bytes = budget.write_state_bytes;
  return graph;
}

absl::Status run_temporary_runtime(const std::function<std::shared_ptr<void>(Runtime&)>& start) {
  ASSIGN_OR_RETURN(const auto runtime, create_system_runtime({.reactor_count = 1}));
  const std::shared_ptr<void> components = start(*runtime);
  return runtime->run();
}

// Assembles all layers for one run of a runtime.
class Server {
 public:
  // Keeps `options.users` current, for the next run.
  Server(SystemRuntime& runtime, ServerOptions& options)
      : runtime_(runtime),
        options_(options),
        budget_(divide_memory(options.memory_mib, options.reactor_count, options.uses_tls())),
        memory_controller_(runtime, options.memory_mib * mebibyte),
        authenticator_(runtime, options.users),
        graph_(options.reactor_count, make_graph_options(options, budget_)) {}

  absl::Status run() {
    // Running a stopped runtime joins its threads, which must precede the layers' destruction.
    if (const absl::Status status = start(); !status.ok()) runtime_.request_stop(status);
    return runtime_.run();
  }

 private:
  absl::Status start() {
    assign_reactor_arenas(runtime_, options_.memory_mib);
    runtime_.set_reload_handler([this] { spawn_task(reload_credentials()); });
    {
      const ImmediateTerminationScope termination_scope;
      ASSIGN_OR_RETURN(node_, cluster::open_node(runtime_, make_node_options()));
    }
    monitor_.emplace(runtime_, resolve_pinned_path(options_.node.data_directory),
                     options_.memory_mib * mebibyte);
    for (size_t index = 0; index < options_.reactor_count; ++index) add_frontend(index);
    monitor_->set_certificate_expiry_time(runtime_.get_certificate_expiry_time());
    readiness_probe_.emplace(services_.back());
    RETURN_IF_ERROR(start_listeners());
    start_page_release(runtime_, options_.memory_mib);
    runtime_.set_termination_handler([this] { spawn_task(shut_down()); });
    log_info("hivegraph {} started: node={} listen={} peer={} threads={} memory_mib={}",
             HIVEGRAPH_VERSION, format_as(node_->get_id()), options_.listen_address,
             options_.node.peer_address, options_.reactor_count, options_.memory_mib);
    return absl::OkStatus();
  }

  // Clients go first, because their requests need a majority when all nodes stop together.
  Task<> shut_down() {
    if (readiness_probe_->test_and_set_draining()) co_return;
    node_->announce_shutdown();
    log_info("shutting down in {} ms", options_.shutdown_delay / 1ms);
    Reactor& reactor = runtime_.get_reactor(0);
    co_await sleep_for(reactor, options_.shutdown_delay);
    listener_.reset();
    for (const auto& [phase, timeout] : drain_schedule) {
      for (Frontend& frontend : frontends_) {
        frontend.get_reactor().post([&frontend, phase] { frontend.drain_connections(phase); });
      }
      const MonotonicTime deadline = reactor.get_time() + timeout;
      while (reactor.get_time() < deadline &&
             std::ranges::any_of(frontends_, &Frontend::get_assigned_connection_count)) {
        co_await sleep_for(reactor, drain_poll_interval);
      }
    }
    node_->shut_down();
  }

  Task<> reload_credentials() {
    if (options_.uses_tls()) report_reload("certificates", co_await reload_certificates());
    if (authenticator_.is_enabled()) report_reload("users", co_await reload_users());
  }

  Task<absl::Status> reload_certificates() {
    CO_RETURN_IF_ERROR(co_await run_job(reload_executor_, runtime_.get_reactor(0),
                                        [this] { return runtime_.reload_tls_files(); }));
    monitor_->set_certificate_expiry_time(runtime_.get_certificate_expiry_time());
    co_return absl::OkStatus();
  }

  Task<absl::Status> reload_users() {
    const auto read_users = [this] { return read_configured_users(options_.users_path); };
    CO_ASSIGN_OR_RETURN(options_.users,
                        co_await run_job(reload_executor_, runtime_.get_reactor(0), read_users));
    authenticator_.replace_users(options_.users);
    for (Frontend& frontend : frontends_) {
      co_await switch_to(frontend.get_reactor());
      frontend.visit_sessions([this](Session& session) {
        if (session.role != Role::None) session.role = authenticator_.get_role(session.user_name);
      });
    }
    co_await switch_to(runtime_.get_reactor(0));
    co_return absl::OkStatus();
  }

  void report_reload(std::string_view subject, const absl::Status& status) {
    if (status.ok()) return log_info("reloaded the {}", subject);
    monitor_->record_reload_failure();
    log_warning("keeping the previous {}: {}", subject, std::string(status.message()));
  }

  cluster::NodeOptions make_node_options() {
    cluster::NodeOptions node = options_.node;
    node.boot_id = read_boot_id();
    node.initial_names = {"follow", "like", "member"};
    node.store.key_spaces[graph::key_space_prefix] = graph_.get_state_machine_factory();
    node.store.key_spaces[kv::user_key_prefix] = graph_.get_key_value_factory();
    node.key_space_policies[graph::key_space_prefix] = {graph::get_initial_split_keys,
                                                        graph::get_spread_group};
    node.store.on_store_created =
        std::bind_front(&MemoryController::add_store, &memory_controller_);
    // Only a process with more memory leaves a longer log.
    node.store.max_recovered_log_bytes = budget_.store_bytes + budget_.raft_log_bytes;
    node.store.run_temporary_runtime = run_temporary_runtime;
    node.store.apply_untranslated_run = [this](kv::UntranslatedRun& run) {
      return legacy::apply_untranslated_run(run, options_.graph, budget_.store_bytes / 8);
    };
    node.store.memory_bytes = budget_.store_bytes;
    node.store.max_memory_bytes = options_.memory_mib * mebibyte;
    node.store.max_open_base_count = get_descriptor_budget().max_open_base_count;
    node.store.raft_log_size_bytes = budget_.raft_log_bytes;
    // Exceeding it resets the connection, so it must hold the largest ordinary message.
    node.max_send_queue_size_bytes =
        std::max(budget_.transport_bytes, rpc::max_ordinary_message_size_bytes);
    // A restart holds the log since the last checkpoint in memory.
    node.store.checkpoint_log_size_bytes =
        std::min({node.store.checkpoint_log_size_bytes, budget_.store_bytes / 3,
                  options_.reactor_count * max_replay_bytes_per_reactor});
    return node;
  }

  void add_frontend(size_t reactor_index) {
    Reactor& reactor = runtime_.get_reactor(reactor_index);
    kv::Router& router = node_->get_router(reactor_index);
    rpc::Endpoint& endpoint = node_->get_endpoint(reactor_index);
    services_.push_back({reactor, *node_, graph_.create_service(reactor, router, endpoint),
                         kv::KeyValueService(reactor, endpoint, router), authenticator_,
                         &*monitor_});
    const size_t max_connection_count =
        std::min(budget_.max_connection_count, get_descriptor_budget().max_client_connection_count);
    const FrontendOptions options{
        .services = &services_.back(),
        .initial_role = authenticator_.is_enabled() ? Role::None : Role::Admin,
        .memory_bytes = budget_.client_bytes / options_.reactor_count,
        .max_connection_count = max_connection_count / options_.reactor_count,
        .slow_request_threshold = options_.slow_request_threshold};
    frontends_.emplace_back(reactor, endpoint, get_command_table(), client_state_, options);
    monitor_->add_reactor(services_.back(), frontends_.back());
  }

  absl::Status start_listeners() {
    const auto record_accept = [this] {
      return [this, accept = frontends_.front().record_accept()](std::unique_ptr<Stream> stream) {
        frontends_.front().assign_connection(
            std::move(stream), accept,
            *std::ranges::min_element(frontends_, {}, &Frontend::get_assigned_connection_count));
      };
    };
    const auto assign_connection = [record_accept](std::unique_ptr<Stream> stream) {
      record_accept()(std::move(stream));
    };
    Network& network = runtime_.get_reactor(0).get_network();
    ASSIGN_OR_RETURN(listener_, network.listen(options_.listen_address, assign_connection));
    listener_->exclude_peer_descriptors();
    listener_->set_handshake_handler(record_accept);
    if (options_.http_listen_address.empty()) return absl::OkStatus();
    Services& services = services_.back();
    http_server_.emplace(services.reactor, [this, &services](HttpRequest request) {
      return route_http_request(services, *readiness_probe_, std::move(request));
    });
    return http_server_->listen(options_.http_listen_address);
  }

  SystemRuntime& runtime_;
  ServerOptions& options_;
  Executor& reload_executor_ =
      runtime_.create_executor("reload", 1, Runtime::JobPriority::Foreground);
  const MemoryBudget budget_;
  MemoryController memory_controller_;
  Authenticator authenticator_;
  graph::GraphNode graph_;
  std::unique_ptr<cluster::Node> node_;
  std::optional<Monitor> monitor_;
  NodeClientState client_state_;
  std::deque<Services> services_;
  std::deque<Frontend> frontends_;
  std::optional<ReadinessProbe> readiness_probe_;
  std::unique_ptr<Listener> listener_;
  std::optional<HttpServer> http_server_;
};

}  // namespace

absl::Status run_server(ServerOptions options) {
  std::signal(SIGHUP, SIG_IGN);  // Until the runtime handles it.
  watch_termination_signals();
  RETURN_IF_ERROR(resolve_options(options));
  RETURN_IF_ERROR(set_up_data_directory(options.node.data_directory));
  configure_allocator(options.memory_mib);
  SystemRuntimeOptions runtime_options{.reactor_count = options.reactor_count};
  if (options.uses_tls()) runtime_options.tls = options.tls;
  RETURN_IF_ERROR(check_peers_before_upgrade(options.node, runtime_options));
  RETURN_IF_ERROR(check_bad_sector(options.node, runtime_options));
  RETURN_IF_ERROR(convert_old_stores(options));
  if (has_termination_signal()) return absl::OkStatus();
  while (true) {
    ASSIGN_OR_RETURN(const auto runtime, create_system_runtime(runtime_options));
    const absl::Status status = Server(*runtime, options).run();
    if (!absl::IsAborted(status)) return status;
    if (has_termination_signal()) {
      log_warning("ending the shutdown early: {}", std::string(status.message()));
      return absl::OkStatus();
    }
    log_warning("restarting the node: {}", std::string(status.message()));
  }
}

}  // namespace hivegraph::server
