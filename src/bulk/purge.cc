#include "bulk/purge.h"

#include <algorithm>
#include <atomic>

#include "base/progress.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

using client::Direction;

constexpr uint32_t removals_per_round_trip = 500;

// One interval of one of the vertex's lists.
struct ListInterval {
  std::string edge_type;
  Direction direction;
  std::string cursor;
};

void remove_interval(client::Client& client, uint64_t vertex, const ListInterval& interval,
                     ProgressReporter& progress) {
  client::Graph graph(client, interval.edge_type);
  client::PageOptions options{.limit = removals_per_round_trip, .cursor = interval.cursor};
  do {
    const client::Page page = graph.read_page(interval.direction, vertex, options);
    std::vector<client::Command> commands;
    commands.reserve(page.links.size());
    for (const client::Link& link : page.links) {
      commands.push_back(interval.direction == Direction::Out
                             ? graph.build_remove_command(vertex, link.neighbor)
                             : graph.build_remove_command(link.neighbor, vertex));
    }
    for (const client::Reply& reply : execute_all(client, commands)) {
      progress.add_count(reply.get_unsigned());
    }
    options.cursor = page.next_cursor;
  } while (options.cursor != client::initial_cursor);
}

}  // namespace

absl::StatusOr<uint64_t> purge_vertex(ClientPool& pool, uint64_t vertex) {
  std::vector<ListInterval> intervals;
  uint64_t edge_count = 0;
  for (const std::string& edge_type : client::get_edge_types(pool.get_control_client())) {
    client::Graph graph(pool.get_control_client(), edge_type);
    for (const Direction direction : {Direction::Out, Direction::In}) {
      edge_count += graph.get_degree(direction, vertex);
      for (std::string& cursor : graph.get_scan_cursors(direction, vertex, pool.size())) {
        intervals.push_back({edge_type, direction, std::move(cursor)});
      }
    }
  }
  ProgressReporter progress("purge", "edges", edge_count);
  std::atomic<size_t> next_index = 0;
  RETURN_IF_ERROR(pool.run_workers([&](client::Client& client, size_t /*worker_index*/) {
    for (size_t index = 0; !pool.is_cancelled() && (index = next_index++) < intervals.size();) {
      remove_interval(client, vertex, intervals[index], progress);
    }
    client.wait_for_unanswered_writes();
    return absl::OkStatus();
  }));
  return progress.get_count();
}

}  // namespace hivegraph::bulk
