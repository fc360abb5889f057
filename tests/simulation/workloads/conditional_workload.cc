#include "simulation/workloads/conditional_workload.h"

#include "graph/layout/keys.h"
#include "simulation/workloads/payload.h"

namespace hivegraph::simulation {
namespace {

using graph::EdgeCondition;
using graph::EdgeId;

constexpr graph::EdgeType race_type{2};
constexpr uint32_t max_filled_link_count = 20;

struct Write {
  EdgeId edge;
  graph::WriteConditions conditions;
  bool is_add = true;
  uint64_t time_ms = 1;
  uint64_t properties = 0;
};

struct WriteResult {
  bool has_changed = false;
  std::optional<size_t> rejected_index;
};

using WriteOutcome = Outcome<WriteResult>;

Task<WriteOutcome> send_write(SimulatedCluster& cluster, Write write) {
  const auto request = [&](Services& services, MonotonicTime deadline, auto on_done) {
    auto on_written = [on_done = std::move(on_done)](const absl::StatusOr<bool>& result) mutable {
      const auto rejected_index = graph::find_rejected_condition(result.status());
      if (!result.ok() && !rejected_index) return on_done(result.status());
      on_done(WriteResult{result.value_or(false), rejected_index});
    };
    const std::string payload = format_payload(write.properties);
    if (write.is_add) {
      services.graph.add_edge_if(
          write.edge, write.time_ms,
          write.properties == 0 ? std::nullopt : std::optional<std::string_view>(payload),
          write.conditions, deadline, std::move(on_written));
    } else if (write.conditions.empty()) {
      services.graph.remove_edge(write.edge, deadline, std::move(on_written));
    } else {
      services.graph.remove_edge_if(write.edge, write.time_ms, deadline, std::move(on_written));
    }
  };
  co_return co_await cluster.send_data_request<WriteResult>(
      request, {.full = write.is_add, .refusal_until_repair = true});
}

void record_removal(const Write& write, const WriteOutcome& outcome, History& history) {
  const bool is_rejected = outcome.result.ok() && outcome.result->rejected_index;
  Operation operation{"timed remove", expect_value(write.time_ms, !is_rejected)};
  if (!is_rejected) operation.new_value = operation.new_properties = absent_value;
  count_event<"removals of an expected time">(outcome.result.ok() && !is_rejected);
  history.record_outcome(outcome, operation);
}

// After an unknown outcome, either a creation or an update can have taken effect.
void record_add(const Write& write, const WriteOutcome& outcome, TrackedEdge& edge) {
  const bool is_known = outcome.result.ok();
  if (is_known && outcome.result->rejected_index) {
    return edge.history.record_outcome(outcome, {"rejected add", expect_presence(false)});
  }
  const EdgeCondition condition = write.conditions.edge;
  if (condition != EdgeCondition::Present && (!is_known || outcome.result->has_changed)) {
    edge.last_created_time_ms = write.time_ms;
    edge.history.record_outcome(outcome, {.name = "conditional add",
                                          .condition = expect_presence(false),
                                          .new_value = write.time_ms,
                                          .new_properties = write.properties});
  }
  if (!is_known || !outcome.result->has_changed) {
    Operation update{"conditional add", expect_presence(true)};
    if (write.properties != 0 && condition != EdgeCondition::Absent) {
      update.new_properties = write.properties;
    }
    edge.history.record_outcome(outcome, update);
  }
}

Write draw_write(SimulatedCluster& cluster, GraphModel& model, const TrackedEdge& edge) {
  Write write{.edge = edge.id, .time_ms = model.draw_time()};
  using enum EdgeCondition;
  write.conditions.edge = draw_choice(cluster, {None, None, None, Absent, Present, SameTime});
  write.is_add = write.conditions.edge != SameTime;
  if (!write.is_add && cluster.draw_boolean(0.8)) write.time_ms = edge.last_created_time_ms;
  if (write.is_add && cluster.draw_boolean(0.5)) write.properties = draw_payload_number(cluster);
  return write;
}

Task<Outcome<uint64_t>> count_edges(SimulatedCluster& cluster, graph::ListId list) {
  co_return co_await cluster.send_data_request<uint64_t>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.count_links(list, {}, deadline, std::move(on_done));
      });
}

Task<bool> fill_list(SimulatedCluster& cluster, graph::VertexId source, uint64_t first_target,
                     size_t link_count) {
  std::vector<graph::BulkEdge> edges(link_count);
  for (graph::BulkEdge& edge : edges) edge = {source, graph::VertexId{first_target++}, 1};
  const auto outcome = co_await cluster.send_data_request<uint64_t>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.add_edges(race_type, edges, deadline, std::move(on_done));
      },
      {.full = true, .refusal_until_repair = true});
  co_return outcome.result.ok();
}

// Cuts the index of the forward list at `edge`, or its links. It may be refused.
Task<> split_list(SimulatedCluster& cluster, EdgeId edge) {
  const graph::Key key = cluster.draw_boolean(0.7)
                             ? get_edge_key(edge, /*time_ms=*/0, graph::SectionKind::Index)
                             : get_edge_key(edge, /*time_ms=*/1, graph::SectionKind::Forward);
  const auto status = co_await cluster.fetch_status();
  if (!status.ok()) co_return;
  for (const cluster::ShardReport& report : status->shards) {
    const kv::ShardDescriptor& shard = report.status.route.descriptor;
    if (!shard.range.contains(key.view())) continue;
    const auto outcome =
        co_await cluster.send_request<bool>([&](Services& services, MonotonicTime, auto on_done) {
          services.administration.split_shard(
              shard.id, std::string(key.view()),
              [on_done = std::move(on_done)](const auto& result) mutable { on_done(result.ok()); });
        });
    count_event<"splits of a list with conditional writes">(outcome.result.value_or(false));
  }
}

class Race {
 public:
  explicit Race(SimulatedCluster& cluster) : cluster_(cluster) {}

  Task<> race_guard_with_removal() {
    const bool must_exist = cluster_.draw_boolean(0.5);
    if (must_exist && !(co_await send_write(cluster_, {other_})).result.ok()) co_return;
    for (const Duration max_delay : {2ms, 8ms, 30ms}) {
      start_write({edge_, {.guards = {{other_, must_exist}}}}, max_delay);
    }
    co_await cluster_.sleep_for({0ms, 4ms});
    if (!(co_await send_write(cluster_, {.edge = other_, .is_add = !must_exist})).result.ok() ||
        !(co_await send_write(cluster_, {.edge = edge_, .is_add = false})).result.ok()) {
      co_return;
    }
    co_await wait_for_writes();
    const auto count = co_await count_edges(cluster_, edge_.get_reverse_list());
    if (!count.result.ok() || can_have_lost_writes()) co_return;
    HIVEGRAPH_CHECK(*count.result == 0, "edge {} -> {} outlived its guard and its removal",
                    edge_.source, edge_.target);
    count_event<"races with a created and a rejected add">(created_count_ > 0 && is_rejected_);
  }

  Task<> race_mutual_guards() {
    start_write({edge_, {.guards = {{other_, /*must_exist=*/false}}}}, /*max_delay=*/2ms);
    start_write({other_, {.guards = {{edge_, /*must_exist=*/false}}}}, /*max_delay=*/2ms);
    co_await wait_for_writes();
    if (can_have_lost_writes()) co_return;
    HIVEGRAPH_CHECK(has_failed_ ? created_count_ <= 1 : created_count_ == 1,
                    "{} of two mutually guarded adds of {} and {} succeeded", created_count_,
                    edge_.source, edge_.target);
  }

  Task<> race_limit() {
    constexpr uint64_t add_count = 5;
    auto limit = static_cast<uint32_t>(1 + cluster_.draw_below(add_count - 1));
    // A shorter list is never split.
    const uint32_t link_count = cluster_.get_scenario().graph_options.merge_link_count + 1;
    if (link_count < max_filled_link_count && cluster_.draw_boolean(0.3)) {
      if (!co_await fill_list(cluster_, edge_.source, add_count, link_count)) co_return;
      co_await split_list(cluster_, {race_type, edge_.source, graph::VertexId{add_count / 2}});
      limit += link_count;
    }
    for (uint64_t target = 0; target < add_count; ++target) {
      start_write({{race_type, edge_.source, graph::VertexId{target}}, {.max_degree = limit}},
                  /*max_delay=*/2ms);
    }
    co_await wait_for_writes();
    const auto count = co_await count_edges(cluster_, edge_.get_forward_list());
    if (!count.result.ok() || can_have_lost_writes()) co_return;
    HIVEGRAPH_CHECK(*count.result <= limit && created_count_ <= *count.result &&
                        (!is_rejected_ || *count.result == limit),
                    "list OUT {} has {} links after {} creations with the limit {}", edge_.source,
                    *count.result, created_count_, limit);
    count_event<"reached degree limits">(is_rejected_);
  }

  Task<> wait_for_writes() {
    while (pending_count_ > 0) co_await cluster_.sleep_for({5ms, 50ms});
  }

 private:
  bool can_have_lost_writes() const { return cluster_.can_refuse_edge_write(start_time_); }

  void start_write(Write write, Duration max_delay) {
    ++pending_count_;
    spawn_task(run_write(std::move(write), max_delay));
  }

  Task<> run_write(Write write, Duration max_delay) {
    co_await cluster_.sleep_for({0ms, max_delay});
    const absl::StatusOr<WriteResult> result = (co_await send_write(cluster_, write)).result;
    has_failed_ |= !result.ok();
    is_rejected_ |= result.ok() && result->rejected_index;
    if (result.ok() && result->has_changed) ++created_count_;
    --pending_count_;
  }

  SimulatedCluster& cluster_;
  Duration start_time_ = cluster_.get_elapsed_time();
  EdgeId edge_{race_type, graph::VertexId{cluster_.generate_random()},
               graph::VertexId{cluster_.generate_random()}};
  EdgeId other_{race_type, edge_.target, edge_.source};
  size_t pending_count_ = 0;
  size_t created_count_ = 0;
  bool is_rejected_ = false;
  bool has_failed_ = false;
};

}  // namespace

Task<> write_conditionally(SimulatedCluster& cluster, GraphModel& model, TrackedEdge& edge) {
  Write write = draw_write(cluster, model, edge);
  std::vector<TrackedEdge*> guards;
  if (write.conditions.edge <= EdgeCondition::Absent) {
    for (int count = draw_choice(cluster, {0, 1, 1, 2}); count > 0; --count) {
      TrackedEdge& guard = model.draw_edge();
      if (&guard == &edge) continue;
      guards.push_back(&guard);
      write.conditions.guards.push_back({guard.id, cluster.draw_boolean(0.5)});
    }
    // The other edges of the list reach only the lower limit.
    const size_t list_size = model.get_lists().at(edge.id.get_forward_list()).edges.size();
    if (cluster.draw_boolean(0.4)) {
      write.conditions.max_degree = draw_choice(cluster, {list_size * 2 / 3, list_size});
    }
  }
  edge.begin_write();
  const WriteOutcome outcome = co_await send_write(cluster, write);
  edge.end_write(outcome);
  if (!write.is_add) co_return record_removal(write, outcome, edge.history);
  record_add(write, outcome, edge);
  if (!outcome.result.ok()) co_return;
  const auto [has_changed, rejected_index] = *outcome.result;
  HIVEGRAPH_CHECK(rejected_index != graph::degree_condition_index ||
                      write.conditions.max_degree <
                          model.get_lists().at(edge.id.get_forward_list()).edges.size(),
                  "a limit that no list can exceed rejected {} -> {}", edge.id.source,
                  edge.id.target);
  for (size_t index = 0; index < guards.size(); ++index) {
    if (!has_changed && rejected_index != index) continue;
    const bool is_present = write.conditions.guards[index].must_exist == has_changed;
    guards[index]->history.record_outcome(outcome, {"guard", expect_presence(is_present)});
    count_event<"checked guards">();
  }
}

Task<> run_conditional_race(SimulatedCluster& cluster) {
  Race race(cluster);
  co_await (race.*draw_choice(cluster, {&Race::race_guard_with_removal, &Race::race_mutual_guards,
                                        &Race::race_limit}))();
  co_await race.wait_for_writes();
}

}  // namespace hivegraph::simulation
