"""Nodes that restart while their data disks are not mounted."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import Cluster, Node, run_program, wait_until
from network import enter_private_namespaces

pytestmark = pytest.mark.quick


def get_disk(node: Node) -> Path:
    """Returns the root of the node's file system, which stays mounted there to keep its files."""
    return node.data_directory.with_suffix(".disk")


def mount_disk(node: Node) -> None:
    run_program("mount", "--bind", get_disk(node), node.data_directory)


def get_node_id(cluster: Cluster, node: Node) -> object:
    nodes = cluster.run_json("status", "--wait-healthy")["nodes"]
    return next(entry["id"] for entry in nodes if entry["address"] == node.address)


def wait_until_rebuilt(cluster: Cluster, node: Node, old_id: object) -> None:
    wait_until(lambda: get_node_id(cluster, node) != old_id, "the node has a new ID")
    assert node.connect().execute_command("KV.GET", "key") == b"value"


@pytest.fixture
def cluster(create_cluster: Callable[..., Cluster]) -> Iterator[Cluster]:
    enter_private_namespaces()
    cluster = create_cluster(3)
    for node in cluster.nodes:
        node.data_directory.mkdir()
        get_disk(node).mkdir()
        run_program("mount", "--types=tmpfs", "disk", get_disk(node))
        mount_disk(node)
    cluster.start()
    cluster.initialize()
    cluster.connect().execute_command("KV.PUT", "key", "value")
    yield cluster
    for node in cluster.nodes:
        node.kill()
        run_program("umount", node.data_directory, get_disk(node), check=False)


@pytest.mark.parametrize("has_bind_mount", [False, True])
def test_rolling_restart_without_disks_loses_nothing(
    cluster: Cluster, has_bind_mount: bool
) -> None:
    """With `has_bind_mount`, the data directory is a mount point in any case, as in a container."""
    for node in cluster.nodes:
        old_id = get_node_id(cluster, node)
        node.stop()
        run_program("umount", node.data_directory)
        if has_bind_mount:
            run_program("mount", "--bind", node.data_directory, node.data_directory)
        for _ in range(2):  # A supervisor restarts it.
            result = run_program(*node.build_command(), check=False, timeout_seconds=60)
            assert result.returncode == 1
            assert "Mount the node's disk" in result.stderr
        cluster.connect().execute_command("KV.PUT", node.name, "written meanwhile")
        if has_bind_mount:
            run_program("umount", node.data_directory)
        mount_disk(node)
        node.start()
        assert get_node_id(cluster, node) == old_id

    client = cluster.connect()
    assert client.execute_command("KV.GET", "key") == b"value"
    for node in cluster.nodes:
        assert client.execute_command("KV.GET", node.name) == b"written meanwhile"


def test_new_disk_at_the_same_mount_point_rejoins(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    old_id = get_node_id(cluster, node)
    node.stop()
    run_program("umount", node.data_directory)
    shutil.rmtree(get_disk(node) / "store")
    run_program("mount", "--types=tmpfs", "new-disk", node.data_directory)
    node.start()
    wait_until_rebuilt(cluster, node, old_id)


def test_operator_accepts_another_mount_point(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    old_id = get_node_id(cluster, node)
    node.stop()
    run_program("umount", node.data_directory)
    error = run_program(*node.build_command(), check=False, timeout_seconds=60).stderr
    node.extra_arguments = error.split()[-2:]
    assert node.extra_arguments[0] == "--accept-mount-point"
    node.start()
    wait_until_rebuilt(cluster, node, old_id)
