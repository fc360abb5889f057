"""Loads the generated graph into a running store and runs the standard workload on it."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from deployment import (
    BUILD_DIRECTORY,
    REPLICA_COUNT,
    Deployment,
    Layout,
    parse_cpu_list,
    plan_layout,
    run_pinned,
    start_hivegraph,
)
from time_breakdown import record_profiles

# The last is that of Kvrocks, and of Hivegraph up to store version 6.
DATA_FILE_PATTERNS = ("*.base", "*.deltas", "*.sst")
# Where each search starts, which affects only its number of steps.
INITIAL_RATES_PER_CORE = {"hivegraph": 80_000, "valkey": 45_000, "kvrocks": 6000, "mariadb": 2500}
FOREIGN_DATA_FLAG = "--allow-foreign-data"


@dataclass(frozen=True)
class LoadResult:
    edges_per_second: float
    bytes_per_edge: float  # Per replica, with logs.


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    add = parser.add_argument
    add("--scale", type=float, default=1.0, help="1 is 40M edges (default)")
    add("--hub-followers", type=int, default=0, help="followers of one extra hub")
    add("--duration", type=float, default=20, help="seconds of the final run (default 20)")
    add("--nodes", type=int, help="default: 6, or 3 on a small machine")
    add("--cores-per-node", type=int, help="default: 3, or fewer on a small machine")
    add_common_options(parser)
    return parser


def add_common_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--seed", type=int, default=1, help="selects the graph")
    add(
        "--cpus",
        type=parse_cpu_list,
        default=sorted(os.sched_getaffinity(0)),
        help="such as 0-15; the servers get the first ones and the driver the rest",
    )
    add("--base-port", type=int, default=7700, help="first of 300 ports (default 7700)")
    add("--binary", type=Path, default=BUILD_DIRECTORY / "hivegraph")
    add("--data-parent", type=Path, default=BUILD_DIRECTORY, help="holds the data directory")
    add("bench_arguments", nargs="*", help="after --: more arguments for `hivegraph bench`")


@contextmanager
def create_data_directory(parent: Path, is_kept: bool = False) -> Iterator[Path]:
    directory = Path(tempfile.mkdtemp(prefix="benchmark-", dir=parent.resolve()))
    try:
        yield directory
    finally:
        if not is_kept:
            shutil.rmtree(directory)


def run_driver(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, *arguments: object
) -> str:
    return run_pinned(
        layout.driver_cpus,
        *deployment.driver_command,
        *arguments,
        *deployment.connection_arguments,
        f"--scale={options.scale}",
        f"--seed={options.seed}",
        f"--hub-followers={options.hub_followers}",
    )


def measure_disk_bytes(directory: Path, *du_options: str) -> int:
    # du exits non-zero, but still prints the total, if a server deletes a file meanwhile.
    command = ["du", "--summarize", "--block-size=1", *du_options, str(directory)]
    return int(subprocess.run(command, capture_output=True, check=False).stdout.split()[0])


def load_graph(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, is_bulk: bool = False
) -> LoadResult:
    arguments = ["generate", "--load", "--json", *(["--bulk"] if is_bulk else [])]
    summary = json.loads(run_driver(options, layout, deployment, *arguments))
    deployment.wait_for_replicas()
    copy_count = summary["edge_count"] * REPLICA_COUNT
    total_bytes = measure_disk_bytes(deployment.directory)
    exclusions = (f"--exclude={pattern}" for pattern in DATA_FILE_PATTERNS)
    data_bytes = total_bytes - measure_disk_bytes(deployment.directory, *exclusions)
    result = LoadResult(summary["edge_count"] / summary["seconds"], total_bytes / copy_count)
    print(f"Load: {summary['edge_count']} edges at {result.edges_per_second:.0f} edges/s")
    print(
        f"Disk right after the load: {result.bytes_per_edge:.1f} bytes per edge per replica with"
        f" logs, {max(0, data_bytes) / copy_count:.1f} in data files",
        flush=True,
    )
    return result


def assign_cpus(options: argparse.Namespace) -> Layout:
    """Plans the layout, and pins this process to the driver's CPUs."""
    layout = plan_layout(options.cpus, options.nodes, options.cores_per_node)
    os.sched_setaffinity(0, layout.driver_cpus)
    return layout


@contextmanager
def start_loaded_cluster(options: argparse.Namespace, layout: Layout) -> Iterator[Deployment]:
    with (
        create_data_directory(options.data_parent) as directory,
        start_hivegraph(options.binary, layout, directory, options.base_port) as deployment,
    ):
        load_graph(options, layout, deployment)
        yield deployment


def run_workload(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, *arguments: object
) -> Any:
    """Prints the driver's report, and returns it as decoded JSON."""
    report_path = deployment.directory / "report.json"
    arguments += (f"--duration={options.duration}", f"--output={report_path}")
    # The cluster is this script's own, and may hold its probe edges. Release 0.1 has no such flag.
    if FOREIGN_DATA_FLAG in run_driver(options, layout, deployment, "bench", "--help"):
        arguments += (FOREIGN_DATA_FLAG,)
    arguments = ("bench", *options.bench_arguments, *arguments)
    return run_and_report(
        deployment, report_path, lambda: run_driver(options, layout, deployment, *arguments)
    )


def run_and_report(deployment: Deployment, report_path: Path, run_bench: Callable[[], str]) -> Any:
    """Prints the result of `run_bench` and where the time went, and returns the JSON report."""
    with record_profiles(deployment) as recorder:
        print(run_bench(), end="", flush=True)
    report = json.loads(report_path.read_text())
    for run in report.get("runs", [])[-1:]:
        recorder.print_breakdown(run)
    return report
