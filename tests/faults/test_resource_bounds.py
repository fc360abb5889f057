"""Memory and the log stay bounded under overload, behind a slow engine and across restarts."""

import random
import re
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from file_faults import FileFaults
from harness import Cluster, Node, execute_pipeline, wait_until
from test_memory import MEMORY_MIB, read_memory_mib

LARGE_VALUE = bytes(100_000)
OVERWRITES = [("KV.PUT", f"key{index}", LARGE_VALUE) for index in range(10)]  # 1 MB.


def measure_log_mib(node: Node) -> int:
    segment_size_mib = 8
    return segment_size_mib * len(list(node.data_directory.glob("store/log/*.segment")))


def count_read_bytes(node: Node) -> int:
    """Covers files, and not sockets. `rchar` omits asynchronous reads, and `read_bytes` tmpfs."""
    counters = Path(f"/proc/{node.process.pid}/io").read_text()
    return sum(map(int, re.findall(r"^(?:rchar|read_bytes): (\d+)", counters, re.MULTILINE)))


def start_only_node(cluster: Cluster) -> Node:
    cluster.start()
    cluster.initialize(replica_count=1)
    return cluster.nodes[0]


def count_successes(node: Node, connection_count: int, commands: list[tuple[object, ...]]) -> int:
    """Repeats `commands` on each connection for 10 s."""
    end_time = time.monotonic() + 10

    def repeat_commands(_: int) -> int:
        success_count = 0
        with node.connect() as client:
            while time.monotonic() < end_time:
                with suppress(redis.RedisError):
                    success_count += len(execute_pipeline(client, commands))
        return success_count

    with ThreadPoolExecutor(connection_count) as executor:
        return sum(executor.map(repeat_commands, range(connection_count)))


def test_concurrent_scans_stay_within_memory_limit(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(3, thread_count=1, memory_mib=MEMORY_MIB)
    cluster.start()
    cluster.initialize()
    client = cluster.connect()
    generator = random.Random(1)

    def add_edges() -> None:
        edges = (
            struct.pack("<QQQ", generator.getrandbits(40), generator.getrandbits(40), 5)
            for _ in range(5000)
        )
        client.execute_command("EDGE.ADDMANY", "follow", b"".join(edges))

    for _ in range(100):
        add_edges()
    # Each scan copies unsaved changes.
    scans = [("EDGE.VERTICES", "follow", "OUT", 0)] * 8
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(count_successes, node, 300, scans) for node in cluster.nodes]
        while not all(future.done() for future in futures):
            with suppress(redis.ResponseError):
                add_edges()
    assert max(read_memory_mib(node, "VmHWM") for node in cluster.nodes) <= MEMORY_MIB
    assert sum(future.result() for future in futures) > 0


def test_concurrent_large_writes_stay_within_memory_limit(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(3, thread_count=1, memory_mib=MEMORY_MIB)
    cluster.start()
    cluster.initialize()

    def write_values(index: int) -> int:
        return count_successes(cluster.nodes[index % 3], 1, [("KV.PUT", index, bytes(2**20))])

    with ThreadPoolExecutor(300) as executor:
        assert sum(executor.map(write_values, range(300))) > 0
    assert max(read_memory_mib(node, "VmHWM") for node in cluster.nodes) <= MEMORY_MIB


def test_quiet_reactor_releases_shared_log(create_cluster: Callable[..., Cluster]) -> None:
    node = start_only_node(create_cluster(1, server_arguments=["--checkpoint-interval-ms=600000"]))
    client = node.connect()
    execute_pipeline(client, [("EDGE.ADD", "follow", index, 1000 + index) for index in range(20)])
    for _ in range(800):
        execute_pipeline(client, OVERWRITES)
        assert measure_log_mib(node) <= 320


def test_log_stays_bounded_while_checkpoint_is_blocked(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(1, thread_count=1, memory_mib=MEMORY_MIB)
    faults = FileFaults(cluster.nodes[0])
    node = start_only_node(cluster)
    client = node.connect()

    def overwrite_values() -> None:
        for _ in range(3 * MEMORY_MIB):
            execute_pipeline(client, OVERWRITES)

    def write_until_refused() -> None:
        faults.set_rule("sync", "block", ".deltas$")
        with pytest.raises(redis.ResponseError):
            overwrite_values()
        assert faults.count_faults() > 0
        assert measure_log_mib(node) <= MEMORY_MIB

    write_until_refused()
    faults.clear_rule()
    execute_pipeline(client, OVERWRITES)
    write_until_refused()
    node.kill()
    faults.clear_rule()
    node.start()
    cluster.wait_until_healthy()
    assert node.connect().execute_command("KV.GET", "key0") == LARGE_VALUE
    assert read_memory_mib(node, "VmHWM") <= MEMORY_MIB


@pytest.mark.parametrize(
    ("key_size_bytes", "value_size_bytes"), [(1000, 10), (4096, 10), (4096, 4000)]
)
def test_long_keys_with_common_prefix_are_evicted(
    create_cluster: Callable[..., Cluster], key_size_bytes: int, value_size_bytes: int
) -> None:
    cluster = create_cluster(1, memory_mib=MEMORY_MIB)
    node = start_only_node(cluster)
    client = node.connect()
    value = bytes(value_size_bytes)
    numbers = random.Random(1).sample(range(10**8), 30_000)
    keys = [f"{number:0{key_size_bytes}}" for number in numbers]
    for start in range(0, len(keys), 100):
        execute_pipeline(client, [("KV.PUT", key, value) for key in keys[start : start + 100]])
    assert read_memory_mib(node, "VmHWM") <= MEMORY_MIB
    node.restart()
    cluster.wait_until_healthy()
    assert (
        execute_pipeline(node.connect(), [("KV.GET", key) for key in keys[::300]]) == [value] * 100
    )
    assert read_memory_mib(node, "VmHWM") <= MEMORY_MIB


def test_vertex_scan_does_not_read_large_properties(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(
        1, thread_count=1, memory_mib=MEMORY_MIB, server_arguments=["--checkpoint-interval-ms=200"]
    )
    node = start_only_node(cluster)
    client = node.connect()
    sources = list(range(32))
    for source in sources:  # Each has 6 MB of properties, so together they exceed the cache.
        execute_pipeline(
            client,
            [
                ("EDGE.ADD", "follow", source, 100 + index, "PROPS", bytes(30_000))
                for index in range(200)
            ],
        )

    def has_saved_properties() -> bool:
        metrics = client.info()
        is_idle = not (metrics["unsaved_delta_bytes"] or metrics["engine_busy"])
        return is_idle and metrics["engine_disk_bytes"] > len(sources) * 6e6

    wait_until(has_saved_properties, "the properties are in files")
    initial_read_bytes = count_read_bytes(node)
    cursor, vertices = b"0", []
    while True:
        cursor, page = client.execute_command("EDGE.VERTICES", "follow", "OUT", cursor)
        vertices += [vertex for (vertex,) in struct.iter_unpack("<Q", page)]
        if int(cursor) == 0:
            break
    assert sorted(vertices) == sources
    scan_read_bytes = count_read_bytes(node)
    assert scan_read_bytes - initial_read_bytes < 6e6

    # The control: many properties were not cached, and the counters show their reads.
    for source in sources:
        commands = [("EDGE.GET", "follow", source, 100 + index) for index in range(200)]
        execute_pipeline(client, commands)
    assert count_read_bytes(node) - scan_read_bytes > 48e6
