"""Starts and loads the stores of the network benchmark, and runs workloads on them."""

import argparse
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, replace
from typing import Any

from deployment import Deployment, Layout
from deployment_cluster import Cluster
from deployment_driver import MAX_RATE_PER_CORE, SATURATE_FLAG
from deployment_report import Figures, decode_latency
from graph_samples import create_client
from measurement import create_data_directory, load_graph, run_workload

SATURATION_PIPELINE_DEPTH = 256


def sum_counters(deployment: Deployment) -> Counter[str]:
    counters: Counter[str] = Counter()
    for endpoint in deployment.endpoints:
        with create_client(endpoint, deployment.password_path) as client:
            info = client.info()
        for unit in ("messages", "batches", "bytes"):
            counters[f"peer_{unit}"] += int(info[f"peer_sent_{unit}_total"])
    return counters


def summarize_run(run: Any) -> Figures:
    """`run` is from the driver's JSON report."""
    figures = {
        "offered_per_second": run["offered_rate"],
        "completed_per_second": run["throughput"],
        "failed_count": sum(run["error_counts"].values()),
        "driver_cores": run["driver_cpu_seconds"] / run["duration_seconds"],
        "steal_percent": run["steal_percent"],
    }
    if "server_cpu_seconds" in run:
        figures["server_cpu_us_per_operation"] = run["server_cpu_us_per_operation"]
        figures["server_cores"] = run["server_cpu_seconds"] / run["duration_seconds"]
    return figures | {"worst_p99_ms": decode_latency(run["worst_p99_ms"])}


@dataclass(frozen=True)
class Testbed:
    options: argparse.Namespace
    layout: Layout
    cleanup: ExitStack  # Stops the servers and deletes their data.

    @property
    def core_count(self) -> int:
        return len(self.layout.server_cpus)

    def get_rate(self, default_per_core: float) -> float:
        return float(self.options.rate or default_per_core * self.core_count)

    def get_saturation_arguments(self) -> list[str]:
        return [SATURATE_FLAG, f"--rate={MAX_RATE_PER_CORE * self.core_count}"]

    def start_cluster(self, config_text: str = "") -> tuple[Cluster, Deployment]:
        """Starts Hivegraph on loopback, and loads the graph."""
        options = self.options
        directory = self.cleanup.enter_context(create_data_directory(options.data_parent))
        config_text += options.config.read_text() if options.config else ""
        cluster = Cluster(
            options.server_binary, self.layout, directory, options.base_port, config_text
        )
        self.cleanup.callback(cluster.stop_nodes)
        cluster.start_nodes(options.memory_mib)
        deployment = Deployment([options.binary], cluster.ports, directory)
        self.load_cluster(deployment)
        return cluster, deployment

    def load_cluster(self, deployment: Deployment) -> None:
        """Uses the server's binary, because a later loader may need commands that it lacks."""
        loader = replace(deployment, driver_command=[self.options.server_binary])
        load_graph(self.options, self.layout, loader)

    def run_workload(self, deployment: Deployment, *arguments: object, duration: float = 0) -> Any:
        """Returns the driver's report. The default duration is --duration."""
        options = vars(self.options) | {"duration": duration or self.options.duration}
        return run_workload(argparse.Namespace(**options), self.layout, deployment, *arguments)

    def warm_caches(self, deployment: Deployment) -> float:
        """Saturates the store for --warmup seconds, and returns its throughput."""
        arguments = [*self.get_saturation_arguments(), f"--pipeline={SATURATION_PIPELINE_DEPTH}"]
        report = self.run_workload(deployment, *arguments, duration=self.options.warmup)
        return float(report["runs"][-1]["throughput"])

    def measure_traffic(self, deployment: Deployment, *arguments: object) -> tuple[Any, Figures]:
        """Returns a run and its figures, which include the peer traffic of each operation."""
        initial_counters = sum_counters(deployment)
        run = self.run_workload(deployment, *arguments, "--warmup=0")["runs"][-1]
        operation_count = sum(histogram["count"] for histogram in run["classes"].values())
        traffic = {
            f"{name}_per_operation": increase / operation_count
            for name, increase in (sum_counters(deployment) - initial_counters).items()
        }
        return run, traffic | summarize_run(run)
