#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>

#include "graph/layout/link_rows.h"
#include "legacy/change_files.h"
#include "legacy/graph_commands.h"
#include "slices/base_file.h"
#include "slices/delta_index.h"

namespace hivegraph::legacy {

// The converted rows of some shards, and the changes of the entries that have been translated
// since. Unlike another RowReader it blocks, and it returns nullopt only for a damaged row or after
// an error. It has only the reads that a translation needs. Not thread-safe.
class ScratchRows final : public graph::legacy::MutableRows {
 public:
  // The rows of obsolete keys, which the conversion drops.
  struct ObsoleteRows {
    const EngineReader& engine;
    const ChangeSet& changes;
  };

  // The references must outlive it. Without `obsolete_rows`, those keys are absent.
  ScratchRows(slices::SliceDirectory& directory, std::optional<ObsoleteRows> obsolete_rows,
              size_t cache_bytes);

  // `image` must overlap no other. Damage in it is an error unless it is marked as damaged.
  void add_image(const slices::ShardImage& image);
  // The rows in `ranges` are damaged, although the images do not show it.
  void set_lost_ranges(std::vector<KeyRange> ranges) { lost_ranges_ = std::move(ranges); }
  // Returns the ranges of the reads that have failed.
  std::vector<KeyRange> list_unreadable_ranges() const;
  // Rows outside `range` read as absent from now on.
  void select_range(const KeyRange& range) { range_ = range; }

  // The first error that is not damage of the old store.
  const absl::Status& get_status() const { return status_; }
  // Returns the changes in the selected range, except those of obsolete keys.
  storage::MutationBatch export_changes() const;

  void apply_batch(const storage::MutationBatch& batch) override;
  std::optional<std::string_view> find_row(std::string_view key) override;
  std::optional<size_t> read_rows(const storage::PackedRange& range, storage::KeyOrder order,
                                  size_t limit, ByteBuffer& output) override;

 private:
  using RowVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;
  using PackedKey = std::array<uint8_t, graph::position_key_size_bytes>;

  struct PackedChange {
    std::string_view get_value() const { return {value.data(), value_size_bytes}; }

    std::array<char, graph::index_value_size_bytes> value{};
    uint8_t value_size_bytes = 0;
    bool is_deletion = false;
  };

  struct StoredSlice {
    slices::SliceImage image;
    bool may_be_lost = false;
  };

  struct OpenSlice {
    std::shared_ptr<const slices::BaseFile> base;
    std::unique_ptr<slices::DeltaIndex> deltas;
    absl::flat_hash_map<uint32_t, std::string> pages;
  };

  // Both visit the rows of `range` in ascending order until `visit` returns false, and return false
  // if a row is unreadable. Only the second includes the changes.
  bool scan_stored_rows(storage::RowFamily family, const KeyRange& range, RowVisitor visit);
  bool scan_packed_rows(const KeyRange& range, RowVisitor visit);
  absl::StatusOr<OpenSlice*> open_slice(const StoredSlice& slice);
  // Returns whether the scan continues.
  absl::StatusOr<bool> scan_slice(const StoredSlice& slice, const KeyRange& range,
                                  RowVisitor visit);

  slices::SliceDirectory& directory_;
  const std::optional<ObsoleteRows> obsolete_rows_;
  const size_t max_cached_bytes_;
  KeyRange range_;
  absl::Status status_;
  std::vector<KeyRange> lost_ranges_;
  std::map<std::string, std::string> unreadable_ranges_;  // From the start to the end.

  slices::ByFamily<std::map<std::string, StoredSlice>> slices_;  // By end key.
  std::map<const StoredSlice*, OpenSlice> open_slices_;
  size_t cached_page_bytes_ = 0;
  size_t indexed_delta_bytes_ = 0;

  absl::btree_map<PackedKey, PackedChange> packed_changes_;
  absl::btree_map<std::string, std::string> general_changes_;  // A deletion is empty.
  // For a long list, by the start of its section: a key before which it has no row. Each write
  // looks for the first row of its index, which would otherwise skip all removed ones again.
  absl::flat_hash_map<std::string, std::string> first_row_bounds_;
  size_t skipped_row_count_ = 0;  // In the last scan.
  std::string found_value_;
};

}  // namespace hivegraph::legacy
