#include "slices/page_builder.h"

#include <algorithm>
#include <bit>

#include "base/status.h"

namespace hivegraph::slices {
namespace {

// A group that does not fit moves whole to the next page if that leaves at most this much unused.
// Most short groups can then be read from one page.
constexpr size_t max_moved_group_bytes = block_size_bytes / 16;
// A larger row ends its page, and no page grows for it.
constexpr size_t max_shared_row_bytes = 16 * kibibyte;
// Keeps the offsets of a general page within 16 bits.
constexpr size_t max_shared_page_bytes = 60 * kibibyte;
// A general page grows by blocks until neither its unused bytes nor the fence of the next page
// exceed this part of it.
constexpr size_t max_overhead_divisor = 8;
constexpr size_t packed_batch_count = 32;

uint8_t count_bytes(uint64_t value) { return (std::bit_width(value) + 7) / 8; }

uint8_t count_prefix_bytes(PackedPrefix value) {
  const auto upper_half = static_cast<uint64_t>(value >> 64);
  return upper_half != 0 ? 8 + count_bytes(upper_half) : count_bytes(static_cast<uint64_t>(value));
}

size_t get_general_page_size(size_t row_count, size_t row_bytes, size_t shared_prefix_bytes) {
  return sizeof(GeneralPageHeader) + row_count * sizeof(GeneralRowOffsets) + row_bytes -
         (row_count - 1) * shared_prefix_bytes;
}

}  // namespace

inline void PageBuilder::SuffixBounds::include_suffixes(std::span<const PackedSuffix> suffixes) {
  // The suffixes of one group ascend, so the high field needs no search.
  min.high = std::min(min.high, suffixes.front().high);
  max.high = std::max(max.high, suffixes.back().high);
  // Random low fields reach the full width after a few rows. A base of zero is then as good.
  if (min.low == 0 && max.low == UINT64_MAX) return;
  for (const PackedSuffix& suffix : suffixes) {
    min.low = std::min(min.low, suffix.low);
    max.low = std::max(max.low, suffix.low);
  }
  if (count_bytes(max.low - min.low) == sizeof(uint64_t)) {
    min.low = 0;
    max.low = UINT64_MAX;
  }
}

inline size_t PageBuilder::SuffixBounds::get_row_size_bytes() const {
  return count_bytes(max.high - min.high) + count_bytes(max.low - min.low);
}

bool PageBuilder::add_row(std::string_view key, std::string_view value) {
  if (is_packable(key, value)) {
    const PackedKey packed_key = load_packed_key(key.data());
    return add_packed_rows(packed_key.prefix, {&packed_key.suffix, 1});
  }
  HIVEGRAPH_CHECK(key.size() <= max_key_size_bytes && value.size() <= max_value_size_bytes,
                  "a row with a key of {} bytes and a value of {} bytes is too large", key.size(),
                  value.size());
  if (!groups_.empty()) convert_to_general_rows();
  add_general_row(key, value);
  return true;
}

bool PageBuilder::add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) {
  // Packable rows first fill the last block of a general page.
  for (; !general_rows_.empty() && !suffixes.empty(); suffixes = suffixes.subspan(1)) {
    const PackedKeyBytes key(prefix, suffixes.front());
    const size_t row_count = general_rows_.size();
    const size_t shared_bytes =
        count_shared_bytes(general_bytes_.view().substr(0, shared_prefix_size_bytes_), key.view());
    if (get_general_page_size(row_count + 1, general_row_bytes_ + key.view().size(), shared_bytes) >
        block_size_bytes) {
      finish_general_page();
      break;
    }
    add_general_row(key.view(), {});
  }
  size_t batch_count = packed_batch_count;
  while (!suffixes.empty()) {
    const size_t count = std::min(batch_count, suffixes.size());
    if (try_add_packed_rows(prefix, suffixes.first(count))) {
      suffixes = suffixes.subspan(count);
    } else if (count > 1) {
      batch_count = count / 2;
    } else {
      finish_full_packed_page(prefix);
      batch_count = packed_batch_count;
    }
  }
  return true;
}

void PageBuilder::finish_page() {
  if (!groups_.empty()) finish_packed_page();
  if (!general_rows_.empty()) finish_general_page();
}

inline bool PageBuilder::try_add_packed_rows(PackedPrefix prefix,
                                             std::span<const PackedSuffix> suffixes) {
  const bool is_new_group = groups_.empty() || groups_.back().prefix != prefix;
  SuffixBounds bounds = bounds_;
  bounds.include_suffixes(suffixes);
  const size_t prefix_width = groups_.empty() ? 0 : count_prefix_bytes(prefix - groups_[0].prefix);
  const size_t size_bytes =
      sizeof(PackedPageHeader) + PackedPageHeader::trailing_padding_bytes +
      (groups_.size() + (is_new_group ? 1 : 0)) * (prefix_width + sizeof(uint16_t)) +
      (suffixes_.size() + suffixes.size()) * bounds.get_row_size_bytes();
  if (size_bytes > block_size_bytes) return false;
  if (is_new_group) {
    groups_.push_back({prefix, 0});
    bounds_before_last_group_ = bounds_;
  }
  bounds_ = bounds;
  suffixes_.insert(suffixes_.end(), suffixes.begin(), suffixes.end());
  groups_.back().end_index = suffixes_.size();
  return true;
}

void PageBuilder::finish_full_packed_page(PackedPrefix next_prefix) {
  std::vector<PackedSuffix> moved_suffixes;
  if (groups_.size() > 1 && groups_.back().prefix == next_prefix) {
    const size_t start_index = groups_[groups_.size() - 2].end_index;
    if ((suffixes_.size() - start_index) * bounds_.get_row_size_bytes() <= max_moved_group_bytes) {
      moved_suffixes.assign(suffixes_.begin() + static_cast<ptrdiff_t>(start_index),
                            suffixes_.end());
      suffixes_.resize(start_index);
      groups_.pop_back();
      bounds_ = bounds_before_last_group_;
    }
  }
  finish_packed_page();
  add_packed_rows(next_prefix, moved_suffixes);
}

void PageBuilder::finish_packed_page() {
  const PackedPrefix prefix_base = groups_.front().prefix;
  const PackedSuffix base = bounds_.min;
  const PackedPageHeader header{
      .prefix_width_bytes = count_prefix_bytes(groups_.back().prefix - prefix_base),
      .high_width_bytes = count_bytes(bounds_.max.high - base.high),
      .low_width_bytes = count_bytes(bounds_.max.low - base.low),
      .row_count = static_cast<uint16_t>(suffixes_.size()),
      .group_count = static_cast<uint16_t>(groups_.size()),
      .high_base = base.high,
      .low_base = base.low,
      .prefix_base = std::bit_cast<std::array<char, 16>>(prefix_base)};
  output_.resize(block_size_bytes);
  // Each field is stored at its full size, and the next one overwrites the excess.
  char* position = store_value(output_.data(), header);
  for (const Group& group : groups_) {
    store_value(position, group.prefix - prefix_base);
    position =
        store_value(position + header.prefix_width_bytes, static_cast<uint16_t>(group.end_index));
  }
  for (const PackedSuffix suffix : suffixes_) {
    store_value(position, suffix.low - base.low);
    position += header.low_width_bytes;
    store_value(position, suffix.high - base.high);
    position += header.high_width_bytes;
  }
  position = std::fill_n(position, PackedPageHeader::trailing_padding_bytes, 0);
  const PackedKeyBytes first_key(prefix_base, suffixes_.front());
  const PackedKeyBytes last_key(groups_.back().prefix, suffixes_.back());
  groups_.clear();
  suffixes_.clear();
  bounds_ = {};
  on_page_({{output_.data(), position}, first_key.view(), last_key.view(), header.row_count});
}

void PageBuilder::convert_to_general_rows() {
  if (get_general_page_size(suffixes_.size(), suffixes_.size() * packed_key_size_bytes, 0) >
      block_size_bytes) {
    finish_packed_page();
    return;
  }
  uint32_t index = 0;
  for (const Group& group : groups_) {
    for (; index < group.end_index; ++index) {
      add_general_row(PackedKeyBytes(group.prefix, suffixes_[index]).view(), {});
    }
  }
  groups_.clear();
  suffixes_.clear();
  bounds_ = {};
}

bool PageBuilder::should_finish_before(std::string_view key, size_t row_bytes,
                                       size_t shared_bytes) {
  const size_t size_bytes =
      get_general_page_size(general_rows_.size(), general_row_bytes_, shared_prefix_size_bytes_);
  const size_t capacity_bytes = count_blocks(size_bytes) * block_size_bytes;
  const size_t new_size_bytes =
      get_general_page_size(general_rows_.size() + 1, general_row_bytes_ + row_bytes, shared_bytes);
  if (new_size_bytes <= capacity_bytes) return false;
  // A shorter shared prefix can multiply the size.
  if (row_bytes > max_shared_row_bytes || new_size_bytes > max_shared_page_bytes) return true;
  const size_t fence_bytes = count_shared_bytes(assemble_general_key(general_rows_.back()), key);
  return std::max(capacity_bytes - size_bytes, fence_bytes) <=
         capacity_bytes / max_overhead_divisor;
}

void PageBuilder::add_general_row(std::string_view key, std::string_view value) {
  const size_t row_bytes = key.size() + value.size();
  const size_t shared_bytes =
      count_shared_bytes(general_bytes_.view().substr(0, shared_prefix_size_bytes_), key);
  if (!general_rows_.empty() && should_finish_before(key, row_bytes, shared_bytes)) {
    finish_general_page();
  }
  shared_prefix_size_bytes_ = general_rows_.empty() ? key.size() : shared_bytes;
  const size_t omitted_bytes = general_rows_.empty() ? 0 : shared_bytes;
  key.remove_prefix(omitted_bytes);
  general_rows_.push_back({static_cast<uint32_t>(general_bytes_.size()),
                           static_cast<uint32_t>(omitted_bytes), static_cast<uint32_t>(key.size()),
                           static_cast<uint32_t>(value.size())});
  general_row_bytes_ += row_bytes;
  general_bytes_.append(key);
  general_bytes_.append(value);
  if (row_bytes > max_shared_row_bytes) finish_general_page();
}

std::string_view PageBuilder::assemble_general_key(const GeneralRow& row) {
  const std::string_view bytes = general_bytes_.view();
  return assembled_key_.assign(bytes.substr(0, row.omitted_key_bytes))
      .append(bytes.substr(row.offset, row.buffered_key_bytes));
}

void PageBuilder::finish_general_page() {
  const size_t shared_bytes = shared_prefix_size_bytes_;
  const GeneralPageHeader header{.prefix_size_bytes = static_cast<uint16_t>(shared_bytes),
                                 .row_count = static_cast<uint32_t>(general_rows_.size()),
                                 .end_offset = static_cast<uint32_t>(get_general_page_size(
                                     general_rows_.size(), general_row_bytes_, shared_bytes))};
  const std::string_view bytes = general_bytes_.view();
  output_.resize(header.end_offset);
  char* offsets = store_value(output_.data(), header);
  char* position = store_bytes(offsets + general_rows_.size() * sizeof(GeneralRowOffsets),
                               bytes.substr(0, shared_bytes));
  for (const GeneralRow& row : general_rows_) {
    const size_t suffix_offset = position - output_.data();
    const size_t suffix_bytes = row.omitted_key_bytes + row.buffered_key_bytes - shared_bytes;
    offsets = store_value(offsets,
                          GeneralRowOffsets{static_cast<uint16_t>(suffix_offset),
                                            static_cast<uint16_t>(suffix_offset + suffix_bytes)});
    std::string_view buffered =
        bytes.substr(row.offset, row.buffered_key_bytes + row.value_size_bytes);
    if (row.omitted_key_bytes > shared_bytes) {
      position =
          store_bytes(position, bytes.substr(shared_bytes, row.omitted_key_bytes - shared_bytes));
    } else {
      buffered.remove_prefix(shared_bytes - row.omitted_key_bytes);
    }
    position = store_bytes(position, buffered);
  }
  on_page_({output_.view(), bytes.substr(0, general_rows_.front().buffered_key_bytes),
            assemble_general_key(general_rows_.back()), header.row_count});
  general_rows_.clear();
  general_bytes_.clear();
  general_row_bytes_ = 0;
}

}  // namespace hivegraph::slices
