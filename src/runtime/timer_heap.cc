#include "runtime/timer_heap.h"

#include <algorithm>
#include <utility>

namespace hivegraph {
namespace {

constexpr size_t child_count = 4;

}  // namespace

TimerHeap::~TimerHeap() {
  for (const Element& element : elements_) element.node->index_ = Node::no_index;
}

void TimerHeap::set_deadline(Node& node, MonotonicTime deadline) {
  if (!node.is_in_heap()) {
    node.index_ = elements_.size();
    elements_.emplace_back();
  }
  replace_element(node.index_, {deadline, ++last_sequence_, &node});
}

void TimerHeap::erase_node(Node& node) {
  const size_t index = std::exchange(node.index_, Node::no_index);
  const Element last = elements_.back();
  elements_.pop_back();
  if (index < elements_.size()) replace_element(index, last);
}

TimerHeap::Node& TimerHeap::pop_node() {
  Node& node = *elements_.front().node;
  erase_node(node);
  return node;
}

void TimerHeap::replace_element(size_t index, Element element) {
  const auto store_element = [&](const Element& source) {
    elements_[index] = source;
    source.node->index_ = index;
  };
  while (index > 0 && element < elements_[(index - 1) / child_count]) {
    const size_t parent = (index - 1) / child_count;
    store_element(elements_[parent]);
    index = parent;
  }
  for (size_t first = 0; (first = (index * child_count) + 1) < elements_.size();) {
    const auto child =
        std::min_element(elements_.begin() + first,
                         elements_.begin() + std::min(first + child_count, elements_.size()));
    if (element < *child) break;
    store_element(*child);
    index = child - elements_.begin();
  }
  store_element(element);
}

}  // namespace hivegraph
