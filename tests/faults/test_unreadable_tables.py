"""Failed reads of tables stop a node and damage nothing."""

from collections.abc import Callable
from pathlib import Path

import pytest
from file_faults import FileFaults
from harness import Cluster, Node, execute_pipeline, wait_until

VALUES = {f"key{index:04}": f"value{index:04}".encode() * 100 for index in range(2000)}
SELECTED_VALUE = VALUES["key1000"]


def find_selected_tables(node: Node) -> list[Path]:
    tables = node.data_directory.glob("store/engine/*.sst")
    return [table for table in tables if SELECTED_VALUE in table.read_bytes()]


def check_values(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    replies = execute_pipeline(cluster.connect(), [("KV.GET", key) for key in VALUES])
    assert replies == list(VALUES.values())
    cluster.run("verify")


@pytest.fixture
def stopped_node(create_cluster: Callable[..., Cluster]) -> Node:
    """One of three nodes, whose tables hold VALUES."""
    arguments = ["--checkpoint-interval-ms=200", "--scrub-interval-ms=2000"]
    cluster = create_cluster(3, thread_count=1, server_arguments=arguments)
    cluster.start()
    cluster.initialize()
    execute_pipeline(cluster.connect(), [("KV.PUT", *row) for row in VALUES.items()])
    node = cluster.nodes[0]
    wait_until(lambda: find_selected_tables(node), "a checkpoint has written the value")
    node.stop()
    return node


@pytest.mark.parametrize("fails_all_reads", [False, True])
def test_temporary_read_failure_records_no_damage(
    stopped_node: Node, fails_all_reads: bool
) -> None:
    [table] = find_selected_tables(stopped_node)
    offset = -1 if fails_all_reads else table.read_bytes().index(SELECTED_VALUE)
    faults = FileFaults(stopped_node)
    stopped_node.start()
    stopped_node.cluster.wait_until_healthy()
    faults.set_rule("read", "fail", ".sst$", offset=offset)
    assert stopped_node.process.wait(timeout=60) == 1
    faults.clear_rule()
    assert not (stopped_node.data_directory / "store/engine/DAMAGED_RANGES").exists()
    stopped_node.start()
    check_values(stopped_node.cluster)
