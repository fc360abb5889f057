"""The measurements of the deployment benchmark: steady load, faults, scans and shard count."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from deployment import REPLICA_COUNT, fetch_text
from deployment_cluster import Cluster
from deployment_driver import SATURATE_FLAG, Driver
from deployment_events import (
    POLL_INTERVAL_SECONDS,
    measure_absent_domain,
    measure_absent_node,
    measure_cold_start,
    measure_growth,
    measure_rebuild,
    measure_slow_cpu,
    measure_slow_reads,
)
from deployment_overload import measure_noisy_clients, measure_overload
from deployment_report import Measurement, decode_latency
from deployment_steal import measure_steal

FEW_REPLICAS_PER_REACTOR = 8
MANY_REPLICAS_PER_REACTOR = 500
SPLIT_THREAD_COUNT = 32
GRAPH_KEY_PREFIX_HEX = "67"


def measure_max_rate(driver: Driver) -> Measurement:
    report = driver.run_workload(driver.options.duration, "--search")
    rate = report["metrics"]["max_rate"]
    return Measurement(report, {"deployment_number": rate / driver.core_count})


def measure_fixed_rate(driver: Driver) -> Measurement:
    report = driver.run_workload(driver.options.duration)
    return Measurement(report, {"worst_p99_ms": decode_latency(report["runs"][-1]["worst_p99_ms"])})


def measure_saturation(driver: Driver) -> Measurement:
    report = driver.run_workload(driver.options.duration, SATURATE_FLAG)
    rate = report["runs"][-1]["throughput"]
    return Measurement(report, {"saturation_per_core": rate / driver.core_count})


def measure_hub_scan(driver: Driver, _cluster: Cluster) -> Measurement:
    report = driver.run_workload(driver.options.duration, "scan", "--warmup=3", "--cursors=16")
    figures = {
        "parallel_scan_links_per_second": report["metrics"]["scan_in_16_cursors_links_per_second"],
        "scan_links_per_second": report["metrics"]["scan_in_1_cursors_links_per_second"],
    }
    return Measurement(report, figures)


def split_largest_shards(cluster: Cluster, shard_count: int, timeout_seconds: float) -> None:
    """Splits shards at their medians until there are `shard_count`. A failed split is retried."""
    deadline = time.time() + timeout_seconds
    while len(shards := json.loads(fetch_text(cluster.base_port, "ADMIN.SHARDS"))) < shard_count:
        if time.time() > deadline:
            raise SystemExit(f"expected {shard_count} shards after splitting, got {len(shards)}")
        candidates = [shard for shard in shards if shard["start"].startswith(GRAPH_KEY_PREFIX_HEX)]
        candidates.sort(key=lambda shard: -int(shard["size_bytes"]))
        with ThreadPoolExecutor(SPLIT_THREAD_COUNT) as executor:
            for shard in candidates[: shard_count - len(shards)]:
                executor.submit(fetch_text, cluster.base_port, f"ADMIN.SPLIT {shard['id']}")
        time.sleep(POLL_INTERVAL_SECONDS)


def measure_many_shards(driver: Driver, cluster: Cluster) -> Measurement:
    figures = {}
    for replica_count in (FEW_REPLICAS_PER_REACTOR, MANY_REPLICAS_PER_REACTOR):
        shard_count = replica_count * driver.core_count // REPLICA_COUNT
        split_largest_shards(cluster, shard_count, timeout_seconds=300)
        cluster.wait_until_settled(driver.options.settle_timeout)
        driver.warm_caches()
        report, result = measure_saturation(driver)
        figures[f"saturation_per_core_at_{replica_count}"] = result["saturation_per_core"]
    few_shards_rate, many_shards_rate = figures.values()
    figures["many_shards_percent"] = 100 * many_shards_rate / few_shards_rate
    return Measurement(report, figures)


# These apply to the peers too.
STEADY_MODES = {
    "search": measure_max_rate,
    "rate": measure_fixed_rate,
    "saturation": measure_saturation,
}
# `verify` checks the graph after these.
EVENT_MODES: dict[str, Callable[[Driver, Cluster], Measurement]] = {
    "cold-start": measure_cold_start,
    "absent-node": measure_absent_node,
    "absent-domain": measure_absent_domain,
    "rebuild": measure_rebuild,
    "slow-reads": measure_slow_reads,
    "slow-cpu": measure_slow_cpu,
    "grow": measure_growth,
    "overload": measure_overload,
    "steal": measure_steal,
}
SCENARIO_MODES = EVENT_MODES | {
    "noisy-clients": measure_noisy_clients,
    "hub-scan": measure_hub_scan,
    "many-shards": measure_many_shards,
}
