#include <fmt/format.h>

#include "base/logging.h"
#include "base/secret_file.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/operator_commands.h"
#include "server/server.h"

namespace hivegraph::cli {
namespace {

using server::ServerOptions;

void add_node_options(CLI::App& command, ServerOptions& options) {
  cluster::NodeOptions& node = options.node;
  const auto add_address = [&](const char* name, std::string& address, const char* description) {
    command.add_option(name, address, description)->type_name("HOST:PORT")->capture_default_str();
  };
  command.add_option("--data-dir", node.data_directory, "Directory of the node's data (required)")
      ->check(require_local_path());
  command
      .add_option("--accept-mount-point", node.accepted_mount_point,
                  "Let an empty store on this mount replace a member that had another one")
      ->type_name("PATH");
  command.add_flag(
      "--require-store", options.requires_store,
      "Exit if --data-dir has no subdirectory `store`, as when its disk is not mounted");
  add_address("--listen", options.listen_address, "Client port");
  add_address("--peer-listen", node.peer_listen_address, "Port for the other nodes");
  add_address("--http-listen", options.http_listen_address, "Port for metrics and the dashboard");
  command.add_option("--join", node.join_addresses, "Peer ports of some nodes, or of all")
      ->delimiter(',')
      ->type_name("HOST:PORT[,...]");
  command.add_option("--advertise-host", options.advertised_host,
                     "Host at which others reach this node (default: that of each port)");
  command.add_option("--failure-domain", node.failure_domain,
                     "Replicas of a shard never share one (default: the host name)");
  command
      .add_option("--threads", options.reactor_count, "Reactors (default: one per CPU, up to 16)")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--memory-mib", options.memory_mib,
                  "Limit of resident memory (default: a quarter of the machine's)")
      ->check(CLI::Range(128, 1 << 24));
  const auto store_delay = [&options](int64_t count) { options.shutdown_delay = count * 1ms; };
  command
      .add_option_function<int64_t>("--shutdown-delay-ms", store_delay,
                                    "After SIGTERM, fail /readyz but keep serving for this long")
      ->check(CLI::Range(0, 3'600'000))
      ->default_str("0");
  const auto enable_debug_log = [] { set_log_level(LogLevel::Debug); };
  command.add_flag_callback("--verbose", enable_debug_log, "Also log debugging messages");
}

void add_security_options(CLI::App& command, ServerOptions& options) {
  const auto add_file = [&](const char* name, std::string& path, const char* description) {
    command.add_option(name, path, description)->type_name("FILE")->group("Security");
  };
  add_file("--users-file", options.users_path, "Users and roles, written by `user add`");
  add_file("--peer-secret-file", options.peer_secret_path, "Secret that all nodes share");
  add_file("--tls-cert", options.tls.certificate_path, "Certificate chain for all ports (PEM)");
  add_file("--tls-key", options.tls.key_path, "Private key of --tls-cert");
  add_file("--tls-ca", options.tls.ca_path, "Authority that signed the nodes' certificates");
}

void add_tuning_options(CLI::App& command, ServerOptions& options) {
  const auto add_quantity = [&](const char* name, auto& value, auto unit, const char* description) {
    const auto store_value = [&value, unit](int64_t count) { value = count * unit; };
    command.add_option_function<int64_t>(name, store_value, description)
        ->check(CLI::Range(1, INT32_MAX).description(""))
        ->default_str(fmt::to_string(value / unit))
        ->group("Tuning");
  };
  kv::StoreOptions& store = options.node.store;
  graph::GraphOptions& graph = options.graph;
  add_quantity("--dead-node-timeout-ms", options.node.dead_node_timeout, 1ms,
               "Rebuild the replicas of a node that is unreachable for this long");
  add_quantity("--split-size-mib", store.split_size_bytes, mebibyte,
               "Split a larger shard (the default rises with the shard count)");
  add_quantity("--split-requests-per-second", store.split_requests_per_second, 1,
               "Split a busier shard");
  add_quantity("--split-link-count", graph.split_link_count, 1,
               "Split a longer sub-partition (the default rises with the shard count)");
  add_quantity("--merge-link-count", graph.merge_link_count, 1,
               "Merge sub-partitions that are together shorter (a quarter of --split-link-count)");
  add_quantity("--merge-delay-ms", options.node.merge_delay, 1ms,
               "Merge a shard only after its range has been unchanged for this long");
  add_quantity("--hot-reads-per-second", graph.hot_reads_per_second, 1,
               "Coalesce the reads of a list at this rate on one reactor");
  add_quantity("--relay-fetches-per-second", graph.fetches_per_second_per_relay, 1,
               "Add a relay for each multiple of this rate of fetches of one list");
  add_quantity("--max-direct-nodes", options.node.max_direct_node_count, 1,
               "Route requests in two hops in a cluster of more nodes");
  add_quantity("--bulk-queue-delay-ms", graph.bulk_queue_delay, 1ms,
               "Queueing delay that bulk writes may cause beside interactive requests");
  add_quantity("--snapshot-mib-per-second", store.snapshot_bytes_per_second, mebibyte,
               "Rate limit of replica transfers");
  add_quantity("--log-retention-ms", store.log_retention, 1ms,
               "Keep the entries that an absent replica lacks on disk for this long");
  add_quantity("--checkpoint-interval-ms", store.checkpoint_interval, 1ms,
               "Save changes and release the log after this time");
  add_quantity("--checkpoint-log-mib", store.checkpoint_log_size_bytes, mebibyte,
               "Save changes and release the log after this much log");
  add_quantity("--scrub-interval-ms", store.scrub_interval, 1ms,
               "Check all stored data for damage once in this time");
  add_quantity("--slow-request-ms", options.slow_request_threshold, 1ms,
               "Threshold of SLOWLOG and of the slow-request log");
  command
      .add_option("--balancing", options.node.is_balancing_enabled,
                  "Whether replicas move and shards merge automatically")
      ->default_str("true")
      ->group("Tuning");
}

// Earlier releases had these options. --help omits them.
void add_removed_options(CLI::App& command) {
  const auto reject_engine = [](const std::string& /*name*/) {
    throw CLI::ValidationError(
        "--engine",
        "there is now one storage engine, to which `server` converts an earlier store "
        "at startup. Remove the option, or the key `engine` from the --config file");
  };
  command.add_option_function<std::string>("--engine", reject_engine)->expected(0, 1)->group("");
}

void add_server_command(CLI::App& app) {
  const auto options = std::make_shared<ServerOptions>();
  const auto config_path = std::make_shared<std::string>();
  CLI::App& command = add_command(app, "server", "Run one node in the foreground", [=, &app] {
    CLI::App& parsed = *app.get_subcommand("server");
    if (!config_path->empty()) RETURN_IF_ERROR(apply_config_file(*config_path, parsed));
    if (parsed.count("--split-size-mib") > 0) options->node.store.max_split_multiple = 1;
    if (parsed.count("--split-link-count") > 0) options->graph.max_split_multiple = 1;
    if (parsed.count("--merge-link-count") == 0) {
      options->graph.merge_link_count = options->graph.split_link_count / 4;
    }
    return server::run_server(*options);
  });
  add_node_options(command, *options);
  command
      .add_option("--config", *config_path,
                  "TOML file whose keys are these options; the command line overrides it")
      ->check(CLI::ExistingFile);
  add_security_options(command, *options);
  add_tuning_options(command, *options);
  add_removed_options(command);
}

void add_user_command(CLI::App& app) {
  struct UserOptions {
    std::string name;
    std::string role;
    std::string users_path;
    std::string password_path;
  };
  const auto options = std::make_shared<UserOptions>();
  CLI::App& group = *app.add_subcommand("user", "Edit a users file")->require_subcommand(1);
  CLI::App& command = add_command(group, "add", "Add or replace a user", [options] {
    ASSIGN_OR_RETURN(const server::Role role, server::parse_role(options->role));
    ASSIGN_OR_RETURN(const std::string password,
                     read_secret_file("--password-file", options->password_path));
    return server::add_user(options->users_path, options->name, role, password);
  });
  command.add_option("name", options->name, "Name of the user")->required();
  command.add_option("--role", options->role, "read, write or admin")->required();
  command.add_option("--users-file", options->users_path, "Created if missing")
      ->required()
      ->check(require_local_path());
  command.add_option("--password-file", options->password_path, "Holds the password")->required();
}

}  // namespace

void add_server_commands(CLI::App& app) {
  add_server_command(app);
  add_user_command(app);
}

}  // namespace hivegraph::cli
