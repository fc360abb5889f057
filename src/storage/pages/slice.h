#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "base/key_range.h"
#include "storage/pages/run.h"

namespace hivegraph::storage {

// A key range with its runs, oldest first: the base and the deltas. Rows outside `range` are dead.
struct Slice {
  KeyRange range;
  std::vector<RunPointer> runs;
  // Since the last batch that changed the slice. Shared by its versions.
  std::shared_ptr<std::atomic<size_t>> lookup_count = std::make_shared<std::atomic<size_t>>();

  uint64_t estimate_base_bytes() const;
  // What a rewrite would fold or free.
  uint64_t estimate_delta_bytes() const;
};

using SlicePointer = std::shared_ptr<const Slice>;

// Adjacent slices that cover all keys below `end_key`.
class SliceMap {
 public:
  // The first byte of a key is the letter of its key space.
  static constexpr std::string_view end_key = "\xff";

  SliceMap();
  SliceMap(std::vector<SlicePointer> slices, uint64_t commit_count)
      : slices_(std::move(slices)), commit_count_(commit_count) {}

  uint64_t get_commit_count() const { return commit_count_; }
  void record_commit() { ++commit_count_; }

  const std::vector<SlicePointer>& get_slices() const { return slices_; }
  size_t find_index(std::string_view key) const;
  const SlicePointer& find_slice(std::string_view key) const { return slices_[find_index(key)]; }

  // Returns the index of the slice that starts at `key`.
  size_t split_at(const std::string& key);
  void delete_range(const KeyRange& range);
  // A run of at least `min_base_bytes` that lies in an empty slice gets a slice of its own.
  void add_run(const RunPointer& run, uint64_t min_base_bytes);
  // Replaces the runs of `input` from `first_run_index` on, and keeps those that were added since.
  // Each further output starts a slice. Does nothing if a deleted range has changed the input.
  void replace_runs(const Slice& input, size_t first_run_index,
                    const std::vector<RunPointer>& outputs);

 private:
  Slice& copy_slice(size_t index);

  std::vector<SlicePointer> slices_;
  uint64_t commit_count_ = 0;
};

// Visits each key of `range` that `runs` hold, with its rows folded into one, which can be a
// deletion or a patch. Returns false if `visit` has.
absl::StatusOr<bool> merge_runs(std::span<const RunPointer> runs, const KeyRange& range,
                                absl::FunctionRef<bool(const Row&)> visit);

// Returns the value of a row that no older row precedes. It can be a view of `buffer`.
std::string_view resolve_value(const Row& row, std::string& buffer);

// Folds the rows of one key, newest first. Does no I/O.
class SliceLookup {
 public:
  struct PageId {
    const Run* run = nullptr;
    size_t index = 0;
    bool is_delta = false;
  };

  SliceLookup(SlicePointer slice, std::string_view key);

  // Returns the next page to pass to add_page(), or nullopt if the value is known.
  std::optional<PageId> find_missing_page();
  // The last page must stay valid until get_value().
  void add_page(std::string_view page);
  std::string_view get_value();

 private:
  SlicePointer slice_;
  std::string_view key_;
  uint64_t hash_;
  size_t remaining_run_count_;
  std::string patch_;
  std::string_view base_value_;
  std::string patched_value_;
};

}  // namespace hivegraph::storage
