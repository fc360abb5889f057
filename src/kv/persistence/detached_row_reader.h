#pragma once

#include <map>

#include "slices/slice_directory.h"
#include "storage/rows.h"

namespace hivegraph::kv {

// Answers the few reads of StateMachine::prepare_split() from an image that no store holds. Each
// distinct read misses once. It supports only read_rows().
class DetachedRowReader final : public storage::RowReader {
 public:
  // `directory` holds the files of `image`, and must outlive it.
  DetachedRowReader(slices::SliceDirectory& directory, slices::ShardImage image)
      : directory_(directory), image_(std::move(image)) {}

  // Both are for the last read that has missed. The second blocks, and returns DataLoss if a key of
  // that range is damaged.
  KeyRange get_missed_range() const { return {missed_read_.start_key, missed_read_.end_key}; }
  absl::Status load_missed_rows();

  std::optional<size_t> read_rows(const storage::PackedRange& range, storage::KeyOrder order,
                                  size_t limit, ByteBuffer& output) override;
  std::optional<std::string_view> find_row(std::string_view key) override;
  std::optional<uint64_t> count_rows(const storage::PackedRange& range) override;
  std::optional<uint64_t> estimate_row_count(const storage::PackedRange& range) override;
  std::optional<std::vector<storage::RowSample>> sample_rows(const storage::PackedRange& range,
                                                             size_t max_count) override;

 private:
  struct Read {
    std::string start_key;
    std::string end_key;
    storage::KeyOrder order{};
    size_t limit = 0;

    auto operator<=>(const Read&) const = default;
  };

  slices::SliceDirectory& directory_;
  const slices::ShardImage image_;
  Read missed_read_;
  std::map<Read, std::vector<std::string>> rows_by_read_;  // Each row's key and value, in order.
};

}  // namespace hivegraph::kv
