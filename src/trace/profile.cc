#include "trace/profile.h"

namespace hivegraph::trace {
namespace {

// The exponent of the duration and the two bits that follow its leading one.
size_t find_band_index(uint32_t duration_us) {
  constexpr int min_exponent = 5;
  duration_us = std::max(duration_us, 1U << min_exponent);
  const int exponent = std::bit_width(duration_us) - 1;
  const size_t index = (4 * (exponent - min_exponent)) + ((duration_us >> (exponent - 2)) % 4);
  return std::min(index, std::tuple_size_v<StageProfile::Bands> - 1);
}

void add_elements(auto& totals, const auto& values) {
  for (size_t index = 0; index < totals.size(); ++index) totals[index] += values[index];
}

}  // namespace

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  add_elements(counts, other.counts);
  sum_seconds += other.sum_seconds;
  return *this;
}

void StageProfile::record_trace(const Trace& trace, bool is_write, uint32_t weight) {
  request_count_ += weight;
  Band& band = bands_[is_write ? 1 : 0][find_band_index(trace.get_total_us())];
  band.request_count += weight;
  for (size_t index = 0; index < stage_count; ++index) {
    const uint32_t duration_us = trace.get_durations_us()[index];
    if (duration_us == 0) continue;
    band.sums_us[index] += uint64_t{duration_us} * weight;
    histograms_[index].record_latency(duration_us * 1us, weight);
  }
}

StageProfile& StageProfile::operator+=(const StageProfile& other) {
  request_count_ += other.request_count_;
  add_elements(histograms_, other.histograms_);
  for (size_t kind = 0; kind < bands_.size(); ++kind) {
    for (size_t index = 0; index < bands_[kind].size(); ++index) {
      bands_[kind][index].request_count += other.bands_[kind][index].request_count;
      add_elements(bands_[kind][index].sums_us, other.bands_[kind][index].sums_us);
    }
  }
  return *this;
}

LatencyHistogram StageProfile::get_histogram(Stage stage) const {
  LatencyHistogram histogram = histograms_[static_cast<size_t>(stage)];
  histogram.counts.front() += request_count_ - histogram.get_total_count();
  return histogram;
}

}  // namespace hivegraph::trace
