#pragma once

#include <boost/container/static_vector.hpp>

#include <deque>

#include "storage/cache/cache_table.h"

namespace hivegraph::storage {

// The hashes of recently loaded values, oldest first. An item stays if its value is erased.
class ProbationQueue {
 public:
  struct Item {
    uint32_t hash;
    uint16_t size_class_index;
    uint16_t round;  // Of EvictionPolicy, when the item was added.
  };
  using Batch = boost::container::static_vector<Item, 32>;

  void push_item(Item item) {
    items_.push_back(item);
    value_bytes_ += size_class_bytes[item.size_class_index];
  }

  // Removes the oldest items while they exceed `retained_bytes` and satisfy `is_due`, and
  // prefetches their slots.
  Batch pop_items(const CacheTable& table, size_t retained_bytes, const auto& is_due) {
    Batch batch;
    for (; value_bytes_ > retained_bytes && batch.size() < Batch::capacity() &&
           is_due(items_.front());
         items_.pop_front()) {
      batch.push_back(items_.front());
      value_bytes_ -= size_class_bytes[batch.back().size_class_index];
      table.prefetch_slot(batch.back().hash);
    }
    return batch;
  }

  size_t get_value_bytes() const { return value_bytes_; }

 private:
  std::deque<Item> items_;
  size_t value_bytes_ = 0;
};

}  // namespace hivegraph::storage
