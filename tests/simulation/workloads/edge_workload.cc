#include "simulation/workloads/edge_workload.h"

#include "simulation/workloads/payload.h"

namespace hivegraph::simulation {
namespace {

constexpr AllowedErrors add_errors{.full = true, .refusal_until_repair = true};
constexpr AllowedErrors removal_errors{.refusal_until_repair = true};

template <typename T>
Task<Outcome<T>> send_write(SimulatedCluster& cluster, std::vector<TrackedEdge*> edges,
                            SimulatedCluster::Request<T> request, AllowedErrors allowed_errors) {
  for (TrackedEdge* edge : edges) edge->begin_write();
  Outcome<T> outcome = co_await cluster.send_data_request<T>(std::move(request), allowed_errors);
  for (TrackedEdge* edge : edges) edge->end_write(outcome);
  co_return outcome;
}

Task<Outcome<bool>> send_write(SimulatedCluster& cluster, TrackedEdge& edge,
                               SimulatedCluster::Request<bool> request,
                               AllowedErrors allowed_errors = {}) {
  return send_write<bool>(cluster, {&edge}, std::move(request), allowed_errors);
}

}  // namespace

Task<> add_edge(SimulatedCluster& cluster, GraphModel& model, TrackedEdge& edge) {
  const uint64_t time_ms = model.draw_time();
  const uint64_t properties = cluster.draw_boolean(0.3) ? draw_payload_number(cluster) : 0;
  const auto outcome = co_await send_write(
      cluster, edge,
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        const std::string payload = format_payload(properties);
        services.graph.add_edge(
            edge.id, time_ms,
            properties == 0 ? std::nullopt : std::optional<std::string_view>(payload), deadline,
            std::move(on_done));
      },
      add_errors);
  // After an unknown outcome, either operation can have taken effect.
  if (outcome.result.value_or(true)) {
    edge.last_created_time_ms = time_ms;
    edge.history.record_outcome(outcome, {.name = "add",
                                          .condition = expect_presence(false),
                                          .new_value = time_ms,
                                          .new_properties = properties});
  }
  if (!outcome.result.value_or(false)) {
    Operation update{.name = "add", .condition = expect_presence(true)};
    if (properties != 0) update.new_properties = properties;
    edge.history.record_outcome(outcome, update);
  }
}

Task<> add_edges(SimulatedCluster& cluster, GraphModel& model, std::vector<TrackedEdge*> edges) {
  std::vector<graph::BulkEdge> batch;
  batch.reserve(edges.size());
  for (const TrackedEdge* edge : edges) {
    batch.push_back({edge->id.source, edge->id.target, model.draw_time()});
  }
  const auto outcome = co_await send_write<uint64_t>(
      cluster, edges,
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.add_edges({}, batch, deadline, std::move(on_done));
      },
      add_errors);
  for (size_t index = 0; index < edges.size(); ++index) {
    History& history = edges[index]->history;
    if (outcome.result.value_or(1) != 0) {
      history.record_outcome(outcome, {.name = "bulk add",
                                       .condition = expect_presence(false),
                                       .new_value = batch[index].time_ms,
                                       .new_properties = 0,
                                       .is_optional = outcome.result.value_or(0) < edges.size()});
    }
    history.record_outcome(outcome, {.name = "bulk add", .condition = expect_presence(true)});
  }
}

Task<> remove_edge(SimulatedCluster& cluster, TrackedEdge& edge) {
  const auto outcome = co_await send_write(
      cluster, edge,
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.remove_edge(edge.id, deadline, std::move(on_done));
      },
      removal_errors);
  const bool was_present = outcome.result.value_or(true);
  Operation operation{.name = "remove", .condition = expect_presence(was_present)};
  if (was_present) operation.new_value = operation.new_properties = absent_value;
  edge.history.record_outcome(outcome, operation);
}

Task<> repair_edge(SimulatedCluster& cluster, GraphModel& model, TrackedEdge& edge) {
  const uint64_t time_ms =
      cluster.draw_boolean(0.8) ? edge.last_created_time_ms : model.draw_time();
  const auto outcome = co_await send_write(
      cluster, edge, [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.repair_edge(
            edge.id, time_ms, graph::RepairAction::Restore, deadline,
            [on_done = std::move(on_done)](const absl::Status& status) mutable {
              on_done(status.ok() ? absl::StatusOr<bool>(true) : status);
            });
      });
  if (outcome.result.ok()) count_event<"edge repairs">();
}

Task<> get_edge(SimulatedCluster& cluster, TrackedEdge& edge) {
  const auto make_operation = [](const std::optional<graph::EdgeValue>& value) {
    return Operation{.name = "get",
                     .condition = expect_value(value ? value->time_ms : absent_value),
                     .expected_properties = value ? parse_payload(value->properties) : 0};
  };
  const auto outcome = co_await cluster.send_data_request<Operation>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.get_edge(edge.id, kv::unlimited_credit, deadline,
                                convert_result(std::move(on_done), make_operation));
      });
  if (outcome.result.ok()) edge.history.record_outcome(outcome, *outcome.result);
}

Task<> check_edges(SimulatedCluster& cluster, const TrackedList& list) {
  std::vector<graph::VertexId> neighbors;
  for (const auto& [neighbor, edge] : list.edges) {
    if (neighbors.empty() || cluster.draw_boolean(0.2)) neighbors.push_back(neighbor);
  }
  const auto outcome = co_await cluster.send_data_request<std::vector<uint8_t>>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.check_edges(list.id, neighbors, deadline,
                                   convert_result(std::move(on_done), [](auto flags) {
                                     return std::vector(flags.begin(), flags.end());
                                   }));
      });
  if (!outcome.result.ok()) co_return;
  for (size_t index = 0; index < neighbors.size(); ++index) {
    const Condition condition = expect_presence(outcome.result->at(index) != 0);
    list.edges.at(neighbors[index])->history.record_outcome(outcome, {"exists", condition});
  }
}

Task<> churn_list(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list) {
  std::vector<TrackedEdge*> edges;
  for (const auto& [neighbor, edge] : list.edges) {
    edges.push_back(edge);
    if (cluster.draw_boolean(0.9)) spawn_task(remove_edge(cluster, *edge));
    co_await cluster.sleep_for({0ms, 2ms});
  }
  co_await cluster.sleep_for({0s, 3s});
  co_await add_edges(cluster, model, std::move(edges));
}

}  // namespace hivegraph::simulation
