"""A burst of work from some clients leaves the reactor responsive for the others."""

import socket
import ssl
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import HOST, Cluster, create_tls_options, execute_pipeline
from test_connections import raise_file_limit

MAX_PING_SECONDS = 1
BATCH_SIZE = 10_000


def measure_ping_seconds(cluster: Cluster) -> float:
    start_time = time.monotonic()
    assert all(node.connect().ping() for node in cluster.nodes)
    return time.monotonic() - start_time


def test_readers_of_a_list_under_a_bulk_load_do_not_block_its_reactor(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(3, thread_count=1, memory_mib=1024)
    cluster.start()
    cluster.initialize()
    end_time = time.monotonic() + 8

    def load_edges(index: int) -> None:
        client, first_target = cluster.connect(), index * 10**9
        while time.monotonic() < end_time:
            targets = range(first_target, first_target := first_target + BATCH_SIZE)
            edges = b"".join(struct.pack("<3Q", 1, target, 2**64 - 1) for target in targets)
            assert client.execute_command("EDGE.ADDMANY", "follow", edges) == BATCH_SIZE

    def read_list(index: int) -> None:
        client = cluster.connect()
        command = [
            ("EDGE.PAGE", "follow", "OUT", 1, "LIMIT", 5),
            ("EDGE.DEGREE", "follow", "OUT", 1),
        ]
        commands = [
            (*command[index % 2], "UNTIL", 2**45 + 200 * index + offset) for offset in range(200)
        ]
        while time.monotonic() < end_time:
            execute_pipeline(client, commands)

    with ThreadPoolExecutor(16) as executor:
        tasks = [
            executor.submit(run, index) for run in (load_edges, read_list) for index in range(8)
        ]
        while time.monotonic() < end_time:
            assert measure_ping_seconds(cluster) < MAX_PING_SECONDS
            time.sleep(0.05)
        for task in tasks:
            task.result()


def test_simultaneous_tls_handshakes_do_not_block_the_reactor(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    raise_file_limit()
    cluster = create_cluster(1, thread_count=1, memory_mib=1024, **create_tls_options(tmp_path))
    cluster.start()
    established_client = cluster.connect(single_connection_client=True)
    context = ssl.create_default_context(cafile=tmp_path / "node.crt")
    hello_buffer = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello_buffer, server_hostname=HOST).do_handshake()
    hello = hello_buffer.read()
    node = cluster.nodes[0]
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_connection((HOST, node.port), 30))
            for _ in range(1000)
        ]
        assert node.connect().ping()  # The node has accepted all earlier connections.
        node.pause()
        node.wait_until_paused()
        for client_socket in sockets:
            client_socket.sendall(hello)
        node.resume()
        start_time = time.monotonic()
        assert established_client.ping()
        ping_seconds = time.monotonic() - start_time
        assert all(client_socket.recv(1) for client_socket in sockets)
        assert ping_seconds < (time.monotonic() - start_time) / 4
