// Immutable pages of sorted rows. docs/slice-store.md describes both encodings.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/prefetch.h"
#include "base/types.h"
#include "slices/row_sink.h"

namespace hivegraph::slices {

// A stored page occupies whole blocks: one, unless it has large rows.
inline constexpr size_t block_size_bytes = 4 * kibibyte;
inline constexpr size_t max_key_size_bytes = 16 * kibibyte - 1;
inline constexpr size_t max_value_size_bytes = 16 * mebibyte;

constexpr size_t count_blocks(size_t size_bytes) {
  return (size_bytes + block_size_bytes - 1) / block_size_bytes;
}

enum class PageEncoding : uint8_t { Packed = 1, General = 2 };

// Followed by one entry for each group of rows with equal prefixes: the prefix and the 16-bit index
// of the row after the group. Then come the rows, each its low and its high field. The three fields
// are stored as little-endian differences from their bases, in the widths given here.
struct PackedPageHeader {
  // Lets a field be read by one unaligned load of up to 16 bytes.
  static constexpr size_t trailing_padding_bytes = 16;

  PageEncoding encoding = PageEncoding::Packed;
  uint8_t prefix_width_bytes;
  uint8_t high_width_bytes;
  uint8_t low_width_bytes;
  uint16_t row_count;
  uint16_t group_count;
  uint64_t high_base;
  uint64_t low_base;
  std::array<char, 16> prefix_base;  // Little-endian.
};
static_assert(sizeof(PackedPageHeader) == 40);

// Followed by one GeneralRowOffsets for each row, the prefix that all keys share, and then the key
// suffix and the value of each row.
struct GeneralPageHeader {
  PageEncoding encoding = PageEncoding::General;
  uint8_t reserved = 0;
  uint16_t prefix_size_bytes;
  uint32_t row_count;
  uint32_t end_offset;  // Of the last value.
};
static_assert(sizeof(GeneralPageHeader) == 12);

struct GeneralRowOffsets {
  uint16_t key_suffix_offset;
  uint16_t value_offset;
};

struct RowPosition {
  // The position after the searched key.
  RowPosition skip_equal_row() const { return {index + (is_equal ? 1 : 0), group}; }

  uint32_t index = 0;  // Of the first row whose key is not less than the searched key.
  uint16_t group = 0;  // In a packed page, a group that includes `index` or ends at it.
  bool is_equal = false;
};

// Reads a page whose checksum has been verified. It owns nothing.
class PageView {
 public:
  // A null `data` stands for a page without rows.
  explicit PageView(const char* data);

  uint32_t get_row_count() const { return row_count_; }
  // The number of distinct prefixes in a packed page, and otherwise of rows.
  uint32_t get_group_count() const { return group_count_; }

  // `start` is the position of a key that is not greater. A nearby key is then found at once.
  RowPosition find_row(std::string_view key, RowPosition start = {}) const;
  RowPosition get_end() const { return {row_count_, static_cast<uint16_t>(group_count_)}; }
  std::string_view get_value(uint32_t index) const;

  // Starts to load the first rows that emit_rows() would read into the processor's cache.
  void prefetch_rows(uint32_t first_index, uint32_t end_index, KeyOrder order) const;
  // Likewise for the first rows with the packed prefix of `key`.
  void prefetch_group(std::string_view key) const;
  // Passes the rows in [first, end) to `sink`. Returns false if that ended the scan.
  bool emit_rows(RowPosition first, RowPosition end, KeyOrder order, RowSink& sink) const {
    if (first.index >= end.index) return true;
    return is_packed_ ? emit_packed_rows(first, end, order, sink)
                      : emit_general_rows(first.index, end.index, order, sink);
  }

  // The rows of a packed page that have one prefix.
  struct PackedGroup {
    uint32_t first_index = 0;
    uint32_t end_index = 0;
    bool has_later_group = false;  // The page has a row with a greater prefix.
  };
  // The next two calls require it.
  bool has_only_packed_rows() const { return is_packed_ || row_count_ == 0; }
  PackedGroup find_packed_group(PackedPrefix prefix) const;
  PackedSuffix load_suffix(uint32_t index) const {
    const char* row = rows_ + size_t{index} * row_size_bytes_;
    return {suffix_base_.high + (load_value<uint64_t>(row + low_width_bytes_) & suffix_mask_.high),
            suffix_base_.low + (load_value<uint64_t>(row) & suffix_mask_.low)};
  }

 private:
  PackedPrefix load_prefix_difference(uint32_t group) const;
  uint32_t get_group_start(uint32_t group) const;
  uint32_t find_group(PackedPrefix prefix_difference, uint32_t first_group) const;
  RowPosition find_packed_row(std::string_view key, RowPosition start) const;
  bool emit_packed_rows(RowPosition first, RowPosition end, KeyOrder order, RowSink& sink) const;

  GeneralRowOffsets load_offsets(uint32_t index) const;
  std::string_view get_shared_prefix() const;
  std::string_view get_key_suffix(uint32_t index) const;
  RowPosition find_general_row(std::string_view key, RowPosition start) const;
  bool emit_general_rows(uint32_t first_index, uint32_t end_index, KeyOrder order,
                         RowSink& sink) const;

  const char* data_;
  uint32_t row_count_ = 0;
  uint32_t group_count_ = 0;
  bool is_packed_ = false;

  // Only for a packed page.
  uint32_t group_size_bytes_;
  uint32_t row_size_bytes_;
  uint32_t low_width_bytes_;
  const char* rows_;
  PackedPrefix prefix_base_;
  PackedPrefix prefix_mask_;
  PackedSuffix suffix_base_;
  PackedSuffix suffix_mask_;
};

}  // namespace hivegraph::slices
