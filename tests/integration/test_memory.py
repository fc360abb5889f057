"""Resident memory: the use and the limit of --memory-mib, and the release of freed pages."""

import re
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import HOST, Cluster, execute_pipeline, run_hivegraph, wait_until

MEMORY_MIB = 128
MIN_BACKGROUND_RELEASE_MEMORY_MIB = 2048
GRAPH = "--scale=0.01"


def read_memory_mib(node, field):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) / 1024


@pytest.mark.release_only
def test_resident_memory_stays_within_limit(start_cluster, tmp_path):
    cluster = start_cluster(memory_mib=MEMORY_MIB)
    edge_path = tmp_path / "edges.csv"
    run_hivegraph("generate", edge_path, "--scale=0.04", "--seed=2")
    cluster.run("import", edge_path, "--type=follow")
    cluster.run("generate", "--load", GRAPH)
    # Each node's links fit in its cache, but not its third of these properties.
    client, properties = cluster.connect(), bytes(2500)
    client.execute_command("EDGE.CREATETYPE", "cold")
    batches = [range(start, start + 500) for start in range(0, 120_000, 500)]
    for sources in batches:
        execute_pipeline(
            client,
            [("EDGE.ADD", "cold", source, source + 1, "PROPS", properties) for source in sources],
        )
    with ThreadPoolExecutor() as executor:
        arguments = ("bench", GRAPH, "--rate=10000", "--duration=3", "--threads=2")
        report = executor.submit(cluster.run_json, *arguments, "--allow-foreign-data")
        for sources in batches:
            commands = [("EDGE.GET", "cold", source, source + 1) for source in sources]
            assert {reply[1] for reply in execute_pipeline(client, commands)} == {properties}
    assert report.result()["wrong_count"] == 0
    for node in cluster.nodes:
        metrics = node.connect().info()
        assert metrics["cache_loads_total"] > 10_000
        assert read_memory_mib(node, "VmHWM") <= MEMORY_MIB


@pytest.mark.release_only
def test_cache_takes_unused_memory_and_returns_it_to_clients(start_cluster):
    memory_mib = 256
    [node] = start_cluster(1, replica_count=1, thread_count=2, memory_mib=memory_mib).nodes

    def send_for_each_key(name, *arguments):
        for first_key in range(0, 100_000, 500):
            keys = range(first_key, first_key + 500)
            execute_pipeline(node.connect(), [(name, key, *arguments) for key in keys])

    # All keys are on one reactor. Reads fill its empty cache, which writes do not.
    send_for_each_key("KV.PUT", bytes(3000))
    node.stop()
    node.start()
    node.cluster.wait_until_healthy()
    client = node.connect()

    def fill_cache(min_share: float = 0.6) -> bool:
        send_for_each_key("KV.GET")
        return bool(client.info()["cache_bytes"] > min_share * memory_mib * 2**20)

    assert fill_cache(min_share=0.45), "an empty cache must grow within one pass"
    # Memory that the start has used returns to a full cache only at about 0.5 MiB a second.
    wait_until(fill_cache, "the cache has taken the unused memory", timeout_seconds=150)
    initial_bytes = client.info()["cache_bytes"]

    # Incomplete requests hold input buffers, and unread replies hold output buffers.
    incomplete_request = b"*3\r\n$6\r\nKV.PUT\r\n$1\r\nk\r\n$100000\r\n" + bytes(60_000)
    unread_requests = [b"KV.GET 1\r\n" * 5000] * 8 + [b"KV.SCAN 0 a 4000\r\n"]
    with ExitStack() as stack:
        for request in [incomplete_request] * 400 + unread_requests:
            connection = stack.enter_context(socket.create_connection((HOST, node.port)))
            connection.sendall(request)
        wait_until(
            lambda: client.info()["cache_bytes"] < initial_bytes - 8 * 2**20,
            "the cache has shrunk",
        )
    assert read_memory_mib(node, "VmHWM") <= memory_mib


@pytest.mark.release_only
def test_large_node_releases_freed_pages_in_the_background(start_cluster):
    cluster = start_cluster(1, replica_count=1, memory_mib=MIN_BACKGROUND_RELEASE_MEMORY_MIB)
    [node] = cluster.nodes
    node.connect().execute_command("KV.PUT", "key", bytes(2**20))
    initial_mib = read_memory_mib(node, "VmRSS")

    def read_large_replies(_):
        with node.connect() as client:
            execute_pipeline(client, [("KV.GET", "key")] * 16)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(read_large_replies, range(4)))
    growth_mib = read_memory_mib(node, "VmHWM") - initial_mib
    assert growth_mib > 16
    wait_until(
        lambda: read_memory_mib(node, "VmRSS") < initial_mib + growth_mib / 2,
        "the reply buffers are released",
        timeout_seconds=15,
    )


@pytest.mark.release_only
@pytest.mark.parametrize(
    "template",
    [
        "EDGE.REMOVE follow {0} {0}\r\nEDGE.GET follow {0} {0}\r\n",
        "EDGE.REMOVE follow 1 {0}\r\nEDGE.PAGE follow OUT 1 LIMIT 1\r\n",
    ],
    ids=["waiting_reads", "overtaking_pages"],
)
def test_idle_connections_release_the_order_of_their_pipelines(
    start_cluster: Callable[..., Cluster], template: str
) -> None:
    [node] = start_cluster(1, replica_count=1, thread_count=1, memory_mib=MEMORY_MIB).nodes
    pipeline = "".join(map(template.format, range(500))).encode() + b"ECHO done\r\n"

    def connect_and_send_pipeline() -> socket.socket:
        connection = socket.create_connection((HOST, node.port), timeout=30)
        connection.sendall(pipeline)
        with connection.makefile("rb") as replies:
            assert b"done\r\n" in replies
        return connection

    with ExitStack() as stack:
        # Closed connections bring the log and the outcomes of writes to their steady size.
        for _ in range(500):
            connect_and_send_pipeline().close()
        initial_mib = read_memory_mib(node, "VmRSS")
        for _ in range(900):
            stack.enter_context(connect_and_send_pipeline())
        wait_until(
            lambda: read_memory_mib(node, "VmRSS") < initial_mib + 10,
            "900 idle connections take less than 10 MiB",
            timeout_seconds=10,
        )
