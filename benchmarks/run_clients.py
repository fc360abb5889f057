"""Measures pages through one process of each client package. See docs/clients.md.

A client program takes a Run as JSON. It warms up, prints a line before and after it measures, and
then prints the latency of each page in milliseconds.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from dataclasses import asdict, dataclass
from pathlib import Path

from deployment import Deployment, Layout, fetch_info, start_hivegraph, start_pinned
from measurement import add_common_options, create_data_directory

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
PROGRAMS = {
    "Python": [sys.executable, REPOSITORY_ROOT / "benchmarks/measure_pages.py"],
    "Node.js": ["node", REPOSITORY_ROOT / "clients/node/test/measure_pages.js"],
}
NODE_COUNT = 3
VERTEX_COUNT = 20_000
DEGREE = 20


@dataclass(frozen=True)
class Run:
    package: str
    routing: bool
    is_pipelined: bool
    concurrency: int  # Of pages.
    writer_count: int = 0  # Concurrent adds beside the pages.
    has_write_client: bool = False


RUNS = [
    Run(package, routing, is_pipelined, 100 if is_pipelined else 8)
    for package in PROGRAMS
    for is_pipelined in (False, True)
    for routing in (False, True)
] + [Run("Node.js", True, True, 20, 4, has_write_client) for has_write_client in (False, True)]


def read_cpu_seconds(deployment: Deployment) -> float:
    replies = [fetch_info(port) for port in deployment.ports]
    return sum(float(info["used_cpu_user"]) + float(info["used_cpu_sys"]) for info in replies)


def measure_run(run: Run, seconds: float, layout: Layout, deployment: Deployment) -> list[float]:
    """Returns pages per second, p50 and p99 in ms, and the nodes' CPU time for a page in µs."""
    settings = {"addresses": deployment.addresses.split(","), "seconds": seconds}
    argument = json.dumps(asdict(run) | settings | {"vertex_count": VERTEX_COUNT, "degree": DEGREE})
    search_path = f"{REPOSITORY_ROOT / 'clients/python'}:{os.environ.get('PYTHONPATH', '')}"
    options = {"stdout": subprocess.PIPE, "env": os.environ | {"PYTHONPATH": search_path}}
    with start_pinned(layout.driver_cpus, *PROGRAMS[run.package], argument, **options) as process:
        assert process.stdout is not None
        process.stdout.readline()
        start_cpu_seconds = read_cpu_seconds(deployment)
        process.stdout.readline()
        cpu_seconds = read_cpu_seconds(deployment) - start_cpu_seconds
        latencies_ms = json.loads(process.stdout.readline())
    percentiles = statistics.quantiles(latencies_ms, n=100)
    page_count = len(latencies_ms)
    return [page_count / seconds, percentiles[49], percentiles[98], cpu_seconds / page_count * 1e6]


def load_edges(binary: Path, deployment: Deployment) -> None:
    rows = (f"{source},{target}\n" for source in range(VERTEX_COUNT) for target in range(DEGREE))
    command = [str(binary), "import", "-", "--type=follow", *deployment.connection_arguments]
    subprocess.run(command, input="source,target\n" + "".join(rows), text=True, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=5, help="seconds of each run")
    parser.add_argument("--repeats", type=int, default=3)
    add_common_options(parser)
    options = parser.parse_args()
    if len(options.cpus) < 2:
        raise SystemExit(f"--cpus must have at least 2 CPUs, got {len(options.cpus)}")
    layout = Layout(NODE_COUNT, options.cpus[:-1][:NODE_COUNT], options.cpus[-1:])
    unpinned_layout = Layout(NODE_COUNT, layout.server_cpus, layout.server_cpus)
    results: dict[Run, list[list[float]]] = {run: [] for run in RUNS}
    with (
        create_data_directory(options.data_parent) as directory,
        start_hivegraph(
            options.binary, unpinned_layout, directory, options.base_port
        ) as deployment,
    ):
        load_edges(options.binary, deployment)
        for run in RUNS * options.repeats:
            results[run].append(measure_run(run, options.duration, layout, deployment))
    for run, rows in results.items():
        print(run)
        names = ("pages/s", "p50 ms", "p99 ms", "node CPU µs for a page")
        for name, values in zip(names, zip(*rows, strict=True), strict=True):
            median = statistics.median(values)
            print(f"  {name}: {median:.2f} ({min(values):.2f} to {max(values):.2f})")


if __name__ == "__main__":
    main()
