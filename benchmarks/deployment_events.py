"""The deployment benchmark's events under load: a node is lost, slow, rebuilt, added or removed."""

import math
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field, replace
from operator import itemgetter
from typing import Any

from deployment_cluster import Cluster
from deployment_driver import Driver
from deployment_report import Figures, Measurement
from node_faults import slow_down_reads, throttle_process
from resource_monitor import repeat_in_background
from timeline import (
    DRIVER_STARTUP_SECONDS,
    RECOVERY_SECONDS,
    compute_failed_percent,
    compute_success_p99_ms,
    compute_worst_p99_ms,
    count_failures,
    sleep_until,
)

FAULT_SECOND = 5
POLL_INTERVAL_SECONDS = 0.5
SLOW_NODE_TARGET_SECONDS = 15  # The latency target applies from this long after a node is slow.


@dataclass
class EventRun:
    """A run at a fixed rate. Its seconds count from `start_time`."""

    start_time: float
    duration: float
    # The nodes of the last `status` of each second, in the order of their ports.
    nodes_by_second: dict[int, list[Any]] = field(default_factory=dict)
    report: Any = None  # The driver's, once the run has ended.

    @property
    def elapsed_seconds(self) -> float:
        return time.time() - self.start_time

    @property
    def timeline(self) -> Any:
        return self.report["runs"][-1]["timeline"]

    def wait_until_second(self, second: float) -> None:
        sleep_until(self.start_time + second)

    def sample_nodes(self, cluster: Cluster) -> None:
        with suppress(OSError):
            nodes = sorted(cluster.read_status()["nodes"], key=itemgetter("address"))
            self.nodes_by_second[math.floor(self.elapsed_seconds)] = nodes

    def find_slow_nodes(self) -> dict[str, int]:
        """Maps the address of each node that `status` named as slow to the first such second."""
        seconds: dict[str, int] = {}
        for second, nodes in self.nodes_by_second.items():
            for node in nodes:
                if node["slow_resource"]:
                    seconds.setdefault(node["address"], second)
        return seconds

    def compute_figures(self, slow_address: str = "") -> Figures:
        """`slow_address` is the only node that `status` may name as slow."""
        return {
            "p99_ms_before": compute_worst_p99_ms(self.timeline[:FAULT_SECOND]),
            "false_slow_node_count": len(self.find_slow_nodes().keys() - {slow_address}),
            "failed_percent": compute_failed_percent(self.timeline[FAULT_SECOND:]),
        }

    def print_timeline(self) -> None:
        print("second   goodput   failed   p99 ms  successes  leaders/replicas by node")
        for index, second in enumerate(self.timeline):
            nodes = " ".join(
                f"{node['leader_count']}/{node['replica_count']}"
                + (f"(slow {node['slow_resource']})" if node["slow_resource"] else "")
                for node in self.nodes_by_second.get(index, [])
            )
            print(
                f"{index:>6}{second['completed_count']:>10}{count_failures([second]):>9}"
                f"{compute_worst_p99_ms([second]):>9.1f}{compute_success_p99_ms([second]):>11.1f}"
                f"  {nodes}"
            )


@contextmanager
def run_under_load(driver: Driver, cluster: Cluster, event_seconds: float) -> Iterator[EventRun]:
    """Enters the block at FAULT_SECOND, and leaves it when the load ends, `event_seconds` later."""
    run = EventRun(time.time() + DRIVER_STARTUP_SECONDS, FAULT_SECOND + event_seconds)
    with (
        ThreadPoolExecutor() as executor,
        repeat_in_background(lambda: run.sample_nodes(cluster), POLL_INTERVAL_SECONDS),
    ):
        future = executor.submit(
            driver.run_workload, run.duration, f"--start-time={run.start_time}", "--warmup=0"
        )
        run.wait_until_second(FAULT_SECOND)
        yield run
        run.report = future.result()
    run.print_timeline()


def measure_recovery(
    driver: Driver, cluster: Cluster, down_seconds: int, erases_disk: bool = False
) -> Measurement:
    """Kills the last node under load, and starts it again after `down_seconds`."""
    index = cluster.layout.node_count - 1
    recovery_seconds = math.inf
    with run_under_load(driver, cluster, down_seconds + driver.options.duration) as run:
        cluster.kill_nodes([index])
        if erases_disk:
            shutil.rmtree(cluster.directory / f"node{index}")
        run.wait_until_second(FAULT_SECOND + down_seconds)
        restart_second = run.elapsed_seconds
        cluster.start_nodes(driver.options.memory_mib)
        while run.elapsed_seconds < run.duration and math.isinf(recovery_seconds):
            if cluster.is_fully_replicated():
                recovery_seconds = run.elapsed_seconds - restart_second
            time.sleep(POLL_INTERVAL_SECONDS)
    seconds = run.timeline
    end_index = math.ceil(min(len(seconds), restart_second + recovery_seconds))
    figures = run.compute_figures() | {
        "p99_ms_after_failover": compute_worst_p99_ms(seconds[FAULT_SECOND + RECOVERY_SECONDS :]),
        "p99_ms_during_recovery": compute_worst_p99_ms(seconds[int(restart_second) : end_index]),
        "recovery_seconds": recovery_seconds,
    }
    return Measurement(run.report, figures)


def measure_rebuild(driver: Driver, cluster: Cluster) -> Measurement:
    nodes = cluster.read_status()["nodes"]
    size_bytes = max(
        node["size_bytes"] for node in nodes if node["address"] == cluster.addresses[-1]
    )
    report, figures = measure_recovery(driver, cluster, down_seconds=5, erases_disk=True)
    figures["rebuild_megabytes_per_second"] = size_bytes / 1e6 / figures["recovery_seconds"]
    return Measurement(report, figures)


def measure_slow_node(
    driver: Driver, cluster: Cluster, fault: AbstractContextManager[None]
) -> Measurement:
    """`fault` slows the last node for `--fault-duration`. The load then runs `--duration` more."""
    options = driver.options
    if options.bypass_slow_node:
        driver = replace(driver, deployment=replace(driver.deployment, ports=cluster.ports[:-1]))
    end_second = FAULT_SECOND + options.fault_duration
    with run_under_load(driver, cluster, options.fault_duration + options.duration) as run, fault:
        run.wait_until_second(end_second)
    address = cluster.addresses[-1]
    target_second = FAULT_SECOND + SLOW_NODE_TARGET_SECONDS
    figures = run.compute_figures(address) | {
        "detection_seconds": run.find_slow_nodes().get(address, math.inf) + 1 - FAULT_SECOND,
        "p99_ms_after_fault": compute_worst_p99_ms(run.timeline[end_second:]),
        f"p99_ms_after_{SLOW_NODE_TARGET_SECONDS}_seconds": compute_worst_p99_ms(
            run.timeline[target_second:end_second]
        ),
    }
    return Measurement(run.report, figures)


def measure_slow_reads(driver: Driver, cluster: Cluster) -> Measurement:
    options = driver.options
    fault = slow_down_reads(
        cluster.directory,
        cluster.read_process_id(cluster.layout.node_count - 1),
        options.read_latency_ms,
        options.reads_per_core * cluster.layout.cores_per_node,
    )
    return measure_slow_node(driver, cluster, fault)


def measure_slow_cpu(driver: Driver, cluster: Cluster) -> Measurement:
    process_id = cluster.read_process_id(cluster.layout.node_count - 1)
    fault = throttle_process(process_id, driver.options.cpu_share)
    return measure_slow_node(driver, cluster, fault)


def measure_growth(driver: Driver, cluster: Cluster) -> Measurement:
    """Adds nodes, and decommissions them after half of `--duration`. No client connects to them."""
    options = driver.options
    grown_cluster = replace(cluster, layout=cluster.layout.add_spare_nodes())
    added_indexes = range(cluster.layout.node_count, grown_cluster.layout.node_count)
    shrink_second = FAULT_SECOND + round(options.duration / 2)
    with run_under_load(driver, cluster, options.duration) as run:
        grown_cluster.start_nodes(options.memory_mib)
        run.wait_until_second(shrink_second)
        added_bytes = sum(
            node["size_bytes"]
            for node in cluster.read_status()["nodes"]
            if node["address"] not in cluster.addresses
        )
        with ThreadPoolExecutor() as executor:
            list(executor.map(grown_cluster.remove_node, added_indexes))
        shrink_seconds = run.elapsed_seconds - shrink_second
    figures = run.compute_figures() | {
        "added_megabytes": added_bytes / 1e6,
        "shrink_seconds": shrink_seconds,
        "p99_ms_while_growing": compute_worst_p99_ms(run.timeline[FAULT_SECOND:shrink_second]),
        "p99_ms_while_shrinking": compute_worst_p99_ms(run.timeline[shrink_second:]),
        "p99_ms_during_changes": compute_worst_p99_ms(run.timeline[FAULT_SECOND:]),
    }
    return Measurement(run.report, figures)
