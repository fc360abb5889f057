#pragma once

#include <functional>
#include <span>
#include <vector>

namespace hivegraph::legacy {

// Divides `items` into consecutive batches whose sizes sum to at most `max_size_bytes`. A larger
// item is a batch by itself.
template <typename Item>
std::vector<std::span<Item>> divide_into_batches(std::span<Item> items, auto get_size_bytes,
                                                 size_t max_size_bytes) {
  std::vector<std::span<Item>> batches;
  while (!items.empty()) {
    size_t count = 0;
    for (size_t size_bytes = 0; count < items.size(); ++count) {
      size_bytes += std::invoke(get_size_bytes, items[count]);
      if (count > 0 && size_bytes > max_size_bytes) break;
    }
    batches.push_back(items.first(count));
    items = items.subspan(count);
  }
  return batches;
}

}  // namespace hivegraph::legacy
