"""The replies and errors of the EDGE and KV commands."""

import struct
import time

import pytest
import redis
from raw_client import RawClient

MAX_ID = 2**64 - 1


@pytest.fixture
def execute(shared_cluster):
    return shared_cluster.connect().execute_command


def get_time_ms():
    return time.time_ns() // 1_000_000


def test_edge_is_visible_in_both_directions_on_every_node(shared_cluster, edge_type, execute):
    assert execute("edge.add", edge_type, 0, MAX_ID, "time", 5, "props", b"\0\r\n") == 1
    for node in shared_cluster.nodes:
        read = node.connect().execute_command
        assert read("EDGE.GET", edge_type, 0, MAX_ID) == [5, b"\0\r\n"]
        assert read("EDGE.PAGE", edge_type, "OUT", 0) == [b"0", [b"%d" % MAX_ID]]
        assert read("EDGE.PAGE", edge_type, "in", MAX_ID, "WITHTIMES") == [b"0", [[b"0", 5]]]
        assert read("EDGE.EXISTS", edge_type, "IN", MAX_ID, 1, 0) == [0, 1]
        assert read("EDGE.DEGREE", edge_type, "IN", MAX_ID) == 1
        assert [read("EDGE.HASLINK", edge_type, "OUT", 0, MAX_ID, ms) for ms in (4, 5)] == [0, 1]
        assert {b"follow", b"like", b"member", edge_type.encode()} <= set(read("EDGE.TYPES"))
    assert [execute("EDGE.REMOVE", edge_type, 0, MAX_ID) for _ in range(2)] == [1, 0]
    assert execute("EDGE.GET", edge_type, 0, MAX_ID) is None


def test_second_add_replaces_properties_and_keeps_time(edge_type, execute):
    execute("EDGE.ADD", edge_type, 1, 1, "TIME", 5, "PROPS", "old")
    assert execute("EDGE.ADD", edge_type, 1, 1, "TIME", 6, "PROPS", "new") == 0
    assert execute("EDGE.ADD", edge_type, 1, 1) == 0
    assert execute("EDGE.PAGE", edge_type, "IN", 1, "WITHPROPS")[1] == [[b"1", b"new"]]
    assert execute("EDGE.GET", edge_type, 1, 1) == [5, b"new"]


def test_cursor_keeps_bounds_and_belongs_to_one_list(edge_type, execute):
    for target in range(10):
        execute("EDGE.ADD", edge_type, 1, target, "TIME", 100 + target)
    page = ("EDGE.PAGE", edge_type, "OUT", 1)
    cursor, neighbors = execute(*page, "LIMIT", 2, "SINCE", 104, "UNTIL", 107)
    assert neighbors == [b"7", b"6"]
    expected = struct.pack("<4Q", 5, 105, 4, 104)
    assert execute(*page, "CURSOR", cursor, "PACKED", "WITHTIMES") == [b"0", expected]
    assert execute(*page, "SINCE", 107, "UNTIL", 104) == [b"0", []]
    assert execute(*page, "SINCE", MAX_ID) == [b"0", []]
    with pytest.raises(redis.ResponseError, match=r"(?i)cursor"):
        execute("EDGE.PAGE", edge_type, "IN", 1, "CURSOR", cursor)


def test_bulk_add_then_enumerate_and_locate(shared_cluster, edge_type, execute):
    packed = b"".join(struct.pack("<3Q", source, 7, MAX_ID) for source in range(3000))
    assert [execute("EDGE.ADDMANY", edge_type, edges) for edges in (packed, packed, b"")] == [
        3000,
        0,
        0,
    ]
    assert abs(execute("EDGE.GET", edge_type, 0, 7)[0] - get_time_ms()) < 60_000

    sources = []
    for partition_index in range(3):
        cursor = 0
        while cursor != b"0":
            cursor, ids = execute(
                "EDGE.VERTICES", edge_type, "OUT", cursor, "PARTITION", partition_index, 3
            )
            sources += memoryview(ids).cast("Q")
    assert sorted(sources) == list(range(3000))

    followers = []
    for cursor in execute("EDGE.CURSORS", edge_type, "IN", 7, 4):
        followers += execute("EDGE.PAGE", edge_type, "IN", 7, "CURSOR", cursor, "LIMIT", 3000)[1]
    assert sorted(map(int, followers)) == list(range(3000))

    [[_, edge_count, leader, replicas]] = execute("EDGE.LOCATE", edge_type, "IN", 7)
    assert edge_count == 3000
    assert leader in replicas
    assert set(replicas) == {node.address.encode() for node in shared_cluster.nodes}


def test_write_after_its_deadline_is_not_applied(edge_type, execute):
    with pytest.raises(redis.ResponseError, match=r"^UNAVAILABLE"):
        execute("EDGE.ADD", edge_type, 1, 2, "DEADLINE", get_time_ms() - 1)
    assert execute("EDGE.ADD", edge_type, 1, 2, "DEADLINE", get_time_ms() + 60_000) == 1
    assert execute("EDGE.REMOVE", edge_type, 1, 2, "DEADLINE", MAX_ID) == 1


def test_key_value_commands(execute):
    assert execute("KV.PUT", "a", "", "NX") == b"OK"
    assert execute("KV.PUT", "a", "other", "NX") is None
    assert execute("KV.GET", "a") == b""
    assert [execute("KV.CAS", "a", "", "1") for _ in range(2)] == [1, 0]
    large_value = b"x" * 2**20
    execute("KV.PUT", "b", large_value)
    assert execute("KV.SCAN", "a", "c", 10) == [b"a", b"1", b"b", large_value]
    assert [execute("KV.DELETE", "a") for _ in range(2)] == [1, 0]
    assert execute("KV.GET", "a") is None


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        (("SET", "a", "b"), "unknown command 'SET'"),
        (("EDGE.ADD", "follow", 1), "wrong number of arguments"),
        (("EDGE.ADD", "missing", 1, 2), "unknown edge type 'missing'"),
        (("EDGE.ADD", "follow", -1, 2), "source must be"),
        (("EDGE.ADD", "follow", 1, 2**64), "got '18446744073709551616'"),
        (("EDGE.ADD", "follow", 1, 2, "TIME", 1_800_000_000_000_000), "one day ahead"),
        (("EDGE.ADD", "follow", 1, 2, "PROPS"), "missing value for PROPS"),
        (("EDGE.ADD", "follow", 1, 2, "PROPS", "x" * 65537), "got 65537"),
        (("EDGE.REMOVE", "follow", 1, 2, "TIME", 1), "unknown option 'TIME'"),
        (("EDGE.PAGE", "follow", "UP", 1), "got 'UP'"),
        (("EDGE.PAGE", "follow", "IN", 1, "LIMIT", 10001), "LIMIT must be"),
        (("EDGE.PAGE", "follow", "IN", 1, "PACKED", "WITHPROPS"), "PACKED excludes"),
        (("EDGE.EXISTS", "follow", "IN", 1, *range(1001)), "got 1001"),
        (("EDGE.CURSORS", "follow", "IN", 1, 0), "count must be"),
        (("EDGE.ADDMANY", "follow", "short"), "got 5 bytes"),
        (("EDGE.VERTICES", "follow", "IN", 0, "PARTITION", 2, 2), "PARTITION count"),
        (("EDGE.CREATETYPE", "<b>\r\n"), "type name must be"),
        (("KV.SCAN", "a", "b", 0), "limit must be"),
        (("SELECT", 1), "database index"),
        (("ADMIN.RECOVER", "yes"), "ACCEPT-DATA-LOSS"),
    ],
)
def test_invalid_command_names_the_cause(shared_cluster, command, expected_text):
    with RawClient(shared_cluster.nodes[0]) as client:
        reply = client.execute_command(*command).decode()
        assert reply.startswith("-ERR ")
        assert expected_text in reply
        assert client.execute_command("EDGE.DEGREE", "follow", "OUT", 1) == b":0\r\n"
