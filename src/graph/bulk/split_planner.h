// Chooses the shard boundaries for a bulk load from a sample of its edges.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "graph/graph_options.h"
#include "graph/graph_service.h"
#include "graph/layout/keys.h"

namespace hivegraph::graph {

// A uniform sample of the edges of one type, each of which stands for `weight` edges.
struct EdgeSample {
  EdgeType type{};
  uint64_t weight = 0;
  std::vector<BulkEdge> edges;
};

class SplitPlanner {
 public:
  // `split_size_bytes` is that of kv::StoreOptions. Takes tens of milliseconds for large samples.
  SplitPlanner(const GraphOptions& options, size_t split_size_bytes,
               std::span<const EdgeSample> samples);

  // Returns one split key for each shard that the rows would make split. `boundaries` ascend, and
  // include both ends of the key space. Repeating this with the new boundaries converges to shards
  // of about equal size. `split_multiple` is a result of kv::compute_split_multiple().
  std::vector<std::string> choose_split_keys(std::span<const std::string> boundaries,
                                             size_t split_multiple) const;

  // Returns the multiple that the cluster will have once its shards have been split for it. The
  // current one would make more and smaller shards than the limits will then call for.
  size_t predict_split_multiple(const std::vector<std::string>& boundaries,
                                size_t reactor_count) const;

 private:
  struct Row {
    Key key;
    uint64_t weight = 0;

    Section get_section() const { return Section::from_key(key.view()); }
  };
  using Rows = std::span<const Row>;

  // Both return an empty key if `rows` need no such split.
  std::string choose_list_cut(Rows rows, std::span<const std::string> boundaries,
                              size_t split_multiple) const;
  std::string choose_size_cut(Rows rows, size_t split_multiple) const;
  size_t count_planned_shards(std::vector<std::string> boundaries, size_t split_multiple) const;
  void sort_rows();

  GraphOptions options_;
  size_t split_size_bytes_;
  std::vector<Row> rows_;  // In key order.
};

}  // namespace hivegraph::graph
