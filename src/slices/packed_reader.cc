#include "slices/packed_reader.h"

namespace hivegraph::slices {
namespace {

// Copies the rows of a group, and stops at the end of the group or of the output.
class RowCopier {
 public:
  RowCopier(const PageView& page, const PageView::PackedGroup& group, std::span<char> output)
      : page_(page),
        index_(group.first_index),
        end_index_(group.end_index),
        output_(output.data()),
        output_end_(output.data() + output.size()) {}

  char* get_output() const { return output_; }
  bool is_full() const { return output_ == output_end_; }

  void skip_rows_before(const PackedSuffix& start) {
    const auto is_before = [&](uint32_t index) {
      return page_.load_suffix(index).to_integer() < start.to_integer();
    };
    // New rows often precede all stored rows of their group.
    if (index_ < end_index_ && is_before(index_)) {
      index_ = find_partition_index(index_ + 1, end_index_, is_before);
    }
  }

  // Also skips a row that equals `end`.
  void copy_rows_before(const PackedSuffix& end) {
    for (; index_ < end_index_ && !is_full(); ++index_) {
      const PackedSuffix suffix = page_.load_suffix(index_);
      if (suffix.to_integer() >= end.to_integer()) {
        index_ += suffix == end ? 1 : 0;
        return;
      }
      add_row(suffix);
    }
  }

  void add_row(const PackedSuffix& suffix) {
    store_packed_suffix(output_, suffix);
    output_ += packed_suffix_size_bytes;
  }

 private:
  const PageView page_;  // A copy stays in registers across the stores to the output.
  uint32_t index_;
  const uint32_t end_index_;
  char* output_;
  char* const output_end_;
};

}  // namespace

bool PackedReader::merge_rows(const PageView& page, const DeltaList& deltas,
                              const PackedKeyBounds& bounds) {
  if (!page.has_only_packed_rows()) return false;
  std::string_view delta_bytes;
  if (!deltas.empty() && deltas.may_have_prefix(bounds.start.prefix)) {
    if (!deltas.is_packed()) return false;
    delta_bytes = deltas.get_bytes().substr(deltas.find_packed_offset(bounds.start));
  }
  const PageView::PackedGroup group = page.find_packed_group(bounds.start.prefix);
  has_passed_prefix_ |= group.has_later_group;
  const size_t max_count =
      std::min(remaining_count_, group.end_index - group.first_index +
                                     (delta_bytes.size() / packed_delta_size_bytes));
  if (max_count == 0) return true;

  const size_t max_size_bytes = max_count * packed_suffix_size_bytes;
  char* const output = output_.extend(max_size_bytes);
  RowCopier copier(page, group, {output, max_size_bytes});
  copier.skip_rows_before(bounds.start.suffix);
  for (; !delta_bytes.empty(); delta_bytes.remove_prefix(packed_delta_size_bytes)) {
    const PackedKey key = load_packed_key(delta_bytes.data() + sizeof(uint16_t));
    if (!(key < bounds.end)) break;
    copier.copy_rows_before(key.suffix);
    if (copier.is_full()) break;
    if ((load_value<uint16_t>(delta_bytes.data()) & Delta::deletion_flag) == 0) {
      copier.add_row(key.suffix);
    }
    ++merged_delta_count_;
  }
  copier.copy_rows_before(bounds.end.suffix);
  remaining_count_ -= (copier.get_output() - output) / packed_suffix_size_bytes;
  output_.resize(copier.get_output() - output_.data());
  return true;
}

}  // namespace hivegraph::slices
