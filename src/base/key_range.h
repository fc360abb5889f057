#pragma once

#include <string>
#include <string_view>

namespace hivegraph {

// The keys in [start, end), in unsigned byte order. Both bounds are always finite.
struct KeyRange {
  std::string start;
  std::string end;

  bool contains(std::string_view key) const { return start <= key && key < end; }
  bool overlaps(const KeyRange& other) const { return start < other.end && other.start < end; }
  bool operator==(const KeyRange&) const = default;
};

}  // namespace hivegraph
