"""Failed reads of base and delta files stop a node and damage nothing."""

from collections.abc import Callable

import pytest
from file_faults import FileFaults
from harness import Cluster, Node, execute_pipeline, wait_until
from known_issues import detect_known_issue, expect_known_issue
from store_files import DATA_SUFFIXES, find_data_files, wait_until_stored

VALUES = {f"key{index:04}": f"value{index:04}".encode() * 100 for index in range(2000)}
SELECTED_VALUE = VALUES["key1000"]


def check_values(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    replies = execute_pipeline(cluster.connect(), [("KV.GET", key) for key in VALUES])
    assert replies == list(VALUES.values())
    cluster.run("verify")


@pytest.fixture(params=DATA_SUFFIXES)
def stopped_node(create_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> Node:
    """One of three nodes, which has SELECTED_VALUE in one kind of file."""
    arguments = ["--checkpoint-interval-ms=200", "--scrub-interval-ms=2000"]
    cluster = create_cluster(3, thread_count=1, server_arguments=arguments)
    cluster.start()
    cluster.initialize()
    execute_pipeline(cluster.connect(), [("KV.PUT", *row) for row in VALUES.items()])
    node = cluster.nodes[0]
    wait_until_stored(node, SELECTED_VALUE, request.param)
    node.stop()
    return node


@expect_known_issue("an unreadable sector stops its node, and costs the whole store")
def test_replica_with_bad_sector_is_replaced(stopped_node: Node) -> None:
    [path] = find_data_files(stopped_node, SELECTED_VALUE)
    offset = path.read_bytes().index(SELECTED_VALUE)
    faults = FileFaults(stopped_node)
    faults.set_rule("read", "fail", f"/{path.name}$", offset=offset)
    faults.launch_node()
    wait_until(
        lambda: not stopped_node.is_running() or "awaits a snapshot" in stopped_node.read_log(),
        "the node has read the sector",
    )
    with detect_known_issue():
        assert stopped_node.is_running()
    check_values(stopped_node.cluster)
    assert stopped_node.is_running()
    assert not list(stopped_node.data_directory.glob("retired-*"))


@pytest.mark.parametrize("fails_all_reads", [False, True])
def test_temporary_read_failure_records_no_damage(
    stopped_node: Node, fails_all_reads: bool
) -> None:
    [path] = find_data_files(stopped_node, SELECTED_VALUE)
    offset = -1 if fails_all_reads else path.read_bytes().index(SELECTED_VALUE)
    faults = FileFaults(stopped_node)
    stopped_node.start()
    stopped_node.cluster.wait_until_healthy()
    faults.set_rule("read", "fail", f"{path.suffix}$", offset=offset)
    assert stopped_node.process.wait(timeout=60) == 1
    assert faults.count_faults() > 0
    faults.clear_rule()
    stopped_node.start()
    check_values(stopped_node.cluster)
    assert "damaged" not in stopped_node.read_log()
    assert stopped_node.connect().info()["installed_snapshots_total"] == 0
