#include "bench/driver/histogram.h"

#include <bit>
#include <cmath>
#include <limits>

namespace hivegraph::bench {
namespace {

// Each power of two has this many buckets.
constexpr uint64_t octave_size = 64;

size_t get_bucket_index(uint64_t latency_us) {
  const uint64_t shift = std::bit_width(latency_us / (2 * octave_size));
  return shift * octave_size + (latency_us >> shift);
}

uint64_t get_upper_bound_us(size_t index) {
  const uint64_t shift = index < octave_size ? 0 : index / octave_size - 1;
  return ((index - shift * octave_size + 1) << shift) - 1;
}

}  // namespace

void Histogram::record_latency(uint64_t latency_us, uint64_t count) {
  const size_t index = get_bucket_index(latency_us);
  if (index >= counts_.size()) counts_.resize(index + 1);
  counts_[index] += count;
  success_count_ += count;
}

void Histogram::merge_from(const Histogram& other) {
  for (const auto& [latency_us, count] : other.get_buckets()) record_latency(latency_us, count);
  record_failures(other.failure_count_);
}

double Histogram::get_percentile_ms(double percentile) const {
  if (get_total_count() == 0) return 0;
  const auto rank = static_cast<uint64_t>(std::ceil(percentile * get_total_count() / 100));
  uint64_t cumulative_count = 0;
  for (const auto& [latency_us, count] : get_buckets()) {
    cumulative_count += count;
    if (cumulative_count >= rank) return latency_us / 1000.0;
  }
  return std::numeric_limits<double>::infinity();
}

Histogram::Buckets Histogram::get_buckets() const {
  Buckets buckets;
  for (size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index] > 0) buckets.emplace_back(get_upper_bound_us(index), counts_[index]);
  }
  return buckets;
}

}  // namespace hivegraph::bench
