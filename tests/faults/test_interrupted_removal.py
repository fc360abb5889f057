"""A retired store is either complete or absent."""

import shutil
import signal
from collections.abc import Callable

import pytest
from file_faults import FileFaults
from harness import Cluster, Node, wait_until


@pytest.fixture
def node(create_cluster: Callable[..., Cluster]) -> Node:
    """One of three nodes, which retires its store at its next start."""
    cluster = create_cluster(3, thread_count=1)
    cluster.start()
    cluster.initialize()
    node = cluster.nodes[0]
    node.stop()
    shutil.rmtree(node.data_directory / "store/log")
    return node


def test_kill_during_removal_leaves_no_partial_store(node: Node) -> None:
    faults = FileFaults(node)
    faults.set_rule("remove", "kill", "/identity", skipped_call_count=1)
    faults.launch_node()
    assert node.process.wait(timeout=60) == -signal.SIGKILL
    assert not list(node.data_directory.glob("retired-*"))
    faults.clear_rule()
    node.start()
    node.cluster.wait_until_healthy()
    assert not list(node.data_directory.glob("removed-*"))


def test_node_starts_beside_store_that_it_cannot_delete(node: Node) -> None:
    FileFaults(node).set_rule("remove", "fail", "/identity")
    node.start()
    wait_until(lambda: "cannot remove" in node.read_log(), "the deletion has failed")
    node.restart()
    node.cluster.wait_until_healthy()
