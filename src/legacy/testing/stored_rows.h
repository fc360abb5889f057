#pragma once

#include <map>
#include <string>

#include "slices/image_reader.h"

namespace hivegraph::legacy {

// The keys of the two families never coincide.
using RowMap = std::map<std::string, std::string>;

// Adds the intact rows of `image` to `rows`, and returns the damaged ranges.
inline std::vector<KeyRange> read_image_rows(slices::SliceDirectory& directory,
                                             const slices::ShardImage& image, RowMap& rows) {
  struct Collector final : slices::RowSink {
    explicit Collector(RowMap& output) : rows(output) {}
    bool add_row(std::string_view key, std::string_view value) override {
      return rows.emplace(key, value).second;
    }
    RowMap& rows;
  } collector(rows);
  std::vector<KeyRange> damaged_ranges;
  for (const auto& slices : image.slices) {
    std::ranges::copy(slices::scan_intact_rows(directory, slices, image.range, collector).value(),
                      std::back_inserter(damaged_ranges));
  }
  return damaged_ranges;
}

}  // namespace hivegraph::legacy
