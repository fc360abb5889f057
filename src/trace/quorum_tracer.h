#pragma once

#include "trace/trace.h"

namespace hivegraph::trace {

// Finds the member of a Raft group whose response has completed a quorum. Only that response is on
// the critical path of a write.
class QuorumTracer {
 public:
  // Call it before Raft receives a response. `node` is zero for the local log's sync.
  void record_response(uint64_t commit_index, NodeId node, uint32_t sync_us) {
    // Once a response has advanced the commit index, later ones have delayed nothing.
    if (commit_index > traced_index_) return;
    node_ = node;
    sync_us_ = sync_us;
  }
  // Returns the previous value. The entries between the two have been committed by the last
  // recorded response.
  uint64_t advance_traced_index(uint64_t commit_index) {
    return std::exchange(traced_index_, commit_index);
  }

  NodeId get_node() const { return node_; }
  // Extends the trace of a write from its proposal to its commit.
  void end_commit(Trace& trace, MonotonicTime now) const {
    if (node_ == NodeId{}) return trace.end_stage(Stage::Log, now);
    const uint32_t elapsed_us = Timestamp(now).get_us_since(trace.get_end_time());
    trace.add_wait({node_, std::min(sync_us_, elapsed_us), Stage::Log});
    trace.end_stage(Stage::Replication, now, node_);
  }

 private:
  uint64_t traced_index_ = 0;
  NodeId node_{};
  uint32_t sync_us_ = 0;  // From the append to the end of the sync, on `node_`.
};

}  // namespace hivegraph::trace
