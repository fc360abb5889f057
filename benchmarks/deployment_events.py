"""The deployment benchmark's events under load: a node is lost, slow, rebuilt, added or removed."""

import math
import shutil
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field, replace
from operator import itemgetter
from typing import Any

from deployment_cluster import Cluster
from deployment_driver import Driver
from deployment_report import Figures, Measurement
from evict_page_cache import evict_files
from node_activity import ACTIVITY_HEADER, ActivityRecorder
from node_faults import slow_down_reads, throttle_process
from resource_monitor import repeat_in_background
from timeline import (
    DRIVER_STARTUP_SECONDS,
    LATENCY_TARGET_MS,
    RECOVERY_SECONDS,
    compute_failed_percent,
    compute_success_p99_ms,
    compute_worst_p99_ms,
    count_failures,
    sleep_until,
)

FAULT_SECOND = 5
POLL_INTERVAL_SECONDS = 0.5
# The latency target applies from this long after a node is slow, a domain is killed, or all start.
SLOW_NODE_TARGET_SECONDS = 15
DOMAIN_TARGET_SECONDS = 15
COLD_TARGET_SECONDS = 15
COLD_WINDOW_SECONDS = 5
COLD_DRIVER_STARTUP_SECONDS = 1


@dataclass
class EventRun:
    """A run at a fixed rate. Its seconds count from `start_time`."""

    start_time: float
    duration: float
    # The nodes of the last `status` of each second, in the order of their ports.
    nodes_by_second: dict[int, list[Any]] = field(default_factory=dict)
    activity: ActivityRecorder = field(default_factory=ActivityRecorder)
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
            # The other failures are of connections, such as those to a killed node.
            "error_reply_count": sum(
                count
                for code, count in self.report["runs"][-1]["error_counts"].items()
                if code != "DISCONNECTED"
            ),
        }

    def print_timeline(self) -> None:
        print(
            f"second   goodput   failed   p99 ms  successes{ACTIVITY_HEADER}"
            "  leaders/replicas by node"
        )
        for index, second in enumerate(self.timeline):
            nodes = " ".join(
                f"{node['leader_count']}/{node['replica_count']}"
                + (f"(slow {node['slow_resource']})" if node["slow_resource"] else "")
                for node in self.nodes_by_second.get(index, [])
            )
            print(
                f"{index:>6}{second['completed_count']:>10}{count_failures([second]):>9}"
                f"{compute_worst_p99_ms([second]):>9.1f}{compute_success_p99_ms([second]):>11.1f}"
                f"{self.activity.format_second(index)}  {nodes}"
            )


@contextmanager
def record_run(run: EventRun, driver: Driver, cluster: Cluster) -> Iterator[None]:
    """Starts the load, and waits for its end after the block."""
    with (
        ThreadPoolExecutor() as executor,
        repeat_in_background(lambda: run.sample_nodes(cluster), POLL_INTERVAL_SECONDS),
        run.activity.record_seconds(cluster, run.start_time),
    ):
        future = executor.submit(
            driver.run_workload, run.duration, f"--start-time={run.start_time}", "--warmup=0"
        )
        yield
        run.report = future.result()
    run.print_timeline()


@contextmanager
def run_under_load(driver: Driver, cluster: Cluster, event_seconds: float) -> Iterator[EventRun]:
    """Enters the block at FAULT_SECOND, and leaves it when the load ends, `event_seconds` later."""
    run = EventRun(time.time() + DRIVER_STARTUP_SECONDS, FAULT_SECOND + event_seconds)
    with record_run(run, driver, cluster):
        run.wait_until_second(FAULT_SECOND)
        yield run


def measure_cold_start(driver: Driver, cluster: Cluster) -> Measurement:
    """Times count from the start of the processes."""
    cluster.kill_nodes(range(cluster.layout.node_count))
    evict_files(cluster.directory)
    start_time = time.time()
    cluster.start_nodes(driver.options.memory_mib)
    serving_seconds = time.time() - start_time
    run = EventRun(time.time() + COLD_DRIVER_STARTUP_SECONDS, driver.options.duration)
    delay_seconds = run.start_time - start_time
    with record_run(run, driver, cluster):
        print(f"The load starts {delay_seconds:.1f} s after the processes", flush=True)
    seconds = run.timeline
    warm_seconds = delay_seconds
    for index in range(0, len(seconds), COLD_WINDOW_SECONDS):
        end_index = index + COLD_WINDOW_SECONDS
        if compute_worst_p99_ms(seconds[index:end_index]) >= LATENCY_TARGET_MS:
            warm_seconds = delay_seconds + end_index if end_index < len(seconds) else math.inf
    target_index = max(0, int(COLD_TARGET_SECONDS - delay_seconds))
    figures = {
        "serving_seconds": serving_seconds,
        f"p99_ms_after_{COLD_TARGET_SECONDS}_seconds": compute_worst_p99_ms(seconds[target_index:]),
        "seconds_until_latency_target": warm_seconds,
    }
    return Measurement(run.report, figures)


def measure_recovery(
    driver: Driver,
    cluster: Cluster,
    indexes: Sequence[int],
    target_seconds: int,
    erases_disks: bool = False,
) -> Measurement:
    """Kills the nodes at `indexes` under load, and starts them again after `--down-duration`.

    The latency target applies from `target_seconds` after the kill.
    """
    options = driver.options
    recovery_seconds = math.inf
    with run_under_load(driver, cluster, options.down_duration + options.duration) as run:
        cluster.kill_nodes(indexes)
        for index in indexes if erases_disks else ():
            shutil.rmtree(cluster.directory / f"node{index}")
        run.wait_until_second(FAULT_SECOND + options.down_duration)
        restart_second = run.elapsed_seconds
        cluster.start_nodes(options.memory_mib)
        while run.elapsed_seconds < run.duration and math.isinf(recovery_seconds):
            if cluster.is_fully_replicated():
                recovery_seconds = run.elapsed_seconds - restart_second
            time.sleep(POLL_INTERVAL_SECONDS)
    seconds = run.timeline
    target_index = FAULT_SECOND + target_seconds
    restart_index = int(restart_second)
    end_index = math.ceil(min(len(seconds), restart_second + recovery_seconds))
    figures = run.compute_figures() | {
        "p99_ms_after_failover": compute_worst_p99_ms(seconds[target_index:]),
        "p99_ms_while_down": compute_worst_p99_ms(seconds[target_index:restart_index]),
        "p99_ms_during_recovery": compute_worst_p99_ms(seconds[restart_index:end_index]),
        "p99_ms_after_recovery": compute_worst_p99_ms(seconds[end_index:]),
        "recovery_seconds": recovery_seconds,
    }
    return Measurement(run.report, figures)


def measure_absent_node(driver: Driver, cluster: Cluster) -> Measurement:
    return measure_recovery(driver, cluster, [cluster.layout.node_count - 1], RECOVERY_SECONDS)


def measure_absent_domain(driver: Driver, cluster: Cluster) -> Measurement:
    return measure_recovery(driver, cluster, cluster.list_last_domain(), DOMAIN_TARGET_SECONDS)


def measure_rebuild(driver: Driver, cluster: Cluster) -> Measurement:
    nodes = cluster.read_status()["nodes"]
    size_bytes = max(
        node["size_bytes"] for node in nodes if node["address"] == cluster.addresses[-1]
    )
    report, figures = measure_recovery(
        driver, cluster, [cluster.layout.node_count - 1], RECOVERY_SECONDS, erases_disks=True
    )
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
