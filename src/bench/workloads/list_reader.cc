#include "bench/workloads/list_reader.h"

#include <fmt/core.h>

#include <thread>

#include "base/bytes.h"
#include "base/types.h"
#include "bench/model/graph_model.h"

namespace hivegraph::bench {

std::vector<uint64_t> scan_neighbors(client::Client& client, ListId list, std::string cursor) {
  std::vector<uint64_t> neighbors;
  do {
    const client::Reply page = client.execute(
        {"EDGE.PAGE", std::string(workload_edge_type), client::get_direction_name(list.direction),
         std::to_string(list.vertex), "LIMIT", "10000", "CURSOR", cursor, "PACKED"},
        client::Retry::Always);
    cursor = page.get_element(0).get_string();
    for (ByteReader reader(page.get_element(1).get_string()); !reader.empty();) {
      neighbors.push_back(reader.read_value<uint64_t>());
    }
  } while (cursor != client::initial_cursor);
  return neighbors;
}

Verdict check_settled_degree(client::Graph& graph, ListId list, uint64_t min_degree,
                             uint64_t max_degree) {
  const Clock::time_point deadline = Clock::now() + 10s;
  for (;; std::this_thread::sleep_for(100ms)) {
    const uint64_t degree = graph.get_degree(list.direction, list.vertex);
    if (degree >= min_degree && degree <= max_degree) return {.is_checked = true};
    if (Clock::now() < deadline) continue;
    return {true, fmt::format("the degree of vertex {} is {}, expected {} to {}", list.vertex,
                              degree, min_degree, max_degree)};
  }
}

}  // namespace hivegraph::bench
