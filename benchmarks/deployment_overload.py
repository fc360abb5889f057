"""The deployment benchmark's modes for admission control: overload and noisy clients."""

import json
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from copy import copy
from dataclasses import replace

from deployment import HOST, REPLY_TIMEOUT_SECONDS, build_pinned_command, fetch_text, run_pinned
from deployment_cluster import Cluster
from deployment_driver import SATURATE_FLAG, Driver, get_graph_arguments
from deployment_events import FAULT_SECOND, run_under_load
from deployment_report import Measurement
from timeline import (
    RECOVERY_SECONDS,
    compute_failed_percent,
    compute_success_p99_ms,
    compute_worst_p99_ms,
)

SATURATION_SECONDS = 5
SATURATION_MULTIPLES = (0.75, 1, 1.25, 1.5, 2, 3)
SETTLING_SECONDS = 2  # Not measured, after the offered load or the noisy client has changed.
OVERLOAD_START_SECOND = 3  # Of `bench overload`.

NOISE_TYPE = "noise"
NOISE_HUB = 1
PIPELINED_ADD_COUNT = 1000
PAGE_LIMIT = 10_000


def set_rate(driver: Driver, rate: float) -> Driver:
    options = copy(driver.options)
    options.rate_per_core = rate / driver.core_count
    return replace(driver, options=options)


def measure_overload(driver: Driver, _cluster: Cluster) -> Measurement:
    """Offers multiples of the saturation rate, and then three times `--rate-per-core`."""
    duration = int(driver.options.duration)
    saturation = driver.run_workload(SATURATION_SECONDS, SATURATE_FLAG)["runs"][-1]["throughput"]
    rows, goodputs = [], []
    for multiple in SATURATION_MULTIPLES:
        report = set_rate(driver, multiple * saturation).run_workload(
            SETTLING_SECONDS + duration, "--warmup=0"
        )
        seconds = report["runs"][-1]["timeline"][SETTLING_SECONDS:][:duration]
        goodputs.append(sum(second["completed_count"] for second in seconds) / duration)
        rows.append(
            f"{multiple * saturation:>9.0f}{goodputs[-1]:>9.0f}"
            f"{compute_failed_percent(seconds):>10.1f}{compute_success_p99_ms(seconds):>19.0f}"
        )
        time.sleep(SETTLING_SECONDS)
    report = driver.run_workload(duration, "overload")
    timeline = report["runs"][-1]["timeline"]
    end_second = OVERLOAD_START_SECOND + duration
    completed_count = sum(
        second["completed_count"] for second in timeline[OVERLOAD_START_SECOND:end_second]
    )
    print("  offered  goodput  failed %  p99 ms (successes)", *rows, sep="\n")
    capacity = driver.options.rate_per_core * driver.core_count
    figures = {
        "saturation_per_core": saturation / driver.core_count,
        "goodput_percent_of_capacity": 100 * completed_count / duration / capacity,
        "p99_ms_after_overload": compute_worst_p99_ms(timeline[end_second + RECOVERY_SECONDS :]),
        "min_goodput_percent_of_saturation": 100 * min(goodputs[1:]) / saturation,
    }
    return Measurement(report, figures)


def send_batches(port: int, batches: Iterator[bytes], end_time: float) -> int:
    """Sends each batch of inline commands after the replies to the last. Returns their number."""
    batch_count = 0
    with socket.create_connection((HOST, port), REPLY_TIMEOUT_SECONDS) as connection:
        while time.time() < end_time:
            batch_count += 1
            connection.sendall(next(batches) + b"PING\r\n")
            tail = b""
            while not tail.endswith(b"+PONG\r\n"):
                if not (received := connection.recv(1 << 20)):
                    raise SystemExit(f"the node on port {port} closed the noisy connection")
                tail = tail[-8:] + received[-8:]
    return batch_count


def generate_scans(hub: str, option: str) -> Iterator[bytes]:
    """The pages start at random times of the graph's five years, so that most are not cached."""
    while True:
        until_ms = 1_600_000_000_000 + random.getrandbits(37)
        yield f"EDGE.PAGE follow IN {hub} LIMIT {PAGE_LIMIT} UNTIL {until_ms} {option}\r\n".encode()


def generate_adds() -> Iterator[bytes]:
    """Half of the edges go to NOISE_HUB, which is purged afterwards."""
    while True:
        sources = (random.getrandbits(63) for _ in range(PIPELINED_ADD_COUNT))
        yield "".join(
            f"EDGE.ADD {NOISE_TYPE} {source} {NOISE_HUB if source % 2 else source // 2}\r\n"
            for source in sources
        ).encode()


def find_hub(driver: Driver) -> str:
    """A tiny share of the graph suffices for `generate` to name the hub."""
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        arguments = ["generate", file.name, "--json", "--client-count=1000"]
        arguments += get_graph_arguments(driver.options)
        output = run_pinned(driver.layout.driver_cpus, driver.options.binary, *arguments)
    return str(json.loads(output)["hub"])


def measure_noisy_clients(driver: Driver, cluster: Cluster) -> Measurement:
    """Runs each noisy client for `--duration` beside the checked workload."""
    duration = int(driver.options.duration)
    hub = find_hub(driver)
    fetch_text(cluster.base_port, f"EDGE.CREATETYPE {NOISE_TYPE}")

    def run_tool(end_time: float, *arguments: object) -> None:
        address_argument = f"--address={driver.deployment.addresses}"
        command = build_pinned_command(
            driver.layout.driver_cpus, driver.options.server_binary, *arguments, address_argument
        )
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(command, capture_output=True, timeout=end_time - time.time(), check=True)

    def run_backup(end_time: float) -> None:
        while time.time() < end_time:
            with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as directory:
                run_tool(end_time, "backup", f"{directory}/backup")

    batches_by_name = {
        "scan": generate_scans(hub, ""),
        "property_scan": generate_scans(hub, "WITHPROPS"),
        "pipelined_adds": generate_adds(),
    }
    tools_by_name: dict[str, Callable[[float], None]] = {
        "purge": lambda end_time: run_tool(end_time, "purge", NOISE_HUB, f"--type={NOISE_TYPE}"),
        "backup": run_backup,
    }
    names = [*batches_by_name, *tools_by_name]
    period = duration + SETTLING_SECONDS
    figures = {}
    ports = cluster.ports[1:] if driver.options.bypass_noisy_node else cluster.ports
    workload_driver = replace(driver, deployment=replace(driver.deployment, ports=ports))
    with run_under_load(workload_driver, cluster, len(names) * period) as run:
        for index, name in enumerate(names):
            run.wait_until_second(FAULT_SECOND + index * period)
            end_time = time.time() + duration
            if name in tools_by_name:
                tools_by_name[name](end_time)
            else:
                batch_count = send_batches(cluster.base_port, batches_by_name[name], end_time)
                figures[f"{name}_batches_per_second"] = batch_count / duration
    figures["p99_ms_alone"] = compute_worst_p99_ms(run.timeline[:FAULT_SECOND])
    p99_by_name = {
        f"p99_ms_beside_{name}": compute_worst_p99_ms(
            run.timeline[FAULT_SECOND + index * period :][:duration]
        )
        for index, name in enumerate(names)
    }
    figures |= p99_by_name | {"p99_ms_beside_noisy_clients": max(p99_by_name.values())}
    return Measurement(run.report, figures)
