#!/usr/bin/env python3
"""Measures the change stream: its cost at saturation, its delay, and the rate of one consumer."""

import argparse
import json
import os
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deployment import Deployment, Layout, fetch_text, start_pinned
from deployment_driver import MAX_RATE_PER_CORE
from measurement import (
    FOREIGN_DATA_FLAG,
    assign_cpus,
    create_parser,
    run_driver,
    start_loaded_cluster,
)

READ_SIZE_BYTES = 1 << 16


def measure_throughput(
    options: argparse.Namespace, layout: Layout, deployment: Deployment
) -> float:
    path = deployment.directory / "report.json"
    max_rate = MAX_RATE_PER_CORE * len(layout.server_cpus)
    arguments = ["--saturate", f"--rate={max_rate}", f"--duration={options.duration}"]
    arguments += [f"--output={path}", FOREIGN_DATA_FLAG, *options.bench_arguments]
    run_driver(options, layout, deployment, "bench", *arguments)
    return float(json.loads(path.read_text())["runs"][-1]["throughput"])


def build_consumer_command(deployment: Deployment, cursor_path: Path) -> list[object]:
    cursor_path.unlink(missing_ok=True)
    arguments = ["changes", f"--cursor-file={cursor_path}", *deployment.connection_arguments]
    return [*deployment.driver_command, *arguments]


def read_delays_ms(descriptor: int) -> list[float]:
    """Returns each record's delay since its commit time, as that of the first in its block."""
    delays_ms: list[float] = []
    incomplete_line = b""
    while block := os.read(descriptor, READ_SIZE_BYTES):
        lines, separator, incomplete_line = (incomplete_line + block).rpartition(b"\n")
        if separator:
            commit_time_ms = json.loads(lines.partition(b"\n")[0])["commit_time"]
            delays_ms += [time.time() * 1000 - commit_time_ms] * (lines.count(b"\n") + 1)
    return delays_ms


def measure_round(options: argparse.Namespace, layout: Layout, deployment: Deployment) -> float:
    """Returns the throughput with a retention and a consumer, relative to that without."""
    fetch_text(deployment.ports[0], "CHANGES.RETAIN 0")
    plain_rate = measure_throughput(options, layout, deployment)
    fetch_text(deployment.ports[0], "CHANGES.RETAIN 3600")
    command = build_consumer_command(deployment, deployment.directory / "cursor")
    with (
        ThreadPoolExecutor(1) as executor,
        start_pinned(layout.driver_cpus, *command, "--follow", stdout=subprocess.PIPE) as process,
    ):
        assert process.stdout is not None
        delays = executor.submit(read_delays_ms, process.stdout.fileno())
        recorded_rate = measure_throughput(options, layout, deployment)
        time.sleep(2)
        process.terminate()
        delays_ms = delays.result()
    percentiles = statistics.quantiles(delays_ms, n=100)
    print(
        f"operations/s: {plain_rate:.0f} without a retention, {recorded_rate:.0f} with one;"
        f" {len(delays_ms)} changes, delay p50 {percentiles[49]:.0f} ms,"
        f" p99 {percentiles[98]:.0f} ms",
        flush=True,
    )
    return recorded_rate / plain_rate


def measure_consumer_rate(layout: Layout, deployment: Deployment) -> float:
    """Returns the records per second at which one process prints the retained changes."""
    command = build_consumer_command(deployment, deployment.directory / "cursor")
    start_time = time.monotonic()
    with start_pinned(layout.driver_cpus, *command, stdout=subprocess.PIPE) as process:
        line_count = int(subprocess.check_output(["wc", "--lines"], stdin=process.stdout))
        if process.wait() != 0:
            raise SystemExit(f"hivegraph changes exited with {process.returncode}")
    return line_count / (time.monotonic() - start_time)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="pairs of runs (default 3)")
    options = parser.parse_args()
    layout = assign_cpus(options)
    with start_loaded_cluster(options, layout) as deployment:
        measure_throughput(options, layout, deployment)  # Warms the caches.
        ratios = [measure_round(options, layout, deployment) for _ in range(options.rounds)]
        print(f"consumer_records_per_second: {measure_consumer_rate(layout, deployment):.0f}")
    print(f"relative_throughput: {statistics.median(ratios):.3f}")


if __name__ == "__main__":
    main()
