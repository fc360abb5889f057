#!/usr/bin/python3
"""Writes release_fixtures/resharded_clusters/VERSION.tar.xz, for the tests of the conversion.

HIVEGRAPH_BINARY must have store version 6, which has both old engines.

Members of the archive:
    node0/         the page engine, with a checkpoint from between the splits and merges
    node1/         RocksDB, with all of them in its log. It was once restored from a copy.
    node2/         RocksDB, which lacks the last writes
    expected.json  as in killed_cluster_fixture.py
"""

import json
import random
import shutil
import struct
import time

import redis
from edge_files import HUB_ID
from harness import Cluster, execute_pipeline
from release_fixture import FIXTURE_DIRECTORY, Contents, load_initial_contents, write_archive

RESHARDED_CLUSTER_DIRECTORY = FIXTURE_DIRECTORY / "resharded_clusters"
GROWING_VERTEX_ID = 5


def write_contents(client: redis.Redis, contents: Contents, generator: random.Random) -> None:
    """The list of GROWING_VERTEX_ID gets its index inside a command of the third call."""
    edges, key_values = contents.edges_by_type["follow"], contents.key_values
    added_edges = {
        edge: (generator.getrandbits(30), b"")
        for neighbor in (generator.getrandbits(63) for _ in range(100))
        for edge in ((GROWING_VERTEX_ID, neighbor), (neighbor, HUB_ID))
    }
    packed = b"".join(struct.pack("<3Q", *edge, value[0]) for edge, value in added_edges.items())
    commands: list[tuple[object, ...]] = [("EDGE.ADDMANY", "follow", packed)]
    for index, edge in enumerate(generator.sample(sorted(edges), 60)):
        if index % 3:
            commands.append(("EDGE.REMOVE", "follow", *edge))
            del edges[edge]
        else:
            edges[edge] = (edges[edge][0], generator.randbytes(index))
            commands.append(("EDGE.ADD", "follow", *edge, "PROPS", edges[edge][1]))
    edges |= added_edges
    for key in generator.sample(sorted(key_values), 5):
        commands += [
            ("KV.PUT", key, b"refused", "NX"),
            ("KV.CAS", key, key_values[key], key_values[key] + b"+"),
        ]
        key_values[key] += b"+"
    execute_pipeline(client, commands)


def change_shards(cluster: Cluster, subcommand: str, generator: random.Random) -> None:
    """Some changes are refused, such as a merge across the initial shards."""
    shards = cluster.run_json("shard", "list")
    for shard in generator.sample(shards, len(shards) // 2):
        cluster.run("shard", subcommand, shard["id"], check=False)


def restart_node(cluster: Cluster, index: int, *arguments: str) -> None:
    cluster.nodes[index].extra_arguments = list(arguments)
    cluster.nodes[index].restart()
    cluster.run("status", "--wait-healthy")


def write_members(cluster: Cluster) -> None:
    generator = random.Random(1)
    cluster.server_arguments = ["--split-link-count=600", "--balancing=false"]
    for node, engine in zip(cluster.nodes, ("pages", "rocksdb", "rocksdb"), strict=True):
        node.extra_arguments = [f"--engine={engine}", "--checkpoint-interval-ms=300"]
    cluster.start()
    cluster.initialize()
    contents = load_initial_contents(cluster)
    first, second, third = cluster.nodes
    client = first.connect()
    write_contents(client, contents, generator)
    second.kill()
    shutil.copytree(second.data_directory, cluster.directory / "copy")
    second.delete_data()
    (cluster.directory / "copy").rename(second.data_directory)
    for index in (1, 2):
        restart_node(cluster, index, "--checkpoint-interval-ms=3600000")

    for subcommand in ("split", "merge"):
        change_shards(cluster, subcommand, generator)
        write_contents(client, contents, generator)
    time.sleep(1)  # For the checkpoint of node0.
    restart_node(cluster, 0, "--checkpoint-interval-ms=3600000")
    client = first.connect()
    for subcommand in ("split", "merge", "split"):
        change_shards(cluster, subcommand, generator)
        write_contents(client, contents, generator)
    third.kill()
    write_contents(client, contents, generator)
    second.kill()
    first.kill()
    expected = {"store": contents.to_json(), "undecided_edges": []}
    (cluster.directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    write_archive(RESHARDED_CLUSTER_DIRECTORY, 3, write_members)
