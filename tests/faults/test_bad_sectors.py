"""A store with a sector that stays unreadable is rebuilt, but only if no shard depends on it."""

import shutil
import subprocess
from collections.abc import Callable
from contextlib import suppress

import pytest
from file_faults import FileFaults
from harness import Cluster, Node, execute_pipeline, run_hivegraph, run_program, wait_until
from known_issues import detect_known_issue, expect_known_issue
from store_files import find_data_files, wait_until_stored
from test_unreadable_data_files import SELECTED_VALUE, VALUES, check_values

CreateCluster = Callable[..., Cluster]
RETIREMENT_MESSAGE = "moving the store to"
BASES = "slices/*.base"
DELTAS = "slices/*.deltas"
SEGMENTS = "log/*.segment"
# One readable copy suffices for these; see test_redundant_files.py. So every sector of them fails.
MIRRORED_FILES = ["slices/manifest-*", "slices/layout"]
SMALL_FILES = [
    *MIRRORED_FILES,
    "log/MANIFEST_VERSIONS",
    "log/FORMAT",
    "metadata",
    "progress",
]


def start_cluster(
    create_cluster: CreateCluster,
    node_count: int = 3,
    dead_node_timeout_ms: int = 2000,
    pattern: str = DELTAS,
) -> Cluster:
    """Returns once every node has SELECTED_VALUE in a delta file, or in a base for BASES."""
    arguments = [
        "--checkpoint-interval-ms=200",
        "--scrub-interval-ms=2000",
        f"--dead-node-timeout-ms={dead_node_timeout_ms}",
    ]
    cluster = create_cluster(node_count, thread_count=1, server_arguments=arguments)
    cluster.start()
    cluster.initialize(replica_count=node_count)
    execute_pipeline(cluster.connect(), [("KV.PUT", *row) for row in VALUES.items()])
    for node in cluster.nodes:
        wait_until_stored(node, SELECTED_VALUE, ".base" if pattern == BASES else ".deltas")
    # Each wait for a base rewrites it on the other nodes too. A start deletes a new base that no
    # checkpoint has saved, without reading it.
    for node in cluster.nodes:
        wait_until(
            lambda node=node: (
                not node.connect().info()["engine_busy"]
                and len(find_data_files(node, SELECTED_VALUE)) == 1
            ),
            "a checkpoint has saved the last rewrite",
        )
    return cluster


def find_sector(node: Node, pattern: str) -> tuple[str, int] | None:
    """Returns a path below the data directory, and the offset of SELECTED_VALUE in a data file."""
    for path in sorted(node.data_directory.glob(f"store/{pattern}"), reverse=True):
        offset = 0 if pattern in SMALL_FILES else path.read_bytes().find(SELECTED_VALUE[:100])
        if offset >= 0:
            return str(path.relative_to(node.data_directory)), offset
    return None


def fail_first_start(node: Node, pattern: str) -> FileFaults:
    """Restarts the node with an unreadable sector, and waits until that has stopped it."""
    node.stop()
    sector = find_sector(node, pattern)
    assert sector
    faults = FileFaults(node)
    path = node.data_directory / sector[0]
    if pattern in MIRRORED_FILES:
        path = path.with_suffix("")
        # The rule names one inode, and a readable copy would cover the sector.
        path.with_suffix(".copy").unlink()
        path.with_suffix(".copy").hardlink_to(path)
    faults.fail_sector(path, offset=-1 if pattern in MIRRORED_FILES else sector[1])
    faults.launch_node()
    assert node.process.wait(timeout=60) == 1
    return faults


def wait_for_message(node: Node, message: str) -> None:
    wait_until(lambda: not node.is_running() or message in node.read_log(), f"'{message}'")
    assert message in node.read_log()


@pytest.mark.parametrize("pattern", [BASES, DELTAS, SEGMENTS, *SMALL_FILES])
def test_store_with_bad_sector_is_rebuilt(create_cluster: CreateCluster, pattern: str) -> None:
    cluster = start_cluster(create_cluster, pattern=pattern)
    node = cluster.nodes[0]
    fail_first_start(node, pattern).launch_node()
    wait_for_message(node, RETIREMENT_MESSAGE)
    wait_for_message(node, "whose replicas have been rebuilt")
    check_values(cluster)
    assert node.is_running()
    assert not list(node.data_directory.glob("retired-*"))


def test_unreadable_identity_file_is_rewritten(create_cluster: CreateCluster) -> None:
    cluster = start_cluster(create_cluster)
    node = cluster.nodes[0]
    FileFaults(node).fail_sector(node.data_directory / "store/identity", offset=0)
    for _ in range(2):
        node.restart()
        check_values(cluster)
    assert RETIREMENT_MESSAGE not in node.read_log()


def test_store_is_kept_if_sector_recovers_within_timeout(create_cluster: CreateCluster) -> None:
    cluster = start_cluster(create_cluster, dead_node_timeout_ms=600_000)
    node = cluster.nodes[0]
    faults = fail_first_start(node, SEGMENTS)
    faults.launch_node()
    wait_for_message(node, "retrying for up to 600 s")
    assert node.stop() == 0
    fault_count = faults.count_faults()
    faults.launch_node()
    wait_until(lambda: faults.count_faults() > fault_count + 3, "the node has repeated the read")
    faults.clear_rule()
    check_values(cluster)
    assert RETIREMENT_MESSAGE not in node.read_log()
    assert not (node.data_directory / "store/unreadable").exists()


def test_store_is_kept_if_second_one_would_fill_disk(create_cluster: CreateCluster) -> None:
    cluster = start_cluster(create_cluster)
    node = cluster.nodes[0]
    node.stop()
    size_bytes = sum(path.stat().st_size for path in node.data_directory.rglob("*"))
    volume = cluster.directory / "volume"
    volume.mkdir()
    run_program("mount", "--types=tmpfs", f"--options=size={2 * size_bytes}", "store", volume)
    try:
        node.data_directory = shutil.copytree(node.data_directory, volume / "data")
        fail_first_start(node, SEGMENTS).launch_node()
        assert node.process.wait(timeout=60) == 1
        assert "a second store needs" in node.read_log()
        assert RETIREMENT_MESSAGE not in node.read_log()
    finally:
        node.kill()
        run_program("umount", volume)


@pytest.mark.parametrize("pattern", [BASES, DELTAS, SEGMENTS])
@pytest.mark.parametrize(("node_count", "failing_count"), [(1, 1), (3, 2), (3, 3)])
def test_stores_of_majority_are_kept(
    create_cluster: CreateCluster, pattern: str, node_count: int, failing_count: int
) -> None:
    cluster = start_cluster(create_cluster, node_count, pattern=pattern)
    faults = {node: fail_first_start(node, pattern) for node in cluster.nodes[:failing_count]}
    for node in [*faults] * 2:
        faults[node].launch_node()
        assert node.process.wait(timeout=60) == 1
        assert "keeping the store" in node.read_log()
    for node_faults in faults.values():
        node_faults.clear_rule()
    cluster.start()
    check_values(cluster)
    assert not any(RETIREMENT_MESSAGE in node.read_log() for node in cluster.nodes)


@expect_known_issue("an unreadable sector stops every start of a node that a shard needs")
def test_only_replica_keeps_running_with_bad_sector(create_cluster: CreateCluster) -> None:
    [node] = start_cluster(create_cluster, node_count=1).nodes
    faults = fail_first_start(node, DELTAS)
    faults.launch_node()
    wait_for_message(node, "keeping the store")
    # The scrubber reads the sector every 2 s.
    with suppress(subprocess.TimeoutExpired):
        node.process.wait(timeout=15)
    assert node.is_running() or "Input/output error" in node.read_log().splitlines()[-1]
    with detect_known_issue():
        assert node.is_running()
    assert node.connect().execute_command("EDGE.ADD", "follow", 1, 2) == 1


def test_member_with_stale_routes_approves_no_retirement(create_cluster: CreateCluster) -> None:
    arguments = ["--dead-node-timeout-ms=2000", "--balancing=false"]
    cluster = create_cluster(1, thread_count=1, server_arguments=arguments)
    cluster.start()
    cluster.initialize(replica_count=1)
    source, target, stale_member = cluster.nodes[0], cluster.add_node(), cluster.add_node()
    cluster.start()
    wait_until(lambda: len(cluster.run_json("status")["nodes"]) == 3, "the nodes have joined")
    execute_pipeline(cluster.connect(), [("KV.PUT", *row) for row in VALUES.items()])
    run_hivegraph("status", "--wait-replicated", "--address", stale_member.address)
    stale_member.stop()
    for shard in cluster.run_json("shard", "list"):
        cluster.run("shard", "move", shard["id"], "--from", source.address, "--to", target.address)
    source.kill()
    faults = fail_first_start(target, "slices/layout")
    stale_member.start()
    wait_until(lambda: cluster.run("status", check=False).stdout, "the member answers")
    faults.launch_node()
    wait_for_message(target, "shards have no up-to-date majority without it")
    assert target.process.wait(timeout=60) == 1
    faults.clear_rule()
    cluster.start()
    check_values(cluster)
