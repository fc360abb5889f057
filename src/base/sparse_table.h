#pragma once

namespace hivegraph {

// An Abseil hash table never shrinks by itself. Call this after each removal to keep its memory
// proportional to its size, in amortized constant time. It invalidates iterators and references.
void shrink_if_sparse(auto& table) {
  if (table.size() < (table.capacity() + 1) / 16) table.rehash(0);
}

}  // namespace hivegraph
