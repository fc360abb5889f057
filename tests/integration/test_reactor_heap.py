"""The memory limit of the smallest node whose reactors have heaps in huge pages."""

import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness import HOST, Cluster, execute_pipeline
from test_memory import read_memory_mib

MIN_HUGE_HEAP_NODE_MIB = 384


@pytest.mark.release_only
def test_full_cache_and_changing_heaps_stay_within_limit(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(1, replica_count=1, thread_count=2, memory_mib=MIN_HUGE_HEAP_NODE_MIB)
    [node] = cluster.nodes
    value = bytes(3000)

    def send_for_each_key(name: str, *arguments: bytes) -> set[object]:
        replies: set[object] = set()
        with node.connect() as client:
            for first_key in range(0, 150_000, 500):
                commands = [(name, key, *arguments) for key in range(first_key, first_key + 500)]
                replies.update(execute_pipeline(client, commands))
        return replies

    def overwrite_large_value(index: int) -> None:
        with node.connect() as client:
            for size_kib in (20, 100, 1000):
                client.execute_command("KV.PUT", f"large{index}", bytes(size_kib * 1024))

    send_for_each_key("KV.PUT", value)
    assert read_memory_mib(node, "VmHWM") <= MIN_HUGE_HEAP_NODE_MIB
    # One pass of reads fills an empty cache. After writes, a full one grows only slowly.
    node.stop()
    node.start()
    cluster.wait_until_healthy()
    assert send_for_each_key("KV.GET") == {value}
    assert node.connect().info()["cache_bytes"] > 0.55 * MIN_HUGE_HEAP_NODE_MIB * 2**20

    # Each size of allocation leaves free memory that the next one cannot wholly use.
    incomplete_request = b"*3\r\n$6\r\nKV.PUT\r\n$1\r\nk\r\n$100000\r\n" + bytes(60_000)
    with ExitStack() as stack:
        for request in [incomplete_request] * 100 + [b"KV.GET 1\r\n" * 5000] * 8:
            stack.enter_context(socket.create_connection((HOST, node.port))).sendall(request)
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(overwrite_large_value, range(96)))
    assert send_for_each_key("KV.GET") == {value}
    assert read_memory_mib(node, "VmHWM") <= MIN_HUGE_HEAP_NODE_MIB
