#pragma once

#include <string>
#include <vector>

#include "slices/page.h"

namespace hivegraph::slices {

// The views are valid during the callback that receives it.
struct BuiltPage {
  std::string_view bytes;  // Not padded to whole blocks.
  std::string_view first_key;
  std::string_view last_key;
  uint32_t row_count;
};

// Divides strictly ascending rows into pages, and chooses the encoding of each.
class PageBuilder final : public RowSink {
 public:
  explicit PageBuilder(Callback<const BuiltPage&> on_page) : on_page_(std::move(on_page)) {}

  // Both return true.
  bool add_row(std::string_view key, std::string_view value) override;
  bool add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) override;

  // Emits the buffered rows, if there are any.
  void finish_page();
  size_t get_buffered_general_bytes() const { return general_bytes_.size(); }

 private:
  // The ranges of the suffix fields, which determine their widths.
  struct SuffixBounds {
    void include_suffixes(std::span<const PackedSuffix> suffixes);
    size_t get_row_size_bytes() const;

    PackedSuffix min{UINT64_MAX, UINT64_MAX};
    PackedSuffix max{0, 0};
  };
  struct Group {
    PackedPrefix prefix;
    uint32_t end_index;
  };
  struct GeneralRow {
    uint32_t offset;  // In `general_bytes_`.
    // The start of the key that equals that of the first row, and is not buffered again. A page can
    // have thousands of rows that share kilobytes.
    uint32_t omitted_key_bytes;
    uint32_t buffered_key_bytes;
    uint32_t value_size_bytes;
  };

  bool try_add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes);
  void finish_full_packed_page(PackedPrefix next_prefix);
  void finish_packed_page();
  void convert_to_general_rows();

  bool should_finish_before(std::string_view key, size_t row_bytes, size_t shared_bytes);
  void add_general_row(std::string_view key, std::string_view value);
  // The result is valid until the next call.
  std::string_view assemble_general_key(const GeneralRow& row);
  void finish_general_page();

  Callback<const BuiltPage&> on_page_;
  ByteBuffer output_;

  // The buffered rows are either all packed or all general.
  std::vector<Group> groups_;
  std::vector<PackedSuffix> suffixes_;
  SuffixBounds bounds_;
  SuffixBounds bounds_before_last_group_;

  std::vector<GeneralRow> general_rows_;
  ByteBuffer general_bytes_;
  size_t general_row_bytes_ = 0;  // Of whole keys and values.
  size_t shared_prefix_size_bytes_ = 0;
  std::string assembled_key_;
};

// Returns the size of the longest common prefix.
inline size_t count_shared_bytes(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

}  // namespace hivegraph::slices
