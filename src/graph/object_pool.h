#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <vector>

#include "base/prefetch.h"

namespace hivegraph::graph {

// Recycles the state of requests, so that a request allocates nothing. Addresses are stable, and
// the pool destroys the objects that are never released.
template <typename T>
class ObjectPool {
 public:
  // Returns a default-constructed object.
  T* acquire() {
    if (free_objects_.empty()) return &objects_.emplace_back();
    T* object = free_objects_.back();
    free_objects_.pop_back();
    prefetch_free_object(free_objects_);
    return object;
  }

  void release(T* object) {
    std::destroy_at(object);
    free_objects_.push_back(new (object) T);
  }

  size_t get_acquired_count() const { return objects_.size() - free_objects_.size(); }
  // `predicate` must be false for a default-constructed object.
  size_t count_objects(auto predicate) const { return std::ranges::count_if(objects_, predicate); }

 private:
  std::deque<T> objects_;
  std::vector<T*> free_objects_;
};

}  // namespace hivegraph::graph
