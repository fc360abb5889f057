#!/usr/bin/python3
"""Writes release_fixtures/damaged_clusters/VERSION.tar.xz, whose tables the tests then damage.

HIVEGRAPH_BINARY must have store version 6. The nodes have checkpoints of different ages, and their
logs change every list, split shards, and end in a kill.

Members of the archive:
    node0/ to node2/
    expected.json  as in killed_cluster_fixture.py
"""

import json
import random
import struct
import time

import redis
from harness import Cluster, execute_pipeline
from release_fixture import FIXTURE_DIRECTORY, Contents, write_archive
from resharded_cluster_fixture import change_shards, restart_node

DAMAGED_CLUSTER_DIRECTORY = FIXTURE_DIRECTORY / "damaged_clusters"
VERTEX_COUNT = 500


def add_edges(client: redis.Redis, contents: Contents, offsets: range) -> None:
    edges = {
        (source, (source + offset) % VERTEX_COUNT): (offset + 1, b"")
        for source in range(VERTEX_COUNT)
        for offset in offsets
    }
    packed = b"".join(struct.pack("<3Q", *edge, value[0]) for edge, value in edges.items())
    client.execute_command("EDGE.ADDMANY", "follow", packed)
    contents.edges_by_type["follow"] = edges | contents.edges_by_type["follow"]


def write_contents(client: redis.Redis, contents: Contents, step: int) -> None:
    """Every list gets a new edge, a repeated add, a removal and a removal of an absent edge."""
    add_edges(client, contents, range(19 + step, 21 + step))
    for offset in (step, 100):
        edges = [(source, (source + offset) % VERTEX_COUNT) for source in range(VERTEX_COUNT)]
        execute_pipeline(client, [("EDGE.REMOVE", "follow", *edge) for edge in edges])
        for edge in edges:
            contents.edges_by_type["follow"].pop(edge, None)


def write_members(cluster: Cluster) -> None:
    cluster.thread_count = 1
    cluster.server_arguments = ["--balancing=false"]
    for node in cluster.nodes:
        node.extra_arguments = ["--checkpoint-interval-ms=300"]
    cluster.start()
    cluster.initialize()
    contents = Contents({"follow": {}, "like": {}, "member": {}}, {})
    add_edges(cluster.connect(), contents, range(20))
    for step in range(len(cluster.nodes)):
        time.sleep(3)  # An idle node moves its changes to tables.
        restart_node(cluster, step, "--checkpoint-interval-ms=3600000")
        write_contents(cluster.connect(), contents, step)
    change_shards(cluster, "split", random.Random(1))
    write_contents(cluster.connect(), contents, len(cluster.nodes))
    for node in cluster.nodes:
        node.kill()
    expected = {"store": contents.to_json(), "undecided_edges": []}
    (cluster.directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    write_archive(DAMAGED_CLUSTER_DIRECTORY, 3, write_members)
