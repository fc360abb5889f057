#pragma once

#include <absl/container/btree_set.h>

#include <string>

#include "storage/cache.h"

namespace hivegraph::storage {

// An ordered set of keys from which those that the engine has received drop out over time.
class UnsavedKeyIndex {
 public:
  explicit UnsavedKeyIndex(const Cache& cache) : cache_(cache) {}

  void add_key(std::string_view key);
  // Also removes some saved keys. `key` must have an unsaved change by the next call.
  void record_write(std::string_view key);
  // Passes each key of `range` that has an unsaved change to `visit`, in ascending order, until it
  // returns false or `max_key_count` keys were examined. Returns the end of the covered range.
  std::string visit_changes(const KeyRange& range, size_t max_key_count,
                            absl::FunctionRef<bool(std::string_view, const UnsavedChange&)> visit);
  // Removes up to `max_key_count` keys. Returns true if none remains.
  bool remove_keys(size_t max_key_count);

  size_t get_used_bytes() const { return used_bytes_; }

 private:
  using Keys = absl::btree_set<std::string, std::less<>>;

  Keys::iterator erase_key(Keys::iterator key);
  void remove_saved_keys();

  const Cache& cache_;
  Keys keys_;
  size_t used_bytes_ = 0;
  size_t insertion_count_ = 0;
  std::string next_checked_key_;
};

}  // namespace hivegraph::storage
