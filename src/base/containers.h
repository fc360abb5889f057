#pragma once

#include <algorithm>

namespace hivegraph {

// std::ranges::contains needs C++23.
bool contains(const auto& range, const auto& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

}  // namespace hivegraph
