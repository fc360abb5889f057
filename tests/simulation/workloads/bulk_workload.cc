#include "simulation/workloads/bulk_workload.h"

#include <absl/strings/match.h>

#include <set>

#include "graph/bulk/bulk_service.h"
#include "graph/bulk/row_batch.h"

namespace hivegraph::simulation {
namespace {

using graph::BulkRun;
using graph::Direction;
using graph::Link;
using graph::RunState;
using graph::VertexId;

constexpr graph::EdgeType bulk_type{77};
constexpr uint32_t partition_count = 2;
constexpr Duration completion_timeout = 300s;

// The neighbor, the time and the properties of each link of a list, newest first.
using ListContent = std::vector<std::pair<Link, std::string>>;

// The properties follow from the time, so that equal duplicates have equal ones.
std::string format_properties(uint64_t time_ms) {
  return time_ms % 3 == 0 ? fmt::format("p{}", time_ms) : "";
}

class BulkLoad {
 public:
  explicit BulkLoad(SimulatedCluster& cluster) : cluster_(cluster) {
    // Vertex 0 has long lists in both directions.
    for (uint64_t count = draw_choice(cluster, {20, 300, 1200}); count > 0; --count) {
      VertexId source{cluster.draw_boolean(0.5) ? 0 : cluster.draw_below(12)};
      VertexId target{cluster.draw_below(source == VertexId{} ? 800 : 30)};
      if (cluster.draw_boolean(0.25)) std::swap(source, target);
      const uint64_t time_ms = cluster.draw_below(200);
      edges_.push_back({source, target, time_ms});
      uint64_t& oldest = times_ms_.try_emplace({source, target}, time_ms).first->second;
      oldest = std::min(oldest, time_ms);
    }
  }

  Task<> run_load(bool is_aborted) {
    const graph::RunUpdate begin{.type = bulk_type,
                                 .name = "simulation",
                                 .partition_count = partition_count,
                                 .stages_properties = true};
    token_ = (co_await call_service<BulkRun>([&](auto& service, MonotonicTime deadline) {
               return service.begin_run(begin, deadline);
             })).token;
    if (!(co_await wait_for_state(RunState::Loading)).is_active()) co_return co_await check_lists();
    // Some batches are still in flight at an abort.
    for (size_t index = 0; index < edges_.size(); index += batch_edge_count) {
      ++pending_batch_count_;
      spawn_task(send_batch(index, is_aborted), [this] { --pending_batch_count_; });
      co_await cluster_.sleep_for({0ms, 100ms});
    }
    if (!is_aborted) co_await wait_for_batches();
    for (uint32_t index = is_aborted ? 1 : 0; index < partition_count; ++index) {
      co_await call_service<BulkRun>([&](auto& service, MonotonicTime deadline) {
        return service.finish_partition(bulk_type, token_, index, deadline);
      });
    }
    if (is_aborted) {
      times_ms_.clear();
      co_await call_service<BulkRun>([](auto& service, MonotonicTime deadline) {
        return service.abort_run(bulk_type, deadline);
      });
    }
    const BulkRun run =
        co_await wait_for_state(is_aborted ? RunState::Aborted : RunState::Complete);
    co_await wait_for_batches();
    HIVEGRAPH_CHECK(run.edge_count == times_ms_.size(), "a bulk load counts {} of {} edges",
                    run.edge_count, times_ms_.size());
    co_await check_lists();
    run.state == RunState::Aborted ? count_event<"aborted bulk loads">()
                                   : count_event<"complete bulk loads">();
  }

 private:
  static constexpr size_t batch_edge_count = 60;

  template <typename T>
  Task<T> repeat_request(SimulatedCluster::Request<T> request) {
    while (true) {
      Outcome<T> outcome = co_await cluster_.send_request<T>(request);
      if (outcome.result.ok()) co_return *std::move(outcome.result);
      const absl::Status& status = outcome.result.status();
      HIVEGRAPH_CHECK(!absl::IsFailedPrecondition(status) && !absl::IsInvalidArgument(status) &&
                          cluster_.get_elapsed_time() < deadline_,
                      "a request of a bulk load fails: {}", status.ToString());
      co_await cluster_.sleep_for({10ms, 200ms});
    }
  }

  template <typename T>
  Task<T> call_service(auto start_task) {
    return repeat_request<T>(
        [start_task](Services& services, MonotonicTime deadline, auto on_done) {
          spawn_task(start_task(services.graph.get_bulk_service(), deadline), std::move(on_done));
        });
  }

  Task<> send_batch(size_t first_index, bool may_be_refused) {
    graph::RowBatchBuilder rows;
    const std::span rest = std::span(edges_).subspan(first_index);
    for (const auto& [source, target, time_ms] :
         rest.first(std::min(rest.size(), batch_edge_count))) {
      rows.add_link(Direction::Out, graph::hash_vertex(source), {time_ms, target});
      rows.add_link(Direction::In, graph::hash_vertex(target), {time_ms, source});
      if (const std::string properties = format_properties(time_ms); !properties.empty()) {
        rows.add_properties(graph::hash_vertex(source), {time_ms, target}, properties);
      }
    }
    co_await repeat_request<bool>([&](Services& services, MonotonicTime deadline, auto on_done) {
      spawn_task(
          services.graph.get_bulk_service().load_rows(bulk_type, token_, rows.get_bytes(),
                                                      deadline),
          [may_be_refused, on_done = std::move(on_done)](const absl::Status& status) mutable {
            const bool is_done =
                status.ok() || (may_be_refused && absl::IsFailedPrecondition(status));
            on_done(is_done ? absl::StatusOr<bool>(true) : status);
          });
    });
  }

  Task<> wait_for_batches() {
    while (pending_batch_count_ > 0) co_await cluster_.sleep_for({20ms, 20ms});
  }

  // A run aborts if it finds a loss, which only a copied majority of disks may cause.
  bool can_abort_for_loss() const { return cluster_.can_refuse_edge_write(start_time_); }

  // From Loading on, a read that succeeds must show the run's final result.
  Task<BulkRun> wait_for_state(RunState state) {
    bool has_read_aborted_result = false;
    while (true) {
      const BulkRun run = co_await call_service<BulkRun>([](auto& service, MonotonicTime deadline) {
        return service.fetch_run(bulk_type, deadline);
      });
      HIVEGRAPH_CHECK(run.state != RunState::Complete || !has_read_aborted_result,
                      "a read has returned an empty list of a bulk load that then completed");
      if (run.state == state) co_return run;
      if (run.state == RunState::Aborted && can_abort_for_loss() &&
          absl::StrContains(run.abort_reason, "recover")) {
        times_ms_.clear();
        co_return run;
      }
      HIVEGRAPH_CHECK(
          run.token == token_ && run.is_active() && cluster_.get_elapsed_time() < deadline_,
          "a bulk load is in state {} instead of {}: {}", static_cast<int>(run.state),
          static_cast<int>(state), run.abort_reason);
      if (state != RunState::Loading) {
        const graph::ListId list = draw_list();
        const auto outcome = co_await cluster_.send_request(make_page_request(list));
        if (outcome.result.ok()) {
          if (outcome.result->empty() && can_abort_for_loss()) {
            has_read_aborted_result = true;
          } else {
            check_content(list, *outcome.result);
          }
        } else {
          count_event<"reads refused by a bulk load">();
        }
      }
      co_await cluster_.sleep_for({0ms, 20ms});
    }
  }

  graph::ListId draw_list() {
    const graph::BulkEdge& edge = draw_element(cluster_, edges_);
    const graph::EdgeId id{bulk_type, edge.source, edge.target};
    return cluster_.draw_boolean(0.5) ? id.get_forward_list() : id.get_reverse_list();
  }

  // Properties come from the index entries, so this checks those too.
  static SimulatedCluster::Request<ListContent> make_page_request(const graph::ListId& list) {
    const auto copy_links = [](const graph::Page& page) {
      ListContent content;
      for (size_t index = 0; index < page.size(); ++index) {
        content.emplace_back(page.get_link(index),
                             page.properties.empty() ? "" : page.properties[index]);
      }
      return content;
    };
    return [=](Services& services, MonotonicTime deadline, auto on_done) {
      services.graph.read_page(
          {.list = list, .limit = graph::max_page_limit, .with_properties = true}, deadline,
          convert_result(std::move(on_done), copy_links));
    };
  }

  void check_content(const graph::ListId& list, const ListContent& content) const {
    ListContent expected;
    const bool is_out = list.direction == Direction::Out;
    for (const auto& [ends, time_ms] : times_ms_) {
      if ((is_out ? ends.first : ends.second) != list.vertex) continue;
      expected.emplace_back(Link{time_ms, is_out ? ends.second : ends.first},
                            format_properties(time_ms));
    }
    std::ranges::sort(expected, std::greater());
    HIVEGRAPH_CHECK(content == expected,
                    "the {} list of {} has {} links of a bulk load, which differ from its {} edges",
                    is_out ? "OUT" : "IN", list.vertex, content.size(), expected.size());
  }

  // A page omits duplicates, which a count includes.
  Task<> check_lists() {
    std::set<graph::ListId> lists{{bulk_type, Direction::Out}, {bulk_type, Direction::In}};
    for (int count = 0; count < 40; ++count) lists.insert(draw_list());
    for (const graph::ListId& list : lists) {
      const ListContent content = co_await repeat_request(make_page_request(list));
      check_content(list, content);
      const uint64_t count = co_await repeat_request<uint64_t>(
          [&](Services& services, MonotonicTime deadline, auto on_done) {
            services.graph.count_links(list, {}, deadline, std::move(on_done));
          });
      HIVEGRAPH_CHECK(count == content.size(), "a list of {} has {} rows for {} edges", list.vertex,
                      count, content.size());
    }
  }

  SimulatedCluster& cluster_;
  const Duration start_time_ = cluster_.get_elapsed_time();
  const Duration deadline_ = start_time_ + completion_timeout;
  std::vector<graph::BulkEdge> edges_;
  // The result of the run, by source and target.
  std::map<std::pair<VertexId, VertexId>, uint64_t> times_ms_;
  uint64_t token_ = 0;
  size_t pending_batch_count_ = 0;
};

}  // namespace

Task<> run_bulk_loads(SimulatedCluster& cluster) {
  if (cluster.draw_boolean(0.4)) {
    BulkLoad aborted_load(cluster);
    co_await aborted_load.run_load(/*is_aborted=*/true);
  }
  BulkLoad load(cluster);
  co_await load.run_load(/*is_aborted=*/false);
}

}  // namespace hivegraph::simulation
