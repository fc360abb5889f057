#!/usr/bin/python3
"""Writes release_fixtures/killed_clusters/VERSION.tar.xz, for test_upgrade.py.

Members of the archive:
    node0/ to node2/  the data directories of a cluster that was killed under writes, with split
                      hubs, properties, delta files, open intents and three different log tails
    expected.json     the acknowledged contents, and the edges whose write got no reply
"""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from edge_files import HUB_ID
from harness import execute_pipeline, wait_until
from release_fixture import (
    FIXTURE_DIRECTORY,
    add_edges,
    change_contents,
    get_checkpoint_count,
    load_initial_contents,
    wait_until_checkpoints_stop,
    write_archive,
)

KILLED_CLUSTER_DIRECTORY = FIXTURE_DIRECTORY / "killed_clusters"
WRITER_COUNT = 8


def write_until_failure(node, edges, writer_index):
    """Adds and removes edges of the hub. Returns those of the last batch, with their values."""
    client = node.connect()
    for batch_index in itertools.count():
        neighbors = [1000 * (writer_index + 1) + (20 * batch_index + n) % 100 for n in range(20)]
        batch = [(n, HUB_ID) if n % 2 else (HUB_ID, n) for n in neighbors]
        values = {edge: edges.get(edge, (batch_index, b"batch%d" % batch_index)) for edge in batch}
        commands = [
            ("EDGE.REMOVE", "follow", *edge)
            if edge in edges
            else ("EDGE.ADD", "follow", *edge, "TIME", time_ms, "PROPS", properties)
            for edge, (time_ms, properties) in values.items()
        ]
        try:
            assert set(execute_pipeline(client, commands)) == {1}
        except redis.ConnectionError:
            return values
        for edge, value in values.items():
            if edges.pop(edge, None) is None:
                edges[edge] = value


def write_members(cluster):
    cluster.start()
    cluster.initialize()
    contents = load_initial_contents(cluster)
    first, second, third = cluster.nodes
    client = first.connect()
    checkpoint_count = wait_until_checkpoints_stop(client)
    change_contents(client, contents, seed=3)
    add_edges(client, contents, {(source, 1): (1, bytes(60_000)) for source in range(1, 50)})
    wait_until(lambda: get_checkpoint_count(client) > checkpoint_count, "a checkpoint is written")
    edges = contents.edges_by_type["follow"]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [
            executor.submit(write_until_failure, first, edges, index)
            for index in range(WRITER_COUNT)
        ]
        for node, delay_seconds in ((third, 0.3), (second, 0.5), (first, 0.05)):
            time.sleep(delay_seconds)
            node.kill()
    undecided_rows = []
    for writer in writers:
        for edge, (time_ms, properties) in writer.result().items():
            edges.pop(edge, None)
            undecided_rows.append([*edge, time_ms, properties.hex()])
    expected = {"store": contents.to_json(), "undecided_edges": undecided_rows}
    (cluster.directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    write_archive(KILLED_CLUSTER_DIRECTORY, 3, write_members)
