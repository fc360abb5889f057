"""EDGE.DIGEST on real shards."""

import collections
import struct
from collections.abc import Callable
from typing import Any

import pytest
import redis
from edge_files import HUB_ID, generate_edges, import_edges
from harness import Cluster, wait_until

ALL_BUCKETS = b"\xff" * 128


def read_pages(client: redis.Redis, *options: object) -> list[Any]:
    pages = [client.execute_command("EDGE.DIGEST", 0, *options)]
    while pages[-1][0] != b"0":
        pages.append(client.execute_command("EDGE.DIGEST", pages[-1][0], *options))
    return pages


def add_sums(pages: list[Any]) -> list[int]:
    sums = [struct.unpack("<1024Q", page[1]) for page in pages]
    return [sum(column) % 2**64 for column in zip(*sums, strict=True)]


def test_pages_of_any_size_hold_three_copies_of_each_edge(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(server_arguments=["--split-link-count=1000", "--merge-link-count=100"])
    client = cluster.connect()
    # Source 5 has an index in one shard, and the other short lists have none.
    edges = generate_edges(8000) | {(5, target): (target, b"") for target in range(300)}
    import_edges(cluster, "follow", edges)
    wait_until(
        lambda: len(client.execute_command("EDGE.LOCATE", "follow", "OUT", HUB_ID)) > 1,
        "the list is split",
    )
    cluster.wait_until_healthy()
    expected_copies = collections.Counter(
        (kind, *edge, time_ms) for edge, (time_ms, _) in edges.items() for kind in range(3)
    )
    for limit, owner_count in [(53, 1), (2**18, 3)]:
        copies: collections.Counter[tuple[int, ...]] = collections.Counter()
        for owner in range(owner_count):
            options = ["LIMIT", limit, "OWNER", owner, owner_count]
            assert not any(add_sums(read_pages(client, *options)))
            for page in read_pages(client, *options, "COPIES", ALL_BUCKETS):
                copies.update(copy[1:] for copy in struct.iter_unpack("<HBQQQ", page[4]))
        assert copies == expected_copies

    # Half of the keys lack the other links of many edges.
    halves = [add_sums(read_pages(client, "PARTITION", index, 2)) for index in range(2)]
    assert any(halves[0])
    assert not any(sum(pair) % 2**64 for pair in zip(*halves, strict=True))


@pytest.mark.parametrize(
    ("arguments", "name"),
    [
        (["xy"], "cursor"),
        (["00" * 27], "cursor"),
        (["00ff", "PARTITION", 0, 2], "cursor"),
        ([0, "OWNER", 2, 2], "count"),
        ([0, "LIMIT", 0], "LIMIT"),
        ([0, "COPIES", "x"], "bitmap"),
    ],
)
def test_invalid_argument_is_named(
    shared_cluster: Cluster, arguments: list[object], name: str
) -> None:
    with pytest.raises(redis.ResponseError, match=name):
        shared_cluster.connect().execute_command("EDGE.DIGEST", *arguments)
