// Keys and sinks for tests.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/mix_bits.h"
#include "slices/row_sink.h"

namespace hivegraph::slices::testing {

using RowMap = std::map<std::string, std::string, std::less<>>;
using RowList = std::vector<std::pair<std::string, std::string>>;

inline constexpr std::string_view min_suffix{"\0\0\0\0\0\0\0\0\0\0\0\0\0\0",
                                             packed_suffix_size_bytes};
inline constexpr std::string_view max_suffix =
    "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

// A packed prefix that is spread by a hash, and below "\xff".
inline std::string create_prefix(uint64_t number, char last_byte = 1) {
  return std::string("g").append(view_bytes(mix_bits(number + 1))).append(2, '\0') + last_byte;
}

inline std::string create_suffix(uint64_t high, uint64_t low) {
  std::string suffix(packed_suffix_size_bytes, '\0');
  store_packed_suffix(suffix.data(), {high, low});
  return suffix;
}

class RowCollector final : public RowSink {
 public:
  explicit RowCollector(size_t limit = SIZE_MAX) : limit_(limit) {}

  bool add_row(std::string_view key, std::string_view value) override {
    rows.emplace_back(key, value);
    return rows.size() < limit_;
  }
  size_t get_remaining_row_count() const override { return limit_ - rows.size(); }

  RowList rows;

 private:
  const size_t limit_;
};

// Returns the first `limit` rows of [start, end) in `order`.
inline RowList select_rows(const RowMap& rows, std::string_view start, std::string_view end,
                           KeyOrder order = KeyOrder::Ascending, size_t limit = SIZE_MAX) {
  RowList selected;
  if (start >= end) return selected;
  auto first = rows.lower_bound(start);
  auto last = rows.lower_bound(end);
  while (first != last && selected.size() < limit) {
    selected.emplace_back(order == KeyOrder::Ascending ? *first++ : *--last);
  }
  return selected;
}

}  // namespace hivegraph::slices::testing
