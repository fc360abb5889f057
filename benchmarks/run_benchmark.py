#!/usr/bin/env python3
"""Starts a local cluster, loads the generated graph, and prints the main number last."""

import argparse
import json
from pathlib import Path
from typing import Any

from deployment import plan_layout, start_hivegraph, supports_bulk_load
from measurement import (
    INITIAL_RATES_PER_CORE,
    create_data_directory,
    create_parser,
    load_graph,
    run_workload,
)


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--rate", type=float, help="run at this rate instead, and print CPU per operation last")
    add("--memory-mib", type=int, help="per node")
    add("--config", type=Path, help="server configuration file")
    add("--output", type=Path, help="file for the driver's JSON report")
    add("--keep", action="store_true", help="leave the loaded cluster running")
    return parser.parse_args()


def format_result(report: Any, core_count: int) -> str:
    if "max_rate" in report["metrics"]:
        rate_per_core = report["metrics"]["max_rate"] / core_count
        return f"Main number: {rate_per_core:.0f} operations/s per server core"
    cpu_us = report["runs"][-1].get("server_cpu_us_per_operation", float("nan"))
    return f"Server CPU: {cpu_us:.3f} us per operation"


def main() -> None:
    options = parse_options()
    layout = plan_layout(options.cpus, options.nodes, options.cores_per_node)
    core_count = len(layout.server_cpus)
    print(
        f"{layout.node_count} nodes on {core_count} cores, driver on"
        f" {'the same' if layout.driver_cpus == layout.server_cpus else len(layout.driver_cpus)}"
        f" cores, scale {options.scale:g}, seed {options.seed}",
        flush=True,
    )
    settings = {"--memory-mib": options.memory_mib, "--config": options.config}
    cluster_arguments = [f"{name}={value}" for name, value in settings.items() if value]
    search_arguments = ["--search", f"--rate={INITIAL_RATES_PER_CORE['hivegraph'] * core_count}"]
    rate_arguments = [f"--rate={options.rate}"] if options.rate else search_arguments
    with (
        create_data_directory(options.data_parent, options.keep) as directory,
        start_hivegraph(
            options.binary, layout, directory, options.base_port, cluster_arguments, options.keep
        ) as deployment,
    ):
        if options.keep:
            print(f"Connect: --address {deployment.addresses}")
            print(f"Stop: {options.binary} cluster down --dir {directory}", flush=True)
        load_graph(options, layout, deployment, supports_bulk_load(options.binary))
        report = run_workload(options, layout, deployment, *rate_arguments)
    if options.output:
        options.output.write_text(json.dumps(report))
    print(format_result(report, core_count))


if __name__ == "__main__":
    main()
