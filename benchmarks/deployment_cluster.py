"""Controls the Hivegraph cluster of the deployment benchmark."""

import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from deployment import (
    HOST,
    Layout,
    build_pinned_command,
    fetch_info,
    fetch_text,
    run_pinned,
    start_nodes,
)

EDGE_TYPES = ("follow", "like", "member")
# The shards have settled once their placement has been unchanged for this long.
SETTLED_SECONDS = 5


@dataclass(frozen=True)
class Cluster:
    binary: Path
    layout: Layout
    directory: Path
    base_port: int
    config_text: str
    environment: dict[str, str] = field(default_factory=dict)  # Added to that of the nodes.
    domain_count: int = 0  # Zero makes each node a failure domain.

    @property
    def ports(self) -> range:
        return range(self.base_port, self.base_port + self.layout.node_count)

    @property
    def addresses(self) -> list[str]:
        return [f"{HOST}:{port}" for port in self.ports]

    def list_last_domain(self) -> range:
        """Returns the indexes of the nodes in the failure domain of the last node."""
        node_count = self.layout.node_count
        return range(node_count - 1, -1, -(self.domain_count or node_count))

    def start_nodes(self, memory_mib: int) -> None:
        """Starts the nodes that are not running, and waits until every shard is available."""
        config_path = self.directory / "server.toml"
        config_path.write_text(self.config_text)
        arguments = [f"--memory-mib={memory_mib}", f"--config={config_path}"]
        if self.domain_count:
            arguments.append(f"--failure-domains={self.domain_count}")
        start_nodes(
            self.binary, self.layout, self.directory, self.base_port, arguments, self.environment
        )

    def stop_nodes(self) -> None:
        run_pinned(
            self.layout.driver_cpus, self.binary, "cluster", "down", f"--dir={self.directory}"
        )

    def kill_nodes(self, indexes: Sequence[int]) -> None:
        """Sends SIGKILL to the nodes, and waits until they have exited."""
        descriptors = [os.pidfd_open(self.read_process_id(index)) for index in indexes]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)

    def remove_node(self, index: int) -> None:
        """Decommissions the node, and then deletes its process and its files."""
        arguments = [
            "node",
            "decommission",
            self.addresses[index],
            f"--address={self.addresses[0]}",
        ]
        run_pinned(self.layout.driver_cpus, self.binary, *arguments)
        self.kill_nodes([index])
        shutil.rmtree(self.directory / f"node{index}")
        for suffix in ("pid", "log"):
            (self.directory / f"node{index}.{suffix}").unlink()

    def read_process_id(self, index: int) -> int:
        return int((self.directory / f"node{index}.pid").read_text())

    def read_counters(self) -> dict[int, dict[str, float]]:
        """A node that does not answer has no counters."""
        counters: dict[int, dict[str, float]] = {}
        for index in range(self.layout.node_count):
            with suppress(OSError, ValueError):
                process_id = self.read_process_id(index)
                counters[process_id] = {}
                for name, value in fetch_info(self.ports[index]).items():
                    if name.endswith("_total"):
                        counters[process_id][name] = float(value)
        return counters

    def check_nodes(self) -> None:
        """Exits with the end of the log of a node that does not answer."""
        for index, port in enumerate(self.ports):
            try:
                fetch_info(port)
            except OSError as error:
                log_text = (self.directory / f"node{index}.log").read_text()[-2000:]
                raise SystemExit(f"node {index} does not answer: {error}\n{log_text}") from error

    def read_status(self) -> Any:
        return json.loads(fetch_text(self.base_port, "ADMIN.STATUS"))

    def sum_info_field(self, name: str) -> int:
        return sum(int(fetch_info(port)[name]) for port in self.ports)

    def is_fully_replicated(self) -> bool:
        """Returns whether every shard has all of its replicas, and none is down or far behind."""
        with suppress(OSError):
            return self.sum_info_field("degraded_shards") == 0 and self.read_status()["healthy"]
        return False

    def wait_until_settled(self, timeout_seconds: float) -> None:
        """Waits until no shard splits, merges or moves, and prints a warning on timeout."""
        deadline = time.time() + timeout_seconds
        previous_counts = None
        while time.time() < deadline:
            with suppress(OSError):
                status = self.read_status()
                counts = [node["replica_count"] for node in status["nodes"]]
                if status["healthy"] and counts == previous_counts:
                    return
                previous_counts = counts
            time.sleep(SETTLED_SECONDS)
        print(f"Warning: the shards have not settled after {timeout_seconds:g} s", flush=True)

    def verify_graph(self) -> None:
        """Exits if `verify` finds an inconsistency."""
        addresses = f"--address={','.join(self.addresses)}"
        print(
            run_pinned(self.layout.driver_cpus, self.binary, "verify", addresses),
            end="",
            flush=True,
        )

    def import_graph(self, generate_command: Sequence[object]) -> None:
        """Pipes each edge type from `generate_command` into the `import` of the server's binary."""
        cpus = self.layout.driver_cpus
        addresses = ",".join(self.addresses)
        columns = "source,target,time" + (",text" if "--properties" in generate_command else "")
        for edge_type in EDGE_TYPES:
            arguments = ["-", f"--type={edge_type}"]
            with subprocess.Popen(
                build_pinned_command(cpus, *generate_command, *arguments), stdout=subprocess.PIPE
            ) as generator:
                arguments += [f"--address={addresses}", f"--columns={columns}", "--time-unit=ms"]
                command = build_pinned_command(cpus, self.binary, "import", *arguments)
                importer = subprocess.run(command, stdin=generator.stdout, check=False)
            if importer.returncode != 0 or generator.returncode != 0:
                raise SystemExit(f"the import of type {edge_type} failed")
