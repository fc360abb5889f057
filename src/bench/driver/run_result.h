// The measurements of one run of the load driver.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/driver/histogram.h"
#include "bench/driver/operation.h"

namespace hivegraph::bench {

// A run meets the latency target if the p99 of every operation class is below this in every minute.
inline constexpr double latency_target_ms = 20;

// CPU time by a name of the server process that is the same for every client.
using CpuSecondsByServer = std::map<std::string, double>;

using ClassHistograms = std::array<Histogram, operation_class_names.size()>;

struct TimelineSecond {
  // Of the operations that were scheduled in this second.
  Histogram reads;
  Histogram writes;
  // The operations that succeeded in this second.
  uint64_t completed_count = 0;
};

// The warm-up is excluded from everything but the checks.
struct RunResult {
  std::string name;
  double offered_rate = 0;  // Zero for a closed loop.
  double start_unix_seconds = 0;
  double duration_seconds = 0;
  bool is_aborted = false;
  ClassHistograms classes;
  std::vector<ClassHistograms> minutes;  // By scheduled time, without probes.
  std::vector<TimelineSecond> timeline;
  uint64_t page_count = 0;
  uint64_t link_count = 0;
  uint64_t checked_page_count = 0;
  uint64_t checked_count = 0;
  uint64_t wrong_count = 0;
  std::vector<std::string> violations;           // The first few.
  std::map<std::string, uint64_t> error_counts;  // By error prefix.
  double driver_cpu_seconds = 0;
  // Nullopt if a server did not report its time or restarted, because a sum would be too low.
  std::optional<CpuSecondsByServer> cpu_seconds_by_server = CpuSecondsByServer();
  double steal_percent = 0;  // Of the driver's machine.

  Histogram& get_class(OperationClass operation_class) {
    return classes[static_cast<size_t>(operation_class)];
  }
  TimelineSecond& get_second(size_t index);
  ClassHistograms& get_minute(size_t index);
  void record_verdict(Verdict verdict);

  // Adds the result of another thread or client of the same run.
  void merge_from(const RunResult& other);

  // These exclude probes.
  Histogram merge_classes() const;
  double get_worst_p99_ms() const;  // Of any class, in the whole run or in one minute.
  // Successful operations per second, not counting those that completed after the run's end.
  double get_throughput() const;
  std::optional<double> get_server_cpu_seconds() const;
  std::optional<double> get_server_cpu_us_per_operation() const;
  double get_links_per_page() const;

  bool meets_latency_target() const;
};

}  // namespace hivegraph::bench
