#include "slices/page.h"

#include <algorithm>

#include <numeric>

#include "slices/binary_search.h"
#include "slices/delta.h"

namespace hivegraph::slices {
namespace {

constexpr uint32_t max_emitted_batch_count = 256;
constexpr uint32_t max_prefetched_row_count = 48;
// These leave an eighth of a general page to search.
constexpr size_t unprefetched_step_count = 3;
constexpr size_t max_prefetched_search_bytes = kibibyte;

constexpr auto masks_by_width = [] {
  std::array<PackedPrefix, packed_prefix_size_bytes + 1> masks{};
  for (size_t width = 0; width < masks.size(); ++width) {
    masks[width] = (PackedPrefix{1} << (8 * width)) - 1;
  }
  return masks;
}();

// The suffixes of a page often have under 8 bytes, for which a loop is faster than memcmp().
bool is_suffix_less(std::string_view left, std::string_view right) {
  if (left.size() >= sizeof(uint64_t)) return is_key_less(left, right);
  const auto [left_end, right_end] = std::ranges::mismatch(left, right);
  return right_end != right.end() &&
         (left_end == left.end() ||
          static_cast<uint8_t>(*left_end) < static_cast<uint8_t>(*right_end));
}

}  // namespace

PageView::PageView(const char* data) : data_(data) {
  if (data == nullptr) return;
  is_packed_ = load_value<PageEncoding>(data) == PageEncoding::Packed;
  if (!is_packed_) {
    row_count_ = group_count_ = load_value<GeneralPageHeader>(data).row_count;
    return;
  }
  const auto header = load_value<PackedPageHeader>(data);
  row_count_ = header.row_count;
  group_count_ = header.group_count;
  group_size_bytes_ = header.prefix_width_bytes + sizeof(uint16_t);
  low_width_bytes_ = header.low_width_bytes;
  row_size_bytes_ = header.low_width_bytes + header.high_width_bytes;
  rows_ = data + sizeof(header) + size_t{group_count_} * group_size_bytes_;
  prefix_base_ = load_value<PackedPrefix>(header.prefix_base.data());
  prefix_mask_ = masks_by_width[header.prefix_width_bytes];
  suffix_base_ = {header.high_base, header.low_base};
  suffix_mask_ = {static_cast<uint64_t>(masks_by_width[header.high_width_bytes]),
                  static_cast<uint64_t>(masks_by_width[header.low_width_bytes])};
}

RowPosition PageView::find_row(std::string_view key, RowPosition start) const {
  if (start.index == row_count_) return get_end();
  return is_packed_ ? find_packed_row(key, start) : find_general_row(key, start);
}

std::string_view PageView::get_value(uint32_t index) const {
  if (is_packed_) return {};
  const uint32_t end_offset = index + 1 < row_count_
                                  ? load_offsets(index + 1).key_suffix_offset
                                  : load_value<GeneralPageHeader>(data_).end_offset;
  return {data_ + load_offsets(index).value_offset, data_ + end_offset};
}

void PageView::prefetch_rows(uint32_t first_index, uint32_t end_index, KeyOrder order) const {
  if (!is_packed_ || first_index >= end_index) return;
  const uint32_t count = std::min(end_index - first_index, max_prefetched_row_count);
  const uint32_t start_index = order == KeyOrder::Ascending ? first_index : end_index - count;
  const char* const start = rows_ + size_t{start_index} * row_size_bytes_;
  prefetch_range(start, start + size_t{count} * row_size_bytes_);
}

inline PackedPrefix PageView::load_prefix_difference(uint32_t group) const {
  const char* entry = data_ + sizeof(PackedPageHeader) + size_t{group} * group_size_bytes_;
  return load_value<PackedPrefix>(entry) & prefix_mask_;
}

// `group` can be the group count.
inline uint32_t PageView::get_group_start(uint32_t group) const {
  const char* entry = data_ + sizeof(PackedPageHeader) + size_t{group} * group_size_bytes_;
  return group == 0 ? 0 : load_value<uint16_t>(entry - sizeof(uint16_t));
}

inline uint32_t PageView::find_group(PackedPrefix prefix_difference, uint32_t first_group) const {
  const auto is_before = [&](uint32_t group) {
    return load_prefix_difference(group) < prefix_difference;
  };
  // A key in a range of one prefix is in the range's first group, and its end in the next one.
  if (!is_before(first_group)) return first_group;
  if (first_group + 1 == group_count_ || !is_before(first_group + 1)) return first_group + 1;
  return find_partition_index(first_group + 2, group_count_, is_before);
}

PageView::PackedGroup PageView::find_packed_group(PackedPrefix prefix) const {
  if (row_count_ == 0) return {};
  if (prefix < prefix_base_) return {.has_later_group = true};
  const PackedPrefix difference = prefix - prefix_base_;
  const uint32_t group = find_partition_index(
      0, group_count_, [&](uint32_t index) { return load_prefix_difference(index) < difference; });
  if (group == group_count_) return {};
  if (load_prefix_difference(group) != difference) return {.has_later_group = true};
  return {get_group_start(group), get_group_start(group + 1), group + 1 < group_count_};
}

void PageView::prefetch_group(std::string_view key) const {
  if (!is_packed_ || key.size() < packed_prefix_size_bytes) return;
  const PackedGroup group = find_packed_group(load_packed_prefix(key.data()));
  prefetch_rows(group.first_index, group.end_index, KeyOrder::Ascending);
}

RowPosition PageView::find_packed_row(std::string_view key, RowPosition start) const {
  const PackedKey target = round_up_to_packed_key(key);
  if (target.prefix < prefix_base_) return {};
  const PackedPrefix difference = target.prefix - prefix_base_;
  const auto group = static_cast<uint16_t>(find_group(difference, start.group));
  uint32_t row = get_group_start(group);
  // The start of a group is found without touching its rows, which would be another cache miss.
  if (key.size() <= packed_prefix_size_bytes || group == group_count_ ||
      load_prefix_difference(group) != difference) {
    return {row, group};
  }
  const uint32_t end_index = get_group_start(group + 1);
  const auto is_before = [&](uint32_t index) {
    return load_suffix(index).to_integer() < target.suffix.to_integer();
  };
  // New rows often precede all stored rows of their group.
  row = std::max(row, start.index);
  if (row < end_index && is_before(row)) row = find_partition_index(row + 1, end_index, is_before);
  return {
      row, group,
      key.size() == packed_key_size_bytes && row < end_index && load_suffix(row) == target.suffix};
}

bool PageView::emit_packed_rows(RowPosition first, RowPosition end, KeyOrder order,
                                RowSink& sink) const {
  std::array<PackedSuffix, max_emitted_batch_count> batch;
  const PageView page = *this;  // A local copy stays in registers across the stores to `batch`.
  const bool is_ascending = order == KeyOrder::Ascending;
  uint32_t group = is_ascending ? first.group : end.group;
  while (first.index < end.index) {
    auto count = static_cast<uint32_t>(
        std::min<size_t>(std::min(end.index - first.index, max_emitted_batch_count),
                         sink.get_remaining_row_count()));
    if (is_ascending) {
      if (first.index == get_group_start(group + 1)) ++group;
      count = std::min(count, get_group_start(group + 1) - first.index);
      for (uint32_t row = 0; row < count; ++row) batch[row] = page.load_suffix(first.index + row);
      first.index += count;
    } else {
      if (end.index == get_group_start(group)) --group;
      count = std::min(count, end.index - get_group_start(group));
      for (uint32_t row = 0; row < count; ++row) batch[row] = page.load_suffix(end.index - 1 - row);
      end.index -= count;
    }
    if (!sink.add_packed_rows(prefix_base_ + load_prefix_difference(group),
                              {batch.data(), count})) {
      return false;
    }
  }
  return true;
}

inline GeneralRowOffsets PageView::load_offsets(uint32_t index) const {
  return load_value<GeneralRowOffsets>(data_ + sizeof(GeneralPageHeader) +
                                       index * sizeof(GeneralRowOffsets));
}

inline std::string_view PageView::get_shared_prefix() const {
  return {data_ + sizeof(GeneralPageHeader) + row_count_ * sizeof(GeneralRowOffsets),
          load_value<GeneralPageHeader>(data_).prefix_size_bytes};
}

inline std::string_view PageView::get_key_suffix(uint32_t index) const {
  const GeneralRowOffsets offsets = load_offsets(index);
  return {data_ + offsets.key_suffix_offset, data_ + offsets.value_offset};
}

RowPosition PageView::find_general_row(std::string_view key, RowPosition start) const {
  // Each step would miss the processor's cache twice, at the offsets and at the key.
  const std::string_view prefix = get_shared_prefix();
  if (start.index == 0) prefetch_range(data_, prefix.data() + prefix.size());
  if (const int order = key.substr(0, prefix.size()).compare(prefix); order != 0) {
    return {order < 0 ? 0 : row_count_};
  }
  key.remove_prefix(prefix.size());
  uint32_t row = start.index;
  uint32_t end_row = row_count_;
  const auto is_before = [&](uint32_t index) { return is_suffix_less(get_key_suffix(index), key); };
  const auto narrow_range = [&](uint32_t index) {
    if (index < row || index >= end_row) return;
    if (is_before(index)) {
      row = index + 1;
    } else {
      end_row = index;
    }
  };
  // The end of a range of one key follows its start.
  if (start.index > 0) narrow_range(start.index + 1);
  for (size_t step = 0; step < unprefetched_step_count; ++step)
    narrow_range(std::midpoint(row, end_row));
  if (end_row - row > 1) {
    const char* const first_key = get_key_suffix(row).data();
    const char* const last_key = get_key_suffix(end_row - 1).data();
    if (std::cmp_less(last_key - first_key, max_prefetched_search_bytes))
      prefetch_range(first_key, last_key + 1);
  }
  row = find_partition_index(row, end_row, is_before);
  return {row, 0, row < row_count_ && get_key_suffix(row) == key};
}

bool PageView::emit_general_rows(uint32_t first_index, uint32_t end_index, KeyOrder order,
                                 RowSink& sink) const {
  std::array<char, max_key_size_bytes> key;
  char* const suffix_start = store_bytes(key.data(), get_shared_prefix());
  for (uint32_t step = 0; step < end_index - first_index; ++step) {
    const uint32_t row = order == KeyOrder::Ascending ? first_index + step : end_index - 1 - step;
    if (!sink.add_row({key.data(), store_bytes(suffix_start, get_key_suffix(row))},
                      get_value(row))) {
      return false;
    }
  }
  return true;
}

}  // namespace hivegraph::slices
