"""A node that may not rebuild its store keeps stopping on an unreadable sector."""

import shutil
import subprocess
from contextlib import suppress

from harness import Node, run_program, wait_until
from known_issues import detect_known_issue, expect_known_issue
from test_bad_sectors import (
    DELTAS,
    CreateCluster,
    fail_first_start,
    start_cluster,
    wait_for_message,
)


def check_node_keeps_running(node: Node, refusal_message: str) -> None:
    """`refusal_message` is the logged reason why the store is not rebuilt."""
    fail_first_start(node, DELTAS).launch_node()
    wait_for_message(node, refusal_message)
    # The scrubber reads the sector every 2 s.
    with suppress(subprocess.TimeoutExpired):
        node.process.wait(timeout=15)
    assert node.is_running() or "Input/output error" in node.read_log().splitlines()[-1]
    with detect_known_issue():
        assert node.is_running()


@expect_known_issue("an unreadable sector stops every start of a node without room for two stores")
def test_node_without_space_for_second_store_keeps_running(create_cluster: CreateCluster) -> None:
    cluster = start_cluster(create_cluster)
    node = cluster.nodes[0]
    node.stop()
    size_bytes = sum(path.stat().st_size for path in node.data_directory.rglob("*"))
    volume = cluster.directory / "volume"
    volume.mkdir()
    run_program("mount", "--types=tmpfs", f"--options=size={2 * size_bytes}", "store", volume)
    try:
        node.data_directory = shutil.copytree(node.data_directory, volume / "data")
        check_node_keeps_running(node, "a second store needs")
    finally:
        node.kill()
        run_program("umount", volume)


@expect_known_issue("an unreadable sector stops every start of a node while any shard is down")
def test_node_keeps_running_beside_unavailable_shard(create_cluster: CreateCluster) -> None:
    cluster = start_cluster(create_cluster)
    cluster.server_arguments = [*cluster.server_arguments, "--balancing=false"]
    for node in cluster.nodes:
        node.restart()
    new_nodes = [cluster.add_node(), cluster.add_node()]
    cluster.start()
    wait_until(lambda: len(cluster.run_json("status")["nodes"]) == 5, "the nodes have joined")
    cluster.wait_until_healthy()
    # An empty graph shard, which node 0 then no longer holds.
    shard_id = cluster.run_json("shard", "list")[0]["id"]
    for source, target in zip(cluster.nodes, new_nodes, strict=False):
        cluster.run("shard", "move", shard_id, "--from", source.address, "--to", target.address)
    for node in new_nodes:
        node.kill()
    check_node_keeps_running(cluster.nodes[0], "shards have no up-to-date majority without it")
