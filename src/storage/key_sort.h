// Sorts objects that are scattered in memory by their keys, on a background thread.
#pragma once

#include <boost/sort/pdqsort/pdqsort.hpp>

#include <algorithm>
#include <span>
#include <string_view>
#include <utility>

#include "runtime/thread_scheduling.h"

namespace hivegraph::storage {

// Lets most comparisons skip the object, which is a cache miss.
template <typename T>
struct SortItem {
  uint64_t key_word;
  const T* object;  // Its key starts within its first bytes.
};

inline constexpr size_t key_prefetch_distance = 24;

template <typename T>
void prefetch_key_ahead(std::span<SortItem<T>> items, size_t index) {
  if (index + key_prefetch_distance >= items.size()) return;
  const auto* bytes = reinterpret_cast<const char*>(items[index + key_prefetch_distance].object);
  __builtin_prefetch(bytes);
  __builtin_prefetch(bytes + 32);
}

// Orders equal keys by address. The keys, padded with zeros, must be equal before `offset`.
template <typename T>
void sort_by_key(std::span<SortItem<T>> items, const auto& get_key, size_t offset = 0) {
  bool has_remaining_bytes = false;
  for (size_t index = 0; index < items.size(); ++index) {
    prefetch_key_ahead(items, index);
    yield_to_reactors(/*work_ns=*/50);
    const std::string_view key = get_key(items[index].object);
    uint64_t word = 0;
    if (offset < key.size()) {
      key.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
      has_remaining_bytes = true;
    }
    items[index].key_word = __builtin_bswap64(word);
  }
  if (!has_remaining_bytes) {
    std::ranges::sort(items, {}, [&](const SortItem<T>& item) {
      return std::pair(get_key(item.object).size(), item.object);
    });
    return;
  }
  boost::sort::pdqsort_branchless(items.begin(), items.end(),
                                  [](const SortItem<T>& left, const SortItem<T>& right) {
                                    yield_to_reactors(/*work_ns=*/3);
                                    return left.key_word < right.key_word;
                                  });
  for (size_t start = 0, end = 0; start < items.size(); start = end) {
    while (end < items.size() && items[end].key_word == items[start].key_word) {
      prefetch_key_ahead(items, end++);
    }
    if (end - start > 1) {
      sort_by_key(items.subspan(start, end - start), get_key, offset + sizeof(uint64_t));
    }
  }
}

}  // namespace hivegraph::storage
