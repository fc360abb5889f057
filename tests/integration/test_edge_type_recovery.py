"""Edge types whose creation a recovered or restored metadata shard has lost."""

import shutil
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from harness import Cluster, Node, wait_until

StartCluster = Callable[..., Cluster]


def execute_when_available(node: Node, *command: object) -> object:
    """Repeats an idempotent command while the node has yet to find its shard."""

    def try_command() -> list[object]:
        try:
            return [node.connect().execute_command(*command)]
        except redis.ConnectionError:  # The node restarts in quarantine.
            return []
        except redis.ResponseError as error:
            if not str(error).startswith(("UNAVAILABLE", "INDETERMINATE")):
                raise
            return []

    return wait_until(try_command, f"{command[0]} succeeds")[0]


def test_returning_node_does_not_use_the_edges_of_a_newer_type(cluster: Cluster) -> None:
    returning, lost, survivor = cluster.nodes
    execute_when_available(survivor, "EDGE.TYPES")
    cluster.wait_until_healthy()
    survivor.stop()
    execute_when_available(returning, "EDGE.CREATETYPE", "block")
    returning.stop()
    lost.kill()
    survivor.start()
    cluster.recover_shards()
    wait_until(lambda: cluster.run("verify", "--repair", check=False).stdout, "the repair has run")
    execute_when_available(survivor, "EDGE.CREATETYPE", "subscribe")
    execute_when_available(survivor, "EDGE.ADD", "subscribe", 1, 2)

    # The pause makes the returning node resolve the name before it learns of the recovery.
    survivor.pause()
    returning.start()
    with ThreadPoolExecutor() as executor:
        edge = executor.submit(execute_when_available, returning, "EDGE.GET", "block", 1, 2)
        time.sleep(0.5)
        survivor.resume()
        assert edge.result() is None
    execute_when_available(returning, "EDGE.ADD", "block", 3, 4)
    wait_until(
        lambda: b"block" in execute_when_available(survivor, "EDGE.TYPES"), "the type has returned"
    )
    assert execute_when_available(survivor, "EDGE.GET", "block", 3, 4) is not None
    assert execute_when_available(survivor, "EDGE.GET", "subscribe", 3, 4) is None


def roll_back_edge_type(
    start_cluster: StartCluster, snapshot: Path, name: str, *options: object
) -> Cluster:
    """Returns a stopped cluster whose second node has the graph, with the `name` edge 1 -> 2.

    Its first node has the metadata shard, from before the creation of `name`.
    """
    cluster = start_cluster(1, replica_count=1, server_arguments=["--balancing=false"])
    metadata_node, graph_node = cluster.nodes[0], cluster.add_node()
    graph_node.start()
    wait_until(lambda: len(cluster.run_json("status")["nodes"]) == 2, "the node has joined")
    addresses = ("--from", metadata_node.address, "--to", graph_node.address)

    def move_graph_shards() -> bool:
        remaining_ids = [
            shard["id"]
            for shard in cluster.run_json("shard", "list")
            if shard["start"] != b"m".hex() and shard["replicas"] != [graph_node.address]
        ]
        for shard_id in remaining_ids:
            cluster.run("shard", "move", shard_id, *addresses, check=False)
        return not remaining_ids

    wait_until(move_graph_shards, "the graph has moved")
    metadata_node.stop()
    shutil.copytree(metadata_node.data_directory, snapshot)
    metadata_node.start()
    execute_when_available(graph_node, "EDGE.CREATETYPE", name, *options)
    execute_when_available(graph_node, "EDGE.ADD", name, 1, 2)
    graph_node.stop()
    metadata_node.delete_data()
    shutil.copytree(snapshot, metadata_node.data_directory)
    return cluster


def start_without_cached_types(cluster: Cluster) -> Node:
    """Returns the node that has the graph."""
    graph_node = cluster.nodes[1]
    (graph_node.data_directory / "store/metadata").unlink()
    cluster.start()
    cluster.wait_until_healthy()
    return graph_node


def list_sources(node: Node) -> set[tuple[bytes, int]]:
    """Returns the type and the vertex of every OUT list."""
    names = execute_when_available(node, "EDGE.TYPES")
    sources, cursor = set(), b"0"
    while True:
        cursor, lists = execute_when_available(node, "EDGE.LISTS", "OUT", cursor)
        sources |= {(names[index], vertex) for index, vertex in struct.iter_unpack("<HQ", lists)}
        if cursor == b"0":
            return sources


def test_repair_does_not_end_a_loss_while_a_type_is_hidden(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = roll_back_edge_type(start_cluster, tmp_path / "snapshot", "block")
    (cluster.nodes[1].data_directory / "store/outdated").touch()
    graph_node = start_without_cached_types(cluster)
    result = cluster.run("verify", "--repair", check=False)
    assert "2 lists were not repaired" in result.stdout
    assert result.returncode == 1
    execute_when_available(graph_node, "EDGE.CREATETYPE", "block")
    assert "verifying" in cluster.run("backup", tmp_path / "unrepaired").stderr
    cluster.run("verify", "--repair")
    assert "verifying" not in cluster.run("backup", tmp_path / "repaired").stderr


def test_type_that_only_a_cache_has_keeps_its_edges(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = roll_back_edge_type(start_cluster, tmp_path / "snapshot", "block")
    metadata_node, graph_node = cluster.nodes
    # The restored shard serves only once the other node has answered, here without its cache.
    cache_path = graph_node.data_directory / "store/metadata"
    cache_content = cache_path.read_bytes()
    start_without_cached_types(cluster)
    assert b"block" not in execute_when_available(metadata_node, "EDGE.TYPES")
    execute_when_available(metadata_node, "EDGE.CREATETYPE", "subscribe")
    graph_node.stop()
    cache_path.write_bytes(cache_content)
    graph_node.start()
    cluster.wait_until_healthy()
    execute_when_available(graph_node, "EDGE.ADD", "subscribe", 3, 4)
    for node in (graph_node, metadata_node):
        assert execute_when_available(node, "EDGE.GET", "subscribe", 1, 2) is None
        assert list_sources(node) == {(b"block", 1), (b"subscribe", 3)}
        assert execute_when_available(node, "EDGE.GET", "block", 1, 2) is not None
        assert execute_when_available(node, "EDGE.GET", "block", 3, 4) is None


def test_edges_of_a_lost_type_return_with_its_name(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    node = start_without_cached_types(
        roll_back_edge_type(start_cluster, tmp_path / "snapshot", "block")
    )
    assert b"block" not in execute_when_available(node, "EDGE.TYPES")
    execute_when_available(node, "EDGE.CREATETYPE", "subscribe")
    assert execute_when_available(node, "EDGE.GET", "subscribe", 1, 2) is None
    assert list_sources(node) == set()
    execute_when_available(node, "EDGE.CREATETYPE", "block")
    assert list_sources(node) == {(b"block", 1)}


def test_type_with_the_hash_of_a_lost_type_has_no_edges(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    node = start_without_cached_types(
        roll_back_edge_type(start_cluster, tmp_path / "snapshot", "type245")
    )
    execute_when_available(node, "EDGE.CREATETYPE", "type279")
    edge = execute_when_available(node, "EDGE.GET", "type279", 1, 2)
    assert edge is None
    execute_when_available(node, "EDGE.ADD", "type279", 3, 4)
    execute_when_available(node, "EDGE.CREATETYPE", "type245")
    assert list_sources(node) == {(b"type245", 1), (b"type279", 3)}


def test_lost_type_with_an_index_as_its_id_returns_with_that_index(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    node = start_without_cached_types(
        roll_back_edge_type(start_cluster, tmp_path / "snapshot", "block", "INDEX", 3)
    )
    execute_when_available(node, "EDGE.CREATETYPE", "subscribe")
    for name, index, message in [
        ("subscribe", 3, "its ID is not INDEX 3"),
        ("block", 2, "another name has the ID 2"),
        ("block", 1024, "INDEX must be"),
    ]:
        with pytest.raises(redis.ResponseError, match=message):
            execute_when_available(node, "EDGE.CREATETYPE", name, "INDEX", index)
    assert list_sources(node) == set()
    execute_when_available(node, "EDGE.CREATETYPE", "block", "INDEX", 3)
    assert list_sources(node) == {(b"block", 1)}
