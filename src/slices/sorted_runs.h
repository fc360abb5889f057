#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "slices/delta.h"

namespace hivegraph::slices {

// The deltas of a slice as the ascending runs in which they arrived, for one ascending scan. For
// the few long runs of a bulk load, merging them is several times cheaper than a DeltaIndex.
class SortedRuns {
 public:
  // Copies them. They must arrive oldest first, and before the scan.
  void add_deltas(std::span<const Delta> deltas);

  struct MergeResult {
    bool is_page_complete = false;
    bool is_ended_by_sink = false;
    size_t delta_count = 0;
  };

  // Passes `sink` the next rows of `page` and of the deltas in `bounds`, with at most
  // `max_delta_count` deltas. Call it with the same page until that is complete. The bounds of the
  // pages must ascend, and cover all deltas.
  MergeResult merge_page(const PageView& page, const KeyBounds& bounds, size_t max_delta_count,
                         RowSink& sink);

 private:
  struct Run {
    void read_next_delta();

    Delta delta;  // The first that remains.
    // The first bytes of its key as numbers, which decide nearly every comparison.
    std::pair<PackedPrefix, uint64_t> order_hint;
    const char* next;
    const char* end;
    size_t number;  // Later runs have greater ones.

    // Of equal keys, the latest delta comes first.
    bool follows(const Run& other) const {
      if (order_hint != other.order_hint) [[likely]]
        return order_hint > other.order_hint;
      return delta.key == other.delta.key ? number < other.number : delta.key > other.delta.key;
    }
  };

  void finish_run();
  // Returns the latest delta of the least key, and removes all deltas of that key.
  Delta take_delta();
  void advance_first_run();
  // These buffer consecutive packed rows of one prefix. Both return false if `sink` ends the scan.
  bool emit_delta(const Delta& delta, RowSink& sink);
  bool flush_suffixes(RowSink& sink);

  std::deque<ByteBuffer> blocks_;    // None is reallocated.
  const char* run_start_ = nullptr;  // Of the unfinished run, in the last block.
  std::string_view last_key_;
  std::vector<Run> runs_;  // A heap with the least key first.

  std::optional<RowPosition> position_;  // In the incomplete page.
  PackedPrefix prefix_ = 0;
  std::vector<PackedSuffix> suffixes_;
  size_t max_suffix_count_ = 0;
};

}  // namespace hivegraph::slices
