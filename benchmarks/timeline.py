"""Schedules faults in a run, and computes latencies over the seconds of its reported timeline."""

import math
import time
from collections.abc import Sequence
from typing import Any

DRIVER_STARTUP_SECONDS = 3
LATENCY_TARGET_MS = 20
OPERATION_KINDS = ("reads", "writes")
RECOVERY_SECONDS = 3  # The latency target applies from this long after a fault.


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def compute_p99_ms(histograms: Sequence[Any]) -> float:
    """Merges the driver's `histograms`. A failure has infinite latency."""
    remaining_count = 0.99 * sum(histogram["count"] for histogram in histograms)
    for latency_us, count in sorted(
        bucket for histogram in histograms for bucket in histogram["buckets_us"]
    ):
        remaining_count -= count
        if remaining_count <= 0:
            return float(latency_us) / 1000
    return math.inf


def compute_worst_p99_ms(seconds: Sequence[Any]) -> float:
    """NaN without any second."""
    if not seconds:
        return math.nan
    return max(compute_p99_ms([second[kind] for second in seconds]) for kind in OPERATION_KINDS)


def compute_success_p99_ms(seconds: Sequence[Any]) -> float:
    """Of the reads and writes together, without those that failed."""
    histograms = (second[kind] for second in seconds for kind in OPERATION_KINDS)
    return compute_p99_ms(
        [item | {"count": item["count"] - item["failure_count"]} for item in histograms]
    )


def count_failures(seconds: Sequence[Any]) -> int:
    return sum(second[kind]["failure_count"] for second in seconds for kind in OPERATION_KINDS)


def compute_failed_percent(seconds: Sequence[Any]) -> float:
    operation_count: int = sum(
        second[kind]["count"] for second in seconds for kind in OPERATION_KINDS
    )
    return 100 * count_failures(seconds) / operation_count


def print_timeline(seconds: Sequence[Any]) -> None:
    print("p99 ms of each second:", *(f"{compute_worst_p99_ms([item]):.0f}" for item in seconds))
