#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <regex>
#include <set>
#include <thread>

#include "base/status.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/operator_commands.h"
#include "cli/report_table.h"
#include "cli/top_report.h"
#include "cluster/initializer.h"

namespace hivegraph::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration poll_interval = 250ms;
// The reply to a change comes when it is complete, which can involve copying a shard.
constexpr auto change_reply_timeout = 10min;
// A large cluster repeats its queries of the nodes that do not answer.
constexpr auto status_reply_timeout = 30s;
// After an outage, a router refuses a shard's requests until its next query, at most 100 ms later.
constexpr auto route_refresh_delay = 200ms;

// The options of all subcommands of this file, of which one runs.
struct AdminOptions {
  client::ClientOptions connection;
  bool prints_json = false;
  bool waits_until_healthy = false;
  bool waits_until_replicated = false;
  bool lists_hot_lists = false;
  bool lists_top = false;
  uint32_t timeout_seconds = 300;
  uint32_t replica_count = 3;
  bool accepts_existing_cluster = false;
  std::string shard;
  std::string node;
  std::string failure_domain;
  std::string target_node;
  std::string split_key_hex;
  bool accepts_data_loss = false;
  bool is_dry_run = false;
  std::vector<std::string> lost_nodes;

  Duration get_timeout() const { return std::chrono::seconds(timeout_seconds); }

  client::ClientOptions get_change_connection() const {
    client::ClientOptions options = connection;
    options.reply_timeout = change_reply_timeout;
    return options;
  }
};

absl::Status run_init(const AdminOptions& options) {
  try {
    initialize_cluster(options.get_change_connection(), options.replica_count,
                       options.get_timeout());
  } catch (const client::Error& error) {
    if (!options.accepts_existing_cluster ||
        !absl::StrContains(error.what(), cluster::already_initialized_message)) {
      throw;
    }
    fmt::print("The cluster was already initialized.\n");
    return absl::OkStatus();
  }
  fmt::print("The cluster is initialized and serving.\n");
  return absl::OkStatus();
}

// Returns the first status whose field `condition` is true, or the last one before the timeout.
Json wait_for_status(client::Client& client, const char* condition, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::set<std::string> printed_warnings;
  for (std::string last_error; std::chrono::steady_clock::now() < deadline;) {
    try {
      Json status = fetch_report(client, {"ADMIN.STATUS"});
      if (status.at(condition)) {
        std::this_thread::sleep_for(route_refresh_delay);
        return status;
      }
      // Without a message, the wait for a step that only an operator takes would look like a hang.
      for (const std::string& warning : status.value("warnings", std::vector<std::string>())) {
        static const std::regex count(" [0-9]+ ");  // A warning is not repeated for a new count.
        if (status.value("replicated", false) &&
            printed_warnings.insert(std::regex_replace(warning, count, " ")).second) {
          fmt::print(stderr, "waiting: {}\n", warning);
        }
      }
      // An outdated address can belong to another cluster, which can be healthy.
      if (client::ClientOptions options = client.get_options(); options.cluster_id.empty()) {
        options.cluster_id = status.value("cluster_id", "");
        client = client.clone_with_options(std::move(options));
      }
    } catch (const client::Error& error) {
      if (error.get_code() == client::ErrorCode::AccessDenied) throw;
      if (last_error != error.what()) fmt::print(stderr, "waiting: {}\n", error.what());
      last_error = error.what();
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return fetch_report(client, {"ADMIN.STATUS"});
}

void print_status(const Json& status) {
  fmt::print("Cluster is {}: {} shards, {} unavailable, {} under-replicated\n",
             status.at("healthy") ? status.value("condition", "healthy") : "NOT healthy",
             status.at("shard_count").dump(), status.at("unavailable_shard_count").dump(),
             status.at("under_replicated_shard_count").dump());
  // A node of release 0.1 reports neither version.
  fmt::print("Release: {}\n", status.value("release", "0.1.0"));
  fmt::print("Cluster version: {}\n\n", status.value("cluster_version", 1));
  print_table(status.at("nodes"), {"address", "id", "failure_domain", "state", "live",
                                   "replica_count", "leader_count", "size_bytes"});
  for (const Json& warning : status.value("warnings", Json::array())) {
    fmt::print("{}\n", warning.get<std::string>());
  }
  if (status.contains("top")) print_top(status.at("top"));
  if (!status.contains("hot_lists")) return;
  fmt::print("\n");
  print_table(status.at("hot_lists"), {"type", "direction", "vertex", "reads_per_second",
                                       "writes_per_second", "relay_count"});
}

absl::Status run_status(const AdminOptions& options) {
  client::ClientOptions connection = options.connection;
  connection.reply_timeout = status_reply_timeout;
  client::Client client(connection);
  const bool waits = options.waits_until_healthy || options.waits_until_replicated;
  const char* condition = options.waits_until_healthy ? "healthy" : "replicated";
  Json status = waits ? wait_for_status(client, condition, options.get_timeout())
                      : fetch_report(client, {"ADMIN.STATUS"});
  if (options.lists_hot_lists) status["hot_lists"] = fetch_report(client, {"ADMIN.HOT"});
  if (options.lists_top) status["top"] = fetch_report(client, {"ADMIN.TOP"});
  options.prints_json ? print_json(status) : print_status(status);
  if (!waits || status.at(condition)) return absl::OkStatus();
  return absl::DeadlineExceededError(fmt::format("the cluster is not {} after --timeout {} s",
                                                 condition, options.timeout_seconds));
}

// Returns nothing unless exactly one member has the address or ID `node`.
std::optional<std::string> find_member_id(client::Client& client, const std::string& node) {
  const Json status = fetch_report(client, {"ADMIN.STATUS"});
  std::vector<std::string> ids;
  for (const Json& member : status.at("nodes")) {
    if (member.at("id") == node || member.at("address") == node ||
        member.at("peer_address") == node) {
      ids.push_back(member.at("id"));
    }
  }
  return ids.size() == 1 ? std::optional(ids.front()) : std::nullopt;
}

absl::Status run_decommission(const AdminOptions& options) {
  // Each poll is answered at once, and is repeated on another address if its node freezes.
  client::ClientOptions connection = options.connection;
  connection.reply_timeout = status_reply_timeout;
  connection.retry_timeout = 2 * status_reply_timeout;
  client::Client client(connection);
  // An address can pass to another node between two requests.
  const std::optional<std::string> id = find_member_id(client, options.node);
  const client::Command command = {"ADMIN.DECOMMISSION", id.value_or(options.node)};
  int64_t last_count = 0;
  while (const int64_t count = client.execute(command, client::Retry::Always).get_integer()) {
    if (std::exchange(last_count, count) != count) fmt::print(stderr, "{} replicas left\n", count);
    std::this_thread::sleep_for(poll_interval);
  }
  if (!id) fmt::print(stderr, "No current member has the address or ID {}.\n", options.node);
  fmt::print("Node {} is decommissioned and can be stopped.\n", options.node);
  return absl::OkStatus();
}

absl::Status run_ok_to_stop(const AdminOptions& options) {
  if (options.node.empty() && options.failure_domain.empty()) {
    return absl::InvalidArgumentError("node or --failure-domain is required");
  }
  client::Client client(options.connection);
  const bool is_domain = !options.failure_domain.empty();
  const std::string& name = is_domain ? options.failure_domain : options.node;
  const Json report = is_domain ? fetch_report(client, {"ADMIN.OKTOSTOP", "DOMAIN", name})
                                : fetch_report(client, {"ADMIN.OKTOSTOP", name});
  if (options.prints_json) print_json(report);
  if (!report.at("ok_to_stop")) {
    return absl::FailedPreconditionError(fmt::format("these shards have no majority without {}: {}",
                                                     name, report.at("dependent_shards").dump()));
  }
  if (!options.prints_json) fmt::print("Every shard keeps its majority without {}.\n", name);
  return absl::OkStatus();
}

absl::Status run_list(const AdminOptions& options) {
  client::Client client(options.connection);
  const Json shards = fetch_report(client, {"ADMIN.SHARDS"});
  options.prints_json
      ? print_json(shards)
      : print_table(shards, {"id", "start", "available", "size_bytes", "leader", "replicas"});
  return absl::OkStatus();
}

absl::Status change_shard(const AdminOptions& options, const client::Command& command) {
  client::Client client(options.get_change_connection());
  fmt::print("{}\n", client.execute(command, client::Retry::Never).get_string());
  return absl::OkStatus();
}

absl::Status run_split(const AdminOptions& options) {
  const std::string& key_hex = options.split_key_hex;
  if (key_hex.size() % 2 != 0 || !std::ranges::all_of(key_hex, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(
        fmt::format("--key must be pairs of hexadecimal digits, got '{}'", key_hex));
  }
  return change_shard(options, {"ADMIN.SPLIT", options.shard, absl::HexStringToBytes(key_hex)});
}

absl::Status run_merge(const AdminOptions& options) {
  return change_shard(options, {"ADMIN.MERGE", options.shard});
}

absl::Status run_move(const AdminOptions& options) {
  return change_shard(options, {"ADMIN.MOVE", options.shard, options.node, options.target_node});
}

absl::Status run_transfer_leader(const AdminOptions& options) {
  return change_shard(options, {"ADMIN.TRANSFER", options.shard, options.target_node});
}

// A node that has lost its disk cannot coordinate, so the command moves on to the next address.
Json request_recovery(client::ClientOptions connection, const client::Command& command) {
  connection.reply_timeout = 24h;  // Nodes can have to copy whole retired stores.
  for (;; connection.addresses.erase(connection.addresses.begin())) {
    try {
      client::Client client(connection);
      return fetch_report(client, command, client::Retry::IfNotApplied);
    } catch (const client::Error& error) {
      const bool is_wiped =
          std::string_view(error.what()).find("belongs to no cluster") != std::string_view::npos;
      if (!is_wiped || connection.addresses.size() == 1) throw;
    }
  }
}

void print_preview(const Json& preview) {
  const auto missing_nodes = preview.at("missing_nodes").get<std::vector<std::string>>();
  const Json& shards_without_survivor = preview.at("shards_without_survivor");
  if (!preview.at("ranges").empty()) {
    print_table(preview.at("ranges"), {"start", "end", "source", "store", "damaged"});
    fmt::print(
        "A recovery would rebuild these key ranges, and lose the writes that their sources "
        "lack.\n");
  } else if (shards_without_survivor.empty()) {
    fmt::print("Every shard has a usable majority.\n");
  }
  if (!shards_without_survivor.empty()) {
    fmt::print("No live node has a replica of shards {}.\n", shards_without_survivor.dump());
  }
  if (!missing_nodes.empty()) {
    fmt::print("Start the nodes that do not answer, or give them up with --lost-node {}\n",
               fmt::join(missing_nodes, ","));
  }
  fmt::print("Nothing was changed.\n");
}

absl::Status run_recover(const AdminOptions& options) {
  if (options.is_dry_run) {
    const Json preview = request_recovery(options.connection, {"ADMIN.RECOVER", "DRY-RUN"});
    options.prints_json ? print_json(preview) : print_preview(preview);
    return absl::OkStatus();
  }
  if (!options.accepts_data_loss) {
    return absl::InvalidArgumentError("--accept-data-loss or --dry-run is required");
  }
  client::Command command = {"ADMIN.RECOVER", "ACCEPT-DATA-LOSS"};
  command.insert(command.end(), options.lost_nodes.begin(), options.lost_nodes.end());
  const Json shards = request_recovery(options.connection, command);
  if (options.prints_json) {
    print_json(shards);
  } else if (shards.empty()) {
    fmt::print("Every shard has a usable majority; nothing was changed.\n");
  } else {
    print_table(shards, {"id", "start", "end"});
    fmt::print(
        "Writes to these key ranges may be lost. They refuse edge writes until "
        "`hivegraph verify --repair` has run.\n");
  }
  return absl::OkStatus();
}

// Adds subcommands that share one AdminOptions.
class AdminCommandBuilder {
 public:
  void add_cluster_commands(CLI::App& app) {
    CLI::App& init = add_action(app, "init", "Create a cluster from started nodes", run_init);
    init.add_option("--replicas", options_->replica_count, "Replicas of each shard")
        ->check(CLI::IsMember({1, 3, 5}))
        ->capture_default_str();
    init.add_flag("--if-needed", options_->accepts_existing_cluster,
                  "Exit with 0 if the cluster exists, whatever its replica count");
    CLI::App& status = add_report(app, "status", "Show the cluster's health", run_status);
    status.add_flag("--wait-replicated", options_->waits_until_replicated,
                    "Wait until every shard is available, fully replicated and has disk space");
    status.add_flag("--wait-healthy", options_->waits_until_healthy,
                    "Also wait until no repair is due and no node keeps a superseded history");
    status.add_flag("--hot", options_->lists_hot_lists, "Also list the most frequently used lists");
    status.add_flag(
        "--top", options_->lists_top,
        "Also show where requests wait, and the most expensive clients, commands and lists");
    for (CLI::App* command : {&init, &status}) {
      command->add_option("--timeout", options_->timeout_seconds, "Seconds to wait at most")
          ->capture_default_str();
    }
  }

  void add_node_commands(CLI::App& group) {
    add_action(group, "decommission", "Move all replicas off a node and remove it",
               run_decommission)
        .add_option("node", options_->node, "Address or ID of the node")
        ->required();
    CLI::App& check = add_report(
        group, "ok-to-stop", "Exit 0 if every shard keeps its majority without a node or a domain",
        run_ok_to_stop);
    CLI::Option* node = check.add_option("node", options_->node, "Address or ID of the node");
    check
        .add_option("--failure-domain", options_->failure_domain, "Check all of its nodes together")
        ->excludes(node);
  }

  void add_shard_commands(CLI::App& group) {
    add_report(group, "list", "List the shards in key order", run_list);
    CLI::App& split = add_action(group, "split", "Split a shard in two", run_split);
    CLI::App& merge = add_action(group, "merge", "Merge a shard with the next one", run_merge);
    CLI::App& move = add_action(group, "move", "Move a replica to another node", run_move);
    CLI::App& transfer = add_action(group, "transfer-leader", "Make another replica the leader",
                                    run_transfer_leader);
    for (CLI::App* command : {&split, &merge, &move, &transfer}) {
      command->add_option("shard", options_->shard, "ID from `shard list`")->required();
    }
    split.add_option("--key", options_->split_key_hex, "Hexadecimal key (default: the median)");
    move.add_option("--from", options_->node, "Address or ID of the replica's node")->required();
    for (CLI::App* command : {&move, &transfer}) {
      command->add_option("--to", options_->target_node, "Address or ID of a node")->required();
    }
    CLI::App& recover =
        add_report(group, "recover", "Rebuild shards whose majority is gone for good", run_recover);
    recover
        .add_flag("--accept-data-loss", options_->accepts_data_loss,
                  "Confirm that acknowledged writes may be lost")
        ->disable_flag_override();
    recover.add_flag("--dry-run", options_->is_dry_run,
                     "Only list the key ranges, their sources and the nodes that do not answer");
    recover
        .add_option("--lost-node", options_->lost_nodes,
                    "Addresses or IDs of the nodes that do not answer and are gone for good")
        ->delimiter(',');
  }

 private:
  using Action = absl::Status (*)(const AdminOptions& options);

  CLI::App& add_action(CLI::App& parent, const char* name, const char* description, Action run) {
    CLI::App& command =
        add_command(parent, name, description, [run, options = options_] { return run(*options); });
    add_connection_options(command, options_->connection);
    return command;
  }

  CLI::App& add_report(CLI::App& parent, const char* name, const char* description, Action run) {
    CLI::App& command = add_action(parent, name, description, run);
    command.add_flag("--json", options_->prints_json, "Print JSON");
    return command;
  }

  const std::shared_ptr<AdminOptions> options_ = std::make_shared<AdminOptions>();
};

}  // namespace

void add_admin_commands(CLI::App& app) {
  AdminCommandBuilder builder;
  builder.add_cluster_commands(app);
  builder.add_node_commands(
      *app.add_subcommand("node", "Stop or remove nodes safely")->require_subcommand(1));
  builder.add_shard_commands(
      *app.add_subcommand("shard", "Inspect and change shards")->require_subcommand(1));
}

}  // namespace hivegraph::cli
