"""Starts and loads Hivegraph or a peer for the deployment benchmark."""

import argparse
import json
import math
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from deployment import REPLICA_COUNT, Deployment, Layout, fetch_text, supports_bulk_load
from deployment_cluster import SETTLED_SECONDS, Cluster
from deployment_driver import Driver, get_graph_arguments
from deployment_modes import EVENT_MODES, SCENARIO_MODES, STEADY_MODES
from deployment_report import Measurement
from node_faults import build_slow_read_library
from peers import PEER_STARTERS, PeerLauncher
from resource_monitor import read_process_counters
from split_limits import SPLIT_DEFAULTS, compute_split_settings

# Only the benchmark splits shards, and nothing merges them.
MANUAL_SPLIT_SETTINGS = {"split-size-mib": 1 << 20, "merge-delay-ms": 86_400_000}
# Of a peer's memory. The rest is for write buffers, connections and code.
PEER_CACHE_SHARE = 0.7
IDLE_CORE_COUNT = 0.5


class HivegraphStore:
    def __init__(self, options: argparse.Namespace, layout: Layout, directory: Path) -> None:
        settings = compute_split_settings(
            SPLIT_DEFAULTS[options.split_defaults],
            options.size,
            len(layout.server_cpus),
            options.split_scale,
        )
        if options.mode == "many-shards":
            settings = dict(MANUAL_SPLIT_SETTINGS)
        if options.config:
            settings |= tomllib.loads(options.config.read_text())
        text = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
        print(text, end="", flush=True)
        self._options = options
        environment = build_slow_read_library(directory) if options.mode == "slow-reads" else {}
        self._cluster = Cluster(
            options.server_binary,
            layout,
            directory,
            options.base_port,
            text,
            environment,
            options.failure_domains,
        )

    def start_servers(self, node_memory_mib: int) -> Deployment:
        self._cluster.start_nodes(node_memory_mib)
        return Deployment([self._options.binary], self._cluster.ports, self._cluster.directory)

    def stop_servers(self) -> None:
        self._cluster.stop_nodes()

    def read_counters(self) -> dict[int, dict[str, float]]:
        return self._cluster.read_counters()

    def load_graph(self, driver: Driver) -> None:
        options = driver.options
        if options.ordinary_import or not supports_bulk_load(options.server_binary):
            self._cluster.import_graph([options.binary, "generate", *get_graph_arguments(options)])
        else:
            print(driver.run_subcommand("generate", "--load", "--bulk"), end="", flush=True)
        self._cluster.check_nodes()

    def wait_until_settled(self) -> None:
        self._cluster.wait_until_settled(self._options.settle_timeout)

    def run_measurement(self, driver: Driver) -> Measurement:
        self._cluster.check_nodes()
        if scenario := SCENARIO_MODES.get(self._options.mode):
            report, figures = scenario(driver, self._cluster)
        else:
            report, figures = STEADY_MODES[self._options.mode](driver)
        self._cluster.check_nodes()
        if self._options.mode in EVENT_MODES and not self._options.skip_verify:
            self._cluster.verify_graph()
        replicas_per_reactor = self._cluster.sum_info_field("replicas") / driver.core_count
        return Measurement(report, {"replicas_per_reactor": replicas_per_reactor} | figures)


class PeerStore:
    """Its three copies share the cores and the memory of all nodes."""

    def __init__(self, options: argparse.Namespace, layout: Layout, directory: Path) -> None:
        self._options = options
        self._layout = layout
        self._directory = directory
        self._cleanup = ExitStack()
        self._process_ids: list[int] = []

    def start_servers(self, node_memory_mib: int) -> Deployment:
        options = self._options
        launcher = PeerLauncher(
            self._layout,
            self._directory,
            options.base_port,
            cache_mib=round(PEER_CACHE_SHARE * node_memory_mib * options.nodes / REPLICA_COUNT),
            shard_count=options.peer_shards,
            syncs_primary=False,
            cleanup=self._cleanup,
        )
        self._process_ids = launcher.process_ids
        deployment = PEER_STARTERS[options.store](launcher)
        deployment.driver_command.append(f"--batch-interval-us={options.peer_batch_interval_us}")
        return deployment

    def stop_servers(self) -> None:
        self._cleanup.close()

    def read_counters(self) -> dict[int, dict[str, float]]:
        return {process_id: {} for process_id in self._process_ids}

    def load_graph(self, driver: Driver) -> None:
        driver.run_subcommand("generate", "--load")
        driver.deployment.wait_for_replicas()

    def wait_until_settled(self) -> None:
        """Waits for the compactions or flushes that follow a load, which would disturb a run."""
        if self._options.store == "kvrocks":
            for index in range(len(self._process_ids)):
                fetch_text(self._options.base_port + index, "COMPACT")
        previous_seconds = -math.inf
        for _ in range(math.ceil(self._options.settle_timeout / SETTLED_SECONDS)):
            counters = map(read_process_counters, self._process_ids)
            cpu_seconds = sum(counter["cpu_seconds"] for counter in counters)
            if cpu_seconds - previous_seconds < IDLE_CORE_COUNT * SETTLED_SECONDS:
                return
            previous_seconds = cpu_seconds
            time.sleep(SETTLED_SECONDS)
        print("Warning: the servers are still busy after --settle-timeout", flush=True)

    def run_measurement(self, driver: Driver) -> Measurement:
        return STEADY_MODES[self._options.mode](driver)


Store = HivegraphStore | PeerStore
