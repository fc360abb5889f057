#include "bulk/pass_planner.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t max_sample_count = 32 * 1024;

// The hash differs from that of the keys, so that each pass uses every shard.
PassKey make_pass_key(const TimedEdge& edge) { return {mix_bits(~edge.target), edge.time_ms}; }

}  // namespace

size_t PassAssigner::assign_pass(const TimedEdge& edge) {
  if (edge.source != first_version_.source || edge.target != first_version_.target) {
    first_version_ = edge;
  }
  return std::ranges::upper_bound(boundaries_, make_pass_key(first_version_)) - boundaries_.begin();
}

// Reservoir sampling.
void PassPlanner::add_edge(const TimedEdge& edge) {
  ++edge_count_;
  if (samples_.size() < max_sample_count) {
    samples_.push_back(make_pass_key(edge));
  } else if (const uint64_t index = mix_bits(edge_count_) % edge_count_; index < samples_.size()) {
    samples_[index] = make_pass_key(edge);
  }
}

PassAssigner PassPlanner::plan_passes(size_t pass_count) {
  if (pass_count > 1) std::ranges::sort(samples_);
  std::vector<PassKey> boundaries;
  for (size_t index = 1; index < pass_count; ++index) {
    boundaries.push_back(samples_[index * samples_.size() / pass_count]);
  }
  return PassAssigner(std::move(boundaries));
}

}  // namespace hivegraph::bulk
