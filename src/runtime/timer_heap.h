#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace hivegraph {

// Orders timers by their deadlines, and equal deadlines by their insertion. Not thread-safe.
//
// Each replica has several timers, and few of them are in the CPU cache. The deadlines are
// therefore kept in one array, a heap with four children for each element, and no operation reads a
// timer other than its own. An intrusive tree took a cache miss at each level.
class TimerHeap {
 public:
  // A base of the timers. It must be erased before it is destroyed, unless the heap is first.
  class Node {
   public:
    bool is_in_heap() const { return index_ != no_index; }

   private:
    friend TimerHeap;
    static constexpr size_t no_index = SIZE_MAX;

    size_t index_ = no_index;
  };

  TimerHeap() = default;
  TimerHeap(const TimerHeap&) = delete;
  ~TimerHeap();

  bool empty() const { return elements_.empty(); }
  // The maximum if the heap is empty.
  MonotonicTime get_first_deadline() const {
    return empty() ? MonotonicTime::max() : elements_.front().deadline;
  }

  // Inserts `node`, or moves it if it is in the heap.
  void set_deadline(Node& node, MonotonicTime deadline);
  // `node` must be in the heap.
  void erase_node(Node& node);
  // Erases and returns the node with the first deadline. The heap must not be empty.
  Node& pop_node();

 private:
  struct Element {
    MonotonicTime deadline;
    uint64_t sequence;
    Node* node;

    bool operator<(const Element& other) const {
      return deadline != other.deadline ? deadline < other.deadline : sequence < other.sequence;
    }
  };

  // Overwrites the element at `index` with `element`, and restores the order.
  void replace_element(size_t index, Element element);

  std::vector<Element> elements_;
  uint64_t last_sequence_ = 0;
};

}  // namespace hivegraph
