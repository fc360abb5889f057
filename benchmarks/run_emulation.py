#!/usr/bin/python3
"""Runs a cluster of many machines at its full rate on one, with slowed clocks. Requires root."""

import argparse
import json
import math
import mmap
import os
import resource
import signal
import struct
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from deployment import REPLICA_COUNT, Deployment, Layout
from deployment_report import Figures, decode_latency, format_figures
from measurement import add_common_options, create_data_directory, load_graph
from network_testbed import Testbed
from zones import Zone, create_zones, run_ip_commands, start_zoned_cluster

RATE_PER_NODE = 100_000
CONNECTIONS_PER_REACTOR = 4
# The default slowdown leaves each operation this much CPU time, about 1.5 times what it needs.
CPU_SECONDS_PER_OPERATION = 220e-6
# Fills the caches and opens the links, at a fraction of the rate and of the slowdown.
WARMUP_DIVISOR = 8
WARMUP_OPERATION_COUNT = 100_000
THREADS_PER_NODE, THREADS_PER_REACTOR = 16, 20  # Upper estimates.
TCP_SETTINGS = {
    # The kernel's timers are not slowed, and must neither pace nor repeat packets.
    "tcp_congestion_control": "reno",
    "tcp_slow_start_after_idle": "0",
    "tcp_early_retrans": "0",
    "tcp_autocorking": "0",
    "tcp_min_rtt_wlen": "1",  # Forgets the round trips of an earlier slowdown after a second.
}


class EmulatedClock:
    """Writes the ClockFile of src/network_bench/machine_emulation_main.cc."""

    PERIOD_COUNT = 8
    NOTICE_SECONDS = 0.2

    def __init__(self, path: Path) -> None:
        unused_periods = [2**63 - 1, 1] * self.PERIOD_COUNT
        values = [time.time_ns() - time.monotonic_ns(), *unused_periods]
        path.write_bytes(struct.pack(f"{len(values)}q", *values))
        with path.open("r+b") as file:
            self._values = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self._period_count = 0
        self.path = path

    def slow_down(self, factor: int) -> None:
        """`factor` is relative to real time, and must not be below an earlier one."""
        index = 1 + 2 * self._period_count
        self._period_count += 1
        self._values[index + 1] = factor
        self._values[index] = time.monotonic_ns() + int(self.NOTICE_SECONDS * 1e9)
        time.sleep(self.NOTICE_SECONDS)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=24, help="default 24")
    add("--reactors", type=int, default=8, help="per node (default 8)")
    add("--rate", type=float, help="operations per second (default: 100,000 per node)")
    add("--duration", type=float, default=0.25, help="emulated seconds (default 0.25)")
    add("--round-trip-ms", type=float, default=1, help="between two zones (default 1)")
    add("--sync-ms", type=float, default=0.5, help="duration of a sync (default 0.5)")
    add("--cpu-percent", type=int, default=50, help="of the CPU time, as emulated (default 50)")
    add("--slowdown", type=int, help="of the clocks (default: from --rate and --cpus)")
    add("--scale", type=float, default=0.05, help="of the graph (default 0.05)")
    add("--memory-mib", type=int, help="per node (default: 128 per reactor, at least 256)")
    add("--server-binary", type=Path, help="runs the nodes and loads them (default: --binary)")
    add("--config", type=Path, help="server configuration file")
    add("--output", type=Path, help="file for the figures, as JSON")
    add_common_options(parser)
    parser.set_defaults(data_parent=Path("/dev/shm"), hub_followers=0)
    options = parser.parse_args()
    if options.nodes < REPLICA_COUNT:
        parser.error(f"--nodes must be at least {REPLICA_COUNT}, got {options.nodes}")
    for name in ("reactors", "rate", "duration", "slowdown"):
        if (value := getattr(options, name)) is not None and value <= 0:
            parser.error(f"--{name} must be positive, got {value:g}")
    for name in ("round_trip_ms", "sync_ms", "cpu_percent"):
        if (value := getattr(options, name)) < 0:
            parser.error(f"--{name.replace('_', '-')} must not be negative, got {value:g}")
    thread_count = options.nodes * (THREADS_PER_NODE + THREADS_PER_REACTOR * options.reactors)
    if thread_count > (limit := int(Path("/proc/sys/kernel/pid_max").read_text()) // 2):
        parser.error(
            f"--nodes {options.nodes} and --reactors {options.reactors} need up to {thread_count}"
            f" threads, and half of kernel.pid_max is {limit}"
        )
    options.server_binary = options.server_binary or options.binary
    options.network_binary = options.binary.with_name("network_bench")
    if not options.network_binary.exists():
        parser.error(f"{options.network_binary} is missing; build that target")
    options.rate = options.rate or RATE_PER_NODE * options.nodes
    options.memory_mib = options.memory_mib or 128 * max(2, options.reactors)
    options.slowdown = options.slowdown or math.ceil(
        options.rate * CPU_SECONDS_PER_OPERATION / len(options.cpus)
    )
    return options


def configure_tcp(zone: Zone | None = None) -> None:
    """Changes the network namespace of the calling thread, which create_zones() has created."""
    for name, value in TCP_SETTINGS.items():
        Path("/proc/sys/net/ipv4", name).write_text(value)
    if zone:
        run_ip_commands(f"route change 10.0.0.0/16 dev relay src {zone.host} rto_min 30s")


def start_cluster(testbed: Testbed) -> Deployment:
    """Returns a loaded and warm cluster, whose clocks are slowed by --slowdown."""
    options, layout = testbed.options, testbed.layout
    directory = testbed.cleanup.enter_context(create_data_directory(options.data_parent))
    clock = EmulatedClock(directory / "clock")
    prefix = [
        "env",
        f"LD_PRELOAD={options.binary.resolve().with_name('libmachine_emulation.so')}",
        f"HIVEGRAPH_EMULATED_CLOCK={clock.path}",
    ]
    server_prefix = [
        *prefix,
        f"HIVEGRAPH_EMULATED_CPU_PERCENT={options.cpu_percent}",
        f"HIVEGRAPH_EMULATED_SYNC_US={round(1000 * options.sync_ms)}",
    ]
    zones = create_zones(options, layout, testbed.cleanup, prefix)
    configure_tcp()
    for zone in zones:
        zone.executor.submit(configure_tcp, zone).result()
    # A node whose threads wait for a real CPU must not miss its heartbeats.
    nodes_per_cpu = options.nodes / len(options.cpus)
    load_slowdown = min(math.ceil(nodes_per_cpu * options.reactors**0.5 / 4), options.slowdown)
    clock.slow_down(load_slowdown)
    deployment = start_zoned_cluster(options, layout, directory, zones, server_prefix)
    load_graph(
        options, layout, replace(deployment, driver_command=[*prefix, options.server_binary])
    )

    deployment = replace(deployment, driver_command=[*prefix, options.binary])
    warmup_slowdown = max(load_slowdown, options.slowdown // WARMUP_DIVISOR)
    clock.slow_down(warmup_slowdown)
    rate = options.rate * warmup_slowdown / options.slowdown
    duration = min(WARMUP_OPERATION_COUNT / rate, 2 * options.duration)
    arguments = get_load_arguments(options, rate)
    testbed.run_workload(deployment, *arguments, "--warmup=0", duration=duration)
    clock.slow_down(options.slowdown)
    return deployment


def get_load_arguments(options: argparse.Namespace, rate: float) -> list[str]:
    connection_count = CONNECTIONS_PER_REACTOR * options.nodes * options.reactors
    return [f"--rate={rate}", f"--connections={connection_count}", "--threads=2"]


def read_cpu_ticks(cpus: list[int]) -> tuple[int, int]:
    """Returns the idle and the total time of `cpus`."""
    names = {f"cpu{cpu}" for cpu in cpus}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    return sum(row[3] + row[4] for row in ticks), sum(sum(row) for row in ticks)


def measure_cluster(testbed: Testbed, deployment: Deployment) -> Figures:
    options = testbed.options
    initial_idle_ticks, initial_ticks = read_cpu_ticks(options.cpus)
    run, figures = testbed.measure_traffic(deployment, *get_load_arguments(options, options.rate))
    idle_ticks, ticks = read_cpu_ticks(options.cpus)
    figures["slowdown"] = options.slowdown
    figures["host_idle_percent"] = 100 * (idle_ticks - initial_idle_ticks) / (ticks - initial_ticks)
    for name in ("page_out", "add"):
        for field in ("p50_ms", "p99_ms"):
            figures[f"{name}_{field}"] = decode_latency(run["classes"][name][field])
    return figures


def create_testbed(options: argparse.Namespace, cleanup: ExitStack) -> Testbed:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the servers too.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    os.sched_setaffinity(0, options.cpus)
    layout = Layout(options.nodes, options.cpus, options.cpus, options.reactors)
    return Testbed(options, layout, cleanup)


def main() -> None:
    options = parse_options()
    with ExitStack() as cleanup:
        testbed = create_testbed(options, cleanup)
        figures = measure_cluster(testbed, start_cluster(testbed))
    if options.output:
        options.output.write_text(json.dumps(figures))
    print(format_figures(figures))


if __name__ == "__main__":
    main()
