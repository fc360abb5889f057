#!/usr/bin/python3
"""Writes release_fixtures/VERSION.tar.xz with the binary under test, for test_compatibility.py.

Members of the archive:
    node0/         the data directory of a killed one-node cluster, with base files, delta files and
                   log records that no checkpoint includes
    backup/        an earlier backup of that cluster
    expected.json  the contents of both, and cursors with the neighbors that follow them
"""

import json
import tarfile
import tempfile
import time
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import redis
from edge_files import HUB_ID, generate_edges, import_edges
from harness import Cluster, execute_pipeline, run_hivegraph, scan_list, wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "release_fixtures"
SPLIT_LINK_COUNT = 600
SERVER_ARGUMENTS = [
    f"--split-link-count={SPLIT_LINK_COUNT}",
    "--checkpoint-log-mib=1",
    "--checkpoint-interval-ms=600000",
]


@dataclass
class Contents:
    """The data of a cluster. edge_files.py describes the edges."""

    edges_by_type: dict
    key_values: dict

    def to_json(self):
        return {
            "edges": {
                edge_type: sorted(
                    [*edge, time_ms, properties.hex()]
                    for edge, (time_ms, properties) in edges.items()
                )
                for edge_type, edges in self.edges_by_type.items()
            },
            "keys": {key.hex(): value.hex() for key, value in self.key_values.items()},
        }


def load_initial_contents(cluster):
    contents = Contents(
        {"follow": generate_edges(3000), "block": generate_edges(50, 2), "like": {}, "member": {}},
        {b"empty": b"", b"\0\xff": b"\r\n"} | {b"key%d" % index: b"old" for index in range(50)},
    )
    client = cluster.connect()
    client.execute_command("EDGE.CREATETYPE", "block")
    for edge_type in ("follow", "block"):
        import_edges(cluster, edge_type, contents.edges_by_type[edge_type])
    execute_pipeline(client, [("KV.PUT", *row) for row in contents.key_values.items()])
    wait_until(lambda: is_hub_split(client), "both lists of the hub are split")
    return contents


def is_hub_split(client):
    return all(
        len(client.execute_command("EDGE.LOCATE", "follow", direction, HUB_ID)) > 1
        for direction in ("OUT", "IN")
    )


def add_edges(client, contents, new_edges):
    edges = contents.edges_by_type["follow"]
    for edge, (time_ms, properties) in new_edges.items():
        if edge in edges:
            continue
        client.execute_command("EDGE.ADD", "follow", *edge, "TIME", time_ms, "PROPS", properties)
        edges[edge] = (time_ms, properties)


def remove_edges(client, contents, edges):
    for edge in edges:
        client.execute_command("EDGE.REMOVE", "follow", *edge)
        del contents.edges_by_type["follow"][edge]


def change_contents(client, contents, seed):
    """Adds and removes edges, and adds, replaces and deletes a key."""
    remove_edges(client, contents, list(contents.edges_by_type["follow"])[::40])
    add_edges(client, contents, generate_edges(100, seed))
    for key in (b"key%d" % seed, b"new%d" % seed):
        client.execute_command("KV.PUT", key, b"new")
        contents.key_values[key] = b"new"
    client.execute_command("KV.DELETE", b"key1%d" % seed)
    del contents.key_values[b"key1%d" % seed]


def get_checkpoint_count(client):
    return client.info()["checkpoints_total"]


def wait_until_checkpoints_stop(client):
    """Returns the number of checkpoints. A rewrite after a split can start one."""
    previous_count = None
    while (checkpoint_count := get_checkpoint_count(client)) != previous_count:
        previous_count = checkpoint_count
        time.sleep(3)
    return checkpoint_count


def write_base_files(client: redis.Redis) -> None:
    """Repeats writes that leave no trace until a slice of links and one of keys are rewritten."""
    edge_writes = [
        (name, "follow", 3, target) for name in ("EDGE.ADD", "EDGE.REMOVE") for target in range(200)
    ]
    key_writes = [("KV.PUT", "padding", bytes(100_000)), ("KV.DELETE", "padding")]
    for commands in (edge_writes, key_writes):
        size_bytes = client.info()["base_bytes"]
        while client.info()["base_bytes"] == size_bytes:
            execute_pipeline(client, commands)


def write_deltas_and_log(client, contents):
    wait_until_checkpoints_stop(client)
    change_contents(client, contents, seed=3)
    # These exceed the log limit of each reactor, which starts checkpoints.
    large_edges = {(source, 1): (1, bytes(60_000)) for source in range(1, 50)}
    add_edges(client, contents, large_edges)
    checkpoint_count = wait_until_checkpoints_stop(client)
    remove_edges(client, contents, list(large_edges)[1:])
    change_contents(client, contents, seed=4)
    assert get_checkpoint_count(client) == checkpoint_count, "a checkpoint released the log; rerun"


def create_cursors(client):
    cursors = []
    for direction in ("OUT", "IN"):
        hub_list = ("follow", direction, HUB_ID)
        for cursor in [
            client.execute_command("EDGE.PAGE", *hub_list)[0],
            client.execute_command("EDGE.PAGE", *hub_list, "SINCE", 2**10, "UNTIL", 2**30)[0],
            *client.execute_command("EDGE.CURSORS", *hub_list, 3),
        ]:
            neighbors = list(map(int, scan_list(client, direction, HUB_ID, cursor=cursor)))
            cursors.append([direction, cursor.decode(), neighbors])
    return cursors


def write_members(cluster):
    cluster.memory_mib = 128  # Slices are then rewritten early.
    cluster.start()
    cluster.initialize(replica_count=1)
    contents = load_initial_contents(cluster)
    cluster.run("backup", cluster.directory / "backup", "--connections", 1)
    expected = {"backup": contents.to_json()}
    client = cluster.connect()
    write_base_files(client)
    write_deltas_and_log(client, contents)
    expected |= {"store": contents.to_json(), "cursors": create_cursors(client)}
    cluster.nodes[0].kill()
    (cluster.directory / "expected.json").write_text(json.dumps(expected))


def write_archive(output_directory, node_count, write_cluster_files):
    """`write_cluster_files` takes a stopped cluster and fills its directory."""
    version = run_hivegraph("--version").stdout.split()[-1]
    output_path = output_directory / f"{version}.tar.xz"
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(Cluster(Path(directory), node_count, server_arguments=SERVER_ARGUMENTS)) as cluster,
    ):
        write_cluster_files(cluster)
        output_directory.mkdir(exist_ok=True)
        # The mode refuses to replace the fixture of an earlier release.
        with tarfile.open(output_path, "x:xz") as archive:
            for path in sorted(cluster.directory.iterdir()):
                if path.suffix != ".log":
                    archive.add(path, path.name)
    print(f"wrote {output_path}: {output_path.stat().st_size} bytes")


if __name__ == "__main__":
    write_archive(FIXTURE_DIRECTORY, 1, write_members)
