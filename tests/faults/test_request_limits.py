"""The time and the memory of requests stay bounded."""

import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from faulty_cluster import FaultyCluster
from harness import Cluster
from raw_client import RawClient
from test_memory import read_memory_mib


def connect_without_majority(cluster: Cluster) -> RawClient:
    cluster.start()
    cluster.initialize()
    cluster.wait_until_healthy()
    for node in cluster.nodes[1:]:
        node.kill()
    return RawClient(cluster.nodes[0])


def test_lookups_of_an_unknown_type_end_at_the_deadline(
    create_cluster: Callable[..., Cluster],
) -> None:
    with connect_without_majority(create_cluster(3)) as client:
        start_time = time.monotonic()
        client.socket.sendall(b"EDGE.ADD unknown 1 2\nEDGE.GET unknown 1 2\n")
        for _ in range(2):
            assert client.read_reply().startswith(b"-UNAVAILABLE")
        assert time.monotonic() - start_time < 5.3


def test_pipelined_type_listings_end_at_the_deadline(
    create_cluster: Callable[..., Cluster],
) -> None:
    with connect_without_majority(create_cluster(3)) as client:
        start_time = time.monotonic()
        client.socket.sendall(b"EDGE.TYPES\nHELLO 4\nEDGE.TYPES\n")
        for prefix in (b"-UNAVAILABLE", b"-NOPROTO", b"-UNAVAILABLE"):
            assert client.read_reply().startswith(prefix)
        elapsed_seconds = time.monotonic() - start_time
    assert elapsed_seconds < 5.3


def test_cluster_change_expires_while_all_nodes_are_suspended(tmp_path: Path) -> None:
    with closing(FaultyCluster(tmp_path, 3, {})) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.wait_until_healthy()
        shard = cluster.run_json("shard", "list")[0]
        target = next(node for node in cluster.nodes if node.address != shard["leader"])
        with RawClient(cluster.nodes[0]) as client:
            assert client.execute_command("PING").startswith(b"+PONG")
            for node in cluster.nodes:
                node.pause()
            for node in cluster.nodes:
                node.wait_until_paused()
                node.set_clock_offset(15)
            client.socket.sendall(f"ADMIN.TRANSFER {shard['id']} {target.address}\n".encode())
            for node in cluster.nodes:
                node.resume()
            assert client.read_reply().startswith(b"-UNAVAILABLE")


def test_many_cursor_requests_for_a_hub_stay_within_the_memory_limit(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(1, thread_count=1, memory_mib=256)
    cluster.start()
    cluster.initialize(replica_count=1)
    node, batch_size, request_count = cluster.nodes[0], 10_000, 1000
    loader = node.connect()
    for first_source in range(0, 4_000_000, batch_size):
        sources = range(first_source, first_source + batch_size)
        edges = b"".join(struct.pack("<3Q", source, 1, source + 1) for source in sources)
        assert loader.execute_command("EDGE.ADDMANY", "follow", edges) == batch_size

    def count_cursor_replies(client_index: int) -> int:
        times = range(client_index * request_count, (client_index + 1) * request_count)
        with RawClient(node) as client:
            # Different windows keep the reads from being coalesced.
            command = b"EDGE.CURSORS follow IN 1 1024 SINCE %d\n"
            client.socket.sendall(b"".join(command % since for since in times))
            return sum(client.read_reply().startswith(b"*") for _ in times)

    with ThreadPoolExecutor(4) as executor:
        assert sum(executor.map(count_cursor_replies, range(4))) >= request_count
    assert read_memory_mib(node, "VmHWM") < cluster.memory_mib
