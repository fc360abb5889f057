#include "bench/model/degree_sequence.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace hivegraph::bench {
namespace {

// Element i is the number of vertices whose degree exceeds i, under a Lomax distribution that is
// truncated at `max_degree`. The elements sum to the stub count.
std::vector<uint64_t> compute_tail_counts(uint64_t vertex_count, uint64_t max_degree,
                                          double lomax_scale) {
  const auto get_tail = [&](uint64_t degree) { return std::pow(1 + degree / lomax_scale, -1.5); };
  const double truncated = get_tail(max_degree);
  std::vector<uint64_t> counts(max_degree + 1);
  for (uint64_t degree = 0; degree < max_degree; ++degree) {
    counts[degree] = std::llround(vertex_count * (get_tail(degree) - truncated) / (1 - truncated));
  }
  return counts;
}

uint64_t sum_counts(const std::vector<uint64_t>& counts) {
  return std::reduce(counts.begin(), counts.end());
}

}  // namespace

DegreeSequence DegreeSequence::create_constant(uint64_t vertex_count, uint64_t degree) {
  DegreeSequence sequence;
  sequence.append_run(vertex_count, degree);
  return sequence;
}

DegreeSequence DegreeSequence::create_bounded(uint64_t vertex_count, double min_degree,
                                              double max_degree) {
  DegreeSequence sequence;
  for (uint64_t rank = 0; rank < vertex_count; ++rank) {
    const double tail = std::lerp(1 / (max_degree * max_degree), 1 / (min_degree * min_degree),
                                  rank / (vertex_count - 1.0));
    sequence.append_run(1, std::llround(1 / std::sqrt(tail)));
  }
  return sequence;
}

DegreeSequence DegreeSequence::create_with_sum(uint64_t vertex_count, uint64_t stub_count,
                                               uint64_t max_degree) {
  double low = 0.01;
  double high = 1000;
  for (int iteration = 0; iteration < 50; ++iteration) {
    const double middle = std::midpoint(low, high);
    const uint64_t sum = sum_counts(compute_tail_counts(vertex_count, max_degree, middle));
    (sum <= stub_count ? low : high) = middle;
  }
  std::vector<uint64_t> counts = compute_tail_counts(vertex_count, max_degree, low);
  counts[1] += stub_count - sum_counts(counts);  // Absorbs the rounding error.
  DegreeSequence sequence;
  for (uint64_t degree = max_degree; degree > 0; --degree) {
    sequence.append_run(counts[degree - 1] - counts[degree], degree);
  }
  return sequence;
}

void DegreeSequence::append_run(uint64_t vertex_count, uint64_t degree) {
  if (vertex_count == 0) return;
  runs_.push_back({.degree = degree, .first_rank = vertex_count_, .first_stub = stub_count_});
  vertex_count_ += vertex_count;
  stub_count_ += vertex_count * degree;
}

StubRange DegreeSequence::get_stubs(uint64_t rank) const {
  if (rank >= vertex_count_) return {};
  const Run& run = *std::prev(std::ranges::upper_bound(runs_, rank, {}, &Run::first_rank));
  return {.first = run.first_stub + (rank - run.first_rank) * run.degree, .count = run.degree};
}

uint64_t DegreeSequence::find_rank(uint64_t stub, StubRange& stubs) const {
  const Run& run = *std::prev(std::ranges::upper_bound(runs_, stub, {}, &Run::first_stub));
  const uint64_t offset = (stub - run.first_stub) / run.degree;
  stubs = {.first = run.first_stub + offset * run.degree, .count = run.degree};
  return run.first_rank + offset;
}

}  // namespace hivegraph::bench
