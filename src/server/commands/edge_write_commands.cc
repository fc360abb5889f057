#include <fmt/format.h>

#include "server/commands/client_deadline.h"
#include "server/commands/commands.h"
#include "server/commands/destination_admission.h"
#include "server/commands/edge_arguments.h"
#include "server/commands/overtaking_pages.h"
#include "server/commands/write_conditions.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

constexpr uint64_t packed_time_now = UINT64_MAX;
constexpr uint64_t max_time_lead_ms = 24h / 1ms;
// The limit with ALLOWFUTURE, which copies stored times. The greatest time bounds ranges of links.
constexpr uint64_t max_future_time_ms = graph::max_time_ms - 1;
constexpr size_t max_packed_edge_count = 10'000;

uint64_t get_wall_time_ms(const Request& request) {
  return request.get_services().reactor.get_wall_time().time_since_epoch() / 1ms;
}

std::string describe_future_time(std::string_view name, uint64_t time_ms, uint64_t max_time_ms) {
  if (max_time_ms == max_future_time_ms) {
    return fmt::format("{} must be at most {}, got {}", name, max_time_ms, time_ms);
  }
  return fmt::format("{} must be Unix milliseconds at most one day ahead, got {}", name, time_ms);
}

std::vector<graph::BulkEdge> read_packed_edges(ArgumentReader& arguments, uint64_t now_ms,
                                               ClientDeadline& deadline) {
  const std::string_view packed = arguments.read_string("packed");
  const uint64_t max_time_ms = deadline.read_options(arguments, "ALLOWFUTURE")
                                   ? max_future_time_ms
                                   : now_ms + max_time_lead_ms;
  const size_t edge_count = packed.size() / sizeof(graph::BulkEdge);
  if (packed.size() % sizeof(graph::BulkEdge) != 0 || edge_count > max_packed_edge_count) {
    arguments.set_error(fmt::format("packed must hold at most {} edges of {} bytes, got {} bytes",
                                    max_packed_edge_count, sizeof(graph::BulkEdge), packed.size()));
    return {};
  }
  std::vector<graph::BulkEdge> edges(edge_count);
  ByteReader reader(packed);
  for (size_t index = 0; index < edge_count && arguments.ok(); ++index) {
    graph::BulkEdge& edge = edges[index] = reader.read_value<graph::BulkEdge>();
    if (edge.time_ms == packed_time_now) edge.time_ms = now_ms;
    if (edge.time_ms > max_time_ms) {
      arguments.set_error(
          describe_future_time(fmt::format("time of edge {}", index), edge.time_ms, max_time_ms));
    }
  }
  return edges;
}

}  // namespace

void add_edge(Request& request, ArgumentReader& arguments) {
  const EdgeName name = read_edge_name(arguments);
  const uint64_t now_ms = get_wall_time_ms(request);
  uint64_t time_ms = now_ms;
  uint64_t max_time_ms = now_ms + max_time_lead_ms;
  ClientDeadline client_deadline;
  std::optional<std::string_view> properties;
  ConditionOptions conditions;
  while (!arguments.empty()) {
    if (arguments.consume_keyword("TIME")) {
      time_ms = arguments.read_integer("TIME");
    } else if (arguments.consume_keyword("PROPS")) {
      properties = arguments.read_string("PROPS");
    } else if (arguments.consume_keyword("ALLOWFUTURE")) {
      max_time_ms = max_future_time_ms;
    } else if (!client_deadline.consume_option(arguments) &&
               !conditions.consume_add_option(arguments, name)) {
      arguments.reject_option();
    }
  }
  if (time_ms > max_time_ms)
    arguments.set_error(describe_future_time("TIME", time_ms, max_time_ms));
  if (properties && properties->size() > graph::max_properties_size_bytes) {
    arguments.set_error(fmt::format("PROPS must be at most {} bytes, got {}",
                                    graph::max_properties_size_bytes, properties->size()));
  }
  const auto edge = conditions.claim_edges(request, arguments, name);
  if (!edge || !admit_edge_write(request, *edge, time_ms)) return;
  const auto deadline = client_deadline.limit_request(request);
  if (!deadline) return;
  graph::GraphService& graph = request.get_services().graph;
  if (conditions.empty()) [[likely]] {
    graph.add_edge(*edge, time_ms, properties, *deadline,
                   make_write_completion(request, {*edge, time_ms}));
  } else {
    graph.add_edge_if(*edge, time_ms, properties, conditions.get_conditions(), *deadline,
                      conditions.make_completion(request));
  }
}

void remove_edge(Request& request, ArgumentReader& arguments) {
  const EdgeName name = read_edge_name(arguments);
  ClientDeadline client_deadline;
  ConditionOptions conditions;
  while (!arguments.empty()) {
    if (!client_deadline.consume_option(arguments) &&
        !conditions.consume_remove_option(arguments)) {
      arguments.reject_option();
    }
  }
  const auto edge = conditions.claim_edges(request, arguments, name);
  // Only the shard knows the time, which selects the sub-partition of a split list.
  if (!edge || !admit_edge_write(request, *edge, get_wall_time_ms(request))) return;
  const auto deadline = client_deadline.limit_request(request);
  if (!deadline) return;
  graph::GraphService& graph = request.get_services().graph;
  if (conditions.empty()) [[likely]] {
    graph.remove_edge(*edge, *deadline, make_write_completion(request, {*edge, std::nullopt}));
  } else {
    graph.remove_edge_if(*edge, conditions.get_expected_time_ms(), *deadline,
                         conditions.make_completion(request));
  }
}

void add_many_edges(Request& request, ArgumentReader& arguments) {
  const std::string_view type_name = arguments.read_string("type");
  ClientDeadline client_deadline;
  const auto edges = read_packed_edges(arguments, get_wall_time_ms(request), client_deadline);
  const auto type = resolve_type(request, arguments, type_name);
  if (!type) return;
  request.declare_lookups(edges.size());
  if (const auto deadline = client_deadline.limit_request(request)) {
    request.get_services().graph.add_edges(*type, edges, *deadline,
                                           request.make_integer_completion());
  }
}

void repair_edge(Request& request, ArgumentReader& arguments) {
  const EdgeName name = read_edge_name(arguments);
  const uint64_t time_ms = arguments.read_integer("time", 0, graph::max_time_ms);
  ClientDeadline client_deadline;
  using enum graph::RepairAction;
  graph::RepairAction action = Restore;
  if (arguments.consume_keyword("INDEX")) {
    action = FollowIndex;
  } else if (arguments.consume_keyword("ADD")) {
    action = Add;
  } else if (arguments.consume_keyword("REMOVE")) {
    action = Remove;
  }
  client_deadline.read_options(arguments);
  const auto edge = claim_edge_for_write(request, arguments, name);
  if (!edge) return;
  if (const auto deadline = client_deadline.limit_request(request)) {
    request.get_services().graph.repair_edge(*edge, time_ms, action, *deadline,
                                             request.make_status_completion());
  }
}

}  // namespace hivegraph::server
