"""Damage to one copy of a manifest or of the layout, which the other copy should cover."""

import os
import secrets
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from file_faults import FileFaults
from harness import Cluster, Node, execute_pipeline, wait_until
from store_files import get_layout_path, list_copies, list_manifests, overwrite_bytes

BLOCK_SIZE_BYTES = 4096
SOURCE_PROPERTIES = [secrets.token_hex(500).encode() for _ in range(30)]
TARGETS = range(100)

# A start renames the manifests, so the tests look their file up again.
FileFinder = Callable[[Node], Path]


def get_manifest_path(node: Node) -> Path:
    [path] = list_manifests(node)
    return path


for_each_file = pytest.mark.parametrize("find_file", [get_manifest_path, get_layout_path])


@pytest.fixture
def node(create_cluster: Callable[..., Cluster]) -> Node:
    """The only node, which has saved edges and is killed."""
    cluster = create_cluster(1, thread_count=1, server_arguments=["--checkpoint-log-mib=1"])
    cluster.start()
    cluster.initialize(replica_count=1)
    client = cluster.connect()
    for source, properties in enumerate(SOURCE_PROPERTIES):
        execute_pipeline(
            client,
            [("EDGE.ADD", "follow", source, target, "PROPS", properties) for target in TARGETS],
        )
    wait_until(lambda: client.info()["engine_committed_bytes_total"], "a checkpoint has deltas")
    cluster.nodes[0].kill()
    return cluster.nodes[0]


def check_edges(node: Node) -> None:
    node.cluster.wait_until_healthy()
    client = node.connect()
    for source, properties in enumerate(SOURCE_PROPERTIES):
        replies = execute_pipeline(
            client, [("EDGE.GET", "follow", source, target) for target in TARGETS]
        )
        assert [reply[1] for reply in replies] == [properties] * len(TARGETS)
    node.cluster.run("verify")


def damage_copy(path: Path, copy_index: int) -> None:
    overwrite_bytes(list_copies(path)[copy_index], 0, BLOCK_SIZE_BYTES)


@for_each_file
def test_node_starts_from_the_second_copy_if_the_first_is_unreadable(
    node: Node, find_file: FileFinder
) -> None:
    faults = FileFaults(node)
    faults.set_rule("read", "fail", f"/{find_file(node).name}$", offset=0)
    node.start()
    assert faults.count_faults() > 0
    check_edges(node)


@for_each_file
@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize("size_bytes", [20, 0, None])
def test_node_starts_beside_a_truncated_or_missing_copy(
    node: Node, find_file: FileFinder, copy_index: int, size_bytes: int | None
) -> None:
    path = list_copies(find_file(node))[copy_index]
    if size_bytes is None:
        path.unlink()
    else:
        assert path.stat().st_size > size_bytes
        os.truncate(path, size_bytes)
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(node)


@for_each_file
def test_start_replaces_a_damaged_copy(node: Node, find_file: FileFinder) -> None:
    for copy_index in (0, 1, 0):
        damage_copy(find_file(node), copy_index)
        node.start()
        assert "store is unusable" not in node.read_log()
        check_edges(node)
        node.kill()
    assert node.read_log().count("using the second copy") >= 2


@for_each_file
@pytest.mark.parametrize("is_idle", [False, True])
def test_running_node_replaces_a_damaged_copy(
    node: Node, find_file: FileFinder, is_idle: bool
) -> None:
    node.extra_arguments = ["--checkpoint-interval-ms=300", "--scrub-interval-ms=1000"]
    node.start()
    check_edges(node)
    time.sleep(3)
    node.pause()
    node.wait_until_paused()
    damage_copy(find_file(node), 1)
    node.resume()
    for index in range(20):
        if not is_idle:
            node.connect().execute_command("KV.PUT", index, "value")
        time.sleep(0.5)
    node.kill()
    damage_copy(find_file(node), 0)
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(node)


@for_each_file
def test_retired_store_is_recovered_from_the_second_copy(node: Node, find_file: FileFinder) -> None:
    damage_copy(find_file(node), 0)
    (node.data_directory / "store/invalid").write_text("damaged")
    node.start()
    assert "store is unusable" in node.read_log()
    node.cluster.recover_shards()
    check_edges(node)


@for_each_file
def test_file_with_bad_sector_is_not_reused(node: Node, find_file: FileFinder) -> None:
    faults = FileFaults(node)
    faults.fail_sector(find_file(node), offset=0)
    node.start()
    fault_count = faults.count_faults()
    node.restart()
    assert faults.count_faults() == fault_count > 0
    assert "are unreadable" not in node.read_log()
    check_edges(node)


@for_each_file
def test_transient_read_error_in_both_copies_keeps_store(node: Node, find_file: FileFinder) -> None:
    faults = FileFaults(node)
    faults.set_rule("read", "fail", f"/{find_file(node).name}")
    faults.launch_node()
    assert node.process.wait(timeout=60) == 1
    assert faults.count_faults() >= 2
    faults.clear_rule()
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(node)


@for_each_file
@pytest.mark.parametrize("copy_index", [0, 1])
def test_transient_read_error_beside_a_damaged_copy_keeps_store(
    node: Node, find_file: FileFinder, copy_index: int
) -> None:
    damage_copy(find_file(node), 1 - copy_index)
    faults = FileFaults(node)
    faults.fail_sector(list_copies(find_file(node))[copy_index], offset=-1)
    faults.launch_node()
    assert node.process.wait(timeout=60) == 1
    faults.clear_rule()
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(node)
