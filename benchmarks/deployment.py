"""Divides a machine's CPUs between the servers and the driver, and starts a Hivegraph cluster."""

import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import cycle
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
DEFAULT_USER = "default"
HOST = "127.0.0.1"
REPLICA_COUNT = 3
REPLY_TIMEOUT_SECONDS = 10


@dataclass(frozen=True)
class Layout:
    node_count: int
    server_cpus: list[int]
    driver_cpus: list[int]
    emulated_cores_per_node: int = 0  # If positive, all nodes share `server_cpus`.
    spare_cpus: list[int] = field(default_factory=list)  # For nodes that join later.

    @property
    def cores_per_node(self) -> int:
        return self.emulated_cores_per_node or max(1, len(self.server_cpus) // self.node_count)

    def get_node_cpus(self, node_index: int) -> list[int]:
        if self.emulated_cores_per_node:
            return self.server_cpus
        return self.server_cpus[node_index * self.cores_per_node :][: self.cores_per_node]

    def reserve_spare_nodes(self, spare_count: int) -> "Layout":
        """Returns the layout without its last `spare_count` nodes, whose CPUs become spare."""
        node_count = self.node_count - spare_count
        cpus, cpu_count = self.server_cpus, node_count * self.cores_per_node
        return Layout(node_count, cpus[:cpu_count], self.driver_cpus, spare_cpus=cpus[cpu_count:])

    def add_spare_nodes(self) -> "Layout":
        node_count = self.node_count + len(self.spare_cpus) // self.cores_per_node
        return Layout(node_count, self.server_cpus + self.spare_cpus, self.driver_cpus)


@dataclass(frozen=True)
class Deployment:
    """A running store. `driver_command` takes the subcommands `generate` and `bench`."""

    driver_command: list[object]
    ports: Sequence[int]
    directory: Path
    # Returns once every replica has applied the load.
    wait_for_replicas: Callable[[], None] = lambda: None
    hosts: Sequence[str] = (HOST,)  # Assigned to the ports in rotation.
    password_path: Path | None = None  # Of DEFAULT_USER.

    @property
    def connection_arguments(self) -> list[str]:
        credentials = [f"--user={DEFAULT_USER}", f"--password-file={self.password_path}"]
        return [f"--address={self.addresses}", *(credentials if self.password_path else [])]

    @property
    def endpoints(self) -> list[tuple[str, int]]:
        return list(zip(cycle(self.hosts), self.ports))

    @property
    def addresses(self) -> str:
        return ",".join(f"{host}:{port}" for host, port in self.endpoints)


def supports_bulk_load(binary: Path) -> bool:
    """Release 0.1, with which the benchmarks compare, does not."""
    command = [str(binary), "import", "--help"]
    return "--bulk" in subprocess.run(command, capture_output=True, text=True, check=True).stdout


def parse_cpu_list(text: str) -> list[int]:
    """Parses a list such as 0-7,16."""
    cpus: set[int] = set()
    for interval in text.split(","):
        first, _, last = interval.partition("-")
        cpus.update(range(int(first), int(last or first) + 1))
    if not cpus:
        raise ValueError(text)
    return sorted(cpus)


def plan_layout(cpus: list[int], node_count: int | None, cores_per_node: int | None) -> Layout:
    """Defaults to 6 nodes of 3 cores, or to as much of that as leaves the driver a quarter."""
    server_budget = len(cpus) * 3 // 4
    if server_budget < REPLICA_COUNT and not (node_count or cores_per_node):
        return Layout(REPLICA_COUNT, cpus, cpus)
    node_count = node_count or (6 if server_budget >= 6 * (cores_per_node or 1) else REPLICA_COUNT)
    core_count = node_count * (cores_per_node or min(3, max(1, server_budget // node_count)))
    if core_count >= len(cpus):
        raise SystemExit(
            f"{core_count} server cores and a driver need more than the {len(cpus)} CPUs of --cpus"
        )
    return Layout(node_count, cpus[:core_count], cpus[core_count:])


def build_pinned_command(cpus: Sequence[int], *arguments: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *map(str, arguments)]


def run_pinned(cpus: Sequence[int], *arguments: object) -> str:
    """Returns the standard output of a command, and exits if the command fails."""
    command = build_pinned_command(cpus, *arguments)
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(f"{result.stdout}{' '.join(command)} exited with {result.returncode}")
    return result.stdout


@contextmanager
def start_pinned(
    cpus: Sequence[int], *arguments: object, **options: Any
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a command until the block ends. `options` go to subprocess.Popen."""
    with subprocess.Popen(build_pinned_command(cpus, *arguments), **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until_listening(endpoints: Sequence[tuple[str, int]], timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    for host, port in endpoints:
        while True:
            with socket.socket() as connection:
                if connection.connect_ex((host, port)) == 0:
                    break
            if time.monotonic() > deadline:
                raise SystemExit(f"{host}:{port} does not listen after {timeout_seconds:g} s")
            time.sleep(0.05)


def fetch_text(port: int, command: str, host: str = HOST, password: str | None = None) -> str:
    """Returns a string reply. Raises OSError if there is another reply, or none."""
    with socket.create_connection((host, port), REPLY_TIMEOUT_SECONDS) as connection:
        login = f"AUTH {password}\r\n" if password else ""
        connection.sendall(f"{login}{command}\r\n".encode())
        with connection.makefile("rb") as reply:
            if login:
                reply.readline()
            header = reply.readline()
            if header.startswith(b"+"):
                return header[1:].decode().strip()
            if not header.startswith(b"$"):
                raise ConnectionError(f"{command} on port {port} returned {header!r}")
            return reply.read(int(header[1:])).decode()


def fetch_info(port: int) -> dict[str, str]:
    return dict(line.split(":", 1) for line in fetch_text(port, "INFO").splitlines() if ":" in line)


def start_nodes(
    binary: Path,
    layout: Layout,
    directory: Path,
    base_port: int,
    cluster_arguments: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
) -> None:
    """Starts the nodes that are not running, with `environment`, and waits until they serve."""
    arguments = [
        f"--dir={directory}",
        f"--nodes={layout.node_count}",
        f"--threads={layout.cores_per_node}",
        f"--base-port={base_port}",
        *cluster_arguments,
    ]
    if layout.server_cpus != layout.driver_cpus:
        arguments.append("--pin-cpus")
    variables = [f"{name}={value}" for name, value in (environment or {}).items()]
    run_pinned(layout.server_cpus, "env", *variables, binary, "cluster", "up", *arguments)


@contextmanager
def start_hivegraph(
    binary: Path,
    layout: Layout,
    directory: Path,
    base_port: int,
    cluster_arguments: Sequence[object] = (),
    keeps_running: bool = False,
) -> Iterator[Deployment]:
    try:
        start_nodes(binary, layout, directory, base_port, cluster_arguments)
        yield Deployment([binary], range(base_port, base_port + layout.node_count), directory)
    finally:
        if not keeps_running:
            run_pinned(layout.driver_cpus, binary, "cluster", "down", f"--dir={directory}")
