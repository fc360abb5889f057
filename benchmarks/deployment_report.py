"""Computes and prints the figures of a run of the deployment benchmark."""

import math
from typing import Any, NamedTuple

from deployment import REPLICA_COUNT
from resource_monitor import ResourceMonitor

MEBIBYTE = 1 << 20
Figures = dict[str, float]


class Measurement(NamedTuple):
    report: Any  # The driver's.
    figures: Figures  # The main figure is the last.


def divide_counts(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else math.nan


def decode_latency(latency_ms: float | None) -> float:
    return math.inf if latency_ms is None else latency_ms


def compute_run_figures(run: Any, monitor: ResourceMonitor, data_bytes: float) -> Figures:
    """`run` is from the driver's JSON report. Disk ratios are to `data_bytes`."""
    seconds = run["duration_seconds"]
    interval = (run["start_unix_seconds"], run["start_unix_seconds"] + seconds)
    operation_count = run["throughput"] * seconds
    success_counts = {
        kind: sum(
            second[kind]["count"] - second[kind]["failure_count"] for second in run["timeline"]
        )
        for kind in ("reads", "writes")
    }
    write_share = divide_counts(success_counts["writes"], sum(success_counts.values()))
    sizes = monitor.get_sizes(*interval)
    peak = max(sizes, key=lambda size: size.resident_bytes + size.page_cache_bytes)

    def get_increase(name: str) -> float:
        return monitor.get_increase(name, *interval)

    def get_per_operation(name: str) -> float:
        return divide_counts(get_increase(name), operation_count)

    return {
        "offered_per_second": run["offered_rate"],
        "completed_per_second": run["throughput"],
        "worst_p99_ms": decode_latency(run["worst_p99_ms"]),
        "failed_count": sum(run["error_counts"].values()),
        "links_per_page": run["links_per_page"],
        "driver_cores": run["driver_cpu_seconds"] / seconds,
        "steal_percent": run["steal_percent"],
        "server_cores": get_increase("cpu_seconds") / seconds,
        "server_cpu_us_per_operation": 1e6 * get_per_operation("cpu_seconds"),
        "cache_loads_per_operation": get_per_operation("cache_loads_total"),
        "cache_preloads_per_operation": get_per_operation("cache_preloads_total"),
        "disk_read_bytes_per_operation": get_per_operation("read_bytes"),
        "peer_messages_per_operation": get_per_operation("peer_sent_messages_total"),
        "peer_bytes_per_operation": get_per_operation("peer_sent_bytes_total"),
        "written_bytes_per_write_and_replica": divide_counts(
            get_per_operation("write_bytes"), write_share * REPLICA_COUNT
        ),
        "rewritten_disk_ratio": get_increase("engine_compacted_bytes_total") / data_bytes,
        "election_count": round(get_increase("elections_total"), 0),
        "snapshot_count": round(get_increase("installed_snapshots_total"), 0),
        "resident_mib": peak.resident_bytes / MEBIBYTE,
        "page_cache_mib": peak.page_cache_bytes / MEBIBYTE,
        "peak_memory_mib": (peak.resident_bytes + peak.page_cache_bytes) / MEBIBYTE,
        "run_disk_ratio": max(size.disk_bytes for size in sizes) / data_bytes,
    }


def format_minutes(run: Any) -> str:
    names = [name for name in run["classes"] if name != "probe"]
    lines = ["p99 ms in minute" + "".join(f"{name:>10}" for name in names)]
    for index, minute in enumerate(run["minutes"]):
        latencies = (decode_latency(minute.get(name, {}).get("p99_ms", 0)) for name in names)
        lines.append(f"{index + 1:>16}" + "".join(f"{value:>10.2f}" for value in latencies))
    return "\n".join(lines)


def format_figures(figures: Figures) -> str:
    return "\n".join(
        f"{name}: {value:{'.4g' if value < 1000 else '.0f'}}" for name, value in figures.items()
    )
