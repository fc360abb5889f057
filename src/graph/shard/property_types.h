#pragma once

#include <absl/container/btree_set.h>

#include "graph/types.h"

namespace hivegraph::graph {

// The edge types of which a shard can hold properties. For the other types, a removal deletes no
// properties row and a read looks for none.
//
// This is replicated state and not an observation, because an update of the properties creates no
// intent, so it can apply between the observation of a removal and that removal.
//
// The conversion of an old store takes the types from each replica's rows. Replicas can therefore
// differ in the types of which they hold no properties, and that must not affect their rows.
struct PropertyTypes {
  absl::btree_set<EdgeType> types;

  bool contains(EdgeType type) const { return types.contains(type); }

  void add_types(const PropertyTypes& other) {
    types.insert(other.types.begin(), other.types.end());
  }
};

}  // namespace hivegraph::graph
