// Runs the named workloads. docs/benchmarking.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/check/write_sequences.h"
#include "bench/driver/store.h"
#include "bench/report.h"

namespace hivegraph::bench {

struct BenchmarkOptions {
  std::string workload = "standard";
  GraphOptions graph;
  client::ClientOptions connection;
  ClientIdentity client;
  std::optional<double> start_unix_seconds;

  std::optional<double> rate;  // Of all clients together. The default depends on the workload.
  bool searches_rate = false;
  bool saturates = false;  // A closed loop of `pipeline_depth`, for which `rate` is an upper bound.
  double duration_seconds = 20;
  double step_seconds = 3;
  double warmup_seconds = 1;

  size_t thread_count = 1;
  size_t connection_count = 64;
  size_t pipeline_depth = 32;
  uint64_t tick_us = 500;
  uint64_t check_interval = 16;

  double hot_add_share = 1.0 / 120;
  double hot_lookup_share = 0.01;
  bool separates_writes = false;
  bool is_pooled = false;
  bool moves_hot_spot = false;
  uint64_t edge_count = 1'000'000;  // Of the data that churn and commands create.
  size_t cursor_count = 16;
};

std::vector<std::string> get_workload_names();

// Prints a line to standard error after each run. Throws if the workload cannot run.
Report run_benchmark(Store& store, const BenchmarkOptions& options);

}  // namespace hivegraph::bench
