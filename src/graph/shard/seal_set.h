#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <string>

#include "graph/layout/keys.h"

namespace hivegraph::graph {

// The replicated seals of a shard. A seal lets another sub-partition of a list omit this shard
// from its pages, and is named by a position key of that sub-partition, its holder. No link of a
// sealed list changes in this shard. See GapTracker and Sealer.
struct SealSet {
  absl::btree_set<std::string> holder_keys;

  bool is_sealed(const Section& section) const {
    return !holder_keys.empty() && std::ranges::any_of(holder_keys, [&](const std::string& key) {
      return key.starts_with(section.get_start_key());
    });
  }

  // Returns the seals of the lists that overlap `range`.
  SealSet select_seals(const KeyRange& range) const {
    SealSet selected;
    for (const std::string& key : holder_keys) {
      if (Section::from_key(key).overlaps(range)) selected.holder_keys.insert(key);
    }
    return selected;
  }
};

}  // namespace hivegraph::graph
