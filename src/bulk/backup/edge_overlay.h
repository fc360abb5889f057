#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "bulk/change_reader.h"
#include "bulk/spill_file.h"

namespace hivegraph::bulk {

using EdgeVisitor = absl::FunctionRef<absl::Status(const EdgeRecord&)>;

// Replaces the scanned records of each changed edge by its last change, in bounded memory. The
// changes wait in a temporary file. A Bloom filter selects the scanned records that are sorted with
// them, and all others pass at once. Not thread-safe.
class EdgeOverlay {
 public:
  // `expected_change_count` only sizes the filter.
  explicit EdgeOverlay(uint64_t expected_change_count, size_t run_size_bytes = 32 * mebibyte);

  // The changes of one edge must be in order, and all must precede the first merge.
  void add_change(const Change& change);

  // Visits the resulting edges of `edge_type`, in an order that depends only on the input. It
  // consumes that type's changes. `read_scan` passes the scanned records to its argument.
  absl::Status merge_edges(std::string_view edge_type,
                           absl::FunctionRef<absl::Status(EdgeVisitor)> read_scan,
                           EdgeVisitor visit_edge);

 private:
  struct FilterBits {
    size_t word_index;
    uint64_t mask;
  };
  FilterBits locate_bits(const TimedEdge& edge) const;

  size_t run_size_bytes_;
  std::vector<uint64_t> filter_;  // Of the changed edges of all types.
  SpillFile file_;
  std::map<std::string, SpillQueue, std::less<>> changes_by_type_;
};

}  // namespace hivegraph::bulk
