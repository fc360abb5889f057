"""Large commands, large replies and slow readers wait for memory and harm no other client."""

import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness import execute_pipeline
from raw_client import RawClient
from test_memory import MEMORY_MIB, read_memory_mib

MAX_VALUE = bytes(2**20)


def run_clients(cluster, client_count, run_client):
    """Returns the results of run_client(index, client) on concurrent connections to all nodes."""

    def connect_and_run(index):
        with cluster.nodes[index % len(cluster.nodes)].connect() as client:
            return run_client(index, client)

    with ThreadPoolExecutor(client_count) as executor:
        return list(executor.map(connect_and_run, range(client_count)))


def assert_nodes_are_unharmed(cluster):
    for node in cluster.nodes:
        assert read_memory_mib(node, "VmHWM") <= MEMORY_MIB
        assert node.connect().info()["dropped_connections_total"] == 0


@pytest.mark.release_only
def test_concurrent_large_values_wait_for_memory(start_cluster):
    cluster = start_cluster(memory_mib=MEMORY_MIB)

    def write_values(index, client):
        return execute_pipeline(client, [("KV.PUT", index, MAX_VALUE)] * 3)

    def read_value(_, client):
        return client.execute_command("KV.GET", 0) == MAX_VALUE

    assert run_clients(cluster, 12, write_values) == [[b"OK"] * 3] * 12
    assert all(run_clients(cluster, 300, read_value))
    assert cluster.connect().execute_command("KV.SCAN", "", "", 100)[1::2] == [MAX_VALUE] * 12
    assert_nodes_are_unharmed(cluster)


@pytest.mark.release_only
def test_pipelined_property_pages_wait_for_memory(start_cluster):
    cluster = start_cluster(memory_mib=MEMORY_MIB)
    adds = [("EDGE.ADD", "like", source, 1, "PROPS", bytes(60_000)) for source in range(60)]
    assert execute_pipeline(cluster.connect(), adds) == [1] * 60

    def read_page_sizes(_, client):
        pages = execute_pipeline(client, [("EDGE.PAGE", "like", "IN", 1, "WITHPROPS")] * 8)
        return [len(links) for _, links in pages]

    assert run_clients(cluster, 6, read_page_sizes) == [[60] * 8] * 6
    assert_nodes_are_unharmed(cluster)


def test_slow_readers_cause_no_error_for_other_clients(start_cluster):
    node = start_cluster(memory_mib=256).nodes[0]
    client = node.connect()
    edges = b"".join(struct.pack("<3Q", 10**18 + index, 1, index) for index in range(10_000))
    assert client.execute_command("EDGE.ADDMANY", "follow", edges) == 10_000
    with ExitStack() as stack:
        for _ in range(8):
            slow_client = stack.enter_context(RawClient(node))
            slow_client.socket.sendall(b"EDGE.PAGE follow IN 1 LIMIT 10000\r\n" * 200)
        for limit in [100, 100, 100, 10_000] * 25:
            _, links = client.execute_command("EDGE.PAGE", "follow", "IN", 1, "LIMIT", limit)
            assert len(links) == limit


def test_swaps_values_of_the_maximum_size(shared_cluster):
    client, key, new_value = shared_cluster.connect(), b"s" * 4096, b"n" * len(MAX_VALUE)
    client.execute_command("KV.PUT", key, MAX_VALUE)
    assert client.execute_command("KV.CAS", key, MAX_VALUE, new_value) == 1
    assert client.execute_command("KV.GET", key) == new_value
    assert client.execute_command("KV.DELETE", key) == 1
