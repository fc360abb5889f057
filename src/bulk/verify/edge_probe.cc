#include "bulk/verify/edge_probe.h"

#include "bulk/client_pool.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

// The three reads of a probe are not atomic. To look inconsistent in the same way each time, a
// sound edge would have to change inside every probe and change back before the next.
constexpr int confirmation_count = 24;

}  // namespace

std::vector<EdgeState> probe_edges(client::Client& client, const std::string& edge_type,
                                   std::vector<EdgeState> states) {
  const client::Graph graph(client, edge_type);
  std::vector<client::Command> commands;
  for (const EdgeState& state : states) {
    const auto [source, target, time_ms] = state.edge;
    commands.push_back(
        graph.build_has_link_command(client::Direction::Out, source, target, time_ms));
    commands.push_back(
        graph.build_has_link_command(client::Direction::In, target, source, time_ms));
    commands.push_back(graph.build_get_command(source, target));
  }
  const std::vector<client::Reply> replies = execute_all(client, commands);
  auto reply = replies.begin();
  for (EdgeState& state : states) {
    state.has_forward_link = reply++->get_integer() != 0;
    state.has_reverse_link = reply++->get_integer() != 0;
    state.indexed_time_ms.reset();
    if (const client::Reply& entry = *reply++; entry.type != client::ReplyType::Null) {
      state.indexed_time_ms = entry.get_element(0).get_unsigned();
    }
  }
  return states;
}

std::vector<EdgeState> find_inconsistent_edges(client::Client& client, const std::string& edge_type,
                                               std::span<const TimedEdge> edges) {
  std::vector<EdgeState> states;
  states.reserve(edges.size());
  for (const TimedEdge& edge : edges) states.push_back({.edge = edge});
  for (int round = 0; round <= confirmation_count && !states.empty(); ++round) {
    const std::vector<EdgeState> new_states = probe_edges(client, edge_type, states);
    const std::vector<EdgeState> old_states = std::exchange(states, {});
    for (size_t index = 0; index < new_states.size(); ++index) {
      const bool is_unchanged = round == 0 || new_states[index].has_same_copies(old_states[index]);
      if (is_unchanged && !new_states[index].is_consistent()) states.push_back(new_states[index]);
    }
  }
  return states;
}

std::string describe_edge_state(const std::string& edge_type, const EdgeState& state) {
  const auto describe_presence = [](bool is_present) { return is_present ? "present" : "missing"; };
  return fmt::format(
      "{} {} -> {} at time {}: forward link {}, reverse link {}, index entry {}", edge_type,
      state.edge.source, state.edge.target, state.edge.time_ms,
      describe_presence(state.has_forward_link), describe_presence(state.has_reverse_link),
      state.indexed_time_ms ? fmt::format("has time {}", *state.indexed_time_ms) : "missing");
}

}  // namespace hivegraph::bulk
