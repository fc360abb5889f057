"""A node restarts with less memory than the process that wrote its log and deltas."""

import secrets
import struct
import time
from collections.abc import Callable
from itertools import product

from harness import Cluster, execute_pipeline, wait_until
from store_files import find_data_files, overwrite_content
from test_memory import MEMORY_MIB, read_memory_mib

PROPERTIES = bytes(20_000)
TARGET = 10**6


class LargeNode:
    """The only node of a cluster, which first runs with 4 GiB."""

    def __init__(
        self, create_cluster: Callable[..., Cluster], thread_count: int, checkpoint_log_mib: int
    ) -> None:
        arguments = [f"--checkpoint-log-mib={checkpoint_log_mib}"]
        self.cluster = create_cluster(
            1, thread_count=thread_count, memory_mib=4096, server_arguments=arguments
        )
        self.cluster.start()
        self.cluster.initialize(replica_count=1)
        [self.node] = self.cluster.nodes
        self.client = self.node.connect()
        self.edge_count = 0

    def add_edges(self, batch_count: int) -> None:
        for _ in range(batch_count):
            sources = range(self.edge_count, self.edge_count + 100)
            execute_pipeline(
                self.client,
                [("EDGE.ADD", "follow", source, TARGET, "PROPS", PROPERTIES) for source in sources],
            )
            self.edge_count += len(sources)

    def measure_recovery_mib(self) -> float:
        self.node.kill()
        (self.node.data_directory / "store/invalid").write_text("damaged")
        self.cluster.memory_mib = MEMORY_MIB
        self.node.start()
        self.cluster.recover_shards()
        return read_memory_mib(self.node, "VmHWM")

    def measure_restart_mib(self) -> float:
        self.cluster.memory_mib = MEMORY_MIB
        self.cluster.thread_count = min(self.cluster.thread_count, 2)
        self.node.restart()
        self.cluster.wait_until_healthy()
        assert (
            self.node.connect().execute_command("EDGE.DEGREE", "follow", "IN", TARGET)
            == self.edge_count
        )
        return read_memory_mib(self.node, "VmHWM")


def test_deltas_are_read_within_lower_limit(
    create_cluster: Callable[..., Cluster],
) -> None:
    large_node = LargeNode(create_cluster, thread_count=1, checkpoint_log_mib=24)
    large_node.add_edges(batch_count=300)
    # Slow writes leave a short log when a checkpoint finishes.
    checkpoint_count = large_node.client.info()["checkpoints_total"]
    while large_node.client.info()["checkpoints_total"] < checkpoint_count + 3:
        large_node.add_edges(batch_count=1)
        time.sleep(0.2)
    # A reactor under the lower limit keeps less than a third of this indexed.
    assert large_node.client.info()["delta_bytes"] > 24 * 2**20
    large_node.measure_restart_mib()
    client = large_node.node.connect()
    for start in range(0, large_node.edge_count, 100):
        commands = [("EDGE.GET", "follow", start + offset, TARGET) for offset in range(100)]
        assert [reply[1] for reply in execute_pipeline(client, commands)] == [PROPERTIES] * 100
    assert read_memory_mib(large_node.node, "VmHWM") <= MEMORY_MIB


def test_log_is_replayed_within_lower_limit(create_cluster: Callable[..., Cluster]) -> None:
    large_node = LargeNode(create_cluster, thread_count=8, checkpoint_log_mib=224)
    large_node.add_edges(batch_count=60)
    assert large_node.measure_restart_mib() <= MEMORY_MIB


def test_kill_under_load_is_recovered_within_lower_limit(
    create_cluster: Callable[..., Cluster],
) -> None:
    large_node = LargeNode(create_cluster, thread_count=1, checkpoint_log_mib=24)
    large_node.add_edges(batch_count=300)
    assert large_node.measure_restart_mib() <= MEMORY_MIB


def test_short_log_that_changes_many_lists_is_replayed_within_lower_limit(
    create_cluster: Callable[..., Cluster],
) -> None:
    large_node = LargeNode(create_cluster, thread_count=2, checkpoint_log_mib=56)
    client = large_node.client
    targets = range(1000, 201_000)

    def add_likes(source: int) -> None:
        for start in range(0, len(targets), 10_000):
            edges = [
                struct.pack("<QQQ", source, target, 1) for target in targets[start : start + 10_000]
            ]
            client.execute_command("EDGE.ADDMANY", "like", b"".join(edges))

    for source in range(60):
        add_likes(source)
    # Each reactor saves its state once it has replayed the log.
    large_node.node.restart()
    large_node.cluster.wait_until_healthy()
    client = large_node.node.connect()
    wait_until(lambda: client.info()["checkpoints_total"] >= 2, "the log has been released")
    add_likes(60)
    large_node.measure_restart_mib()
    commands = [("EDGE.DEGREE", "like", "IN", target) for target in targets[::10]]
    assert set(execute_pipeline(large_node.node.connect(), commands)) == {61}
    assert read_memory_mib(large_node.node, "VmHWM") <= MEMORY_MIB


def test_bulk_load_is_replayed_within_lower_limit(create_cluster: Callable[..., Cluster]) -> None:
    large_node = LargeNode(create_cluster, thread_count=4, checkpoint_log_mib=128)
    for source, start in product(range(100), range(0, 50_000, 10_000)):
        edges = [struct.pack("<QQQ", source, start + index, 1) for index in range(10_000)]
        large_node.client.execute_command("EDGE.ADDMANY", "like", b"".join(edges))
    large_node.cluster.memory_mib = MEMORY_MIB
    large_node.node.restart()
    large_node.cluster.wait_until_healthy()
    assert read_memory_mib(large_node.node, "VmHWM") <= MEMORY_MIB


def test_retired_log_is_recovered_within_limit(create_cluster: Callable[..., Cluster]) -> None:
    large_node = LargeNode(create_cluster, thread_count=2, checkpoint_log_mib=224)
    large_node.add_edges(batch_count=60)
    assert large_node.measure_recovery_mib() <= MEMORY_MIB


def test_lagging_replica_is_recovered_within_limit(create_cluster: Callable[..., Cluster]) -> None:
    arguments = ["--checkpoint-interval-ms=300", "--scrub-interval-ms=1000"]
    cluster = create_cluster(3, memory_mib=MEMORY_MIB, server_arguments=arguments)
    cluster.start()
    cluster.initialize()
    cluster.wait_until_healthy()
    damaged_node, lagging_node, lost_node = cluster.nodes
    lagging_node.stop()
    time.sleep(5)  # The other nodes start to retain its entries.
    client = damaged_node.connect()
    for _ in range(400):
        execute_pipeline(client, [("KV.PUT", "key", PROPERTIES)] * 20)
    value = secrets.token_urlsafe(600)
    client.execute_command("KV.PUT", "key", value)
    wait_until(lambda: find_data_files(damaged_node, value.encode()), "a file holds the value")
    lost_node.kill()
    overwrite_content(find_data_files(damaged_node, value.encode()), value.encode())
    wait_until(lambda: "awaits a snapshot" in damaged_node.read_log(), "the replica is damaged")
    lagging_node.start()
    cluster.recover_shards()
    assert client.execute_command("KV.GET", "key") == value.encode()
    assert read_memory_mib(lagging_node, "VmHWM") <= MEMORY_MIB
