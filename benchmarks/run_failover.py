#!/usr/bin/env python3
"""Fails nodes of a local cluster at 60% of its capacity, and times the recovery."""

import argparse
import os
import random
import signal
import socket
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from deployment import HOST, Deployment, Layout, start_nodes
from measurement import assign_cpus, create_parser, run_workload, start_loaded_cluster
from timeline import LATENCY_TARGET_MS, RECOVERY_SECONDS, compute_worst_p99_ms, sleep_until

LOAD_SHARE = 0.6
DRIVER_STARTUP_SECONDS = 2
FAULT_SECOND = 3
PROBE_EDGE_COUNT = 200  # Enough to reach a shard of every leader.
PROBE_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Scenario:
    """Sends `signal_number` to the last node, and resumes or starts it after `down_seconds`."""

    signal_number: signal.Signals
    down_seconds: float
    affects_all_nodes: bool = False
    erases_disk: bool = False


SCENARIOS = {
    "none": Scenario(signal.SIGCONT, 0),  # The control: the signal has no effect.
    "kill": Scenario(signal.SIGKILL, 6),
    "pause": Scenario(signal.SIGSTOP, 6),
    "terminate": Scenario(signal.SIGTERM, 6),
    "restart": Scenario(signal.SIGKILL, 0, affects_all_nodes=True),
    "erase": Scenario(signal.SIGKILL, 4, erases_disk=True),
    "repair": Scenario(signal.SIGKILL, 80),  # The others rebuild its replicas after 60 s.
}


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--capacity", type=float, required=True, help="max_rate of run_benchmark.py")
    add("--scenario", action="append", choices=SCENARIOS, help="repeatable (default: all)")
    return parser.parse_args()


def execute_pipeline(port: int, commands: Sequence[str]) -> list[int]:
    """Returns integer replies. Raises OSError or ValueError unless every command succeeds."""
    with socket.create_connection((HOST, port), PROBE_TIMEOUT_SECONDS) as connection:
        connection.sendall("".join(f"{command}\r\n" for command in commands).encode())
        with connection.makefile() as replies:
            return [int(replies.readline().removeprefix(":")) for _ in commands]


def wait_until_serving(port: int) -> None:
    """Returns once new edges between random vertices have been written and read back."""
    commands = []
    for _ in range(PROBE_EDGE_COUNT):
        source, target = random.getrandbits(63), random.getrandbits(63)
        commands += [f"EDGE.ADD like {source} {target}", f"EDGE.DEGREE like IN {target}"]
    deadline = time.time() + PROBE_TIMEOUT_SECONDS
    while time.time() < deadline:
        try:
            degrees = execute_pipeline(port, commands)[1::2]
        except (OSError, ValueError):
            time.sleep(0.01)
            continue
        if set(degrees) != {1}:
            raise SystemExit(f"expected degree 1 after each acknowledged add, got {degrees}")
        return
    raise SystemExit(f"port {port} does not serve after {PROBE_TIMEOUT_SECONDS} s")


def signal_nodes(deployment: Deployment, indexes: Sequence[int], signal_number: int) -> None:
    for index in indexes:
        os.kill(int((deployment.directory / f"node{index}.pid").read_text()), signal_number)


def inject_fault(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, scenario: Scenario
) -> float:
    """Fails and restores the nodes. Returns the seconds from the signal until lists serve."""
    indexes = range(0 if scenario.affects_all_nodes else layout.node_count - 1, layout.node_count)
    fault_time = time.time()
    signal_nodes(deployment, indexes, scenario.signal_number)

    def restore_nodes() -> None:
        sleep_until(fault_time + scenario.down_seconds)
        if scenario.signal_number in {signal.SIGSTOP, signal.SIGCONT}:
            signal_nodes(deployment, indexes, signal.SIGCONT)
            return
        for index in indexes:
            # `cluster up` would skip a node whose process is still exiting.
            (deployment.directory / f"node{index}.pid").unlink()
            if scenario.erases_disk:
                # Deleting the files now would stall the disk that the other nodes share.
                node_directory = deployment.directory / f"node{index}"
                node_directory.rename(deployment.directory / f"erased-{fault_time}")
        start_nodes(options.binary, layout, deployment.directory, options.base_port)

    with ThreadPoolExecutor() as executor:
        restoration = executor.submit(restore_nodes)
        wait_until_serving(deployment.ports[0])
        outage_seconds = time.time() - fault_time
        restoration.result()
    return outage_seconds


def format_result(outage_seconds: float, run: Any) -> str:
    seconds = run["timeline"][FAULT_SECOND:]
    latencies_ms = [compute_worst_p99_ms([second]) for second in seconds]
    slow_seconds = [index for index, value in enumerate(latencies_ms) if value >= LATENCY_TARGET_MS]
    return (
        f"serving after {outage_seconds:.2f} s; from {RECOVERY_SECONDS} s on, p99"
        f" {compute_worst_p99_ms(seconds[RECOVERY_SECONDS:]):.1f} ms and worst p99 of a second"
        f" {max(latencies_ms[RECOVERY_SECONDS:]):.1f} ms; steal {run['steal_percent']:.1f}%;"
        f" seconds over {LATENCY_TARGET_MS} ms {slow_seconds};"
        f" errors {run['error_counts']}; {run['wrong_count']} of {run['checked_count']} wrong\n"
        f"  p99 of each second: {' '.join(f'{value:.0f}' for value in latencies_ms)}"
    )


def run_scenario(
    options: argparse.Namespace, layout: Layout, deployment: Deployment, scenario: Scenario
) -> str:
    """Runs the workload until `options.duration` seconds after the nodes are restored."""
    start_time = time.time() + DRIVER_STARTUP_SECONDS
    duration = FAULT_SECOND + scenario.down_seconds + options.duration
    with ThreadPoolExecutor() as executor:
        report = executor.submit(
            run_workload,
            argparse.Namespace(**{**vars(options), "duration": duration}),
            layout,
            deployment,
            f"--rate={LOAD_SHARE * options.capacity}",
            f"--start-time={start_time}",
            "--warmup=0",
            "--timeline",
        )
        sleep_until(start_time + FAULT_SECOND)
        outage_seconds = inject_fault(options, layout, deployment, scenario)
        return format_result(outage_seconds, report.result()["runs"][-1])


def main() -> None:
    options = parse_options()
    layout = assign_cpus(options)
    with start_loaded_cluster(options, layout) as deployment:
        results = [
            f"{name}: {run_scenario(options, layout, deployment, SCENARIOS[name])}"
            for name in options.scenario or SCENARIOS
        ]
    print("\n".join(results))


if __name__ == "__main__":
    main()
