// The reads of a shard. shard_rows.cc has its changes.
#include <absl/container/inlined_vector.h>

#include "slices/key_prefetcher.h"
#include "slices/shard_rows.h"
#include "slices/slice_loader.h"

namespace hivegraph::slices {
namespace {

using ScanEnd = ShardRows::ScanEnd;

constexpr size_t max_read_ahead_page_count = 32;
constexpr size_t empty_page_discount = 8;
constexpr size_t max_count_load_page_count = 64;
// One call of a count resolves this many cached pages, and then yields as if it had missed.
constexpr size_t max_resolved_page_count = 256;

// A range of this many pages is sampled only at their fences, however many samples are requested.
constexpr uint64_t min_fence_sampled_page_count = 64;

// Reads that merge at least this many deltas of a page accumulate work, and the one that passes the
// limit folds its page. A fold costs about as much as that work. The first fold pins an image in
// memory, so it needs more deltas.
constexpr size_t min_first_fold_delta_count = 16;
constexpr size_t min_later_fold_delta_count = 4;
constexpr size_t max_merge_work = 192;
// The cost of reading a folded page, which can have few rows left, relative to skipping an empty
// one.
constexpr uint64_t folded_page_work = 32;

bool has_packed_keys(const storage::PackedRange& range) {
  return range.prefix.size() == packed_prefix_size_bytes &&
         range.first_suffix.size() == packed_suffix_size_bytes &&
         range.last_suffix.size() == packed_suffix_size_bytes;
}

// Both bounds of the result have the prefix of `range`, so the suffix of the end can have 113 bits.
PackedKeyBounds load_packed_bounds(const storage::PackedRange& range) {
  const PackedPrefix prefix = load_packed_prefix(range.prefix.data());
  PackedSuffix end = load_packed_suffix(range.last_suffix.data());
  end.high += ++end.low == 0 ? 1 : 0;
  return {{prefix, load_packed_suffix(range.first_suffix.data())}, {prefix, end}};
}

// Converts a PackedRange to a half-open range of keys.
class PackedBounds {
 public:
  explicit PackedBounds(const storage::PackedRange& range) {
    // Bounds of the size of a packed prefix are found in a page's directory alone.
    const bool is_packed_key = has_packed_keys(range);
    bytes_.resize(2 * range.prefix.size() + range.first_suffix.size() + range.last_suffix.size() +
                  1);
    char* const start = bytes_.data();
    if (!is_packed_key) {
      char* const end = store_bytes(store_bytes(start, range.prefix), range.first_suffix);
      store_bytes(store_bytes(end, range.prefix), range.last_suffix);
      bounds_ = {{start, end}, {end, start + bytes_.size()}};
      return;
    }
    char* const end = start + packed_key_size_bytes;
    copy_packed_key(start, range.prefix, range.first_suffix);
    copy_packed_key(end, range.prefix, range.last_suffix);
    bounds_ = {{start, end}, {end, packed_key_size_bytes + 1}};
    if (is_filled_with(range.first_suffix, 0)) bounds_.start = {start, packed_prefix_size_bytes};
    if (is_filled_with(range.last_suffix, UINT64_MAX) && range.prefix.back() != '\xff') {
      end[packed_prefix_size_bytes - 1] = static_cast<char>(range.prefix.back() + 1);
      bounds_.end = {end, packed_prefix_size_bytes};
    }
  }
  PackedBounds(const PackedBounds&) = delete;

  const KeyBounds& get_bounds() const { return bounds_; }

 private:
  static void copy_packed_key(char* output, std::string_view prefix, std::string_view suffix) {
    std::memcpy(output, prefix.data(), packed_prefix_size_bytes);
    std::memcpy(output + packed_prefix_size_bytes, suffix.data(), packed_suffix_size_bytes);
  }
  static bool is_filled_with(std::string_view suffix, uint64_t word) {
    return load_value<uint64_t>(suffix.data()) == word &&
           load_value<uint64_t>(suffix.data() + packed_suffix_size_bytes - sizeof(word)) == word;
  }

  absl::InlinedVector<char, 64> bytes_;
  KeyBounds bounds_;
};

// Appends the suffix and the value of each row.
class SuffixWriter final : public RowSink {
 public:
  SuffixWriter(size_t prefix_size_bytes, size_t limit, ByteBuffer& output)
      : prefix_size_bytes_(prefix_size_bytes), remaining_count_(limit), output_(output) {}

  bool add_row(std::string_view key, std::string_view value) override {
    key.remove_prefix(prefix_size_bytes_);
    store_bytes(store_bytes(output_.extend(key.size() + value.size()), key), value);
    return --remaining_count_ > 0;
  }

  bool add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) override {
    if (prefix_size_bytes_ != packed_prefix_size_bytes) {
      return RowSink::add_packed_rows(prefix, suffixes);
    }
    char* position = output_.extend(suffixes.size() * packed_suffix_size_bytes);
    for (const PackedSuffix suffix : suffixes) {
      store_packed_suffix(position, suffix);
      position += packed_suffix_size_bytes;
    }
    remaining_count_ -= suffixes.size();
    return remaining_count_ > 0;
  }

  size_t get_remaining_row_count() const override { return remaining_count_; }

 private:
  const size_t prefix_size_bytes_;
  size_t remaining_count_;
  ByteBuffer& output_;
};

// Ends the scan at its first row.
struct RowDetector final : RowSink {
  bool add_row(std::string_view /*key*/, std::string_view /*value*/) override { return false; }
  size_t get_remaining_row_count() const override { return 1; }
};

// Samples the keys of a page that have the given ranks, in one pass.
class KeyPicker final : public RowSink {
 public:
  // `ranks` ascend, and the page's first row has `first_rank`.
  KeyPicker(uint64_t first_rank, std::span<const uint64_t> ranks, std::vector<KeySample>& samples)
      : next_rank_(first_rank), ranks_(ranks), samples_(samples) {}

  bool add_row(std::string_view key, std::string_view /*value*/) override {
    if (next_rank_++ == ranks_.front()) pick_key(key);
    return !ranks_.empty();
  }
  bool add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) override {
    const uint64_t first_rank = std::exchange(next_rank_, next_rank_ + suffixes.size());
    while (!ranks_.empty() && ranks_.front() < next_rank_) {
      pick_key(PackedKeyBytes(prefix, suffixes[ranks_.front() - first_rank]).view());
    }
    return !ranks_.empty();
  }

 private:
  void pick_key(std::string_view key) {
    samples_.push_back({std::string(key), ranks_.front()});
    ranks_ = ranks_.subspan(1);
  }

  uint64_t next_rank_;
  std::span<const uint64_t> ranks_;
  std::vector<KeySample>& samples_;
};

// Returns nullopt if the page must be loaded, and null if its stored rows are not needed.
inline std::optional<const char*> find_base_page(OpenSlice& open, uint32_t page) {
  open.index.prefetch_deltas(page);
  if (const char* data = open.pages->find_page(page)) return data;
  if (open.index.needs_base_page(page)) return std::nullopt;
  return nullptr;
}

// The same for a page whose rows are counted. One that is known to be empty is never cached.
bool is_page_missing(const OpenSlice& open, uint32_t page) {
  return open.pages->peek_page(page) == nullptr && open.index.needs_base_page(page) &&
         !open.index.is_known_empty(page);
}

}  // namespace

void ShardRows::begin_miss() {
  has_missed_ = true;
  loader_.begin_miss();
}

void ShardRows::begin_page_miss() {
  ++core_.metrics.miss_count;
  begin_miss();
}

ScanEnd ShardRows::visit_spans(RowFamily family, const KeyBounds& bounds, KeyOrder order,
                               auto visit) {
  if (is_damaged_) [[unlikely]] {
    begin_miss();
    return ScanEnd::Missed;
  }
  const SliceList& slices = slices_[family];
  if (slices.empty()) return ScanEnd::EndOfRange;
  const bool is_ascending = order == KeyOrder::Ascending;
  const uint64_t previous_read_count = core_.read_count;
  const uint64_t previous_accessed_bytes = core_.cache.get_accessed_bytes();
  const auto record_miss = [&] {
    loader_.reserve_cache_for_miss(previous_accessed_bytes);
    core_.max_missed_slice_count =
        std::max<size_t>(core_.max_missed_slice_count, core_.read_count - previous_read_count);
    return ScanEnd::Missed;
  };
  // A descending index wraps around after the first slice.
  for (size_t index = find_slice(slices, is_ascending ? bounds.start : bounds.end);
       index < slices.size(); index += is_ascending ? 1 : -1) {
    Slice& slice = *slices[index];
    const KeyBounds span_bounds = bounds.intersect_with(slice.get_bounds());
    if (!span_bounds.is_empty()) {
      core_.record_slice_read(slice);
      if (!slice.open) [[unlikely]] {
        begin_miss();
        loader_.request_opening(slices[index]);
        return record_miss();
      }
      OpenSlice& open = *slice.open;
      const uint32_t first_page = open.find_page(span_bounds.start);
      const uint32_t last_page = open.table.find_last_page(first_page, span_bounds.end);
      const ScanEnd end = visit(PageSpan{slice, open, span_bounds, first_page, last_page});
      if (end != ScanEnd::EndOfRange) return end == ScanEnd::Missed ? record_miss() : end;
    }
    // The slice has clipped the bounds unless it is the last one that they reach.
    if (is_ascending ? span_bounds.end.data() == bounds.end.data()
                     : span_bounds.start.data() == bounds.start.data()) {
      break;
    }
  }
  return ScanEnd::EndOfRange;
}

void ShardRows::prefetch_rows(std::span<const std::string_view> keys) {
  KeyPrefetcher prefetcher;
  for (const std::string_view key : keys) prefetcher.add_key(*this, key, /*is_read=*/true);
  prefetcher.prefetch_all_keys();
}

std::optional<std::string_view> ShardRows::find_row(std::string_view key) {
  if (!is_damaged_ && !KeyBounds{range_.start, range_.end}.contains(key)) return std::string_view();
  if (is_damaged_) {
    begin_miss();
    return std::nullopt;
  }
  const SliceList& slices = slices_[RowFamily::General];
  const std::shared_ptr<Slice>& slice = slices[find_slice(slices, key)];
  core_.record_slice_read(*slice);
  if (!slice->open) {
    begin_miss();
    loader_.request_opening(slice);
    return std::nullopt;
  }
  OpenSlice& open = *slice->open;
  const uint32_t page = open.find_page(key);
  if (const auto delta = open.index.find_delta(page, key)) return delta->value;
  if (open.index.is_known_empty(page)) return std::string_view();
  const std::optional<const char*> base_page = find_base_page(open, page);
  if (!base_page) {
    begin_page_miss();
    loader_.request_page(slice->open, page, /*should_cache=*/true);
    return std::nullopt;
  }
  const PageView source = open.index.get_source_page(page, *base_page, key);
  const RowPosition position = source.find_row(key);
  return position.is_equal ? source.get_value(position.index) : std::string_view();
}

std::optional<storage::PrefixState> ShardRows::load_prefix(std::string_view prefix,
                                                           size_t max_bytes) {
  std::string end_key(prefix);
  ++end_key.back();
  const ScanEnd end = visit_spans(
      RowFamily::General, {prefix, end_key}, KeyOrder::Ascending, [&](const PageSpan& span) {
        const PageTable& table = span.open.table;
        if (table.get_offset(span.last_page + 1) - table.get_offset(span.first_page) > max_bytes) {
          return ScanEnd::EndedBySink;
        }
        for (uint32_t page = span.first_page; page <= span.last_page; ++page) {
          if (!is_page_missing(span.open, page)) continue;
          request_scan_pages(span, page, KeyOrder::Ascending, /*row_count=*/SIZE_MAX);
          return ScanEnd::Missed;
        }
        RowDetector detector;
        return scan_span(span, KeyOrder::Ascending, detector);
      });
  if (end == ScanEnd::Missed) return std::nullopt;
  return end == ScanEnd::EndOfRange ? storage::PrefixState::Empty : storage::PrefixState::Unknown;
}

inline bool ShardRows::try_read_packed_rows(const storage::PackedRange& range,
                                            PackedReader& reader) {
  const SliceList& slices = slices_[RowFamily::Packed];
  if (is_damaged_ || slices.empty()) return false;
  PackedKeyBounds bounds = load_packed_bounds(range);
  const PackedKeyBytes start_key(bounds.start.prefix, bounds.start.suffix);
  const size_t slice_index = find_slice(slices, start_key.view());
  Slice& slice = *slices[slice_index];
  OpenSlice* const open = slice.open.get();
  if (open == nullptr || bounds.start < open->packed_bounds.start) return false;
  const bool is_clipped = open->packed_bounds.end < bounds.end;
  if (is_clipped) bounds.end = open->packed_bounds.end;
  if (bounds.is_empty()) return false;
  core_.record_slice_read(slice);

  const uint32_t first_page = open->find_page(start_key.view());
  for (uint32_t page = first_page;; ++page) {
    const char* const base_page = open->pages->peek_page(page);
    if (base_page == nullptr && (page > first_page + 1 || open->index.needs_base_page(page))) {
      return false;
    }
    const size_t previous_count = reader.get_remaining_count();
    if (!open->index.read_packed_rows(page, base_page, bounds, reader)) return false;
    open->pages->record_access(page);
    // Few deltas cause a fold only of an empty page, and the page's count is another cache miss.
    if (const size_t delta_count = reader.take_merged_delta_count();
        delta_count >= min_later_fold_delta_count ||
        reader.get_remaining_count() == previous_count) {
      record_merge_work(slice, page, base_page, delta_count);
    }
    if (reader.get_remaining_count() == 0) return true;
    if (reader.has_passed_prefix() || page + 1 == open->table.get_page_count() ||
        !(round_up_to_packed_key(open->table.get_fence(page + 1)) < bounds.end)) {
      return !is_clipped || slice_index + 1 == slices.size();
    }
    if (open->index.is_known_empty(page + 1)) return false;
    open->pages->prefetch_directory(page + 1);
  }
}

std::optional<size_t> ShardRows::read_rows(const storage::PackedRange& range, KeyOrder order,
                                           size_t limit, ByteBuffer& output) {
  if (limit == 0) return 0;
  const size_t previous_size = output.size();
  if (order == KeyOrder::Ascending && has_packed_keys(range)) [[likely]] {
    PackedReader reader(limit, output);
    if (try_read_packed_rows(range, reader)) return limit - reader.get_remaining_count();
    output.resize(previous_size);
  }
  SuffixWriter writer(range.prefix.size(), limit, output);
  if (scan_rows(RowFamily::Packed, PackedBounds(range).get_bounds(), order, writer) ==
      ScanEnd::Missed) {
    output.resize(previous_size);
    return std::nullopt;
  }
  return limit - writer.get_remaining_row_count();
}

ScanEnd ShardRows::scan_rows(RowFamily family, const KeyBounds& bounds, KeyOrder order,
                             RowSink& sink) {
  return visit_spans(family, bounds, order,
                     [&](const PageSpan& span) { return scan_span(span, order, sink); });
}

inline ScanEnd ShardRows::scan_span(const PageSpan& span, KeyOrder order, RowSink& sink) {
  OpenSlice& open = span.open;
  for (uint32_t step = 0; step <= span.last_page - span.first_page; ++step) {
    const uint32_t page =
        order == KeyOrder::Ascending ? span.first_page + step : span.last_page - step;
    // The count of the first page is another cache miss, which a cached page does not need.
    if ((step > 0 || open.pages->peek_page(page) == nullptr) && open.index.is_known_empty(page)) {
      span.slice.skipped_work += step > 0 ? 1 : 0;
      continue;
    }
    const std::optional<const char*> base_page = find_base_page(open, page);
    if (!base_page) [[unlikely]] {
      request_scan_pages(span, page, order, sink.get_remaining_row_count());
      return ScanEnd::Missed;
    }
    if (step > 1 && *base_page == nullptr) span.slice.skipped_work += folded_page_work;
    const auto result = open.index.scan_page(page, *base_page, span.bounds, order, sink);
    record_merge_work(span.slice, page, *base_page, result.merged_delta_count);
    if (!result.is_complete) return ScanEnd::EndedBySink;
  }
  return ScanEnd::EndOfRange;
}

std::optional<uint32_t> ShardRows::count_page_rows(const PageSpan& span, uint32_t page) {
  if (span.open.index.is_known_empty(page)) return 0;
  const std::optional<const char*> base_page = find_base_page(span.open, page);
  if (!base_page) return std::nullopt;
  const DeltaIndex::PageCount count = span.open.index.count_rows(page, *base_page, span.bounds);
  record_merge_work(span.slice, page, *base_page, count.merged_delta_count);
  return count.row_count;
}

inline void ShardRows::record_merge_work(Slice& slice, uint32_t page, const char* base_page,
                                         size_t delta_count) {
  if (delta_count == 0) return;
  DeltaIndex& index = slice.open->index;
  // A page without remaining rows is folded at once, so that later scans skip it. Deletions of
  // absent keys lower its estimated count too.
  if (index.get_row_count(page) > 0 || index.resolve_row_count(page, base_page).row_count > 0) {
    if (delta_count < min_later_fold_delta_count ||
        (delta_count < min_first_fold_delta_count && !index.is_folded(page))) {
      return;
    }
    merge_work_ += delta_count;
    // A fold copies values, which a read only points to.
    if (merge_work_ < max_merge_work ||
        (slice.family == RowFamily::General && !index.has_leaves(page))) {
      return;
    }
    merge_work_ = 0;
  }
  const size_t previous_bytes = index.get_delta_memory_bytes();
  index.fold_page(page, base_page);
  slice.open->pages->erase_page(page);
  ++core_.metrics.folded_page_count;
  core_.record_growth(std::max(index.get_delta_memory_bytes(), previous_bytes) - previous_bytes);
}

// Requests `page`, and the following ones that the scan will probably need for `row_count` rows.
void ShardRows::request_scan_pages(const PageSpan& span, uint32_t page, KeyOrder order,
                                   size_t row_count) {
  begin_page_miss();
  const bool is_ascending = order == KeyOrder::Ascending;
  const uint32_t start_page = is_ascending ? span.first_page : span.last_page;
  const uint32_t final_page = is_ascending ? span.last_page : span.first_page;
  const size_t max_bytes =
      std::min(max_read_ahead_page_count * block_size_bytes, core_.cache.get_capacity_bytes() / 16);
  size_t expected_count = 0;
  for (size_t requested_bytes = 0;; page += is_ascending ? 1 : -1) {
    if (is_page_missing(span.open, page)) {
      loader_.request_page(span.slice.open, page, /*should_cache=*/true);
      // A page that turns out to be empty is not cached, so more of those can load at once.
      requested_bytes += span.open.table.get_size_bytes(page) /
                         (span.open.index.get_row_count(page) == 0 ? empty_page_discount : 1);
    }
    // Few rows of the first page are in a range that ends in the second.
    const uint32_t page_row_count = span.open.index.get_row_count(page);
    if (page != start_page) {
      expected_count += page_row_count;
    } else if (span.last_page - span.first_page > 1) {
      expected_count += page_row_count / 2;
    }
    if (page == final_page || expected_count >= row_count || requested_bytes >= max_bytes) return;
  }
}

std::optional<uint64_t> ShardRows::count_rows(const storage::PackedRange& range) {
  CountCursor cursor;
  return continue_count(range, cursor);
}

std::optional<uint64_t> ShardRows::continue_count(const storage::PackedRange& range,
                                                  CountCursor& cursor) {
  return count_range(RowFamily::Packed, PackedBounds(range).get_bounds(), CountMode::Exact, cursor);
}

std::optional<uint64_t> ShardRows::estimate_row_count(const storage::PackedRange& range) {
  CountCursor cursor;
  return count_range(RowFamily::Packed, PackedBounds(range).get_bounds(), CountMode::Estimate,
                     cursor);
}

std::optional<uint64_t> ShardRows::count_range(RowFamily family, const KeyBounds& bounds,
                                               CountMode mode, CountCursor& cursor) {
  const std::string resume_key = cursor.resume_key;
  size_t resolve_budget = max_resolved_page_count;
  // The cursor advances only at a miss, so a count that does not miss copies no key.
  std::string_view counted_end_key;
  const ScanEnd end =
      visit_spans(family, bounds.intersect_with({resume_key, bounds.end}), KeyOrder::Ascending,
                  [&](const PageSpan& span) {
                    const ScanEnd span_end = count_span(span, mode, cursor, resolve_budget);
                    counted_end_key = span_end == ScanEnd::Missed ? "" : span.bounds.end;
                    return span_end;
                  });
  if (end != ScanEnd::Missed) return cursor.row_count;
  if (!counted_end_key.empty()) cursor.resume_key = counted_end_key;
  return std::nullopt;
}

ScanEnd ShardRows::count_span(const PageSpan& span, CountMode mode, CountCursor& cursor,
                              size_t& resolve_budget) {
  DeltaIndex& index = span.open.index;
  for (uint32_t page = span.first_page; page <= span.last_page; ++page) {
    if (page == span.first_page + 1) {
      const DeltaIndex::CountSum sum = index.sum_row_counts(page, span.last_page);
      if (sum.is_exact || mode == CountMode::Estimate) {
        cursor.row_count += sum.row_count;
        page = span.last_page;
      }
    }
    std::optional<uint32_t> count;
    if (page == span.first_page || page == span.last_page) {
      count = count_page_rows(span, page);
    } else if (index.is_row_count_exact(page)) {
      count = index.get_row_count(page);
    } else if (resolve_budget > 0 && !is_page_missing(span.open, page)) {
      --resolve_budget;
      const char* const base_page = span.open.pages->peek_page(page);
      const DeltaIndex::PageCount resolved = index.resolve_row_count(page, base_page);
      record_merge_work(span.slice, page, base_page, resolved.merged_delta_count);
      count = resolved.row_count;
    }
    if (!count) {
      cursor.resume_key =
          page == span.first_page ? span.bounds.start : span.open.table.get_fence(page);
      request_count_pages(span, page, mode);
      return ScanEnd::Missed;
    }
    cursor.row_count += *count;
  }
  return ScanEnd::EndOfRange;
}

// Caches only `page` and the last page. The others are read once, in order, for their counts.
void ShardRows::request_count_pages(const PageSpan& span, uint32_t page, CountMode mode) {
  begin_page_miss();
  const auto request_if_missing = [&](uint32_t candidate, bool should_cache) {
    if (!is_page_missing(span.open, candidate)) return 0;
    loader_.request_page(span.slice.open, candidate, should_cache);
    return 1;
  };
  size_t requested_count = request_if_missing(page, /*should_cache=*/true);
  if (page == span.last_page) return;
  for (++page; mode == CountMode::Exact && page < span.last_page; ++page) {
    if (requested_count == max_count_load_page_count) return;
    if (span.open.index.is_row_count_exact(page)) continue;
    requested_count += request_if_missing(page, /*should_cache=*/false);
  }
  request_if_missing(span.last_page, /*should_cache=*/true);
}

std::optional<std::vector<storage::RowSample>> ShardRows::sample_rows(
    const storage::PackedRange& range, size_t max_count) {
  const auto key_samples =
      sample_keys(RowFamily::Packed, PackedBounds(range).get_bounds(), max_count);
  if (!key_samples) return std::nullopt;
  std::vector<storage::RowSample> samples;
  for (const KeySample& sample : *key_samples) {
    std::string suffix = sample.key.substr(range.prefix.size());
    suffix.resize(range.first_suffix.size());  // A fence can be shorter than a key.
    if (suffix > (samples.empty() ? range.first_suffix : samples.back().suffix)) {
      samples.push_back({std::move(suffix), sample.preceding_row_count});
    }
  }
  return samples;
}

std::optional<std::vector<KeySample>> ShardRows::sample_keys(RowFamily family,
                                                             const KeyBounds& bounds,
                                                             size_t max_count) {
  CountCursor cursor;
  const std::optional<uint64_t> total = count_range(family, bounds, CountMode::Estimate, cursor);
  if (!total) return std::nullopt;
  const uint64_t part_count = std::min<uint64_t>(max_count, std::max<uint64_t>(*total, 1) - 1) + 1;
  std::vector<KeySample> samples;
  uint64_t part = 1;
  uint64_t preceding_count = 0;
  std::vector<uint64_t> ranks;
  const auto sample_span = [&](const PageSpan& span) {
    for (uint32_t page = span.first_page; page <= span.last_page; ++page) {
      const bool is_edge = page == span.first_page || page == span.last_page;
      // The estimate has just read the edge pages.
      const uint64_t count =
          is_edge ? count_page_rows(span, page).value_or(0) : span.open.index.get_row_count(page);
      ranks.clear();
      for (; part < part_count && *total * part / part_count < preceding_count + count; ++part) {
        ranks.push_back(*total * part / part_count);
      }
      if (ranks.empty()) {
        preceding_count += count;
        continue;
      }
      if (!is_edge && count * std::min(4 * part_count, min_fence_sampled_page_count) <= *total) {
        samples.push_back({std::string(span.open.table.get_fence(page)), preceding_count});
      } else if (const std::optional<const char*> base_page = find_base_page(span.open, page)) {
        KeyPicker picker(preceding_count, ranks, samples);
        span.open.index.scan_page(page, *base_page, span.bounds, KeyOrder::Ascending, picker);
      } else {
        begin_page_miss();
        loader_.request_page(span.slice.open, page, /*should_cache=*/true);
        return ScanEnd::Missed;
      }
      preceding_count += count;
    }
    return ScanEnd::EndOfRange;
  };
  if (visit_spans(family, bounds, KeyOrder::Ascending, sample_span) == ScanEnd::Missed) {
    return std::nullopt;
  }
  return samples;
}

}  // namespace hivegraph::slices
