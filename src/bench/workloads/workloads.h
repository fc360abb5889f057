// The named workloads. Each adds its runs and metrics to the runner's report.
#pragma once

#include "bench/workloads/workload_runner.h"

namespace hivegraph::bench {

void run_standard(WorkloadRunner& runner);
void run_overload(WorkloadRunner& runner);
void run_unloaded(WorkloadRunner& runner);
void run_hot_hub(WorkloadRunner& runner);
void run_hub_growth(WorkloadRunner& runner);
void run_scan(WorkloadRunner& runner);
void run_churn(WorkloadRunner& runner);
void run_add_load(WorkloadRunner& runner);
void run_commands(WorkloadRunner& runner);

}  // namespace hivegraph::bench
