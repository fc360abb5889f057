#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/local_node.h"
#include "cli/operator_commands.h"
#include "runtime/system_runtime.h"
#include "server/host.h"
#include "server/memory_budget.h"

namespace hivegraph::cli {
namespace {

constexpr Duration start_timeout = 120s;
constexpr Duration stop_timeout = 10s;
constexpr size_t min_port_spacing = 100;
constexpr size_t max_default_thread_count = 4;
constexpr size_t max_default_memory_mib = 8192;

enum class Port : uint8_t { Client, Peer, Http };

struct LocalClusterOptions {
  std::string directory;
  size_t node_count = 0;  // Zero selects a default, as for the threads and the memory.
  size_t base_port = 7400;
  size_t thread_count = 0;
  size_t memory_mib = 0;
  uint32_t replica_count = 0;
  size_t domain_count = 0;  // Zero makes each node a failure domain.
  std::string config_path;
  bool pins_cpus = false;
  size_t first_cpu_index = 0;

  size_t get_port(size_t node_index, Port port) const {
    return base_port + node_index +
           (static_cast<size_t>(port) * std::max(node_count, min_port_spacing));
  }
  std::string get_address(size_t node_index, Port port = Port::Client) const {
    return fmt::format("127.0.0.1:{}", get_port(node_index, port));
  }
  std::string get_failure_domain(size_t node_index) const {
    return domain_count == 0 ? fmt::format("node{}", node_index)
                             : fmt::format("domain{}", node_index % domain_count);
  }
  client::ClientOptions get_client_options(size_t node_index) const {
    return {.addresses = {get_address(node_index)}, .reply_timeout = 120s};
  }
};

bool is_running(const LocalNode& node) { return node.find_process().has_value(); }

// Returns false if `is_done` is still false after `timeout`.
bool wait_until(Duration timeout, const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(25ms);
  }
  return true;
}

// The options that a later `up` reuses. The number of nodes follows from their files.
void visit_saved_options(LocalClusterOptions& options, auto visit) {
  visit("base-port", options.base_port);
  visit("threads", options.thread_count);
  visit("memory-mib", options.memory_mib);
  visit("failure-domains", options.domain_count);
  visit("config", options.config_path);
  visit("pin-cpus", options.pins_cpus);
  visit("first-cpu", options.first_cpu_index);
}

std::string get_saved_options_path(const LocalClusterOptions& options) {
  return options.directory + "/options.json";
}

absl::Status save_options(LocalClusterOptions options) {
  nlohmann::ordered_json saved;
  visit_saved_options(options, [&](const char* name, const auto& value) { saved[name] = value; });
  return get_system_file_system().write_file(get_saved_options_path(options), saved.dump(2) + "\n");
}

// Sets each option that `command` lacks to its saved value.
absl::Status load_saved_options(const CLI::App& command, LocalClusterOptions& options) {
  const std::string path = get_saved_options_path(options);
  try {
    const auto saved = nlohmann::json::parse(std::ifstream(path));
    visit_saved_options(options, [&](const std::string& name, auto& value) {
      if (command.count("--" + name) == 0) value = saved.value(name, value);
    });
    const size_t base_port = saved.value("base-port", options.base_port);
    if (base_port == options.base_port ||
        std::ranges::none_of(list_local_nodes(options.directory), is_running)) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(fmt::format(
        "--base-port must be {} while nodes of {} run, got {}; run `cluster down` first", base_port,
        options.directory, options.base_port));
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(fmt::format("{}: {}", path, error.what()));
  }
}

absl::Status resolve_options(LocalClusterOptions& options) {
  const size_t existing_count = list_local_nodes(options.directory).size();
  if (options.node_count == 0) options.node_count = existing_count == 0 ? 3 : existing_count;
  if (options.replica_count == 0) options.replica_count = options.node_count >= 3 ? 3 : 1;
  if (options.node_count < std::max<size_t>(existing_count, options.replica_count)) {
    return absl::InvalidArgumentError(fmt::format(
        "--nodes must be at least --replicas {} and the {} nodes that {} already has, got {}",
        options.replica_count, existing_count, options.directory, options.node_count));
  }
  if (options.domain_count != 0 && options.domain_count < options.replica_count) {
    return absl::InvalidArgumentError(
        fmt::format("--failure-domains must be at least --replicas {}, got {}",
                    options.replica_count, options.domain_count));
  }
  if (options.get_port(options.node_count - 1, Port::Http) > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format(
        "--base-port {} leaves no room for the peer and HTTP ports", options.base_port));
  }
  if (options.thread_count == 0) {
    options.thread_count = std::clamp<size_t>(server::get_usable_cpu_count() / options.node_count,
                                              1, max_default_thread_count);
  }
  if (options.memory_mib == 0) {
    const size_t half_mib = server::get_usable_memory_bytes() / mebibyte / 2;
    options.memory_mib =
        std::clamp(half_mib / options.node_count, server::min_memory_mib, max_default_memory_mib);
  }
  const size_t cpu_count = server::list_allowed_cpus().size();
  const size_t required_count =
      options.first_cpu_index + (options.node_count * options.thread_count);
  if (!options.pins_cpus || required_count <= cpu_count) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--pin-cpus needs {} CPUs, but {} are available", required_count, cpu_count));
}

absl::Status start_node(const LocalClusterOptions& options, size_t index) {
  std::vector<std::string> arguments = {"--listen=" + options.get_address(index),
                                        "--peer-listen=" + options.get_address(index, Port::Peer),
                                        "--http-listen=" + options.get_address(index, Port::Http),
                                        "--failure-domain=" + options.get_failure_domain(index),
                                        fmt::format("--threads={}", options.thread_count),
                                        fmt::format("--memory-mib={}", options.memory_mib)};
  constexpr size_t max_join_count = 9;
  for (size_t peer = 0; peer < std::min(options.node_count, max_join_count); ++peer) {
    arguments.push_back("--join=" + options.get_address(peer, Port::Peer));
  }
  if (!options.config_path.empty()) arguments.push_back("--config=" + options.config_path);
  const std::vector<int> allowed_cpus = server::list_allowed_cpus();
  std::span<const int> cpus;
  if (options.pins_cpus) {
    const size_t offset = options.first_cpu_index + (index * options.thread_count);
    cpus = std::span(allowed_cpus).subspan(offset, options.thread_count);
  }
  return LocalNode(options.directory, index).start_process(arguments, cpus);
}

using InfoFields = std::map<std::string, std::string>;

// Returns no field while the node does not accept connections.
InfoFields fetch_info(const LocalClusterOptions& options, size_t node_index) {
  InfoFields fields;
  try {
    client::Client client(options.get_client_options(node_index));
    const std::string info = client.execute({"INFO"}, client::Retry::Never).get_string();
    for (const absl::string_view line : absl::StrSplit(info, "\r\n")) {
      fields.insert(std::pair<std::string, std::string>(absl::StrSplit(line, ':')));
    }
  } catch (const client::Error& error) {
    if (error.get_code() == client::ErrorCode::AccessDenied) throw;
  }
  return fields;
}

// Waits until each node's own process, not another on its port, gives an INFO that `is_ready`.
absl::Status wait_for_nodes(const LocalClusterOptions& options,
                            const std::function<bool(InfoFields&)>& is_ready) {
  for (size_t index = 0; index < options.node_count; ++index) {
    const LocalNode node(options.directory, index);
    std::optional<pid_t> pid;
    const bool is_finished = wait_until(start_timeout, [&] {
      if (!(pid = node.find_process())) return true;
      InfoFields info = fetch_info(options, index);
      return info["process_id"] == std::to_string(*pid) && is_ready(info);
    });
    if (is_finished && pid) continue;
    return absl::UnavailableError(fmt::format("node {} {}; {} ends with: {}", index,
                                              pid ? "is not ready" : "exited", node.get_log_path(),
                                              node.read_last_log_line()));
  }
  return absl::OkStatus();
}

// Waits until each node either serves or reports that it is decommissioned.
absl::StatusOr<size_t> count_serving_nodes(const LocalClusterOptions& options) {
  size_t serving_count = 0;
  RETURN_IF_ERROR(wait_for_nodes(options, [&](InfoFields& info) {
    if (info["serving"] != "1") return info["decommissioned"] == "1";
    ++serving_count;
    return true;
  }));
  return serving_count;
}

// Returns the number of serving nodes, which excludes the decommissioned ones.
absl::StatusOr<size_t> wait_until_serving(const LocalClusterOptions& options) {
  bool is_initialized = false;
  RETURN_IF_ERROR(wait_for_nodes(options, [&](InfoFields& info) {
    is_initialized |= info["cluster_id"] != "0";
    return true;
  }));
  if (!is_initialized) {
    initialize_cluster(options.get_client_options(0), options.replica_count, start_timeout);
  }
  client::Client client(options.get_client_options(0));
  absl::StatusOr<size_t> serving_count;
  const bool is_finished = wait_until(start_timeout, [&] {
    // The count falls when a node learns that it was decommissioned before it stopped.
    serving_count = count_serving_nodes(options);
    if (!serving_count.ok()) return true;
    const auto status = fetch_report(client, {"ADMIN.STATUS"});
    return status.at("unavailable_shard_count") == 0 && status.at("nodes").size() >= *serving_count;
  });
  if (!is_finished) return absl::UnavailableError("some shards are unavailable");
  return serving_count;
}

absl::Status stop_nodes(const std::vector<LocalNode>& nodes) {
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const LocalNode& node : nodes) {
      if (const auto pid = node.find_process()) kill(*pid, signal_number);
    }
    if (wait_until(stop_timeout, [&] { return std::ranges::none_of(nodes, is_running); })) {
      return absl::OkStatus();
    }
  }
  return absl::DeadlineExceededError("a node still runs after SIGKILL");
}

absl::Status start_missing_nodes(const LocalClusterOptions& options,
                                 std::vector<LocalNode>& started_nodes) {
  for (size_t index = 0; index < options.node_count; ++index) {
    const LocalNode node(options.directory, index);
    if (node.find_process()) continue;
    RETURN_IF_ERROR(start_node(options, index));
    started_nodes.push_back(node);
  }
  return absl::OkStatus();
}

absl::Status start_cluster(const CLI::App& command, LocalClusterOptions options) {
  RETURN_IF_ERROR(server::lock_directory(options.directory));
  RETURN_IF_ERROR(restore_pid_files(options.directory));
  if (!options.config_path.empty()) {
    options.config_path = std::filesystem::absolute(options.config_path);
  }
  const bool has_saved_options = std::filesystem::exists(get_saved_options_path(options));
  if (has_saved_options) RETURN_IF_ERROR(load_saved_options(command, options));
  const LocalClusterOptions requested_options = options;  // Its defaults follow the node count.
  RETURN_IF_ERROR(resolve_options(options));
  // Nodes outlive an interrupted command, but options that fail must not replace working ones.
  if (!has_saved_options) RETURN_IF_ERROR(save_options(requested_options));
  std::vector<LocalNode> started_nodes;
  absl::Cleanup stop_after_failure = [&] { stop_nodes(started_nodes).IgnoreError(); };
  RETURN_IF_ERROR(start_missing_nodes(options, started_nodes));
  ASSIGN_OR_RETURN(const size_t serving_count, wait_until_serving(options));
  RETURN_IF_ERROR(save_options(requested_options));
  std::move(stop_after_failure).Cancel();
  fmt::print("{} nodes are serving on 127.0.0.1, ports {} to {}.\nDashboard: http://{}/\n",
             serving_count, options.base_port, options.base_port + options.node_count - 1,
             options.get_address(0, Port::Http));
  return absl::OkStatus();
}

}  // namespace

void add_local_cluster_commands(CLI::App& app) {
  const auto options = std::make_shared<LocalClusterOptions>();
  CLI::App& group =
      *app.add_subcommand("cluster", "Run a cluster on this machine")->require_subcommand(1);
  CLI::App& up = add_command(
      group, "up", "Start the nodes, keeping their data and earlier options",
      [options, &group] { return start_cluster(*group.get_subcommand("up"), *options); });
  up.add_option("--dir", options->directory, "Directory of the nodes' data and logs")
      ->required()
      ->check(require_local_path());
  up.add_option("--nodes", options->node_count, "Number of nodes (default: as before, or 3)")
      ->check(CLI::Range(size_t{1}, max_local_node_count));
  up.add_option("--base-port", options->base_port,
                "First client port; peer ports start 100 above it and HTTP ports 200 above it")
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  up.add_option("--threads", options->thread_count,
                "Per node (default: a share of the CPUs, up to 4)")
      ->check(CLI::Range(1, 256));
  up.add_option("--memory-mib", options->memory_mib,
                "Per node (default: a share of half the machine's memory, up to 8192)")
      ->check(CLI::PositiveNumber);
  up.add_option("--replicas", options->replica_count, "Of a new cluster (default: 3 if possible)")
      ->check(CLI::IsMember({1, 3, 5}));
  up.add_option("--failure-domains", options->domain_count,
                "Number of domains, assigned to the nodes in rotation (default: one per node)")
      ->check(CLI::Range(size_t{1}, max_local_node_count));
  up.add_option("--config", options->config_path, "TOML file of tuning options for every node")
      ->check(CLI::ExistingFile);
  auto* pin = up.add_flag("--pin-cpus,!--no-pin-cpus", options->pins_cpus,
                          "Give each node --threads CPUs of its own");
  up.add_option("--first-cpu", options->first_cpu_index, "Number of available CPUs to skip")
      ->needs(pin);

  CLI::App& down = add_command(group, "down", "Stop the nodes and keep their data", [options] {
    absl::Status status = restore_pid_files(options->directory);
    status.Update(stop_nodes(list_local_nodes(options->directory)));
    return status;
  });
  down.add_option("--dir", options->directory, "Directory given to `cluster up`")
      ->required()
      ->check(CLI::ExistingDirectory);
}

}  // namespace hivegraph::cli
