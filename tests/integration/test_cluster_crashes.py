"""A crash of all nodes, alone or with the loss of some stores."""

import json
import shutil
import signal
import socket
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import HOST, Cluster, execute_pipeline, run_hivegraph, wait_until


def kill_all_nodes(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGKILL)
    for node in cluster.nodes:
        node.kill()


def test_cluster_is_healthy_after_a_late_node_has_saved_its_log_tail(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    late_node, *other_nodes = cluster.nodes
    with socket.create_connection((HOST, late_node.port)) as connection:
        for node in other_nodes:
            node.pause()
        for node in other_nodes:
            node.wait_until_paused()
        properties = b"unconfirmed-properties"
        connection.sendall(
            b"".join(
                b"EDGE.ADD follow %d 1 PROPS %b\r\n" % (source, properties) for source in range(100)
            )
        )
        log_directory = late_node.data_directory / "store/log"
        wait_until(
            lambda: any(
                properties in path.read_bytes() for path in log_directory.glob("*.segment")
            ),
            "the late node has logged a write of a shard that it leads",
        )
        kill_all_nodes(cluster)
    for node in other_nodes:
        node.start()
    wait_until(
        lambda: (
            (status := cluster.run("status", "--json", check=False).stdout)
            and json.loads(status)["unavailable_shard_count"] == 0
        ),
        "two nodes serve every shard",
    )
    late_node.start()
    cluster.wait_until_healthy()
    wait_until(
        lambda: "superseded" in cluster.run("status", check=False).stdout,
        "status reports the log tails",
    )
    assert any(late_node.data_directory.glob("superseded/entries-*"))
    status = cluster.run_json("status", "--wait-healthy", "--timeout=10")
    assert [node["superseded_history_count"] for node in status["nodes"]] == [0, 0, 0]


@pytest.mark.parametrize("command", ["EDGE.ADD", "EDGE.REMOVE"])
def test_acknowledged_writes_outlast_a_crash_and_a_restore_of_their_reverse_links(
    start_cluster: Callable[..., Cluster], tmp_path: Path, command: str
) -> None:
    cluster = start_cluster(3, replica_count=1, server_arguments=["--balancing=false"])
    cluster.wait_until_healthy()
    client, restored_node = cluster.connect(), cluster.nodes[1]

    def is_restored(direction: str, vertex: int) -> bool:
        [(_, _, address, *_)] = client.execute_command("EDGE.LOCATE", "follow", direction, vertex)
        return bool(address.decode() == restored_node.address)

    edges = [
        (source, source + 1000)
        for source in range(100)
        if not is_restored("OUT", source) and is_restored("IN", source + 1000)
    ]
    assert edges
    if command == "EDGE.REMOVE":
        execute_pipeline(client, [("EDGE.ADD", "follow", *edge) for edge in edges])
    restored_node.stop()
    shutil.copytree(restored_node.data_directory, tmp_path / "snapshot")
    restored_node.start()
    cluster.wait_until_healthy()

    replies = execute_pipeline(client, [(command, "follow", *edge) for edge in edges])
    kill_all_nodes(cluster)
    assert replies == [1] * len(edges)
    restored_node.delete_data()
    shutil.copytree(tmp_path / "snapshot", restored_node.data_directory)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("verify", "--repair")
    cluster.run("verify")
    replies = execute_pipeline(cluster.connect(), [("EDGE.GET", "follow", *edge) for edge in edges])
    assert [reply is not None for reply in replies] == [command == "EDGE.ADD"] * len(edges)


def test_recovery_at_a_wiped_node_names_the_nodes_with_retired_stores(cluster: Cluster) -> None:
    wiped_node, *retired_nodes = cluster.nodes
    for node in cluster.nodes:
        node.stop()
    for node in retired_nodes:
        (node.data_directory / "store/invalid").write_text("test")
    wiped_node.delete_data()
    cluster.start()
    arguments = ["shard", "recover", "--accept-data-loss", "--address"]

    def names_retired_nodes() -> bool:
        error = run_hivegraph(*arguments, wiped_node.address, check=False).stderr
        return all(node.address in error for node in retired_nodes)

    wait_until(names_retired_nodes, "the error names both nodes")
    run_hivegraph(*arguments, retired_nodes[0].address)
    cluster.wait_until_healthy()
