"""A node whose engine blocks in the kernel gives up its shards, although its log still syncs."""

import time
from collections.abc import Callable
from contextlib import suppress
from itertools import product

import pytest
import redis
from file_faults import FileFaults
from harness import Cluster, execute_pipeline, wait_until


@pytest.mark.parametrize(
    ("call", "path_part"),
    [*product(["read", "sync", "create"], [".base$", ".deltas$"]), ("sync", "/manifest-")],
)
def test_node_with_blocked_engine_loses_its_leaders_and_returns(
    create_cluster: Callable[..., Cluster], call: str, path_part: str
) -> None:
    cluster = create_cluster(3, thread_count=1, memory_mib=128)
    blocked_node = cluster.nodes[2]
    faults = FileFaults(blocked_node)
    cluster.start()
    cluster.initialize()
    client = cluster.connect()
    wait_until(lambda: blocked_node.connect().info()["leaders"] > 0, "the node leads a shard")
    commands = [
        ("EDGE.ADD", "follow", source, 0, "PROPS", bytes(10_000)) for source in range(1, 101)
    ]

    def try_writes() -> bool:
        with suppress(redis.ResponseError):
            return bool(execute_pipeline(client, commands))
        return False

    def write_and_check_log() -> bool:
        try_writes()
        return "a disk operation is stalled" in blocked_node.read_log()

    faults.set_rule(call, "block", path_part)
    wait_until(write_and_check_log, "the node has disconnected")
    assert faults.count_faults() > 0
    wait_until(try_writes, "the other nodes lead")
    # These exceed what the node could apply without a checkpoint.
    for _ in range(100):
        execute_pipeline(client, commands)
    assert "Cluster is healthy" not in cluster.run("status", check=False).stdout

    faults.clear_rule()
    cluster.wait_until_healthy()
    cluster.run("verify")


def test_blocked_checkpoints_that_delay_no_request_stop_no_node(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(3, thread_count=1, server_arguments=["--checkpoint-interval-ms=500"])
    all_faults = [FileFaults(node) for node in cluster.nodes[1:]]
    cluster.start()
    cluster.initialize()
    client = cluster.connect()
    for faults in all_faults:
        faults.set_rule("sync", "block", ".deltas$")
    for source in range(1, 200):
        client.execute_command("EDGE.ADD", "follow", source, 0)
        time.sleep(0.1)
    assert all(faults.count_faults() > 0 for faults in all_faults)
