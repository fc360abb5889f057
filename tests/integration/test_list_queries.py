"""Ascending pages, time windows, merges and intersections."""

import random

import pytest
import redis
from edge_files import import_edges
from harness import execute_pipeline, wait_until
from query_model import HUBS, QueryChecker, generate_hub_edges


def test_queries_of_split_lists_equal_the_model(start_cluster):
    cluster = start_cluster(server_arguments=["--split-link-count=1024", "--merge-link-count=256"])
    generator = random.Random(1)
    edges = generate_hub_edges(generator, 15_000)
    import_edges(cluster, "follow", edges)
    clients = [node.connect() for node in cluster.nodes]

    def execute(*command):
        return generator.choice(clients).execute_command(*command)

    lists = [("follow", direction, hub) for hub in HUBS for direction in ("OUT", "IN")]
    wait_until(
        lambda: all(len(execute("EDGE.LOCATE", *name)) > 2 for name in lists), "the hubs are split"
    )
    for check_query in QueryChecker(execute, "follow", edges, edges, seed=1).checks * 30:
        check_query()


def test_queries_are_ordered_with_writes_in_a_pipeline(shared_cluster, edge_type):
    commands, expected = [], []
    for target in range(200):
        queries = [
            ("EDGE.MERGE", edge_type, "OUT", 2, 1, 2),
            ("EDGE.INTERSECT", "like", "OUT", 1, edge_type, "OUT", 2),
            ("EDGE.INTERSECT", edge_type, "OUT", 2, edge_type, "OUT", 2),
            ("EDGE.DEGREE", edge_type, "OUT", 2, "SINCE", 5),
            ("EDGE.PAGE", edge_type, "OUT", 2, "ASC"),
        ]
        page = [b"0", [b"%d" % target]]
        replies = [[b"0", [[b"2", b"%d" % target, 5]]], page, page, 1, page]
        query, reply = queries[target % len(queries)], replies[target % len(queries)]
        commands += [("EDGE.ADD", "like", 1, target), ("EDGE.ADD", edge_type, 2, target, "TIME", 5)]
        commands += [query, ("EDGE.REMOVE", edge_type, 2, target), query]
        expected += [1, 1, reply, 1, 0 if reply == 1 else [b"0", []]]
    # These commands run one at a time, and a node drops writes that have waited for 3 s.
    client = shared_cluster.connect()
    for start in range(0, len(commands), 50):
        batch = slice(start, start + 50)
        assert execute_pipeline(client, commands[batch]) == expected[batch]


def test_cursor_keeps_its_order_and_belongs_to_one_command(shared_cluster, edge_type):
    execute = shared_cluster.connect().execute_command
    for target in range(3):
        execute("EDGE.ADD", edge_type, 0, target, "TIME", target, "PROPS", f"p{target}")
    name = (edge_type, "OUT", 0)
    page, merge = ("EDGE.PAGE", *name), ("EDGE.MERGE", edge_type, "OUT", 1, 0)

    cursor, links = execute(*page, "ASC", "LIMIT", 1, "WITHPROPS")
    assert links == [[b"0", b"p0"]]
    assert execute(*page, "CURSOR", cursor) == [b"0", [b"1", b"2"]]
    [cursor] = execute("EDGE.CURSORS", *name, 1, "UNTIL", 1)
    assert execute(*page, "CURSOR", cursor, "ASC") == [b"0", [b"0", b"1"]]
    with pytest.raises(redis.ResponseError, match="excludes ASC"):
        execute(*page, "CURSOR", execute(*page, "LIMIT", 1)[0], "ASC")

    commands = [page, merge, ("EDGE.INTERSECT", *name, *name)]
    for index, command in enumerate(commands):
        with pytest.raises(redis.ResponseError, match="another list or command"):
            execute(*commands[index - 1], "CURSOR", execute(*command, "LIMIT", 1)[0])

    empty_window = ("SINCE", 2**64 - 1, "UNTIL", 1)
    assert execute(*merge, *empty_window) == [b"0", []]
    assert execute("EDGE.DEGREE", *name, *empty_window) == 0
    assert execute("EDGE.CURSORS", *name, 4, *empty_window) == []


def test_merge_takes_the_maximum_vertex_count_and_limit(shared_cluster, edge_type):
    import_edges(shared_cluster, edge_type, {(source, 7): (0, b"") for source in range(10_000)})
    command = ("EDGE.MERGE", edge_type, "OUT", 10_000, *range(10_000), "LIMIT", 10_000)
    expected = [[b"%d" % source, b"7", 0] for source in reversed(range(10_000))]
    assert shared_cluster.connect().execute_command(*command) == [b"0", expected]


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("EDGE.MERGE follow OUT 0", "count must be"),
        ("EDGE.MERGE follow OUT 10001 1", "got '10001'"),
        ("EDGE.MERGE follow OUT 3 1 2", "count is 3, but only 2"),
        ("EDGE.MERGE follow OUT 2 1 LIMIT 5", "vertex must be"),
        ("EDGE.MERGE follow OUT 1 1 2", "unknown option '2'"),
        ("EDGE.MERGE missing OUT 1 1", "unknown edge type 'missing'"),
        ("EDGE.INTERSECT follow OUT 1 missing IN 2", "unknown edge type 'missing'"),
        ("EDGE.INTERSECT follow OUT 1 follow IN 2 SINCE 1", "unknown option 'SINCE'"),
        ("EDGE.INTERSECT follow OUT 1 follow IN 2 CURSOR x", "cursor 'x' is malformed"),
        ("EDGE.DEGREE follow OUT 1 SINCE", "missing value for SINCE"),
        ("EDGE.CURSORS follow OUT 1 4 LIMIT 1", "unknown option 'LIMIT'"),
    ],
)
def test_invalid_query_names_the_cause(shared_cluster, command, expected_text):
    with pytest.raises(redis.ResponseError, match=expected_text):
        shared_cluster.connect().execute_command(*command.split())
