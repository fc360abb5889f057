#include "bulk/verify/degree_probe.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <thread>

#include "graph/graph_options.h"

namespace hivegraph::bulk {
namespace {

using ListStates = absl::flat_hash_map<uint64_t, ListState>;

// See the rationale in edge_probe.cc.
constexpr int confirmation_count = 24;

absl::StatusOr<ListStates> probe_lists(client::Client& client, const ScanRequest& request,
                                       std::span<const uint64_t> vertices) {
  ListStates states;
  const std::vector<uint64_t> degrees = read_degrees(client, request, vertices);
  for (size_t index = 0; index < vertices.size(); ++index) {
    states[vertices[index]] = {.vertex = vertices[index], .degree = degrees[index]};
  }
  RETURN_IF_ERROR(scan_lists(client, request, vertices, [&](const ScanBatch& batch) {
    for (const ScannedPage& page : batch.pages) {
      ListState& state = states[page.vertex];
      state.link_count = page.scanned_link_count;
      for (const client::Link& link : page.links) {
        state.link_digest += absl::HashOf(link.neighbor, link.time_ms);
      }
    }
    return absl::OkStatus();
  }));
  return states;
}

}  // namespace

absl::StatusOr<DegreeProbeResult> find_wrong_degrees(client::Client& client,
                                                     const ScanRequest& request,
                                                     std::vector<uint64_t> vertices) {
  const Duration interval = 2 * graph::GraphOptions().degree_reuse_duration / confirmation_count;
  DegreeProbeResult result;
  ListStates old_states;
  for (int round = 0; round <= confirmation_count && !vertices.empty(); ++round) {
    if (round > 0) std::this_thread::sleep_for(interval);
    ASSIGN_OR_RETURN(ListStates states, probe_lists(client, request, vertices));
    std::erase_if(vertices, [&](uint64_t vertex) {
      const ListState& state = states.at(vertex);
      if (state.degree == state.link_count) return true;
      const bool has_changed = round > 0 && state != old_states.at(vertex);
      result.changing_list_count += has_changed ? 1 : 0;
      return has_changed;
    });
    old_states = std::move(states);
  }
  for (const uint64_t vertex : vertices) result.wrong_lists.push_back(old_states.at(vertex));
  return result;
}

std::vector<uint64_t> read_degrees(client::Client& client, const ScanRequest& request,
                                   std::span<const uint64_t> vertices) {
  const client::Graph graph(client, request.edge_type);
  std::vector<client::Command> commands;
  commands.reserve(vertices.size());
  for (const uint64_t vertex : vertices) {
    commands.push_back(graph.build_degree_command(request.direction, vertex));
  }
  std::vector<uint64_t> degrees;
  degrees.reserve(vertices.size());
  for (const client::Reply& reply : execute_all(client, commands)) {
    degrees.push_back(reply.get_unsigned());
  }
  return degrees;
}

}  // namespace hivegraph::bulk
