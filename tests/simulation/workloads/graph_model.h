#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "graph/types.h"
#include "simulated_runtime/scheduler.h"
#include "simulation/checkers/linearizability.h"

namespace hivegraph::simulation {

struct TrackedEdge {
  graph::EdgeId id;
  History history;  // Of both directions.
  size_t pending_write_count = 0;
  uint64_t last_created_time_ms = 1;  // Lets most repairs name a link that exists or just existed.
  // The writes and repairs that can have an intent: those in progress or with an unknown outcome.
  size_t undecided_write_count = 0;
  Duration last_decision_time{};

  void begin_write() { ++undecided_write_count; }
  void end_write(const auto& outcome) {
    if (absl::IsUnknown(outcome.result.status())) return;
    --undecided_write_count;
    last_decision_time = outcome.end_time;
  }
};

struct TrackedList {
  graph::ListId id;
  std::map<graph::VertexId, TrackedEdge*> edges;  // By neighbor.
};

std::string format_list(const graph::ListId& list);

// The fixed set of edges that clients use: those of a reverse hub, a forward hub and a small clique
// that includes both hubs. No other edge ever exists.
class GraphModel {
 public:
  explicit GraphModel(Scheduler& scheduler);

  std::deque<TrackedEdge>& get_edges() { return edges_; }
  const std::map<graph::ListId, TrackedList>& get_lists() const { return lists_; }
  size_t get_hub_size() const { return hub_size_; }

  // Mostly returns one of a few contended edges, and often the same one as the last call.
  TrackedEdge& draw_edge();
  const TrackedList& draw_list_of(const TrackedEdge& edge);
  // Returns a time anywhere in a list. Some seeds use so few that most links share theirs.
  uint64_t draw_time();
  // From now on, draw_time() mostly returns the oldest time.
  void prefer_oldest_time() { prefers_oldest_time_ = true; }

 private:
  void add_edge(graph::VertexId source, graph::VertexId target);

  Scheduler& scheduler_;
  uint64_t time_count_;
  bool prefers_oldest_time_ = false;
  size_t hub_size_ = 0;  // Without the links of the clique.
  std::deque<TrackedEdge> edges_;
  std::map<graph::ListId, TrackedList> lists_;
  std::vector<TrackedEdge*> contended_edges_;
  TrackedEdge* last_edge_ = nullptr;
};

}  // namespace hivegraph::simulation
