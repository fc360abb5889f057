"""DEADLINE on every write, which keeps a write that the network delays from applying late."""

import struct
import threading
import time

import pytest
import redis
from client_proxy import hide_nodes, start_proxy
from edge_files import export_edges, format_edges
from harness import HOST, run_hivegraph


def read_node_time_ms(client):
    seconds, microseconds = client.time()
    return seconds * 1000 + microseconds // 1000


def test_write_is_refused_after_the_earliest_of_its_deadlines(shared_cluster, edge_type):
    client = shared_cluster.connect()
    assert read_node_time_ms(client) == pytest.approx(time.time() * 1000, abs=5000)
    for command, expected_reply in [
        (("KV.PUT", "key", "a", "NX"), b"OK"),
        (("KV.CAS", "key", "a", "b"), 1),
        (("KV.DELETE", "key"), 1),
        (("KV.PUT", "key", "a"), b"OK"),
        (("EDGE.ADDMANY", edge_type, struct.pack("<3Q", 1, 2, 3), "ALLOWFUTURE"), 1),
        (("EDGE.REMOVE", edge_type, 1, 2), 1),
        (("EDGE.ADD", edge_type, 1, 2, "TIME", 3, "PROPS", "", "ALLOWFUTURE"), 1),
    ]:
        now_ms = read_node_time_ms(client)
        past, future = ("DEADLINE", now_ms - 1), ("DEADLINE", now_ms + 60_000)
        for options in (past, past + future, future + past):
            with pytest.raises(redis.ResponseError, match=r"UNAVAILABLE DEADLINE \d+ has passed"):
                client.execute_command(*command, *options)
        with pytest.raises(redis.ResponseError, match="missing value for DEADLINE"):
            client.execute_command(*command, "DEADLINE")
        assert client.execute_command(*command, *future) == expected_reply


def run_with_delayed_write(node, marker, *arguments, **options):
    """Runs a subcommand, and withholds and returns its first request that has `marker`."""
    delayed_requests = []
    is_finished = threading.Event()

    def withhold_first_write(data):
        if marker not in data or delayed_requests:
            return True
        delayed_requests.append(data)
        return not is_finished.wait()

    with start_proxy(node.port, withhold_first_write, hide_nodes) as port:
        try:
            run_hivegraph(*arguments, "--address", f"{HOST}:{port}", **options)
        finally:
            is_finished.set()
    return delayed_requests[0]


def deliver_request(node, request):
    connection = redis.Connection(HOST, node.port, socket_timeout=30)
    connection.send_packed_command([request])
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE DEADLINE"):
        connection.read_response()


def test_delayed_put_of_restore_does_not_replace_a_newer_value(start_cluster, tmp_path):
    cluster = start_cluster(1, replica_count=1)
    execute = cluster.connect().execute_command
    execute("KV.PUT", "restored key", "old")
    cluster.run("backup", tmp_path)
    execute("KV.DELETE", "restored key")
    request = run_with_delayed_write(cluster.nodes[0], b"restored key", "restore", tmp_path)
    assert execute("KV.CAS", "restored key", "old", "new") == 1
    deliver_request(cluster.nodes[0], request)
    assert execute("KV.GET", "restored key") == b"new"


def test_delayed_batch_of_import_does_not_restore_a_removed_edge(start_cluster):
    cluster = start_cluster(1, replica_count=1)
    text = format_edges({(1, 2): (5, b"")})
    arguments = ("import", "-", "--type=follow")
    request = run_with_delayed_write(cluster.nodes[0], b"EDGE.ADD", *arguments, input=text)
    assert cluster.connect().execute_command("EDGE.REMOVE", "follow", 1, 2) == 1
    deliver_request(cluster.nodes[0], request)
    assert export_edges(cluster, "follow") == {}


def test_delayed_removal_of_purge_does_not_remove_a_newer_edge(start_cluster):
    cluster = start_cluster(1, replica_count=1)
    execute = cluster.connect().execute_command
    execute("EDGE.ADD", "follow", 1, 2)
    request = run_with_delayed_write(cluster.nodes[0], b"EDGE.REMOVE", "purge", 1)
    assert execute("EDGE.ADD", "follow", 1, 2, "TIME", 5) == 1
    deliver_request(cluster.nodes[0], request)
    assert export_edges(cluster, "follow") == {(1, 2): (5, b"")}
