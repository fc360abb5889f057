#!/usr/bin/python3
"""Runs the same search on Hivegraph and on its peers, one after another, on the same cores."""

import argparse
import os
from contextlib import ExitStack
from copy import copy
from dataclasses import dataclass, replace

from deployment import REPLICA_COUNT, Deployment, Layout, plan_layout, start_hivegraph
from measurement import (
    INITIAL_RATES_PER_CORE,
    LoadResult,
    create_data_directory,
    create_parser,
    load_graph,
    run_workload,
)
from peers import PEER_STARTERS, PeerLauncher
from saturation import GROWTH_FACTOR, SaturationResult, find_saturation

STORE_NAMES = ["hivegraph", *PEER_STARTERS]
# Each driver thread has its own connections to every shard, so more mean smaller batches.
DRIVER_THREAD_COUNTS = {"valkey": 8, "kvrocks": 2, "mariadb": 4}


@dataclass(frozen=True)
class StoreResult:
    name: str
    rate_per_core: float
    saturation: SaturationResult
    load: LoadResult


def add_peer_options(parser: argparse.ArgumentParser) -> None:
    """Adds the options of start_store."""
    add = parser.add_argument
    add("--shards", type=int, help="default: 1 per core, or 2 per 3 cores for pipelined Valkey")
    add("--batch-interval-us", type=int, default=8000, help="between their write transactions")
    # Keeps a shard writable while one replica is down, as in Hivegraph. Off because it lowers
    # Valkey's rate; turn it on to compare at equal availability. See journal/peer-comparison.md.
    add(
        "--sync-primary",
        action=argparse.BooleanOptionalAction,
        help="Valkey waits for its primary and one replica",
    )


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--store", action="append", choices=STORE_NAMES, help="repeatable; default: all")
    add("--driver-threads", type=int, help=f"for the peers; default: {DRIVER_THREAD_COUNTS}")
    add_peer_options(parser)
    return parser.parse_args()


def start_store(
    name: str, options: argparse.Namespace, layout: Layout, cleanup: ExitStack
) -> Deployment:
    directory = cleanup.enter_context(create_data_directory(options.data_parent))
    if name == "hivegraph":
        return cleanup.enter_context(
            start_hivegraph(options.binary, layout, directory, options.base_port)
        )
    # Like `hivegraph cluster up`, the three copies together may use half of the memory.
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2**20
    cache_mib = min(16384, memory_mib // 2 // REPLICA_COUNT)
    deployment = PEER_STARTERS[name](
        PeerLauncher(
            layout,
            directory,
            options.base_port,
            cache_mib,
            options.shards,
            options.sync_primary,
            cleanup,
        )
    )
    batch_argument = f"--batch-interval-us={options.batch_interval_us}"
    return replace(deployment, driver_command=[*deployment.driver_command, batch_argument])


def measure_store(name: str, options: argparse.Namespace, layout: Layout) -> StoreResult:
    core_count = len(layout.server_cpus)
    print(f"\n{name} on {core_count} cores", flush=True)
    initial_rate = INITIAL_RATES_PER_CORE[name] * core_count
    if name in PEER_STARTERS:
        default_count = min(DRIVER_THREAD_COUNTS[name], len(layout.driver_cpus))
        thread_argument = f"--threads={options.driver_threads or default_count}"
        options = copy(options)
        options.bench_arguments = [*options.bench_arguments, thread_argument]
    with ExitStack() as cleanup:
        deployment = start_store(name, options, layout, cleanup)
        load = load_graph(options, layout, deployment)
        report = run_workload(options, layout, deployment, "--search", f"--rate={initial_rate}")
        max_rate = report["metrics"]["max_rate"]
        saturation = find_saturation(
            options, layout, deployment, GROWTH_FACTOR * max(max_rate, initial_rate)
        )
    return StoreResult(name, max_rate / core_count, saturation, load)


def print_comparison(results: list[StoreResult]) -> None:
    print(
        "\n| Store | Operations/s per core | Saturation, operations/s | CPU us per operation"
        " | Load, edges/s | Disk, bytes per edge per copy |\n|---|--:|--:|--:|--:|--:|"
    )
    for result in results:
        rate = f"{result.rate_per_core:,.0f}" if result.rate_per_core else "no passing rate"
        print(
            f"| {result.name} | {rate} | {result.saturation.throughput:,.0f}"
            f" | {result.saturation.cpu_us_per_operation:.1f}"
            f" | {result.load.edges_per_second:,.0f} | {result.load.bytes_per_edge:.0f} |"
        )
    rates = {result.name: result.rate_per_core for result in results}
    own_rate = rates.pop("hivegraph", 0)
    if own_rate and any(rates.values()):
        print(f"\nHivegraph / fastest peer: {own_rate / max(rates.values()):.2f}")


def main() -> None:
    options = parse_options()
    layout = plan_layout(options.cpus, options.nodes, options.cores_per_node)
    print_comparison(
        [measure_store(name, options, layout) for name in options.store or STORE_NAMES]
    )


if __name__ == "__main__":
    main()
