#pragma once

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
  // Whether this shard holds no part of the enumeration's previous page.
  bool is_first_page_in_shard(const VertexScanRequest& request) const;
  void scan_headers(const VertexScanRequest& request, const kv::Responder& responder,
                    raft::Index min_index);
  VertexPage build_page(const VertexScanRequest& request, const kv::ScanResult& result) const;

  ShardState& state_;
  // No enumeration in this shard began after the entry that follows this index was acknowledged.
  // Pages that use it instead of their own read index share a checkpoint. Zero before the first
  // request. See journal/backup-completeness.md.
  raft::Index min_index_ = 0;
};

}  // namespace hivegraph::graph
