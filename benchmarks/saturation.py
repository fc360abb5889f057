"""Finds the highest throughput of a store, whatever its latency."""

import argparse
import math
import os
from copy import copy
from dataclasses import dataclass
from pathlib import Path

from deployment import Deployment, Layout
from measurement import run_workload

STEP_SECONDS = 3
WARMUP_SECONDS = 0.3
GROWTH_FACTOR = 1.4
RESOLUTION = 1.05
MIN_COMPLETED_SHARE = 0.95
MIN_RATE = 500


@dataclass(frozen=True)
class SaturationResult:
    throughput: float
    cpu_us_per_operation: float


def read_busy_seconds(cpus: list[int]) -> float:
    """Returns the user, nice, system, irq and softirq time of `cpus`, which excludes steal time."""
    names = {f"cpu{cpu}" for cpu in cpus}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    tick_count = sum(
        int(row[index]) for row in rows if row[0] in names for index in (1, 2, 3, 6, 7)
    )
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_step(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, rate: float
) -> SaturationResult | None:
    """Returns None if the store completed less than MIN_COMPLETED_SHARE of `rate`."""
    step_options = copy(options)
    step_options.duration = STEP_SECONDS
    deployment.wait_for_replicas()
    initial_busy_seconds = read_busy_seconds(layout.server_cpus)
    report = run_workload(
        step_options, layout, deployment, f"--rate={rate:.0f}", f"--warmup={WARMUP_SECONDS}"
    )
    busy_seconds = read_busy_seconds(layout.server_cpus) - initial_busy_seconds
    throughput = report["runs"][-1]["throughput"]
    if throughput < MIN_COMPLETED_SHARE * rate:
        return None
    operation_count = rate * (WARMUP_SECONDS + STEP_SECONDS)
    return SaturationResult(throughput, 1e6 * busy_seconds / operation_count)


def find_saturation(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, rate: float
) -> SaturationResult:
    """Raises or lowers `rate` until the store's capacity is bracketed, then bisects."""
    result = SaturationResult(0, math.nan)
    passing_rate, failing_rate = 0.0, math.inf
    while failing_rate > RESOLUTION * passing_rate and rate >= MIN_RATE:
        if step := measure_step(options, layout, deployment, rate):
            result, passing_rate = step, rate
        else:
            failing_rate = rate
        if passing_rate == 0:
            rate /= GROWTH_FACTOR
        else:
            rate = min(passing_rate * GROWTH_FACTOR, math.sqrt(passing_rate * failing_rate))
    return result
