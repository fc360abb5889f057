#pragma once

#include <absl/container/btree_map.h>

#include "graph/read_messages.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Enumerates the lists that start in a shard, by scanning their header keys. It exists while its
// replica serves.
class VertexScanner {
 public:
  explicit VertexScanner(ShardState& state) : state_(state) {}

  // Answers a VertexScanRequest, later.
  void start_scan(const kv::Request& request);

 private:
  void scan_headers(const VertexScanRequest& request, const kv::Responder& responder,
                    raft::Index min_index);
  VertexPage build_page(const VertexScanRequest& request, const kv::ScanResult& result) const;

  ShardState& state_;
  // The `min_index` of the enumerations that were given each cursor. A later page of an enumeration
  // reuses it, so that only its first page in this shard waits for a checkpoint.
  absl::btree_map<uint64_t, raft::Index> continuations_;
};

}  // namespace hivegraph::graph
