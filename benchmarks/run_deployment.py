#!/usr/bin/env python3
"""Runs the deployment benchmark on a local cluster, and prints its main figure last."""

import argparse
import json
import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path

from deployment import REPLICA_COUNT, Layout, plan_layout
from deployment_driver import Driver, get_graph_arguments
from deployment_events import COLD_TARGET_SECONDS, SLOW_NODE_TARGET_SECONDS
from deployment_modes import SCENARIO_MODES, STEADY_MODES
from deployment_report import (
    Figures,
    Measurement,
    compute_run_figures,
    format_figures,
    format_minutes,
)
from deployment_stores import HivegraphStore, PeerStore, Store
from evict_page_cache import INTERVAL_SECONDS, evict_files
from measurement import add_common_options, create_data_directory
from resource_monitor import ResourceMonitor, monitor_resources, repeat_in_background
from split_limits import SPLIT_DEFAULTS

# At size 1.
EDGE_COUNT = 160e6
MANY_SHARDS_EDGE_COUNT = 40e6
CLUSTER_MEMORY_MIB = 4 * 1536

MIN_NODE_MEMORY_MIB = 128
BYTES_PER_EDGE = 32
MEAN_PROPERTY_BYTES_PER_EDGE = (50 + 500) / 2 / 3
EVENT_CLUSTER = {"nodes": 6, "failure_domains": 3, "rate_per_core": 35_000}
MODE_DEFAULTS = {
    "cold-start": EVENT_CLUSTER | {"duration": 60},
    "absent-node": EVENT_CLUSTER | {"duration": 60, "down_duration": 50},
    "absent-domain": EVENT_CLUSTER | {"duration": 130, "down_duration": 300},
    "rebuild": EVENT_CLUSTER | {"duration": 60, "down_duration": 5},
    "slow-reads": EVENT_CLUSTER | {"duration": 40},
    "slow-cpu": EVENT_CLUSTER | {"duration": 40},
    "grow": EVENT_CLUSTER | {"duration": 180, "added_nodes": 3},
    "overload": EVENT_CLUSTER | {"duration": 8},
    "steal": EVENT_CLUSTER | {"duration": 60},
    "noisy-clients": EVENT_CLUSTER | {"duration": 10},
    "many-shards": {
        "duration": 15,
        "warmup": 5,
        "nodes": 6,
        "cores_per_node": 3,
        "memory_mib": 6144,
    },
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--mode", choices=[*STEADY_MODES, *SCENARIO_MODES], default="search")
    add("--store", choices=("hivegraph", "kvrocks", "mariadb"), default="hivegraph")
    add("--peer-shards", type=int, help="of Kvrocks (default: one per core)")
    add("--peer-batch-interval-us", type=int, default=8000, help="between its transactions")
    add("--ids", choices=("random", "dense", "time-ordered"), default="random")
    add("--properties", action="store_true", help="50 to 500 bytes on a third of the edges")
    add("--rate-per-core", type=float, default=25_000, help="fixed or initial (default 25,000)")
    add("--pipeline", type=int, default=256, help="per connection, at saturation (default 256)")
    add("--duration", type=float, default=600, help="seconds of the final run (default 600)")
    add("--warmup", type=float, default=30, help="unmeasured seconds at saturation (default 30)")
    add("--size", type=float, default=1.0, help="scales data and memory; 1 is 160M edges")
    add("--half-memory", action="store_true", help="halves the memory for the same data")
    add("--memory-mib", type=int, help="per node (default: 6,144 x size / nodes)")
    add("--ordinary-import", action="store_true", help="load with `import`, without --bulk")
    add("--load-memory-mib", type=int, help="per node during the import (default: the same)")
    add("--nodes", type=int, default=4)
    add("--cores-per-node", type=int, default=2)
    add("--failure-domains", type=int, default=0, help="default: 3 in events, else one per node")
    add("--added-nodes", type=int, default=0, help="in --mode grow (default 3)")
    add("--down-duration", type=int, help="seconds until killed nodes start again")
    add("--fault-duration", type=int, default=45, help="seconds that a node is slow (default 45)")
    add("--read-latency-ms", type=float, default=2, help="added to slow reads (default 2)")
    add("--reads-per-core", type=float, default=500, help="slow reads per second (default 500)")
    add("--cpu-share", type=float, default=0.25, help="of the node in slow-cpu (default 0.25)")
    add("--bypass-slow-node", action="store_true", help="connects no client to the slow node")
    add("--bypass-noisy-node", action="store_true", help="leaves a node to the noisy clients")
    add("--skip-verify", action="store_true", help="omits `verify` after an event")
    add("--split-defaults", choices=SPLIT_DEFAULTS, default="current", help="the server's release")
    add("--split-scale", type=float, default=1.0, help="multiplies the split limits")
    add("--settle-timeout", type=float, default=120, help="seconds to wait for splits and moves")
    add("--server-binary", type=Path, help="runs the nodes and the import (default: --binary)")
    add("--config", type=Path, help="server options, which override the benchmark's")
    add("--data-dir", type=Path, help="keeps the data here, and reuses it if it is loaded")
    add("--evict", action="store_true", help="evicts the data from the page cache in the run")
    add("--output", type=Path, help="JSON file for the figures and the driver's report")
    add_common_options(parser)
    parser.set_defaults(**MODE_DEFAULTS.get(parser.parse_args().mode, {}))
    options = parser.parse_args()
    is_variant = options.ids != "random" or options.properties
    if options.store != "hivegraph" and (is_variant or options.mode in SCENARIO_MODES):
        parser.error(
            f"--store {options.store} needs random IDs, no properties,"
            f" and a --mode in {list(STEADY_MODES)}"
        )
    if options.mode == "cold-start" and options.duration <= COLD_TARGET_SECONDS:
        parser.error(f"--mode cold-start needs a --duration above {COLD_TARGET_SECONDS}")
    if options.fault_duration <= SLOW_NODE_TARGET_SECONDS:
        parser.error(
            f"--fault-duration must exceed {SLOW_NODE_TARGET_SECONDS}, got {options.fault_duration}"
        )
    if not 0 < options.cpu_share < 1 or options.reads_per_core <= 0:
        parser.error("--cpu-share must be between 0 and 1, and --reads-per-core positive")
    if (options.mode == "grow") != (options.added_nodes > 0):
        parser.error("--mode grow needs a positive --added-nodes, which other modes exclude")
    if options.mode == "many-shards" and options.data_dir:
        parser.error("--mode many-shards needs a new cluster, and excludes --data-dir")
    options.server_binary = options.server_binary or options.binary
    memory_mib = options.memory_mib or CLUSTER_MEMORY_MIB * options.size / options.nodes
    options.memory_mib = round(memory_mib / 2 if options.half_memory else memory_mib)
    if options.memory_mib < MIN_NODE_MEMORY_MIB:
        parser.error(
            f"a node needs at least {MIN_NODE_MEMORY_MIB} MiB, got {options.memory_mib};"
            " raise --size or --memory-mib"
        )
    return options


def get_edge_count(options: argparse.Namespace) -> int:
    count = MANY_SHARDS_EDGE_COUNT if options.mode == "many-shards" else EDGE_COUNT
    return int(count * options.size)


def get_data_bytes(options: argparse.Namespace) -> float:
    """Returns the nominal size of all replicas, to which disk use is compared."""
    bytes_per_edge = BYTES_PER_EDGE + (MEAN_PROPERTY_BYTES_PER_EDGE if options.properties else 0)
    return bytes_per_edge * get_edge_count(options) * REPLICA_COUNT


def describe_data(options: argparse.Namespace) -> dict[str, object]:
    """Returns what a reused data directory must have in common with this run."""
    nodes = options.nodes if options.store == "hivegraph" else [options.store, options.peer_shards]
    return {
        "graph": get_graph_arguments(options),
        "nodes": nodes,
        "failure_domains": options.failure_domains,
    }


def read_load_figures(options: argparse.Namespace, directory: Path) -> Figures | None:
    """Returns the figures of the load that `directory` holds, or None if it is empty."""
    path = directory / "loaded.json"
    if not path.exists():
        if any(directory.iterdir()):
            raise SystemExit(f"--data-dir {directory} is neither empty nor completely loaded")
        return None
    record = json.loads(path.read_text())
    for name, expected in describe_data(options).items():
        if (actual := record.get(name, 0)) != expected:
            raise SystemExit(f"--data-dir {directory} has {name} {actual}, not {expected}")
    return dict(record["figures"])


def load_graph(store: Store, driver: Driver, monitor: ResourceMonitor) -> Figures:
    options = driver.options
    start_time = time.time()
    store.load_graph(driver)
    seconds = time.time() - start_time
    store.wait_until_settled()
    figures = {
        "import_node_memory_mib": options.load_memory_mib or options.memory_mib,
        "import_edges_per_second": get_edge_count(options) / seconds,
        "import_disk_ratio": monitor.get_peak_disk_bytes() / get_data_bytes(options),
    }
    record = describe_data(options) | {"figures": figures}
    (driver.deployment.directory / "loaded.json").write_text(json.dumps(record))
    print(format_figures(figures), flush=True)
    return figures


def measure_store(
    options: argparse.Namespace, layout: Layout, directory: Path, cleanup: ExitStack
) -> Measurement:
    figures = read_load_figures(options, directory)
    store_type: type[Store] = HivegraphStore if options.store == "hivegraph" else PeerStore
    store = store_type(options, layout, directory)
    cleanup.callback(store.stop_servers)
    monitor = cleanup.enter_context(monitor_resources(directory, store.read_counters))
    driver = None
    if figures is None:
        deployment = store.start_servers(options.load_memory_mib or options.memory_mib)
        driver = Driver(options, layout, deployment)
        figures = load_graph(store, driver, monitor)
    if driver is None or options.load_memory_mib:
        store.stop_servers()
        evict_files(directory)
        driver = Driver(options, layout, store.start_servers(options.memory_mib))
    if options.evict:
        cleanup.enter_context(
            repeat_in_background(lambda: evict_files(directory), INTERVAL_SECONDS)
        )
    driver.warm_caches()
    report, mode_figures = store.run_measurement(driver)
    figures |= compute_run_figures(report["runs"][-1], monitor, get_data_bytes(options))
    figures["peak_disk_ratio"] = max(
        figures["import_disk_ratio"], monitor.get_peak_disk_bytes() / get_data_bytes(options)
    )
    figures["peak_memory_ratio"] = figures["peak_memory_mib"] / (options.nodes * options.memory_mib)
    figures = {name: value for name, value in figures.items() if name not in mode_figures}
    return Measurement(report, figures | mode_figures)


def main() -> None:
    options = parse_options()
    layout = plan_layout(options.cpus, options.nodes + options.added_nodes, options.cores_per_node)
    layout = layout.reserve_spare_nodes(options.added_nodes)
    os.sched_setaffinity(0, layout.driver_cpus)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the nodes too.
    print(
        f"{options.store}: {options.nodes} nodes of {options.cores_per_node} cores and"
        f" {options.memory_mib} MiB, {get_edge_count(options)} edges,"
        f" driver on {len(layout.driver_cpus)} cores",
        flush=True,
    )
    with ExitStack() as cleanup:
        directory = options.data_dir or cleanup.enter_context(
            create_data_directory(options.data_parent)
        )
        directory.mkdir(parents=True, exist_ok=True)
        report, figures = measure_store(options, layout, directory.resolve(), cleanup)
    if options.output:
        options.output.write_text(json.dumps({"figures": figures, "report": report}))
    print(format_minutes(report["runs"][-1]))
    print(format_figures(figures))


if __name__ == "__main__":
    main()
