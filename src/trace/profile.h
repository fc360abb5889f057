// Aggregates of many requests.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "trace/trace.h"

namespace hivegraph::trace {

// The bounds double from 125 us to 4.096 s. One more lies at 20 ms, the latency objective. The last
// bucket has no bound.
struct LatencyHistogram {
  static constexpr size_t bucket_count = 18;

  static constexpr Duration get_bound(size_t bucket_index) {
    if (bucket_index == objective_index) return objective;
    return first_bound * (1 << (bucket_index - (bucket_index > objective_index ? 1 : 0)));
  }

  void record_latency(Duration latency, uint32_t weight = 1) {
    const size_t index = std::bit_width(static_cast<uint64_t>(latency / first_bound)) +
                         (latency >= objective ? 1 : 0);
    counts[std::min(index, bucket_count - 1)] += weight;
    sum_seconds += static_cast<double>(latency.count() * weight) * 1e-9;
  }

  uint64_t get_total_count() const { return std::reduce(counts.begin(), counts.end()); }
  LatencyHistogram& operator+=(const LatencyHistogram& other);

  std::array<uint64_t, bucket_count> counts{};
  double sum_seconds = 0;

 private:
  static constexpr Duration first_bound = 125us;
  static constexpr Duration objective = 20ms;
  static constexpr size_t objective_index = 8;
};

// The stages of all requests, estimated from a sample.
class StageProfile {
 public:
  // The requests of similar duration. Bands answer what the slowest 1% waited for, which a
  // histogram for each stage cannot.
  struct Band {
    uint64_t request_count = 0;
    std::array<uint64_t, stage_count> sums_us{};
  };
  // Four bands for each doubling of the duration, from 32 us to 8 s, in ascending order.
  using Bands = std::array<Band, 72>;

  // The trace stands for `weight` requests.
  void record_trace(const Trace& trace, bool is_write, uint32_t weight);
  StageProfile& operator+=(const StageProfile& other);

  // Counts every request, also those that skipped `stage`.
  LatencyHistogram get_histogram(Stage stage) const;
  const Bands& get_bands(bool is_write) const { return bands_[is_write ? 1 : 0]; }

 private:
  uint64_t request_count_ = 0;
  std::array<LatencyHistogram, stage_count> histograms_;  // Without the durations of zero.
  std::array<Bands, 2> bands_;
};

}  // namespace hivegraph::trace
