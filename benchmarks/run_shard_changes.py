#!/usr/bin/env python3
"""Splits, merges and moves shards under the standard workload, and reports the longest delay."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from deployment import REPLICA_COUNT, Deployment, Layout, run_pinned
from measurement import assign_cpus, create_parser, run_workload, start_loaded_cluster

GRAPH_KEY_PREFIX = b"g".hex()
CHANGE_INTERVAL_SECONDS = 0.5


def run_shard_command(layout: Layout, deployment: Deployment, *arguments: object) -> str:
    command = [*deployment.driver_command, "shard", *arguments, f"--address={deployment.addresses}"]
    return run_pinned(layout.driver_cpus, *command)


def change_shard(layout: Layout, deployment: Deployment, shard_index: int) -> None:
    """Splits a graph shard, merges its halves, and moves its leader's replica to another node."""
    shards = json.loads(run_shard_command(layout, deployment, "list", "--json"))
    shards = [
        shard
        for shard in shards
        if shard["start"].startswith(GRAPH_KEY_PREFIX) and not shard["changing"]
    ]
    shard = shards[shard_index % len(shards)]
    target = min(set(deployment.addresses.split(",")) - set(shard["replicas"]))
    for command in (["split"], ["merge"], ["move", f"--from={shard['leader']}", f"--to={target}"]):
        run_shard_command(layout, deployment, *command, shard["id"])
        time.sleep(CHANGE_INTERVAL_SECONDS)


def format_result(report: Any) -> str:
    run = report["runs"][-1]
    max_ms = max(
        float(second[kind]["max_ms"] or 0)
        for second in run["timeline"]
        for kind in ("reads", "writes")
    )
    return f"longest request {max_ms:.1f} ms; errors {run['error_counts']}"


def measure_changes(options: argparse.Namespace, layout: Layout, deployment: Deployment) -> str:
    arguments = (options, layout, deployment, f"--rate={options.rate}", "--timeline")
    baseline = run_workload(*arguments)
    shard_count = 0
    with ThreadPoolExecutor() as executor:
        report = executor.submit(run_workload, *arguments)
        while not report.done():
            change_shard(layout, deployment, shard_count)
            shard_count += 1
    return (
        f"No change: {format_result(baseline)}\n"
        f"{shard_count} shards split, merged and moved: {format_result(report.result())}"
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rate", type=float, default=200_000, help="operations per second")
    options = parser.parse_args()
    layout = assign_cpus(options)
    if layout.node_count <= REPLICA_COUNT:
        parser.error(f"a move needs --nodes above {REPLICA_COUNT}, got {layout.node_count}")
    with start_loaded_cluster(options, layout) as deployment:
        print(measure_changes(options, layout, deployment))


if __name__ == "__main__":
    main()
