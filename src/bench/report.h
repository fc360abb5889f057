// The output of a benchmark, as text or JSON.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "bench/driver/run_result.h"

namespace hivegraph::bench {

struct Report {
  std::string workload;
  std::vector<RunResult> runs;
  std::map<std::string, double> metrics;

  uint64_t get_wrong_count() const;
};

// One line, followed by any violations.
std::string format_summary(const RunResult& run);
// The last run in detail, then the metrics.
std::string format_text(const Report& report, bool includes_timeline);
// Includes the histograms, so that merging loses nothing. A failed percentile is null.
std::string format_json(const Report& report);

// Merges the runs in the JSON reports of clients that ran together. Throws on invalid input.
Report merge_report_files(std::span<const std::string> paths);

}  // namespace hivegraph::bench
