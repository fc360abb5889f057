"""Signals and health reports while a node's disk delays its start."""

from collections.abc import Callable
from typing import Any

import pytest
import redis
from file_faults import FileFaults
from harness import Cluster, Node, scan_list, wait_until
from store_files import list_data_files

FIRST_TARGET = 0x0123_4567_89AB_CDEF


def test_sigterm_ends_node_that_is_reading_its_log(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(1)
    cluster.start()
    cluster.initialize(replica_count=1)
    [node] = cluster.nodes
    node.connect().execute_command("KV.PUT", "key", "value")
    node.kill()
    faults = FileFaults(node)
    faults.set_rule("read", "block", ".segment$")
    faults.launch_node()
    wait_until(faults.count_faults, "the node reads its log")
    node.process.terminate()
    assert node.process.wait(timeout=15) == 0
    faults.clear_rule()
    node.start()
    cluster.wait_until_healthy()
    assert node.connect().execute_command("KV.GET", "key") == b"value"


@pytest.fixture
def killed_node(create_cluster: Callable[..., Cluster]) -> Node:
    """The only node. One edge of vertex 1 is in a delta file, and another only in the log."""
    cluster = create_cluster(1, thread_count=1)
    [node] = cluster.nodes
    node.extra_arguments = ["--checkpoint-interval-ms=100"]
    cluster.start()
    cluster.initialize(replica_count=1)
    node.connect().execute_command("EDGE.ADD", "follow", 1, FIRST_TARGET)
    wait_until(lambda: list_data_files(node), "a checkpoint has written the list")
    node.extra_arguments = []
    node.stop()
    node.start()
    cluster.wait_until_healthy()
    node.connect().execute_command("EDGE.ADD", "follow", 1, 2)
    node.kill()
    return node


def test_shard_is_unavailable_until_its_leader_has_replayed(killed_node: Node) -> None:
    cluster = killed_node.cluster
    faults = FileFaults(killed_node)
    faults.set_rule("read", "block", ".segment$")
    faults.launch_node()
    assert cluster.run("status", "--wait-healthy", "--timeout=6", check=False).returncode == 1
    assert faults.count_faults() > 0
    faults.clear_rule()
    cluster.wait_until_healthy()
    assert set(map(int, scan_list(killed_node.connect(), "OUT", 1))) == {FIRST_TARGET, 2}


def test_replay_reads_no_data_file_and_reads_wait_for_theirs(killed_node: Node) -> None:
    faults = FileFaults(killed_node)
    faults.set_rule("read", "block", ".deltas$")
    killed_node.start()

    def read_status() -> dict[str, Any]:
        return dict(killed_node.cluster.run_json("status", check=False))

    wait_until(lambda: not read_status()["unavailable_shard_count"], "every shard is available")
    status = read_status()
    assert not status["healthy"]
    assert "is still verifying" in str(status["warnings"])
    with pytest.raises(redis.ResponseError):
        scan_list(killed_node.connect(), "OUT", 1)
    assert faults.count_faults() > 0
    faults.clear_rule()
    killed_node.cluster.wait_until_healthy()
    assert set(map(int, scan_list(killed_node.connect(), "OUT", 1))) == {FIRST_TARGET, 2}
