#pragma once

#include <boost/container/static_vector.hpp>

#include <string_view>

#include "slices/slice.h"

namespace hivegraph::slices {

// Loads what a group of operations needs into the processor's cache. One operation follows a chain
// of about ten dependent cache misses, and this overlaps those of several. It changes nothing and
// starts no disk read.
//
// The keys must stay valid, and no slice may be closed, until the last call. Reads close none.
class KeyPrefetcher {
 public:
  static constexpr size_t max_key_count = 32;

  // A read is about to start at `key`, or a batch to change it. For a range of packed rows, its
  // prefix suffices. A key of the size of a packed key or prefix counts as of the packed family.
  // If the group is full, this first calls prefetch_all_keys().
  void add_key(const ShardRows& rows, std::string_view key, bool is_read);

  // Loads everything at once, and empties the group.
  void prefetch_all_keys();

  // The processor stalls in a burst of prefetches. These two let them overlap with the operations
  // instead: call the first once, and the second before the operation of each key, in their order.
  void start_pipeline();
  void advance_pipeline();

 private:
  struct Search {
    std::string_view key;
    bool is_read;
    const SliceList* slices;
    const OpenSlice* open = nullptr;  // Null if there is nothing to load.
    PageTable::Candidates candidates{};
    uint32_t page = 0;
    bool needs_deltas = false;
    uint32_t leaf = 0;
  };

  void find_pages();
  // The steps of one key after that. Each reads what the previous one has requested.
  static void prefetch_page(Search& search);
  static void prefetch_rows(Search& search);
  static void prefetch_leaf(Search& search);
  static void prefetch_leaf_rows(Search& search);

  boost::container::static_vector<Search, max_key_count> searches_;
  size_t pipeline_index_ = 0;  // Of the key whose first step is next.
};

}  // namespace hivegraph::slices
