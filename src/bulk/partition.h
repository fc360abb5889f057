#pragma once

#include <cstddef>
#include <cstdint>

#include "base/mix_bits.h"

namespace hivegraph::bulk {

// One of `count` equal parts of a job. In a scan, it is an interval of the vertices' hashes.
struct Partition {
  size_t index = 0;
  size_t count = 1;

  // Returns `part` of this partition as a partition of the whole job.
  Partition subdivide(Partition part) const {
    return {(index * part.count) + part.index, count * part.count};
  }

  bool overlaps(Partition other) const {
    return index * other.count < (other.index + 1) * count &&
           other.index * count < (index + 1) * other.count;
  }

  // The bounds are inclusive, and are those of the PARTITION option of EDGE.VERTICES.
  uint64_t get_first_hash() const {
    return static_cast<uint64_t>((__uint128_t{index} << 64) / count);
  }
  uint64_t get_last_hash() const { return Partition{index + 1, count}.get_first_hash() - 1; }

  bool contains_vertex(uint64_t vertex) const {
    const uint64_t hash = mix_bits(vertex);
    return count == 1 || (get_first_hash() <= hash && hash <= get_last_hash());
  }
};

}  // namespace hivegraph::bulk
