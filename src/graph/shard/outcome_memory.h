// Counts the memory of one reactor's outcomes by their expiry.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>

#include "base/types.h"

namespace hivegraph::graph {

class OutcomeMemory {
 public:
  void add_bytes(ClusterTime expiry, size_t size_bytes) {
    total_bytes_ += size_bytes;
    bytes_by_second_[round_down(expiry)] += size_bytes;
  }

  void remove_bytes(ClusterTime expiry, size_t size_bytes) {
    total_bytes_ -= size_bytes;
    const ClusterTime second = round_down(expiry);
    if ((bytes_by_second_[second] -= size_bytes) == 0) bytes_by_second_.erase(second);
  }

  size_t get_total_bytes() const { return total_bytes_; }

  // Omits the outcomes that expired in a second before that of `time`.
  size_t count_bytes_since(ClusterTime time) const {
    size_t size_bytes = 0;
    for (auto entry = bytes_by_second_.lower_bound(round_down(time));
         entry != bytes_by_second_.end(); ++entry) {
      size_bytes += entry->second;
    }
    return size_bytes;
  }

 private:
  static ClusterTime round_down(ClusterTime time) { return time - time.time_since_epoch() % 1s; }

  size_t total_bytes_ = 0;
  absl::btree_map<ClusterTime, size_t> bytes_by_second_;
};

}  // namespace hivegraph::graph
