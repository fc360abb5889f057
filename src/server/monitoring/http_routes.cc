#include "server/monitoring/http_routes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "server/commands/edge_arguments.h"
#include "server/monitoring/cluster_json.h"
#include "server/monitoring/metrics.h"

namespace hivegraph::server {
namespace {

constexpr std::string_view dashboard_page =
#include "dashboard_html.inc"
    ;
constexpr std::string_view locate_path_prefix = "/api/locate/";
constexpr Duration locate_timeout = 3s;

HttpResponse make_error_response(const absl::Status& status) {
  return {absl::IsInvalidArgument(status) ? 400U : 503U, std::string(status.message()) + "\n"};
}

HttpResponse make_json_response(const Json& value) {
  return {.body = serialize_json(value), .content_type = "application/json"};
}

Task<absl::StatusOr<Viewer>> authenticate_request(Services& services, std::string authorization) {
  if (!services.authenticator.is_enabled()) co_return Viewer{Role::Admin};
  using StringPair = std::pair<std::string, std::string>;
  const StringPair header = absl::StrSplit(authorization, absl::MaxSplits(' ', 1));
  std::string decoded;
  if (!matches_keyword(header.first, "BASIC") || !absl::Base64Unescape(header.second, &decoded)) {
    co_return Viewer{};
  }
  const StringPair credentials = absl::StrSplit(decoded, absl::MaxSplits(':', 1));
  const auto role = co_await await_callback<absl::StatusOr<Role>>([&](auto on_done) {
    services.authenticator.authenticate_user(credentials.first, credentials.second,
                                             services.reactor, std::move(on_done));
  });
  if (!role.ok()) co_return role.status();
  co_return Viewer{*role, credentials.first};
}

Task<HttpResponse> get_overview(Services& services, Viewer viewer) {
  const auto status = co_await format_cluster_status(services, describe_cluster);
  if (!status.ok()) co_return make_error_response(status.status());
  Json overview = Json::parse(*status);
  overview["time_ms"] = services.reactor.get_time().time_since_epoch() / 1ms;
  const std::vector<NodeTraffic> traffic = co_await fetch_cluster_traffic(services);
  overview["types"] = services.get_view().names;
  overview["hot_lists"] = describe_hot_lists(services.get_view(), merge_hot_lists(traffic));
  overview["top"] = describe_cluster_top(services.get_view(), traffic, viewer);
  for (size_t index = 0; index + 1 < LatencyHistogram::bucket_count; ++index) {
    overview["latency_bounds_ms"].push_back(LatencyHistogram::get_bound(index) / 1.0ms);
  }
  overview["traffic"] = Json::object();
  for (const NodeTraffic& node : traffic) {
    overview["traffic"][std::to_string(format_as(node.node))] = {
        {"reads", node.read_latency_counts},
        {"writes", node.write_latency_counts},
        {"uptime_ms", node.uptime / 1ms},
        {"failure_count", node.failure_count},
        {"rejection_count", node.rejection_count},
        {"remaining_capacity_percent", node.remaining_capacity_percent},
        {"resident_memory_bytes", node.resident_memory_bytes}};
  }
  co_return make_json_response(overview);
}

// `list_path` is TYPE/DIRECTION/VERTEX.
absl::StatusOr<graph::ListId> parse_list_path(const cluster::ClusterView& view,
                                              const std::string& list_path) {
  const std::vector<std::string> segments = absl::StrSplit(list_path, absl::MaxSplits('/', 2));
  const std::vector<std::string_view> segment_views(segments.begin(), segments.end());
  ArgumentReader arguments(segment_views);
  const ListName name = read_list_name(arguments);
  RETURN_IF_ERROR(arguments.get_status());
  const auto type = view.find_name(name.type);
  if (!type) return absl::InvalidArgumentError("unknown edge type " + quote_argument(name.type));
  return graph::ListId{graph::EdgeType{*type}, name.direction, name.vertex};
}

Task<HttpResponse> get_sub_partitions(Services& services, std::string list_path) {
  const auto list = parse_list_path(services.get_view(), list_path);
  if (!list.ok()) co_return make_error_response(list.status());
  const MonotonicTime deadline = services.reactor.get_time() + locate_timeout;
  const auto partitions = co_await await_callback<absl::StatusOr<std::vector<graph::SubPartition>>>(
      [&](auto on_done) { services.graph.locate_list(*list, deadline, std::move(on_done)); });
  if (!partitions.ok()) co_return make_error_response(partitions.status());
  co_return make_json_response(describe_sub_partitions(services.get_view(), *partitions));
}

}  // namespace

Task<HttpResponse> route_http_request(Services& services, ReadinessProbe& readiness_probe,
                                      HttpRequest request) {
  const std::string& path = request.path;
  if (path == "/healthz") co_return {200, "ok\n"};
  if (path == "/readyz") {
    const absl::Status status = co_await readiness_probe.check_readiness();
    co_return status.ok() ? HttpResponse{200, "ok\n"} : make_error_response(status);
  }

  const auto viewer = co_await authenticate_request(services, request.authorization);
  if (!viewer.ok()) co_return make_error_response(viewer.status());
  if (viewer->role == Role::None) co_return {401, "authentication required\n"};

  if (path == "/") co_return {200, std::string(dashboard_page), "text/html; charset=utf-8"};
  if (path == "/metrics") {
    const NodeSample sample = co_await services.monitor->sample_node(services);
    const NodeProfile profile = co_await services.monitor->measure_profile(services);
    co_return {200, format_prometheus_metrics(sample, profile),
               "text/plain; version=0.0.4; charset=utf-8"};
  }
  if (path == "/api/overview") co_return co_await get_overview(services, *viewer);
  if (path.starts_with(locate_path_prefix)) {
    co_return co_await get_sub_partitions(services, path.substr(locate_path_prefix.size()));
  }
  co_return {404, "not found\n"};
}

}  // namespace hivegraph::server
