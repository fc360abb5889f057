#pragma once

#include <optional>
#include <string>
#include <vector>

#include "slices/slice.h"
#include "storage/rows.h"

namespace hivegraph::slices {

class SliceLoader;
class StoreCore;

enum class ShardRole : uint8_t {
  Follower,  // Appends deltas and loads nothing. It can be read, but keeps little for that.
  Leader,    // Opens its slices and prefetches their pages.
};

using storage::CountCursor;

struct KeySample {
  std::string key;
  uint64_t preceding_row_count = 0;  // An estimate.
};

struct ShardSize {
  uint64_t base_bytes = 0;
  uint64_t delta_bytes = 0;
  // The logical size, which does not depend on how well the pages compress. A delta does not tell
  // whether its row existed, and a split does not read, so it can be off by `uncertain_bytes`.
  uint64_t row_bytes = 0;
  uint64_t uncertain_bytes = 0;
};

// The rows and the opaque state of one replica. Its SliceStore owns it. Not thread-safe, and no
// call blocks.
//
// After a read has returned nullopt or ScanEnd::Missed, the caller checks is_damaged(), and
// otherwise calls wait_for_load() and repeats its operation in the callback. That completes even
// if the pages of the operation exceed the store's memory, by up to 256 MiB.
class ShardRows final : public storage::RowReader {
 public:
  ShardRows(StoreCore& core, SliceLoader& loader, ShardImage image);
  ShardRows(const ShardRows&) = delete;
  ~ShardRows() override;

  ShardId get_id() const { return id_; }
  Lane get_lane() const { return lane_; }
  const KeyRange& get_range() const { return range_; }
  // Of the manifest from which the shard was recovered. It reflects the log records before it.
  uint64_t get_recovered_log_position() const { return recovered_log_position_; }
  // Takes time in proportion to the number of slices.
  ShardSize estimate_size() const;
  // Rewrites the slices that make the size uncertain, soon.
  void request_rewrites();
  // Likewise for the closed slices with many deltas of a bulk load, which cost less to rewrite than
  // to index. Returns whether there are any.
  bool request_bulk_rewrites();
  size_t get_slice_count() const;

  ShardRole get_role() const { return role_; }
  // To prepare a planned transfer, make the shard a leader before it serves.
  void set_role(ShardRole role);
  // Whether the shard is a leader whose prefetch has ended.
  bool is_warm() const;

  // Each later checkpoint and snapshot includes the state.
  void set_state(absl::Cord state) { state_ = std::move(state); }
  const absl::Cord& get_state() const { return state_; }

  // A damaged shard answers no read. It keeps its files until it is replaced or removed.
  bool is_damaged() const { return is_damaged_; }

  // Reads nothing. Each key must be in the shard's range, and each row within the limits of page.h.
  void apply_batch(const storage::MutationBatch& batch);

  std::optional<std::string_view> find_row(std::string_view key) override;
  std::optional<size_t> read_rows(const storage::PackedRange& range, KeyOrder order, size_t limit,
                                  ByteBuffer& output) override;
  // Needs an instant at which no page of the range has new deltas and is uncached. Continual writes
  // all over a long range can postpone that, but not the result of continue_count().
  std::optional<uint64_t> count_rows(const storage::PackedRange& range) override;
  std::optional<uint64_t> continue_count(const storage::PackedRange& range,
                                         CountCursor& cursor) override;
  std::optional<uint64_t> estimate_row_count(const storage::PackedRange& range) override;
  std::optional<std::vector<storage::RowSample>> sample_rows(const storage::PackedRange& range,
                                                             size_t max_count) override;
  std::optional<storage::PrefixState> load_prefix(std::string_view prefix,
                                                  size_t max_bytes) override;
  void prefetch_rows(std::span<const std::string_view> keys) override;

  enum class ScanEnd : uint8_t { EndOfRange, EndedBySink, Missed };
  // After a miss, `sink` has received the first rows, so the caller can resume after the last one.
  // `sink` must not call the store.
  ScanEnd scan_rows(RowFamily family, const KeyBounds& bounds, KeyOrder order, RowSink& sink);
  // Returns up to `max_count` ascending keys that divide the rows in `bounds` about evenly.
  std::optional<std::vector<KeySample>> sample_keys(RowFamily family, const KeyBounds& bounds,
                                                    size_t max_count);
  // Returns a key that about halves ShardSize::row_bytes, or an empty one if none divides the rows.
  // It is one of about `sample_count` samples. With fewer than 4, it reads no page.
  std::optional<std::string> find_median_key(uint64_t sample_count = 64);

  // Starts to load the members that each read uses into the processor's cache.
  void prefetch_read_state() const { prefetch_range(this, &id_); }

  // Returns whether a read of this shard has missed since the previous call.
  bool take_miss() { return std::exchange(has_missed_, false); }
  // Runs `on_loaded` in a later callback, once the loads of the store's last miss have ended, or
  // when memory permits a retry. It runs even if this shard has been damaged, replaced or destroyed
  // by then. If the retry misses, call this again within `on_loaded`: that identifies the
  // operation. So start a new operation in another callback, or it inherits this one's priority.
  void wait_for_load(Callback<> on_loaded);

  // Copies no row. The result does not change, and keeps its files from deletion.
  ShardImage create_snapshot();

  // The remaining calls are for the other parts of the store.

  const SliceList& get_slices(RowFamily family) const { return slices_[family]; }
  // Retires `old_slices`, which are adjacent, for `new_slices`, which cover the same range.
  void replace_slices(const SliceList& old_slices, const SliceList& new_slices);

 private:
  friend class SliceStore;
  friend class StoreCore;

  // The part of a read that lies in one open slice. Its first and last page can have other rows
  // too.
  struct PageSpan {
    Slice& slice;
    OpenSlice& open;
    KeyBounds bounds;
    uint32_t first_page;
    uint32_t last_page;
  };
  enum class CountMode : uint8_t { Exact, Estimate };

  void prepare_bulk_slice(Slice& slice);
  void adopt_slice(Slice& slice);
  void assign_image(ShardImage image);
  void retire_slices();
  void close_slices();
  // Moves the keys from `key` on to `right`, which has no slices.
  void split_into(std::string_view key, ShardRows& right);
  // Takes the slices of `other`, whose range is adjacent.
  void absorb_shard(ShardRows& other);

  // Returns false if the read needs scan_rows(): for a load, for a second slice, for rows of
  // another shape, or to skip empty pages.
  bool try_read_packed_rows(const storage::PackedRange& range, PackedReader& reader);
  // Stops unless `visit` returns EndOfRange.
  ScanEnd visit_spans(RowFamily family, const KeyBounds& bounds, KeyOrder order, auto visit);
  ScanEnd scan_span(const PageSpan& span, KeyOrder order, RowSink& sink);
  void request_scan_pages(const PageSpan& span, uint32_t page, KeyOrder order, size_t row_count);
  // For the rows of `page` within the bounds of `span`. Returns nullopt if the page is missing.
  std::optional<uint32_t> count_page_rows(const PageSpan& span, uint32_t page);
  void record_merge_work(Slice& slice, uint32_t page, const char* base_page, size_t delta_count);
  std::optional<uint64_t> count_range(RowFamily family, const KeyBounds& bounds, CountMode mode,
                                      CountCursor& cursor);
  ScanEnd count_span(const PageSpan& span, CountMode mode, CountCursor& cursor,
                     size_t& resolve_budget);
  void request_count_pages(const PageSpan& span, uint32_t page, CountMode mode);
  void begin_miss();
  void begin_page_miss();

  StoreCore& core_;
  SliceLoader& loader_;
  ByFamily<SliceList> slices_;  // In key order. They cover `range_` exactly.
  bool is_damaged_ = false;
  bool has_missed_ = false;
  ShardRole role_ = ShardRole::Follower;
  size_t merge_work_ = 0;  // Deltas that reads have merged since the last fold.
  const ShardId id_;
  Lane lane_{};
  KeyRange range_;
  absl::Cord state_;
  uint64_t recovered_log_position_ = 0;
};

}  // namespace hivegraph::slices
