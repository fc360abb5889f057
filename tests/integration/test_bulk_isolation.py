"""Bulk loads beside backups, guards, restored disks and repairs."""

import itertools
import json
import shutil
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
import redis
from bulk_protocol import (
    FORWARD,
    REVERSE,
    Edge,
    format_group,
    load_edges,
    start_loading,
    wait_for_state,
)
from client_proxy import hide_nodes, start_proxy
from edge_files import export_edges
from harness import HOST, Cluster, Node, run_hivegraph, wait_until
from known_issues import detect_known_issue, expect_known_issue

EDGES: list[Edge] = [(source, source + 1, 5, b"") for source in range(1000)]


def move_graph_shard(cluster: Cluster, index: int) -> Node:
    """Moves the only replica of a graph shard to a new node, which it returns."""
    target = cluster.add_node()
    target.start()
    addresses = ("--from", cluster.nodes[0].address, "--to", target.address)

    def move_replica() -> bool:
        shards = cluster.run_json("shard", "list")
        shard = [shard for shard in shards if shard["start"].startswith(b"g".hex())][index]
        cluster.run("shard", "move", shard["id"], *addresses, check=False)
        return shard["replicas"] == [target.address] and not shard["changing"]

    wait_until(move_replica, "the replica has moved")
    return target


def copy_disk(node: Node, directory: Path) -> None:
    node.stop()
    shutil.copytree(node.data_directory, directory)
    node.start()


def restore_disk(node: Node, directory: Path) -> None:
    node.delete_data()
    shutil.copytree(directory, node.data_directory)
    node.start()
    node.cluster.wait_until_healthy()


@pytest.fixture
def unreplicated_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(1, replica_count=1, server_arguments=["--balancing=false"])


def test_backup_of_many_types_awaits_a_closed_one(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.connect()
    client.execute_command("EDGE.CREATETYPE", "fourth")
    token = start_loading(client)
    load_edges(client, token, EDGES)
    request_numbers, lock = itertools.count(), threading.Lock()

    # The first request probes for the command, and the second is answered during the load.
    def finish_load(data: bytes) -> bool:
        with lock:
            if b"EDGE.LISTS" in data and next(request_numbers) == 2:
                client.execute_command("BULK.FINISH", "follow", token, 0)
                wait_for_state(client, "complete")
        return True

    with start_proxy(cluster.nodes[0].port, finish_load, hide_nodes) as port:
        options = ["--connections=1", "--json", f"--address={HOST}:{port}"]
        summary = json.loads(run_hivegraph("backup", tmp_path / "backup", *options).stdout)
    assert summary["edge_count"] == len(EDGES)


def test_guard_of_a_closed_type_is_refused_without_an_intent(cluster: Cluster) -> None:
    client = cluster.connect()
    start_loading(client)
    with pytest.raises(redis.ResponseError, match=r"UNAVAILABLE a bulk load .* of a guard"):
        client.execute_command("EDGE.ADD", "like", 1, 2, "UNLESS", "follow", 2, 1)
    assert client.execute_command("EDGE.ADD", "like", 1, 2, "UNLESS", "member", 2, 1) == 1


@pytest.mark.parametrize("kept_count", [0, 500])
def test_repair_does_not_let_a_load_with_lost_rows_complete(
    unreplicated_cluster: Cluster, tmp_path: Path, kept_count: int
) -> None:
    cluster, node = unreplicated_cluster, unreplicated_cluster.nodes[0]
    client = cluster.connect()
    token = start_loading(client)
    load_edges(client, token, EDGES[:kept_count])
    copy_disk(node, tmp_path / "snapshot")
    cluster.wait_until_healthy()
    load_edges(cluster.connect(), token, EDGES[kept_count:])
    restore_disk(node, tmp_path / "snapshot")

    result = cluster.run("verify", "--repair", check=False)
    assert result.returncode == 1
    assert "the repair has not ended" in result.stdout
    client = cluster.connect()
    loss_id, phase = client.execute_command("EDGE.LOSSES", 0)[1][0]
    assert phase == b"unrepaired"
    with pytest.raises(redis.ResponseError, match="'test' can have lost rows"):
        client.execute_command("EDGE.ENDREPAIR", 0, loss_id)
    client.execute_command("BULK.FINISH", "follow", token, 0)
    assert b"recovered or restored" in wait_for_state(client, "aborted")[8]
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow") == {}
    assert client.execute_command("EDGE.ADD", "follow", 1, 2) == 1


def test_record_that_is_rolled_back_to_the_check_leaves_no_row(
    unreplicated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = unreplicated_cluster
    record_node, stopped_node = move_graph_shard(cluster, 0), move_graph_shard(cluster, 1)
    client = cluster.connect()
    stopped_node.stop()
    assert client.execute_command("BULK.BEGIN", "follow", "test", 0, 1)[0] == b"checking"
    copy_disk(record_node, tmp_path / "snapshot")
    stopped_node.start()
    load_edges(client, wait_for_state(client, "loading")[2], EDGES)

    restore_disk(record_node, tmp_path / "snapshot")
    wait_for_state(client, "aborted")
    summary = cluster.run_json("verify", check=False)
    assert (summary["forward_link_count"], summary["reverse_link_count"]) == (0, 0)


@expect_known_issue("A shard that is rolled back into an ended bulk load serves unfinished rows")
def test_shard_that_is_rolled_back_into_a_complete_load_has_no_duplicates(
    unreplicated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = unreplicated_cluster
    restored_node = move_graph_shard(cluster, 1)
    client = cluster.connect()
    token = start_loading(client, partition_count=2)
    load_edges(client, token, [(vertex, vertex, t, b"") for vertex in range(100) for t in (5, 6)])
    copy_disk(restored_node, tmp_path / "snapshot")
    for index in range(2):
        client.execute_command("BULK.FINISH", "follow", token, index)
    wait_for_state(client, "complete")

    restore_disk(restored_node, tmp_path / "snapshot")
    wait_until(
        lambda: cluster.run("verify", "--repair", check=False).returncode == 0, "the repair ends"
    )
    with detect_known_issue():
        assert cluster.run_json("verify")["forward_link_count"] == 100


def test_verify_finds_and_repairs_the_single_links_of_a_faulty_loader(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(server_arguments=["--split-link-count=1000", "--merge-link-count=100"])
    client = cluster.connect()
    token = start_loading(client)
    # The lists of these vertices are short, indexed and divided.
    degrees = {1: 10, 2: 300, 3: 5000}
    pairs = [(vertex, 100 + n) for vertex, degree in degrees.items() for n in range(degree)]
    edges = [(*edge, pair[1], b"") for pair in pairs for edge in (pair, pair[::-1])]
    load_edges(client, token, edges)
    expected_findings = []
    for vertex in degrees:
        groups = [(FORWARD, vertex, 50, 7), (REVERSE, vertex, 51, 7), (REVERSE, 100, vertex, 99)]
        rows = b"".join(format_group(*group) for group in groups)
        client.execute_command("BULK.ROWS", "follow", token, rows)
        expected_findings += [
            f"follow {vertex} -> 50 at time 7",
            f"follow 51 -> {vertex} at time 7",
            f"follow {vertex} -> 100 at time 99",
        ]
    client.execute_command("BULK.FINISH", "follow", token, 0)
    wait_for_state(client, "complete")
    assert len(client.execute_command("EDGE.LOCATE", "follow", "OUT", 3)) > 1

    for options in ([[]], [[f"--partition={index}/3"] for index in range(3)]):
        summaries = [cluster.run_json("verify", *option, check=False) for option in options]
        findings = [finding for summary in summaries for finding in summary["findings"]]
        assert sorted(finding.split(":")[0] for finding in findings) == sorted(expected_findings)
    cluster.run("verify", "--repair", "--drop")
    assert export_edges(cluster, "follow") == {edge[:2]: edge[2:] for edge in edges}
