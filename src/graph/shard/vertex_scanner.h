#pragma once

#include "graph/read_messages.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Enumerates the lists that start in a shard, by scanning the prefixes of their rows. It exists
// while its replica serves.
class VertexScanner {
 public:
  explicit VertexScanner(ShardState& state) : state_(state) {}

  // Answers a VertexScanRequest, later.
  void start_scan(const kv::Request& received);

 private:
  VertexPage build_page(const VertexScanRequest& request, const kv::ScanResult& result,
                        const ListSet& undone_lists) const;

  ShardState& state_;
};

}  // namespace hivegraph::graph
