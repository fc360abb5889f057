#include "bench/foreign_data.h"

#include <fmt/core.h>

#include <deque>
#include <map>
#include <set>

#include "base/containers.h"
#include "bench/model/graph_model.h"
#include "bulk/key_scanner.h"
#include "bulk/scanner.h"

namespace hivegraph::bench {
namespace {

constexpr size_t sampled_list_count = 20'000;
// Every generated vertex has a lower index. IdPermutation combines an index with its seed by XOR,
// so under any seed, the indexes of one graph share an aligned interval of this size. Other IDs are
// spread evenly over the 2^21 intervals.
constexpr uint64_t index_interval_size = 4 * GraphModel::first_unused_index;

using EdgeTypesBySource = std::map<uint64_t, std::string>;

uint64_t get_index_interval(uint64_t vertex) {
  return IdPermutation(/*seed=*/0).get_index(vertex) / index_interval_size;
}

// Vertices are enumerated by hash, so the first ones are a uniform sample. The types take turns.
EdgeTypesBySource sample_sources(client::Client& client,
                                 const std::vector<std::string>& ignored_types) {
  std::deque<std::pair<std::string, uint64_t>> cursors;
  for (std::string& edge_type : client::get_edge_types(client)) {
    if (!contains(ignored_types, edge_type)) cursors.emplace_back(std::move(edge_type), 0);
  }
  EdgeTypesBySource sources;
  for (size_t list_count = 0; !cursors.empty(); cursors.pop_front()) {
    const auto& [edge_type, cursor] = cursors.front();
    if (cursor != 0 && list_count >= sampled_list_count) break;
    const bulk::VertexPage page = bulk::read_vertex_page(client, {.edge_type = edge_type}, cursor);
    for (const uint64_t source : page.vertices) sources.emplace(source, edge_type);
    list_count += page.vertices.size();
    if (page.next_cursor != 0) cursors.emplace_back(edge_type, page.next_cursor);
  }
  return sources;
}

}  // namespace

std::optional<std::string> find_foreign_data(client::Client& client,
                                             const std::vector<std::string>& ignored_types) {
  if (bulk::find_first_key(client, "", "bench:") || bulk::find_first_key(client, "bench;", "")) {
    return "keys that do not start with 'bench:'";
  }
  std::set<uint64_t> generated_intervals;
  std::optional<std::string> description;
  for (const auto& [source, edge_type] : sample_sources(client, ignored_types)) {
    const uint64_t interval = get_index_interval(source);
    if (generated_intervals.contains(interval)) continue;
    const client::Page page =
        client::Graph(client, edge_type).read_page(client::Direction::Out, source, {.limit = 2});
    if (page.links.empty()) continue;
    description = fmt::format("'{}' edges from vertex {}", edge_type, source);
    for (const client::Link& link : page.links) {
      // A self-loop proves nothing, and workloads add some.
      if (link.neighbor == source) continue;
      if (get_index_interval(link.neighbor) != interval) return description;
      generated_intervals.insert(interval);
    }
  }
  return generated_intervals.empty() ? description : std::nullopt;
}

}  // namespace hivegraph::bench
