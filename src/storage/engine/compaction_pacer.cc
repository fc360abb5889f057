#include "storage/engine/compaction_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hivegraph::storage {
namespace {

using Seconds = std::chrono::duration<double>;

// Spans a cycle of compactions.
constexpr Seconds averaging_duration = 90s;
// Limits the effect of a burst. It exceeds 1 because steady commits arrive at irregular intervals.
constexpr double max_sample_urgency = 2;

}  // namespace

void CompactionPacer::record_commit(uint64_t size_bytes, Time now) {
  const Seconds interval = now - std::exchange(commit_time_, now);
  if (interval <= 0s) return;
  const double urgency =
      static_cast<double>(size_bytes) / interval.count() / urgent_bytes_per_second;
  write_rate_urgency_ = std::lerp(write_rate_urgency_, std::min(urgency, max_sample_urgency),
                                  std::min(interval / averaging_duration, 1.0));
}

double CompactionPacer::compute_urgency(const EngineStatistics& statistics,
                                        int compaction_count) const {
  const double run_ratio =
      static_cast<double>(statistics.sorted_run_count) / static_cast<double>(trigger_run_count_);
  const double size_ratio =
      static_cast<double>(statistics.disk_size_bytes) /
      static_cast<double>(std::max(statistics.largest_run_bytes, 1024 * mebibyte));
  return std::max(
      {write_rate_urgency_ / std::max(compaction_count, 1), run_ratio - 1.5, size_ratio - 2.5});
}

}  // namespace hivegraph::storage
