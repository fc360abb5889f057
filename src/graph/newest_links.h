#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "graph/types.h"

namespace hivegraph::graph {

// Keeps the greatest `limit` of the links that it is given. `limit` must be positive.
class NewestLinks {
 public:
  // `oldest` is the lower bound of the links that will be added.
  NewestLinks(size_t limit, Link oldest) : limit_(limit), oldest_(oldest) {}

  void add_link(const VertexLink& link) {
    if (heap_.size() == limit_) {
      if (link < heap_.front()) return;
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
    }
    heap_.push_back(link);
    std::ranges::push_heap(heap_, std::greater());
  }

  size_t get_limit() const { return limit_; }
  // A lesser link would not be kept, so it need not be read.
  Link get_min_link() const { return heap_.size() == limit_ ? heap_.front().link : oldest_; }
  // The order is unspecified.
  std::span<const VertexLink> get_links() const { return heap_; }

  // Removes the links and returns them in descending order.
  std::vector<VertexLink> take_sorted_links() {
    std::ranges::sort(heap_, std::greater());
    return std::exchange(heap_, {});
  }

 private:
  size_t limit_;
  Link oldest_;
  std::vector<VertexLink> heap_;  // The least link is at the front.
};

}  // namespace hivegraph::graph
