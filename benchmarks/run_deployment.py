#!/usr/bin/env python3
"""Runs the deployment benchmark on a local cluster, and prints its main figure last."""

import argparse
import json
import os
import signal
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from deployment import Deployment, Layout, plan_layout, run_pinned
from deployment_cluster import Cluster
from deployment_report import (
    Figures,
    compute_disk_ratio,
    compute_run_figures,
    format_figures,
    format_minutes,
)
from evict_page_cache import INTERVAL_SECONDS, evict_table_files
from measurement import FOREIGN_DATA_FLAG, add_common_options, create_data_directory
from resource_monitor import ResourceMonitor, monitor_resources, repeat_in_background
from split_limits import compute_split_settings

# At size 1.
EDGE_COUNT = 160e6
CLUSTER_MEMORY_MIB = 4 * 1536

MIN_NODE_MEMORY_MIB = 128
MAX_RATE_PER_CORE = 300_000  # Bounds the writes that a closed loop reserves.
MAX_DRIVER_THREAD_COUNT = 12
SEARCH_STEP_SECONDS = 5
MODE_ARGUMENTS: dict[str, list[str]] = {
    "search": ["--search"],
    "rate": [],
    "saturation": ["--saturate"],
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--mode", choices=MODE_ARGUMENTS, default="search")
    add("--rate-per-core", type=float, default=25_000, help="fixed or initial (default 25,000)")
    add("--pipeline", type=int, default=256, help="per connection, at saturation (default 256)")
    add("--duration", type=float, default=600, help="seconds of the final run (default 600)")
    add("--warmup", type=float, default=30, help="unmeasured seconds at saturation (default 30)")
    add("--size", type=float, default=1.0, help="scales data and memory; 1 is 160M edges")
    add("--half-memory", action="store_true", help="halves the memory for the same data")
    add("--memory-mib", type=int, help="per node (default: 6,144 x size / nodes)")
    add("--load-memory-mib", type=int, help="per node during the import (default: the same)")
    add("--nodes", type=int, default=4)
    add("--cores-per-node", type=int, default=2)
    add("--split-scale", type=float, default=1.0, help="multiplies the split limits")
    add("--settle-timeout", type=float, default=120, help="seconds to wait for splits and moves")
    add("--server-binary", type=Path, help="runs the nodes and the import (default: --binary)")
    add("--config", type=Path, help="server options, which override the benchmark's")
    add("--data-dir", type=Path, help="keeps the data here, and reuses it if it is loaded")
    add("--evict", action="store_true", help="evicts table files from the page cache in the run")
    add("--output", type=Path, help="JSON file for the figures and the driver's report")
    add_common_options(parser)
    options = parser.parse_args()
    options.server_binary = options.server_binary or options.binary
    memory_mib = options.memory_mib or CLUSTER_MEMORY_MIB * options.size / options.nodes
    options.memory_mib = round(memory_mib / 2 if options.half_memory else memory_mib)
    if options.memory_mib < MIN_NODE_MEMORY_MIB:
        parser.error(
            f"a node needs at least {MIN_NODE_MEMORY_MIB} MiB, got {options.memory_mib};"
            " raise --size or --memory-mib"
        )
    return options


def create_cluster(options: argparse.Namespace, layout: Layout, directory: Path) -> Cluster:
    settings = compute_split_settings(options.size, len(layout.server_cpus), options.split_scale)
    if options.config:
        settings |= tomllib.loads(options.config.read_text())
    text = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
    print(
        f"{layout.node_count} nodes of {layout.cores_per_node} cores and {options.memory_mib} MiB,"
        f" {EDGE_COUNT * options.size:.0f} edges, driver on {len(layout.driver_cpus)} cores,"
        f" {', '.join(text.splitlines())}",
        flush=True,
    )
    return Cluster(options.server_binary, layout, directory, options.base_port, text)


def get_graph_arguments(options: argparse.Namespace) -> list[str]:
    return ["--deployment", f"--scale={options.size}", f"--seed={options.seed}"]


def read_load_figures(options: argparse.Namespace, directory: Path) -> Figures | None:
    """Returns the figures of the load that `directory` holds, or None if it is empty."""
    path = directory / "loaded.json"
    if not path.exists():
        if any(directory.iterdir()):
            raise SystemExit(f"--data-dir {directory} is neither empty nor completely loaded")
        return None
    record = json.loads(path.read_text())
    for name, expected in {"graph": get_graph_arguments(options), "nodes": options.nodes}.items():
        if record[name] != expected:
            raise SystemExit(f"--data-dir {directory} has {name} {record[name]}, not {expected}")
    return dict(record["figures"])


def load_graph(options: argparse.Namespace, cluster: Cluster, monitor: ResourceMonitor) -> Figures:
    memory_mib = options.load_memory_mib or options.memory_mib
    cluster.start_nodes(memory_mib)
    start_time = time.time()
    cluster.import_graph([options.binary, "generate", *get_graph_arguments(options)])
    seconds = time.time() - start_time
    cluster.wait_until_settled(options.settle_timeout)
    edge_count = EDGE_COUNT * options.size
    figures = {
        "import_node_memory_mib": memory_mib,
        "import_edges_per_second": edge_count / seconds,
        "import_disk_ratio": compute_disk_ratio(monitor.get_peak_disk_bytes(), edge_count),
    }
    record = {"graph": get_graph_arguments(options), "nodes": options.nodes, "figures": figures}
    (cluster.directory / "loaded.json").write_text(json.dumps(record))
    print(format_figures(figures), flush=True)
    return figures


def run_driver(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, mode: str, seconds: float
) -> Any:
    """Prints the driver's report, and returns it as decoded JSON."""
    core_count = len(layout.server_cpus)
    rate = core_count * (MAX_RATE_PER_CORE if mode == "saturation" else options.rate_per_core)
    report_path = deployment.directory / "report.json"
    settings = {
        "--address": deployment.addresses,
        "--rate": rate,
        "--duration": seconds,
        "--step-duration": SEARCH_STEP_SECONDS,
        "--pipeline": options.pipeline,
        "--tick-us": 100,
        "--threads": min(len(layout.driver_cpus), core_count * 3 // 2, MAX_DRIVER_THREAD_COUNT),
        "--output": report_path,
    }
    for argument in options.bench_arguments:
        settings.pop(argument.partition("=")[0], None)
    text = run_pinned(
        layout.driver_cpus,
        *deployment.driver_command,
        "bench",
        *options.bench_arguments,
        *MODE_ARGUMENTS[mode],
        *get_graph_arguments(options),
        FOREIGN_DATA_FLAG,
        *(f"{name}={value}" for name, value in settings.items()),
    )
    print(text, end="", flush=True)
    return json.loads(report_path.read_text())


def compute_main_figure(options: argparse.Namespace, report: Any, figures: Figures) -> Figures:
    core_count = options.nodes * options.cores_per_node
    if options.mode == "search":
        return {"deployment_number": report["metrics"]["max_rate"] / core_count}
    if options.mode == "saturation":
        return {"saturation_per_core": figures["completed_per_second"] / core_count}
    return {"worst_p99_ms": figures.pop("worst_p99_ms")}


def measure_cluster(options: argparse.Namespace, cluster: Cluster, stack: ExitStack) -> Any:
    figures = read_load_figures(options, cluster.directory)
    stack.callback(cluster.stop_nodes)
    monitor = stack.enter_context(monitor_resources(cluster.directory, cluster.read_counters))
    needs_restart = figures is not None or options.load_memory_mib
    figures = figures or load_graph(options, cluster, monitor)
    if needs_restart:
        cluster.stop_nodes()
        evict_table_files(cluster.directory)
        cluster.start_nodes(options.memory_mib)
    if options.evict:
        stack.enter_context(
            repeat_in_background(lambda: evict_table_files(cluster.directory), INTERVAL_SECONDS)
        )
    deployment = Deployment([options.binary], cluster.ports, cluster.directory)
    if options.warmup > 0:
        print("Warm-up", flush=True)
        run_driver(options, cluster.layout, deployment, "saturation", options.warmup)
    print("Measurement", flush=True)
    report = run_driver(options, cluster.layout, deployment, options.mode, options.duration)
    edge_count = EDGE_COUNT * options.size
    figures |= compute_run_figures(report["runs"][-1], monitor, edge_count)
    figures["peak_disk_ratio"] = max(
        figures["import_disk_ratio"], compute_disk_ratio(monitor.get_peak_disk_bytes(), edge_count)
    )
    figures["peak_memory_ratio"] = figures["peak_memory_mib"] / (options.nodes * options.memory_mib)
    replica_count = sum(int(cluster.read_info(index)["replicas"]) for index in range(options.nodes))
    figures["replicas_per_reactor"] = replica_count / len(cluster.layout.server_cpus)
    figures |= compute_main_figure(options, report, figures)
    return {"figures": figures, "report": report}


def main() -> None:
    options = parse_options()
    layout = plan_layout(options.cpus, options.nodes, options.cores_per_node)
    os.sched_setaffinity(0, layout.driver_cpus)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the nodes too.
    with ExitStack() as stack:
        directory = options.data_dir or stack.enter_context(
            create_data_directory(options.data_parent)
        )
        directory.mkdir(parents=True, exist_ok=True)
        cluster = create_cluster(options, layout, directory.resolve())
        result = measure_cluster(options, cluster, stack)
    if options.output:
        options.output.write_text(json.dumps(result))
    print(format_minutes(result["report"]["runs"][-1]))
    print(format_figures(result["figures"]))


if __name__ == "__main__":
    main()
