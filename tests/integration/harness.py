"""Starts, kills, pauses and restarts real Hivegraph processes on free loopback ports.

Environment variables:
    HIVEGRAPH_BINARY      the binary under test; default build/hivegraph
    HIVEGRAPH_TEST_PORTS  the inclusive port range to allocate from; default 12000-13999
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, TypeVar

import redis

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY_PATH = Path(
    os.environ.get("HIVEGRAPH_BINARY", REPOSITORY_ROOT / "build/hivegraph")
).resolve()
HOST = "127.0.0.1"
CRASH_PATTERN = re.compile(r"check failed|Sanitizer|runtime error:|terminate called")
CRASH_SIGNALS = (signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV)

T = TypeVar("T")


def wait_until(condition: Callable[[], T], description: str, timeout_seconds: float = 60) -> T:
    """Polls `condition` and returns its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.05)
    return result


def run_program(
    *arguments: object, check: bool = True, timeout_seconds: float = 180, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a program and captures its output. `options` go to subprocess.run."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout_seconds, check=False, **options
    )
    if check and result.returncode != 0:
        raise AssertionError(
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return result


@contextmanager
def start_program(*arguments: object) -> Iterator[subprocess.Popen[str]]:
    """Starts a program with pipes for its input and output, and kills it when the block ends."""
    command = [str(argument) for argument in arguments]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def run_hivegraph(*arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return run_program(BINARY_PATH, *arguments, **options)


def create_tls_options(directory: Path) -> dict[str, Any]:
    """Creates a self-signed certificate in `directory`. Returns keyword arguments for Cluster."""
    certificate, key = directory / "node.crt", directory / "node.key"
    request = ("openssl", "req", "-x509", "-nodes", "-subj", "/CN=node", "-addext")
    run_program(*request, f"subjectAltName=IP:{HOST}", "-out", certificate, "-keyout", key)
    authority = f"--tls-ca={certificate}"
    return {
        "server_arguments": ["--tls-cert", certificate, "--tls-key", key, authority],
        "client_arguments": [authority],
        "redis_options": {"ssl": True, "ssl_ca_certs": str(certificate)},
    }


@contextmanager
def reserve_port(offsets: tuple[int, ...] = (0,)) -> Iterator[int]:
    """Yields a free port that no concurrent test process takes, even while its node is down.

    It reserves the ports at `offsets` from that one. Each lock is an abstract Unix socket, which
    the kernel releases if this process dies.
    """
    # An outgoing connection can take any ephemeral port. On some systems, those start at 16384.
    first_port, last_port = os.environ.get("HIVEGRAPH_TEST_PORTS", "12000-13999").split("-")
    for port in range(int(first_port), int(last_port) + 1 - max(offsets)):
        with ExitStack() as locks:
            try:
                for offset in offsets:
                    lock = locks.enter_context(socket.socket(socket.AF_UNIX))
                    lock.bind(f"\0hivegraph-test-port-{port + offset}")
                    socket.create_server((HOST, port + offset)).close()
            except OSError:
                continue
            yield port
            return
    raise RuntimeError(f"no free port in {first_port}-{last_port}")


def execute_pipeline(client: redis.Redis, commands: Sequence[Sequence[object]]) -> list[Any]:
    pipeline = client.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    return pipeline.execute()


def scan_list(
    client: redis.Redis, direction: str, vertex: int, *options: object, cursor: str | bytes = "0"
) -> list[Any]:
    """Returns the elements of a `follow` list from `cursor` on. `options` go to EDGE.PAGE."""
    elements = []
    while True:
        cursor, page = client.execute_command(
            "EDGE.PAGE", "follow", direction, vertex, "CURSOR", cursor, *options
        )
        elements += page
        if cursor in ("0", b"0"):
            return elements


class Node:
    """One server process. It keeps its ports and its data directory across restarts."""

    def __init__(self, cluster: "Cluster", name: str, ports: Sequence[int]):
        self.cluster = cluster
        self.name = name
        self.port, self.peer_port, self.http_port = ports
        self.address, self.peer_address, self.http_address = (f"{HOST}:{port}" for port in ports)
        self.data_directory = cluster.directory / name
        self.log_path = cluster.directory / f"{name}.log"
        self.extra_arguments: list[object] = []
        self.process_options: dict[str, Any] = {}  # For subprocess.Popen.
        self.process: subprocess.Popen[bytes] | None = None
        self.crashed = False

    def build_command(self) -> list[str]:
        options = {
            "--data-dir": self.data_directory,
            "--listen": self.address,
            "--peer-listen": self.peer_address,
            "--http-listen": self.http_address,
            "--join": ",".join(node.peer_address for node in self.cluster.nodes),
            "--failure-domain": self.name,
            "--threads": self.cluster.thread_count,
            "--memory-mib": self.cluster.memory_mib,
        }
        arguments = [BINARY_PATH, "server", *(f"{name}={value}" for name, value in options.items())]
        arguments += [*self.cluster.server_arguments, *self.extra_arguments]
        return [str(argument) for argument in arguments]

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self) -> None:
        """Starts the process and waits until its client port accepts connections."""
        assert not self.is_running(), f"{self.name} is already running"
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                self.build_command(),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                **self.process_options,
            )
        wait_until(self._is_listening, f"{self.name} listens")

    def kill(self) -> None:
        self._terminate(signal.SIGKILL)

    def stop(self) -> int | None:
        """Sends SIGTERM and returns the exit status."""
        return self._terminate(signal.SIGTERM)

    def restart(self) -> None:
        self.kill()
        self.start()

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def wait_until_paused(self) -> None:
        result = os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        assert result.si_code == os.CLD_STOPPED, f"{self.name} exited instead of pausing"

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def delete_data(self) -> None:
        """Kills the process and deletes its data directory."""
        self.kill()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def connect(self, **options: Any) -> redis.Redis:
        defaults = {"socket_timeout": 30, **self.cluster.redis_options}
        return redis.Redis(HOST, self.port, **(defaults | options))

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def _is_listening(self) -> bool:
        assert self.is_running(), f"{self.name} exited at startup:\n{self.read_log()[-4000:]}"
        with socket.socket() as probe:
            return probe.connect_ex((HOST, self.port)) == 0

    def _terminate(self, signal_number: int) -> int | None:
        if self.process is None:
            return None
        self.process.send_signal(signal_number)
        exit_status = self.process.wait(timeout=60)
        self.crashed |= -exit_status in CRASH_SIGNALS
        return exit_status


class Cluster:
    """A local cluster with one failure domain per node. Call close() to end its processes.

    `client_arguments` are added to every subcommand, and `redis_options` to every connection.
    """

    node_class = Node

    def __init__(
        self,
        directory: Path,
        node_count: int = 3,
        *,
        thread_count: int = 2,
        memory_mib: int = 512,
        server_arguments: Sequence[object] = (),
        client_arguments: Sequence[object] = (),
        redis_options: dict[str, Any] | None = None,
    ):
        self.directory = directory
        self.thread_count = thread_count
        self.memory_mib = memory_mib
        self.server_arguments = server_arguments
        self.client_arguments = client_arguments
        self.redis_options = redis_options or {}
        self.nodes: list[Node] = []
        self._port_reservations = ExitStack()
        directory.mkdir(parents=True, exist_ok=True)
        for _ in range(node_count):
            self.add_node()

    def add_node(self) -> Node:
        """Adds a node without starting it."""
        ports = [self._port_reservations.enter_context(reserve_port()) for _ in range(3)]
        self.nodes.append(self.node_class(self, f"node{len(self.nodes)}", ports))
        return self.nodes[-1]

    def start(self) -> None:
        """Starts every node that is not running."""
        for node in self.nodes:
            if not node.is_running():
                node.start()

    def initialize(self, replica_count: int = 3) -> None:
        self.run("init", "--replicas", replica_count)

    def get_addresses(self) -> str:
        """Returns the client addresses of the running nodes, separated by commas."""
        return ",".join(node.address for node in self.nodes if node.is_running())

    def build_command(self, *arguments: object) -> list[str]:
        """Returns the command line of a subcommand that talks to this cluster."""
        connection_arguments = ("--address", self.get_addresses(), *self.client_arguments)
        return [str(argument) for argument in (BINARY_PATH, *arguments, *connection_arguments)]

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a subcommand against this cluster. `options` go to run_program."""
        if "--repair" in arguments:
            options.setdefault("cwd", self.directory)  # For the undo file.
        return run_program(*self.build_command(*arguments), **options)

    def run_json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def recover_shards(self, *lost_nodes: Node, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `shard recover`, and gives up `lost_nodes` and every stopped node."""
        nodes = [*lost_nodes, *(node for node in self.nodes if not node.is_running())]
        names = [f"--lost-node={node.address}" for node in nodes]
        return self.run("shard", "recover", "--accept-data-loss", *names, **options)

    def wait_until_healthy(self) -> None:
        """Waits for all that needs no operator: a repair can be due, and a history superseded."""
        self.run("status", "--wait-replicated")

    def connect(self, **options: Any) -> redis.Redis:
        """Connects to the first running node."""
        return next(node for node in self.nodes if node.is_running()).connect(**options)

    def close(self) -> None:
        """Kills every node and deletes its data. Raises AssertionError if one had crashed."""
        for node in self.nodes:
            node.delete_data()
        self._port_reservations.close()
        for node in self.nodes:
            log = node.read_log()
            if node.crashed or CRASH_PATTERN.search(log):
                raise AssertionError(f"{node.name} crashed:\n{log[-8000:]}")
