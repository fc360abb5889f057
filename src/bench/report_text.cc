#include <fmt/format.h>

#include <algorithm>

#include "bench/report.h"

namespace hivegraph::bench {
namespace {

std::string format_classes(const RunResult& run) {
  std::string text = fmt::format("{:<11}{:>12}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "class",
                                 "count", "failed", "p50 ms", "p90", "p99", "p99.9", "max");
  for (size_t index = 0; index < run.classes.size(); ++index) {
    const Histogram& histogram = run.classes[index];
    if (histogram.get_total_count() == 0) continue;
    text += fmt::format("{:<11}{:>12}{:>10}", operation_class_names[index],
                        histogram.get_total_count(), histogram.get_failure_count());
    for (const double percentile : {50.0, 90.0, 99.0, 99.9, 100.0}) {
      text += fmt::format("{:>10.2f}", histogram.get_percentile_ms(percentile));
    }
    text += '\n';
  }
  return text;
}

std::string format_timeline(const RunResult& run) {
  std::string text = "second   completed    failed   read p99  write p99  write p50\n";
  for (size_t index = 0; index < run.timeline.size(); ++index) {
    const auto& [reads, writes, completed_count] = run.timeline[index];
    text += fmt::format("{:>6}{:>12}{:>10}{:>11.2f}{:>11.2f}{:>11.2f}\n", index, completed_count,
                        reads.get_failure_count() + writes.get_failure_count(),
                        reads.get_percentile_ms(99), writes.get_percentile_ms(99),
                        writes.get_percentile_ms(50));
  }
  return text;
}

}  // namespace

uint64_t Report::get_wrong_count() const {
  uint64_t count = 0;
  for (const RunResult& run : runs) count += run.wrong_count;
  return count;
}

std::string format_summary(const RunResult& run) {
  const Histogram merged = run.merge_classes();
  std::string text = run.name + ":";
  if (run.offered_rate > 0) text += fmt::format(" offered {:.0f}/s,", run.offered_rate);
  if (merged.get_total_count() > 0) {
    text += fmt::format(" completed {:.0f}/s, p50 {:.2f} ms, worst p99 {:.2f} ms, {} failed,",
                        run.get_throughput(), merged.get_percentile_ms(50), run.get_worst_p99_ms(),
                        merged.get_failure_count());
  }
  if (const auto cpu_us = run.get_server_cpu_us_per_operation()) {
    text += fmt::format(" server {:.2f} us/op,", *cpu_us);
  }
  text += fmt::format(" {} wrong{}", run.wrong_count, run.is_aborted ? " (aborted)" : "");
  for (const std::string& violation : run.violations) text += "\n  wrong answer: " + violation;
  return text;
}

std::string format_text(const Report& report, bool includes_timeline) {
  std::string text;
  if (!report.runs.empty() && report.runs.back().duration_seconds > 0) {
    const RunResult& run = report.runs.back();
    if (includes_timeline) text += format_timeline(run);
    text += format_classes(run);
    for (const auto& [prefix, count] : run.error_counts) {
      text += fmt::format("{} errors: {}\n", prefix, count);
    }
    text += fmt::format(
        "{:.0f} operations/s for {:.1f} s, {:.1f} links per page\n"
        "Checked {} answers, of which {} pages; {} wrong\n"
        "CPU: driver {:.2f} cores, steal {:.2f}%",
        run.get_throughput(), run.duration_seconds, run.get_links_per_page(), run.checked_count,
        run.checked_page_count, run.wrong_count, run.driver_cpu_seconds / run.duration_seconds,
        run.steal_percent);
    if (const auto cpu_us = run.get_server_cpu_us_per_operation()) {
      text += fmt::format(", server {:.2f} cores or {:.2f} us per operation",
                          *run.get_server_cpu_seconds() / run.duration_seconds, *cpu_us);
    }
    text += '\n';
  }
  for (const auto& [name, value] : report.metrics) {
    text += fmt::format("{}: {:.{}f}\n", name, value, value < 100 ? 2 : 0);
  }
  return text;
}

}  // namespace hivegraph::bench
