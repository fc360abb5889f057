#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "bulk/spill_file.h"

namespace hivegraph::bulk {

// An external merge sort into the order of the forward lists' keys. The records of one edge become
// adjacent, and keep their order. Not thread-safe.
class EdgeSorter {
 public:
  // Uses `file` once the records take more than `run_size_bytes`.
  EdgeSorter(SpillFile& file, size_t run_size_bytes)
      : file_(file), run_size_bytes_(run_size_bytes) {}

  void add_record(const EdgeRecord& record);
  // Visits the records until `visit` returns false, and leaves the sorter empty.
  void drain_records(absl::FunctionRef<bool(const EdgeRecord&)> visit);
  // Frees the buffers of an empty sorter.
  void release_memory();

 private:
  struct SortKey {
    uint64_t source_hash;
    uint64_t target;
    size_t position;  // An offset in `records_`, or the index of a run.

    // Has no branch, because the result is unpredictable.
    bool operator<(const SortKey& other) const {
      return static_cast<bool>(static_cast<int>(get_edge_key() < other.get_edge_key()) |
                               (static_cast<int>(get_edge_key() == other.get_edge_key()) &
                                static_cast<int>(position < other.position)));
    }
    bool operator>(const SortKey& other) const { return other < *this; }
    __uint128_t get_edge_key() const { return (__uint128_t{source_hash} << 64) | target; }
  };

  static SortKey make_sort_key(const EdgeRecord& record, size_t position);
  void drain_buffer(absl::FunctionRef<bool(const EdgeRecord&)> visit);
  void write_run();

  SpillFile& file_;
  size_t run_size_bytes_;
  ByteBuffer records_;
  std::vector<SortKey> keys_;
  std::deque<SpillQueue> runs_;
};

}  // namespace hivegraph::bulk
