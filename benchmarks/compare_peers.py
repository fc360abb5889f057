#!/usr/bin/python3
"""Runs the same search on Hivegraph and on its peers, one after another, on the same cores."""

import argparse
import os
from contextlib import ExitStack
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

STORE_NAMES = ["hivegraph", *PEER_STARTERS]


@dataclass(frozen=True)
class StoreResult:
    name: str
    rate_per_core: float
    load: LoadResult


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--store", action="append", choices=STORE_NAMES, help="repeatable; default: all")
    add("--shards", type=int, help="default: one per core for Valkey, half as many for Kvrocks")
    add("--batch-interval-us", type=int, default=4000, help="between their write transactions")
    # Each driver thread has its own connections to every shard, so more mean smaller batches.
    add("--driver-threads", type=int, default=4, help="for Valkey and Kvrocks (default 4)")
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
        PeerLauncher(layout, directory, options.base_port, cache_mib, options.shards, cleanup)
    )
    batch_argument = f"--batch-interval-us={options.batch_interval_us}"
    return replace(deployment, driver_command=[*deployment.driver_command, batch_argument])


def measure_store(name: str, options: argparse.Namespace, layout: Layout) -> StoreResult:
    core_count = len(layout.server_cpus)
    print(f"\n{name} on {core_count} cores", flush=True)
    arguments = ["--search", f"--rate={INITIAL_RATES_PER_CORE[name] * core_count}"]
    if name in ("valkey", "kvrocks"):
        layout = replace(layout, driver_cpus=layout.driver_cpus[: options.driver_threads])
    with ExitStack() as cleanup:
        deployment = start_store(name, options, layout, cleanup)
        load = load_graph(options, layout, deployment)
        report = run_workload(options, layout, deployment, *arguments)
    return StoreResult(name, report["metrics"]["max_rate"] / core_count, load)


def print_comparison(results: list[StoreResult]) -> None:
    print("\n| Store | Operations/s per core | Load, edges/s | Disk, bytes per edge per copy |")
    print("|---|--:|--:|--:|")
    for result in results:
        rate = f"{result.rate_per_core:,.0f}" if result.rate_per_core else "no passing rate"
        print(
            f"| {result.name} | {rate} | {result.load.edges_per_second:,.0f}"
            f" | {result.load.bytes_per_edge:.0f} |"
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
