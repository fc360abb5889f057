#include "kv/persistence/detached_row_reader.h"

#include <deque>

#include "slices/image_reader.h"

namespace hivegraph::kv {
namespace {

[[noreturn]] void fail_unsupported_read() {
  fail_check(__FILE__, __LINE__, "prepare_split() may only call read_rows()");
}

// Keeps the first `limit` rows in `order`, of an ascending scan.
struct RowCollector final : slices::RowSink {
  RowCollector(storage::KeyOrder order, size_t limit) : order(order), limit(limit) {}

  bool add_row(std::string_view key, std::string_view value) override {
    const bool is_ascending = order == storage::KeyOrder::Ascending;
    rows.insert(is_ascending ? rows.end() : rows.begin(), std::string(key).append(value));
    if (rows.size() <= limit) return true;
    rows.pop_back();
    return !is_ascending;
  }

  const storage::KeyOrder order;
  const size_t limit;
  std::deque<std::string> rows;
};

}  // namespace

absl::Status DetachedRowReader::load_missed_rows() {
  RowCollector collector(missed_read_.order, missed_read_.limit);
  ASSIGN_OR_RETURN(const slices::KeyRanges damaged_ranges,
                   slices::scan_intact_rows(directory_, image_.slices[storage::RowFamily::Packed],
                                            get_missed_range(), collector));
  if (!damaged_ranges.empty()) return absl::DataLossError("a split needs damaged rows");
  rows_by_read_[missed_read_].assign(collector.rows.begin(), collector.rows.end());
  return absl::OkStatus();
}

std::optional<size_t> DetachedRowReader::read_rows(const storage::PackedRange& range,
                                                   storage::KeyOrder order, size_t limit,
                                                   ByteBuffer& output) {
  Read read{std::string(range.prefix).append(range.first_suffix),
            std::string(range.prefix).append(range.last_suffix) + '\0', order, limit};
  const auto loaded = rows_by_read_.find(read);
  if (loaded == rows_by_read_.end()) {
    missed_read_ = std::move(read);
    return std::nullopt;
  }
  for (const std::string_view row : loaded->second) output.append(row.substr(range.prefix.size()));
  return loaded->second.size();
}

std::optional<std::string_view> DetachedRowReader::find_row(std::string_view /*key*/) {
  fail_unsupported_read();
}

std::optional<uint64_t> DetachedRowReader::count_rows(const storage::PackedRange& /*range*/) {
  fail_unsupported_read();
}

std::optional<uint64_t> DetachedRowReader::estimate_row_count(
    const storage::PackedRange& /*range*/) {
  fail_unsupported_read();
}

std::optional<std::vector<storage::RowSample>> DetachedRowReader::sample_rows(
    const storage::PackedRange& /*range*/, size_t /*max_count*/) {
  fail_unsupported_read();
}

}  // namespace hivegraph::kv
