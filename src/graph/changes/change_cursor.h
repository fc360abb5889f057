#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "graph/changes/change_messages.h"

namespace hivegraph::graph {

// A consumer's position in some partitions of the change stream. It names no shard and no node.
struct ChangeCursor {
  struct Part {
    PartitionIndex partition = 0;
    uint64_t epoch = 0;
    PartitionPosition position;

    bool operator==(const Part&) const = default;
  };

  uint64_t min_time_ms = 0;       // Records with an earlier commit time are skipped.
  uint64_t resolved_time_ms = 0;  // The greatest that a read of it has returned.
  std::vector<Part> parts;        // Not empty. A read serves the first ones first.

  bool operator==(const ChangeCursor&) const = default;
};

std::string encode_change_cursor(const ChangeCursor& cursor, uint64_t cluster_id);

// Returns InvalidArgument if `text` is malformed, and NotFound if it is of another cluster.
absl::StatusOr<ChangeCursor> decode_change_cursor(std::string_view text, uint64_t cluster_id);

}  // namespace hivegraph::graph
