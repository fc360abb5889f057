#pragma once

#include <absl/container/btree_set.h>

#include "graph/types.h"

namespace hivegraph::graph {

// The edge types of which a shard can hold properties. For the other types, a removal deletes no
// properties row and a read looks for none.
//
// This is replicated state and not an observation, because an update of the properties creates no
// intent, so it can apply between the observation of a removal and that removal.
struct PropertyTypes {
  bool includes_all = false;  // Store versions 1 to 6 did not record the types.
  absl::btree_set<EdgeType> types;

  bool contains(EdgeType type) const { return includes_all || types.contains(type); }

  void add_types(const PropertyTypes& other) {
    includes_all |= other.includes_all;
    types.insert(other.types.begin(), other.types.end());
  }
};

}  // namespace hivegraph::graph
