"""The BULK commands, sent by a client that builds its batches from the documented format."""

import random
import struct

import pytest
import redis
from bulk_protocol import Edge, format_rows, load_edges, start_loading, wait_for_state
from harness import Cluster, scan_list, wait_until


def draw_edges(count: int) -> list[Edge]:
    """Vertex 0 has long lists in both directions, and some edges have several times."""
    generator = random.Random(1)
    edges = []
    for _ in range(count):
        other, time_ms = generator.randrange(1, count), generator.randrange(1, 10**6)
        source, target = generator.choice([(0, other), (other, 0), (other % 97, other % 1009)])
        edges.append((source, target, time_ms, b"%d" % time_ms if time_ms % 5 == 0 else b""))
    return edges


def assert_oldest_edges_stored(cluster: Cluster, edges: list[Edge]) -> None:
    newest_first = sorted(edges, key=lambda edge: -edge[2])
    expected = {(source, target): (time, value) for source, target, time, value in newest_first}
    client = cluster.connect()
    assert wait_for_state(client, "complete")[6] == len(expected)
    assert len(scan_list(client, "IN", 0, "LIMIT", 10000)) == sum(t == 0 for _, t in expected)
    for source, target in random.Random(2).sample(sorted(expected), 1000):
        time_ms, properties = client.execute_command("EDGE.GET", "follow", source, target)
        assert (int(time_ms), properties or b"") == expected[source, target]
    cluster.run("verify")


def test_planned_load_survives_a_crash_of_all_nodes_while_it_finishes(start_cluster):
    cluster = start_cluster(server_arguments=["--split-link-count=8192"])
    client = cluster.connect()
    edges = draw_edges(90_000)
    token = start_loading(client, partition_count=2)
    sample = b"".join(struct.pack("<QQQ", *edge[:3]) for edge in edges[::10])
    wait_until(lambda: client.execute_command("BULK.PLAN", "follow", 10, sample) == 0, "planned")
    planned_status = client.execute_command("BULK.STATUS", "follow")
    assert planned_status[5] == 1

    load_edges(client, token, edges)
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE a bulk load"):
        client.execute_command("EDGE.PAGE", "follow", "IN", 0)
    assert client.execute_command("EDGE.ADD", "like", 1, 2) == 1
    assert client.execute_command("BULK.FINISH", "follow", token, 1)[0] == b"loading"
    assert client.execute_command("BULK.FINISH", "follow", token, 0)[0] == b"finishing"
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    cluster.wait_until_healthy()

    assert_oldest_edges_stored(cluster, edges)
    assert len(cluster.connect().execute_command("EDGE.LOCATE", "follow", "IN", 0)) >= 4


def test_unplanned_hub_is_cut_before_the_type_opens(start_cluster):
    cluster = start_cluster(server_arguments=["--split-link-count=2048"])
    client = cluster.connect()
    token = start_loading(client)
    load_edges(client, token, [(source, 0, source, b"") for source in range(1, 30_001)])
    client.execute_command("BULK.FINISH", "follow", token, 0)
    wait_for_state(client, "complete")
    sub_partitions = client.execute_command("EDGE.LOCATE", "follow", "IN", 0)
    # The cuts follow estimates.
    assert max(link_count for _, link_count, *_ in sub_partitions) <= 3000


def test_abort_leaves_no_row_and_refuses_late_rows(cluster):
    client = cluster.connect()
    edges = draw_edges(30_000)
    token = start_loading(client, partition_count=2)
    load_edges(client, token, edges)
    with pytest.raises(redis.ResponseError, match="complete or abort it first"):
        client.execute_command("CHANGES.RETAIN", 60)
    assert client.execute_command("BULK.ABORT", "follow")[0] == b"aborting"
    wait_for_state(client, "aborted")
    with pytest.raises(redis.ResponseError, match="no loading run"):
        load_edges(client, token, edges)

    # A new run requires an empty type, and must not find the properties of the first.
    edges = [(source, target, time_ms, b"") for source, target, time_ms, _ in edges]
    token = start_loading(client, partition_count=2)
    load_edges(client, token, edges)
    for index in range(2):
        client.execute_command("BULK.FINISH", "follow", token, index)
    assert_oldest_edges_stored(cluster, edges)


def test_retention_refuses_a_load(cluster):
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 60)
    with pytest.raises(redis.ResponseError, match="while a change retention is set"):
        start_loading(client)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("BULK.BEGIN", "test", 2, 2), "count must be"),
        (("BULK.BEGIN", "", 0, 1), "run must have"),
        (("BULK.ROWS", 2, b"short"), "offset 0 of rows is truncated"),
        (("BULK.ROWS", 2, format_rows([(1, 2, 3, b"")])), "no loading run with token 2"),
        (("BULK.FINISH", 2, 0), "no loading run with token 2"),
        (("BULK.PLAN", 1, b"short"), "packed must hold edges"),
        (("BULK.PLAN", 1, b""), "no loading run"),
    ],
)
def test_invalid_command_changes_nothing(shared_cluster, edge_type, arguments, message):
    client = shared_cluster.connect()
    with pytest.raises(redis.ResponseError, match=message):
        client.execute_command(arguments[0], edge_type, *arguments[1:])
    assert client.execute_command("BULK.STATUS", edge_type)[0] == b"none"
    assert client.execute_command("EDGE.ADD", edge_type, 1, 2) == 1
