// Power-law degree sequences in run-length form.
#pragma once

#include <cstdint>
#include <vector>

namespace hivegraph::bench {

// A stub is one end of an edge. Each vertex owns as many consecutive stubs as its degree.
struct StubRange {
  uint64_t first = 0;
  uint64_t count = 0;

  bool contains(uint64_t stub) const { return stub - first < count; }
};

// The degrees of vertices by rank, highest first. Memory grows with the number of distinct degrees.
class DegreeSequence {
 public:
  static DegreeSequence create_constant(uint64_t vertex_count, uint64_t degree);
  // Degrees in [min_degree, max_degree] with exponent 3.
  static DegreeSequence create_bounded(uint64_t vertex_count, double min_degree, double max_degree);
  // Degrees in [1, max_degree] with tail exponent 2.5 and a sum of exactly `stub_count`.
  static DegreeSequence create_with_sum(uint64_t vertex_count, uint64_t stub_count,
                                        uint64_t max_degree);

  uint64_t get_vertex_count() const { return vertex_count_; }
  uint64_t get_stub_count() const { return stub_count_; }
  uint64_t get_max_degree() const { return runs_.front().degree; }

  // The range is empty if `rank` is not below the vertex count.
  StubRange get_stubs(uint64_t rank) const;
  // Returns the rank that owns `stub`, and stores all of that rank's stubs in `stubs`.
  uint64_t find_rank(uint64_t stub, StubRange& stubs) const;

 private:
  struct Run {
    uint64_t degree;
    uint64_t first_rank;
    uint64_t first_stub;
  };

  void append_run(uint64_t vertex_count, uint64_t degree);

  std::vector<Run> runs_;
  uint64_t vertex_count_ = 0;
  uint64_t stub_count_ = 0;
};

}  // namespace hivegraph::bench
