// A mergeable latency histogram.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace hivegraph::bench {

// Buckets are at most 1.6% wide, and a percentile is the upper bound of its bucket.
class Histogram {
 public:
  // Pairs of a bucket's upper bound and its count.
  using Buckets = std::vector<std::pair<uint64_t, uint64_t>>;

  void record_latency(uint64_t latency_us, uint64_t count = 1);
  // A failure has infinite latency.
  void record_failures(uint64_t count) { failure_count_ += count; }
  void merge_from(const Histogram& other);

  uint64_t get_success_count() const { return success_count_; }
  uint64_t get_failure_count() const { return failure_count_; }
  uint64_t get_total_count() const { return success_count_ + failure_count_; }
  // Returns infinity if the percentile is a failure, and zero if the histogram is empty.
  double get_percentile_ms(double percentile) const;
  // Omits empty buckets. Recording the result reproduces the latencies.
  Buckets get_buckets() const;

 private:
  std::vector<uint64_t> counts_;
  uint64_t success_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace hivegraph::bench
