"""The options, errors, races and recipes of docs/conditional-writes.md."""

import os
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import hivegraph
import pytest
import redis
from conditional_races import SERVER_ARGUMENTS, Races
from document_snippets import read_snippet
from harness import BINARY_PATH, Cluster
from test_cluster_commands import connect_without_parsers

ROUND_COUNT = int(os.environ.get("HIVEGRAPH_RACE_ROUNDS", "1000"))
Execute = Callable[..., list[Any]]


@pytest.fixture
def execute(shared_cluster: Cluster, edge_type: str) -> Execute:
    """Sends commands, with T for the test's type, as one pipeline. Errors become their text."""

    def execute_commands(*commands: str) -> list[Any]:
        pipeline = shared_cluster.connect(decode_responses=True).pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*(edge_type if w == "T" else w for w in command.split()))
        return [
            str(reply).replace(edge_type, "T") if isinstance(reply, Exception) else reply
            for reply in pipeline.execute(raise_on_error=False)
        ]

    return execute_commands


def test_conditions_on_the_written_edge(execute: Execute) -> None:
    replies = {
        "EDGE.ADD T 1 2 PROPS early XX": "REJECTED XX: the edge is absent",
        "EDGE.REMOVE T 1 2 IFTIME 0": "REJECTED IFTIME 0: the edge is absent or has another time",
        "EDGE.ADD T 1 2 TIME 5 PROPS first nx": 1,
        "EDGE.ADD T 1 2 NX PROPS second": 0,
        "EDGE.GET T 1 2": [5, "first"],
        "EDGE.ADD T 1 2 XX TIME 6 PROPS third": 0,
        "EDGE.REMOVE T 1 2 IFTIME 6": "REJECTED IFTIME 6: the edge is absent or has another time",
        "EDGE.PAGE T IN 2 WITHTIMES WITHPROPS": ["0", [["1", 5, "third"]]],
        "EDGE.REMOVE T 1 2 IFTIME 5": 1,
        "EDGE.DEGREE T IN 2": 0,
    }
    assert execute(*replies) == list(replies.values())


def test_rejection_names_the_first_false_condition(execute: Execute) -> None:
    guards = "IF T 8 9 UNLESS like 8 9 UNLESS T 9 8"
    replies = {
        f"EDGE.ADD T 1 2 MAXDEGREE 0 {guards}": "REJECTED IF T 8 9: that edge is absent",
        "EDGE.ADD T 8 9": 1,
        f"EDGE.ADD T 1 2 {guards} MAXDEGREE 0": "REJECTED MAXDEGREE 0: the list is full",
        f"EDGE.ADD T 1 2 {guards} {guards} UNLESS T 7 7 NX MAXDEGREE 1": 1,
        "EDGE.ADD T 1 3 unless T {tag}8 {tag}9": "REJECTED UNLESS T 8 9: that edge is present",
        "EDGE.ADD T 1 2 UNLESS T 8 9 MAXDEGREE 0": 0,
        "EDGE.PAGE T OUT 1": ["0", ["2"]],
        "EDGE.DEGREE T IN 3": 0,
    }
    assert execute(*replies) == list(replies.values())


def test_invalid_conditions_are_named_and_write_nothing(execute: Execute) -> None:
    five_guards = " ".join(f"IF T 7 {target}" for target in range(5))
    errors = {
        "NX XX": "NX and XX exclude each other",
        "XX MAXDEGREE 5": "XX excludes MAXDEGREE",
        "UNLESS T 3 4 XX": "XX excludes UNLESS",
        "MAXDEGREE 100001": "MAXDEGREE must be an integer in [0, 100000], got '100001'",
        "MAXDEGREE 5 MAXDEGREE 6": "MAXDEGREE must not be repeated",
        "MAXDEGREE": "missing value for MAXDEGREE",
        "IF T 3": "IF needs a type, a source and a target",
        "UNLESS T 3 x": "target of UNLESS must be an integer",
        "UNLESS T 1 2": "UNLESS 'T' 1 2 names the written edge",
        "IF T 3 4 UNLESS T 3 4": "UNLESS 'T' 3 4 contradicts IF on the same edge",
        five_guards: "IF 'T' 7 4 exceeds the limit of 4 guards",
        "UNLESS missing 3 4": "unknown edge type 'missing'",
        "IFTIME 5": "unknown option 'IFTIME'",
    }
    errors = {f"EDGE.ADD T 1 2 {options}": error for options, error in errors.items()} | {
        "EDGE.REMOVE T 1 2 IFTIME 1 IFTIME 2": "IFTIME must not be repeated",
        "EDGE.REMOVE T 1 2 IFTIME -1": "IFTIME must be an integer",
        "EDGE.REMOVE T 1 2 UNLESS T 3 4": "unknown option 'UNLESS'",
    }
    for reply, expected_error in zip(execute(*errors), errors.values(), strict=True):
        assert reply.startswith(expected_error)
    assert execute("EDGE.GET T 1 2") == [None]


def test_pipeline_orders_a_write_with_its_guards_and_its_limit(execute: Execute) -> None:
    replies = {}
    for index in range(10, 40):
        guards = f"UNLESS T 3 3 UNLESS T 4 4 UNLESS T 5 5 IF T {index} 1"
        replies |= {
            f"EDGE.ADD T {index} 1": 1,
            f"EDGE.ADD T 1 {index} {guards} MAXDEGREE 1": 1,
            f"EDGE.REMOVE T {index} 1": 1,
            f"EDGE.ADD T 2 {index} {guards}": f"REJECTED IF T {index} 1: that edge is absent",
            f"EDGE.ADD T 1 1{index} MAXDEGREE 1": "REJECTED MAXDEGREE 1: the list is full",
            f"EDGE.PAGE T OUT 1 LIMIT {index}": ["0", [str(index)]],
            f"EDGE.REMOVE T 1 {index}": 1,
        }
    assert execute(*replies) == list(replies.values())


def test_vertex_enumeration_omits_sources_of_rejected_adds(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster, edge_type = start_cluster(), "follow"
    writer, reader = cluster.connect(), cluster.connect()
    for name in (edge_type, "like"):
        writer.execute_command("EDGE.CREATETYPE", name)
    writer.execute_command("EDGE.ADD", edge_type, 0, 1)
    # The lists of another type make a scan last longer than a check.
    for start in range(0, 300_000, 10_000):
        triples = (struct.pack("<3Q", vertex, vertex, 5) for vertex in range(start, start + 10_000))
        writer.execute_command("EDGE.ADDMANY", "like", b"".join(triples))

    def send_rejected_adds() -> None:
        for start in range(1, 20_000, 20):
            pipeline = writer.pipeline(transaction=False)
            for source in range(start, start + 20):
                pipeline.execute_command(
                    "EDGE.ADD", edge_type, source, 1, "UNLESS", edge_type, 0, 1
                )
            replies = pipeline.execute(raise_on_error=False)
            assert all(str(reply).startswith("REJECTED") for reply in replies)

    with ThreadPoolExecutor(1) as executor:
        writes = executor.submit(send_rejected_adds)
        while not writes.done():
            cursor, sources = reader.execute_command("EDGE.VERTICES", edge_type, "OUT", 0)
            while cursor != b"0":
                cursor, packed = reader.execute_command("EDGE.VERTICES", edge_type, "OUT", cursor)
                sources += packed
            assert sources == bytes(8)
        writes.result()


def test_guard_can_have_a_type_that_another_node_has_just_created(shared_cluster: Cluster) -> None:
    first, second = (node.connect() for node in shared_cluster.nodes[:2])
    first.execute_command("EDGE.CREATETYPE", "recent")
    assert second.execute_command("EDGE.ADD", "like", 1, 2, "UNLESS", "recent", 2, 1) == 1


def test_command_help_lists_the_conditions(shared_cluster: Cluster) -> None:
    execute = connect_without_parsers(shared_cluster.nodes[0]).execute_command
    _, add_help, _, remove_help = execute("COMMAND", "DOCS", "EDGE.ADD", "EDGE.REMOVE")
    for keyword in ("NX", "XX", "MAXDEGREE", "IF", "UNLESS", "multiple"):
        assert f"'{keyword}'" in str(add_help)
    assert "'IFTIME'" in str(remove_help)


def test_highest_limit_is_exact_for_many_connections(
    shared_cluster: Cluster, edge_type: str
) -> None:
    limit, free_count, connection_count = 100_000, 20, 60
    client = shared_cluster.connect()
    for start in range(free_count, limit, 10_000):
        triples = ((1, target, target) for target in range(start, min(start + 10_000, limit)))
        packed = b"".join(value.to_bytes(8, "little") for triple in triples for value in triple)
        client.execute_command("EDGE.ADDMANY", edge_type, packed)
    barrier = threading.Barrier(connection_count)

    def add_edge(index: int) -> object:
        connection = shared_cluster.nodes[index % 3].connect()
        barrier.wait()
        try:
            command = ("EDGE.ADD", edge_type, 1, limit + index, "MAXDEGREE", limit)
            return connection.execute_command(*command)
        except redis.ResponseError as error:
            return str(error).split()[0]

    with ThreadPoolExecutor(connection_count) as executor:
        replies = sorted(executor.map(add_edge, range(connection_count)), key=str)
    assert replies == [1] * free_count + ["REJECTED"] * (connection_count - free_count)
    assert client.execute_command("EDGE.DEGREE", edge_type, "OUT", 1, "SINCE", 0) == limit


def test_races_through_different_nodes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_arguments=SERVER_ARGUMENTS)
    races = Races(cluster, seed=1)
    while races.totals["block rounds"] < ROUND_COUNT:
        races.run_batches()
    print(dict(sorted(races.totals.items())))
    races.check_coverage()
    cluster.run("verify")


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[hivegraph.Client]:
    with hivegraph.Client(shared_cluster.get_addresses()) as client:
        for name in ("block", "private", "request", "erased"):
            client.execute("EDGE.CREATETYPE", name)
        yield client


def load_recipe(heading: str, replacements: dict[str, object] | None = None) -> SimpleNamespace:
    names = {"hivegraph": hivegraph, "subprocess": subprocess, "time": time}
    exec(read_snippet("conditional-writes.md", heading, "python", replacements), names)
    return SimpleNamespace(**names)


def is_rejected(function: Callable[..., object], *arguments: object, **options: object) -> bool:
    try:
        function(*arguments, **options)
    except hivegraph.Error as error:
        if error.code != hivegraph.ErrorCode.REJECTED:
            raise
        return True
    return False


def run_concurrently(client: hivegraph.Client, *calls: tuple) -> list[bool]:
    """Returns whether each call, a function with its vertices, was rejected."""
    with ThreadPoolExecutor(len(calls)) as executor:
        return list(executor.map(lambda call: is_rejected(call[0], client, *call[1:]), calls))


def test_python_package_has_the_remaining_conditions(client: hivegraph.Client) -> None:
    assert client.add_edge("like", 5, 6, time_ms=0, nx=True)
    assert not client.add_edge("like", 5, 6, properties="ignored", nx=True)
    assert client.execute("EDGE.GET", "like", 5, 6) == [0, b""]
    assert is_rejected(client.remove_edge, "like", 5, 6, if_time_ms=1)
    assert client.remove_edge("like", 5, 6, if_time_ms=0)


def test_block_recipe(client: hivegraph.Client) -> None:
    recipe = load_recipe("Blocks")
    for other in range(1001, 1050):
        follows = ((recipe.follow, 1000, other), (recipe.follow, other, 1000))
        run_concurrently(client, *follows, (recipe.block, 1000, other))
        assert run_concurrently(client, *follows) == [True, True]
    recipe.follow(client, 1000, 1050)
    assert client.read_page("follow", "OUT", 1000).neighbors == [1050]
    assert client.get_degree("follow", "IN", 1000) == 0


def test_follow_limit_recipe(client: hivegraph.Client) -> None:
    recipe = load_recipe("Follow limits")
    client.execute_pipeline([("EDGE.ADD", "follow", 2000, 10**6 + index) for index in range(4995)])
    follows = [(recipe.follow, 2000, other) for other in range(2001, 2021)]
    assert run_concurrently(client, *follows).count(False) == 5
    assert run_concurrently(client, (recipe.mute, 2000, 10**6), (recipe.mute, 2000, 2021)) == [
        False,
        True,
    ]
    assert client.execute("EDGE.GET", "follow", 2000, 10**6)[1] == b"muted"
    assert client.get_degree("follow", "OUT", 2000) == 5000


def test_private_account_recipe(client: hivegraph.Client) -> None:
    recipe = load_recipe("Private accounts")
    recipe.follow(client, 3001, 3000)
    recipe.make_private(client, 3000)
    for follower in range(3002, 3050):
        recipe.follow(client, follower, 3000)
        assert client.read_page("request", "IN", 3000).neighbors == [follower]
        run_concurrently(client, (recipe.accept, follower, 3000), (recipe.cancel, follower, 3000))
    recipe.follow(client, 3050, 3000)
    recipe.accept(client, 3050, 3000)
    assert client.read_page("follow", "IN", 3000).neighbors == [3050, 3001]
    assert client.get_degree("request", "IN", 3000) == 0


def test_account_erasure_recipe(shared_cluster: Cluster, client: hivegraph.Client) -> None:
    addresses = shared_cluster.get_addresses()
    replacements = {'"hivegraph"': repr(str(BINARY_PATH)), "127.0.0.1:7400": addresses}
    recipe = load_recipe("Account erasure", replacements)

    def follow_until_rejected(_: hivegraph.Client, step: int) -> None:
        for other in range(5000, 10**6):
            recipe.follow(client, *(4000, other)[::step])

    recipe.follow(client, 4001, 4000)
    calls = ((follow_until_rejected, 1), (follow_until_rejected, -1), (recipe.erase, 4000))
    assert run_concurrently(client, *calls) == [True, True, False]
    assert [client.get_degree("follow", direction, 4000) for direction in ("OUT", "IN")] == [0, 0]
    assert is_rejected(recipe.follow, client, 4001, 4000)
