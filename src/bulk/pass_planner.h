// Divides a load into passes, each of which changes few enough reverse lists for the servers to
// cache them. See journal/bulk-loading.md.
#pragma once

#include <utility>
#include <vector>

#include "bulk/edge_record.h"

namespace hivegraph::bulk {

// A hash of a link's target, and its time. A pass is a range of these, so it holds whole lists, or
// adjacent blocks of a hub.
using PassKey = std::pair<uint64_t, uint64_t>;

class PassAssigner {
 public:
  // `boundaries` ascend, and start each pass but the first.
  explicit PassAssigner(std::vector<PassKey> boundaries) : boundaries_(std::move(boundaries)) {}

  size_t get_pass_count() const { return boundaries_.size() + 1; }
  // Consecutive records of one edge get the pass of the first, which preserves their order.
  size_t assign_pass(const TimedEdge& edge);

 private:
  std::vector<PassKey> boundaries_;
  TimedEdge first_version_;  // Of the last edge.
};

// Samples a stream of edges in bounded memory.
class PassPlanner {
 public:
  void add_edge(const TimedEdge& edge);
  uint64_t get_edge_count() const { return edge_count_; }
  // Returns passes of about equal sizes. There must be an edge.
  PassAssigner plan_passes(size_t pass_count);

 private:
  uint64_t edge_count_ = 0;
  std::vector<PassKey> samples_;
};

}  // namespace hivegraph::bulk
