#include "bench/driver/run_result.h"

#include <algorithm>
#include <span>
#include <utility>

namespace hivegraph::bench {
namespace {

constexpr size_t max_violation_count = 10;

std::span<const Histogram> get_scheduled_classes(const RunResult& result) {
  return std::span(result.classes).first(static_cast<size_t>(OperationClass::Probe));
}

void merge_histograms(const ClassHistograms& source, ClassHistograms& target) {
  for (size_t index = 0; index < source.size(); ++index) target[index].merge_from(source[index]);
}

}  // namespace

ClassHistograms& RunResult::get_minute(size_t index) {
  if (index >= minutes.size()) minutes.resize(index + 1);
  return minutes[index];
}

TimelineSecond& RunResult::get_second(size_t index) {
  if (index >= timeline.size()) timeline.resize(index + 1);
  return timeline[index];
}

void RunResult::record_verdict(Verdict verdict) {
  checked_count += verdict.is_checked;
  if (verdict.violation.empty()) return;
  ++wrong_count;
  if (violations.size() < max_violation_count) violations.push_back(std::move(verdict.violation));
}

void RunResult::merge_from(const RunResult& other) {
  offered_rate += other.offered_rate;
  duration_seconds = std::max(duration_seconds, other.duration_seconds);
  is_aborted |= other.is_aborted;
  merge_histograms(other.classes, classes);
  for (size_t index = 0; index < other.minutes.size(); ++index) {
    merge_histograms(other.minutes[index], get_minute(index));
  }
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    TimelineSecond& second = get_second(index);
    second.reads.merge_from(other.timeline[index].reads);
    second.writes.merge_from(other.timeline[index].writes);
    second.completed_count += other.timeline[index].completed_count;
  }
  page_count += other.page_count;
  link_count += other.link_count;
  checked_page_count += other.checked_page_count;
  checked_count += other.checked_count;
  wrong_count += other.wrong_count;
  violations.insert(violations.end(), other.violations.begin(), other.violations.end());
  violations.resize(std::min(violations.size(), max_violation_count));
  for (const auto& [prefix, count] : other.error_counts) error_counts[prefix] += count;
  driver_cpu_seconds += other.driver_cpu_seconds;
  if (cpu_seconds_by_server && other.cpu_seconds_by_server) {
    // A server that several clients observe counts once.
    cpu_seconds_by_server->insert(other.cpu_seconds_by_server->begin(),
                                  other.cpu_seconds_by_server->end());
  } else {
    cpu_seconds_by_server.reset();
  }
  steal_percent = std::max(steal_percent, other.steal_percent);
}

Histogram RunResult::merge_classes() const {
  Histogram merged;
  for (const Histogram& histogram : get_scheduled_classes(*this)) merged.merge_from(histogram);
  return merged;
}

double RunResult::get_worst_p99_ms() const {
  double worst_ms = 0;
  for (const Histogram& histogram : get_scheduled_classes(*this)) {
    worst_ms = std::max(worst_ms, histogram.get_percentile_ms(99));
  }
  for (const ClassHistograms& minute : minutes) {
    for (const Histogram& histogram : minute) {
      worst_ms = std::max(worst_ms, histogram.get_percentile_ms(99));
    }
  }
  return worst_ms;
}

double RunResult::get_throughput() const {
  uint64_t completed_count = 0;
  for (const TimelineSecond& second : timeline) completed_count += second.completed_count;
  return duration_seconds > 0 ? completed_count / duration_seconds : 0;
}

std::optional<double> RunResult::get_server_cpu_seconds() const {
  if (!cpu_seconds_by_server || cpu_seconds_by_server->empty()) return std::nullopt;
  double sum = 0;
  for (const auto& [server, seconds] : *cpu_seconds_by_server) sum += seconds;
  return sum;
}

std::optional<double> RunResult::get_server_cpu_us_per_operation() const {
  const std::optional<double> server_cpu_seconds = get_server_cpu_seconds();
  if (!server_cpu_seconds || get_throughput() == 0) return std::nullopt;
  return 1e6 * *server_cpu_seconds / (get_throughput() * duration_seconds);
}

double RunResult::get_links_per_page() const {
  return page_count > 0 ? static_cast<double>(link_count) / page_count : 0;
}

bool RunResult::meets_latency_target() const {
  return !is_aborted && get_throughput() > 0 && get_worst_p99_ms() < latency_target_ms;
}

}  // namespace hivegraph::bench
