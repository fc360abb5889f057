#!/usr/bin/python3
"""Measures a local cluster with real clients' connections and networks. The main figure is last."""

import argparse
import json
import resource
import signal
from contextlib import ExitStack
from pathlib import Path

import network_modes
from compare_peers import add_peer_options
from deployment import REPLICA_COUNT
from deployment_report import format_figures
from measurement import assign_cpus, create_parser
from network_testbed import Testbed
from pooled_clients import STORE_STARTERS, measure_pooled_clients

MODES = {
    "pooled": measure_pooled_clients,
    "zones": network_modes.measure_zones,
    "slow-node": network_modes.measure_slow_node,
    "server-cpu": network_modes.measure_server_cpu,
    "peer-bytes": network_modes.measure_peer_bytes,
    "hot-hub": network_modes.measure_hot_hub,
}
HOT_HUB_FOLLOWER_COUNT = 5_000_000


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--mode", choices=MODES, required=True)
    add("--server-binary", type=Path, help="runs the nodes and loads them (default: --binary)")
    add("--memory-mib", type=int, default=4096, help="per node (default 4096)")
    add("--config", type=Path, help="server configuration file")
    add("--rate", type=float, help="operations per second; the default depends on the mode")
    add("--warmup", type=float, default=5, help="seconds at saturation before a run (default 5)")
    add("--output", type=Path, help="file for the figures, as JSON")
    add("--store", action="append", choices=STORE_STARTERS, help="pooled (default: all but valkey)")
    add("--connections-per-core", type=int, default=500, help="pooled (default 500)")
    add("--no-search", action="store_true", help="pooled: measure only the saturation rate")
    add("--wait-timeout-ms", type=int, default=5, help="pooled: of each WAITAOF (default 5)")
    add("--round-trip-ms", type=float, default=1, help="zones: between two zones (default 1)")
    add("--replicas-per-node", type=int, default=500, help="peer-bytes (default 500)")
    add("--split-link-count", type=int, default=262_144, help="hot-hub (default 262144)")
    add_peer_options(parser)
    parser.set_defaults(sync_primary=True)  # Faster with pools; see journal/network-benchmark.md.
    options = parser.parse_args()
    if options.warmup <= 0:
        parser.error(f"--warmup must be positive, got {options.warmup:g}")
    if options.round_trip_ms < 0:
        parser.error(f"--round-trip-ms must not be negative, got {options.round_trip_ms:g}")
    options.server_binary = options.server_binary or options.binary
    options.network_binary = options.binary.with_name("network_bench")
    options.store = options.store or ["bare", "hivegraph"]
    has_bare_server = options.mode == "pooled" and "bare" in options.store
    if (has_bare_server or options.mode == "zones") and not options.network_binary.exists():
        parser.error(f"--mode {options.mode} needs {options.network_binary}; build that target")
    if options.mode == "peer-bytes":
        options.nodes = options.nodes or REPLICA_COUNT
    if options.mode == "hot-hub":
        options.hub_followers = options.hub_followers or HOT_HUB_FOLLOWER_COUNT
    return options


def main() -> None:
    options = parse_options()
    layout = assign_cpus(options)
    options.shards = options.shards or len(layout.server_cpus)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the servers too.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    print(f"Servers on CPUs {layout.server_cpus}, driver on {layout.driver_cpus}", flush=True)
    with ExitStack() as cleanup:
        figures = MODES[options.mode](Testbed(options, layout, cleanup))
    if options.output:
        options.output.write_text(json.dumps(figures))
    print(format_figures(figures))


if __name__ == "__main__":
    main()
