#pragma once

#include <cstddef>

namespace hivegraph::bulk {

// One of `count` equal parts of a job. In a scan, it is an interval of the vertices' hashes.
struct Partition {
  size_t index = 0;
  size_t count = 1;

  // Returns `part` of this partition as a partition of the whole job.
  Partition subdivide(Partition part) const {
    return {(index * part.count) + part.index, count * part.count};
  }
};

}  // namespace hivegraph::bulk
