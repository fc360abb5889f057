#!/usr/bin/python3
"""Writes release_fixtures/unrepaired_clusters/VERSION.tar.xz, for test_upgrade.py.

HIVEGRAPH_BINARY must have store version 5 or 6, which accept writes during an unrepaired loss.

Members of the archive:
    node0/ to node2/  a cluster that was recovered, written to, partly repaired and killed. Only
                      node0 has a checkpoint with the tombstones and add records; the others replay.
    expected.json     [source, target, has index entry, has reverse link] for each edge
"""

import json

from harness import Cluster, execute_pipeline, wait_until
from release_fixture import FIXTURE_DIRECTORY, write_archive

UNREPAIRED_CLUSTER_DIRECTORY = FIXTURE_DIRECTORY / "unrepaired_clusters"
EDGES = [(source, source + 1000) for source in range(600)]
TIME_MS = 5


def read_copies(cluster: Cluster) -> list[list[int]]:
    client = cluster.connect()
    entries = execute_pipeline(client, [("EDGE.GET", "follow", *edge) for edge in EDGES])
    links = execute_pipeline(
        client, [("EDGE.HASLINK", "follow", "IN", *edge[::-1], TIME_MS) for edge in EDGES]
    )
    return [
        [*edge, int(entry is not None), link]
        for edge, entry, link in zip(EDGES, entries, links, strict=True)
    ]


def write_edges(cluster: Cluster, name: str, step: int, *arguments: object) -> None:
    commands = [(name, "follow", *edge, *arguments) for edge in EDGES[::step]]
    execute_pipeline(cluster.connect(), commands)


def wait_until_healthy(cluster: Cluster) -> None:
    cluster.run("status", "--wait-healthy")  # Those versions have no --wait-replicated.


def write_members(cluster: Cluster) -> None:
    cluster.server_arguments = [
        "--balancing=false",
        "--checkpoint-interval-ms=3600000",
        "--dead-node-timeout-ms=3000",
    ]
    cluster.start()
    cluster.initialize()
    stale_node, *lost_nodes = cluster.nodes[0], *cluster.nodes[3:]

    def is_placed() -> bool:
        shard = cluster.run_json("shard", "list")[0]
        expected = {node.address for node in (stale_node, *lost_nodes)}
        moves = zip(
            set(shard["replicas"]) - expected, expected - set(shard["replicas"]), strict=False
        )
        for source, target in moves:
            cluster.run("shard", "move", shard["id"], "--from", source, "--to", target, check=False)
        return set(shard["replicas"]) == expected

    wait_until(is_placed, "the first shard is on the nodes that will fail")
    wait_until_healthy(cluster)
    stale_node.stop()
    write_edges(cluster, "EDGE.ADD", 1, "TIME", TIME_MS)
    for node in lost_nodes:
        node.delete_data()
    stale_node.start()
    cluster.run("shard", "recover", "--accept-data-loss")
    for node in lost_nodes:
        cluster.run("node", "decommission", node.address)
        cluster.nodes.remove(node)
    wait_until_healthy(cluster)

    write_edges(cluster, "EDGE.REMOVE", 2)
    write_edges(cluster, "EDGE.ADD", 6, "TIME", TIME_MS)
    write_edges(cluster, "EDGE.REPAIR", 5, TIME_MS)
    write_edges(cluster, "EDGE.REPAIR", 7, TIME_MS, "NORESTORE")
    (cluster.directory / "expected.json").write_text(json.dumps(read_copies(cluster)))
    cluster.run("verify", check=False)  # Every replica has applied every write afterwards.
    stale_node.stop()
    for node in cluster.nodes:
        node.kill()


if __name__ == "__main__":
    write_archive(UNREPAIRED_CLUSTER_DIRECTORY, 5, write_members)
