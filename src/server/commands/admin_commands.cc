// The commands behind the operator's subcommands. Reports are JSON in a bulk string.
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "cluster/status_collector.h"
#include "server/commands/cluster_change.h"
#include "server/commands/commands.h"
#include "server/monitoring/cluster_json.h"
#include "server/monitoring/monitor.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

// A report queries every node, so a connection runs few at a time.
constexpr size_t report_reservation_bytes = mebibyte;
constexpr size_t min_report_bytes = 64 * kibibyte;

cluster::Administration& get_administration(const Request& request) {
  return request.get_services().get_administration();
}

ShardId read_shard_id(ArgumentReader& arguments) {
  return ShardId{arguments.read_integer("shard_id", 1)};
}

auto make_report_completion(Request& request, auto describe) {
  request.reserve_window(report_reservation_bytes);
  return request.make_completion([describe](ReplyWriter& writer, const auto& result) {
    writer.write_bulk_string(serialize_json(describe(result)));
  });
}

void reply_with_status(Request& request, StatusFormatter format) {
  if (!request.reserve_memory(min_report_bytes)) return;
  request.reserve_window(report_reservation_bytes);
  spawn_task(format_cluster_status(request.get_services(), format),
             request.make_completion([](ReplyWriter& writer, const std::string& text) {
               writer.write_bulk_string(text);
             }));
}

Task<absl::StatusOr<std::vector<ShardId>>> list_domain_dependent_shards(
    cluster::Administration& administration, std::string domain) {
  absl::StatusOr<std::vector<ShardId>> shards =
      absl::NotFoundError("no node has the failure domain " + quote_argument(domain));
  const auto inspect = [&](const cluster::ClusterStatus& status) {
    std::vector<NodeId> nodes;
    for (const cluster::NodeRecord& node : status.view.nodes) {
      if (node.failure_domain == domain) nodes.push_back(node.id);
    }
    if (!nodes.empty()) shards = cluster::find_dependent_shards(status, nodes);
  };
  CO_RETURN_IF_ERROR(co_await await_callback<absl::Status>(
      [&](auto on_done) { administration.inspect_status(inspect, std::move(on_done)); }));
  co_return shards;
}

// The followers of a healthy shard lag for a moment after a split or an election, so a refusal is
// confirmed. An approval always rests on a single status.
Task<absl::StatusOr<std::vector<ShardId>>> confirm_dependent_shards(Services& services,
                                                                    std::string name,
                                                                    bool is_domain) {
  constexpr Duration confirmation_duration = 500ms;
  constexpr Duration retry_delay = 50ms;
  using Result = absl::StatusOr<std::vector<ShardId>>;
  cluster::Administration& administration = services.get_administration();
  const MonotonicTime deadline = services.reactor.get_time() + confirmation_duration;
  while (true) {
    const bool is_final = services.reactor.get_time() >= deadline;
    const Result shards = co_await await_callback<Result>([&](auto on_done) {
      if (!is_domain) return administration.list_dependent_shards(name, std::move(on_done));
      spawn_task(list_domain_dependent_shards(administration, name), std::move(on_done));
    });
    if (is_final || !shards.ok() || shards->empty()) co_return shards;
    co_await sleep_for(services.reactor, retry_delay);
  }
}

Json describe_preview(const cluster::RecoveryPreview& preview) {
  Json ranges = Json::array();
  for (const auto& [range, node, retired_store, is_damaged] : preview.sources) {
    ranges.push_back({{"start", absl::BytesToHexString(range.start)},
                      {"end", absl::BytesToHexString(range.end)},
                      {"source", node},
                      {"store", retired_store.empty() ? "current" : retired_store},
                      {"damaged", is_damaged}});
  }
  return {{"ranges", ranges},
          {"shards_without_survivor", preview.shards_without_survivor},
          {"missing_nodes", preview.missing_nodes}};
}

}  // namespace

void initialize_cluster(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  const uint32_t replica_count = arguments.read_integer("replicas", 1, UINT32_MAX);
  if (!arguments.ok()) return;
  get_administration(request).initialize_cluster(replica_count, request.make_status_completion());
}

void get_cluster_status(Request& request, ArgumentReader& /*arguments*/) {
  reply_with_status(request, describe_cluster);
}

void list_shards(Request& request, ArgumentReader& /*arguments*/) {
  reply_with_status(request, [](const cluster::ClusterStatus& status) {
    return describe_shards(status.view, status);
  });
}

void list_hot_lists(Request& request, ArgumentReader& /*arguments*/) {
  if (!request.reserve_memory(min_report_bytes)) return;
  request.reserve_window(report_reservation_bytes);
  spawn_task(fetch_cluster_traffic(request.get_services()), [&request](const auto& nodes) {
    request.complete_with_string(serialize_json(
        describe_hot_lists(request.get_services().get_view(), merge_hot_lists(nodes))));
  });
}

void compare_checksums(Request& request, ArgumentReader& arguments) {
  const auto on_done =
      make_report_completion(request, [](const cluster::ReplicaComparison& result) {
        return Json{{"shard_count", result.shard_count},
                    {"divergent_shards", describe_ranges(result.divergent_shards)}};
      });
  if (arguments.empty()) return get_administration(request).compare_replicas(on_done);
  const ShardId shard = read_shard_id(arguments);
  if (arguments.ok()) get_administration(request).compare_shard(shard, on_done);
}

void decommission_node(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  get_administration(request).decommission_node(std::string(arguments.read_string("node")),
                                                request.make_integer_completion());
}

void list_dependent_shards(Request& request, ArgumentReader& arguments) {
  const bool is_domain = arguments.size() == 2;
  if (is_domain && !arguments.consume_keyword("DOMAIN")) {
    return arguments.set_error("ADMIN.OKTOSTOP needs a node, or DOMAIN and a failure domain");
  }
  const std::string name(arguments.read_string("node"));
  const auto on_done = make_report_completion(request, [](const std::vector<ShardId>& shards) {
    return Json{{"ok_to_stop", shards.empty()}, {"dependent_shards", shards}};
  });
  spawn_task(confirm_dependent_shards(request.get_services(), name, is_domain), on_done);
}

void split_shard(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  const ShardId shard = read_shard_id(arguments);
  const std::string key(arguments.empty() ? "" : arguments.read_string("key"));
  if (!arguments.ok()) return;
  get_administration(request).split_shard(shard, key, request.make_status_completion());
}

void merge_shard(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  const ShardId shard = read_shard_id(arguments);
  if (!arguments.ok()) return;
  get_administration(request).merge_shard(shard, request.make_status_completion());
}

void move_replica(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  const ShardId shard = read_shard_id(arguments);
  const std::string source(arguments.read_string("source node"));
  const std::string target(arguments.read_string("target node"));
  if (!arguments.ok()) return;
  get_administration(request).move_replica(shard, source, target, request.make_status_completion());
}

void transfer_leader(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  const ShardId shard = read_shard_id(arguments);
  const std::string target(arguments.read_string("target node"));
  if (!arguments.ok()) return;
  get_administration(request).transfer_leader(shard, target, request.make_status_completion());
}

void recover_shards(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  if (arguments.size() == 1 && arguments.consume_keyword("DRY-RUN")) {
    return get_administration(request).preview_recovery(
        make_report_completion(request, describe_preview));
  }
  if (!arguments.consume_keyword("ACCEPT-DATA-LOSS")) {
    return arguments.set_error(
        "ADMIN.RECOVER needs the argument ACCEPT-DATA-LOSS, or DRY-RUN alone");
  }
  std::vector<std::string> lost_nodes;
  while (!arguments.empty()) lost_nodes.emplace_back(arguments.read_string("lost node"));
  get_administration(request).recover_shards(std::move(lost_nodes),
                                             make_report_completion(request, describe_ranges));
}

}  // namespace hivegraph::server
