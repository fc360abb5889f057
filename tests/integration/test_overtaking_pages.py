"""Pipelined pages of a list stay in order with its writes, although they are read before them."""

import random
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from harness import Cluster, execute_pipeline

HUB = 7
NEIGHBOR_COUNT = 40
Command = tuple[object, ...]


def draw_write(
    generator: random.Random, name: tuple[str, str], neighbor: int, times: dict[int, int]
) -> tuple[Command, int]:
    """Applies a random write to `times`, and returns it with its expected reply."""
    edge_type, direction = name
    edge = (edge_type, neighbor, HUB) if direction == "IN" else (edge_type, HUB, neighbor)
    was_present = neighbor in times
    if generator.random() < 0.4:
        times.pop(neighbor, None)
        return ("EDGE.REMOVE", *edge), int(was_present)
    time_ms = generator.randrange(20)
    times.setdefault(neighbor, time_ms)
    return ("EDGE.ADD", *edge, "TIME", time_ms), int(not was_present)


def list_links(times: dict[int, int], since_ms: int = 0) -> list[Any]:
    links = sorted(((time_ms, neighbor) for neighbor, time_ms in times.items()), reverse=True)
    return [[b"%d" % neighbor, time_ms] for time_ms, neighbor in links if time_ms >= since_ms]


@pytest.mark.parametrize("direction", ["IN", "OUT"])
def test_each_page_shows_exactly_the_earlier_writes(
    shared_cluster: Cluster, edge_type: str, direction: str
) -> None:
    generator, client = random.Random(1), shared_cluster.connect()
    times: dict[int, int] = {}
    page = ("EDGE.PAGE", edge_type, direction, HUB, "WITHTIMES")
    for _ in range(20):
        commands: list[Command] = []
        expected: list[Any] = []
        for _ in range(generator.choice([4, 30, 150])):
            if generator.random() < 0.5:
                neighbor = generator.randrange(NEIGHBOR_COUNT)
                command, reply = draw_write(generator, (edge_type, direction), neighbor, times)
                commands.append(command)
                expected.append(reply)
            else:
                limit, since_ms = generator.choice([1, 5, 24, 100]), generator.choice([0, 0, 10])
                commands.append((*page, "LIMIT", limit, "SINCE", since_ms))
                expected.append((limit, list_links(times, since_ms)))
        for actual, reply in zip(execute_pipeline(client, commands), expected, strict=True):
            if isinstance(reply, int):
                assert actual == reply
                continue
            (cursor, links), (limit, all_links) = actual, reply
            assert links == all_links[:limit]
            if len(all_links) != limit:
                assert (cursor != b"0") == (len(all_links) > limit)
            if cursor != b"0":  # It continues exactly after the last link of the page.
                last_link = (links[-1][1], int(links[-1][0]))
                rest = [link for link in list_links(times) if (link[1], int(link[0])) < last_link]
                continued = client.execute_command(*page, "CURSOR", cursor)[1]
                assert continued in (rest, [link for link in rest if link[1] >= 10])


def test_pages_are_full_and_ordered_beside_other_writers(
    shared_cluster: Cluster, edge_type: str
) -> None:
    """Each client owns some neighbors. Old links that never change fill the rest of a page."""
    limit, client_count = NEIGHBOR_COUNT + 1, 4
    fillers = [("EDGE.ADD", edge_type, 1000 + index, HUB, "TIME", 0) for index in range(limit)]
    execute_pipeline(shared_cluster.connect(), fillers)

    def run_client(index: int) -> None:
        generator, client = random.Random(index), shared_cluster.connect()
        neighbors = range(2000 + index, 2000 + NEIGHBOR_COUNT, client_count)
        times: dict[int, int] = {}
        for _ in range(10):
            commands: list[Command] = []
            expected = []
            for _ in range(30):
                command, _ = draw_write(
                    generator, (edge_type, "IN"), generator.choice(neighbors), times
                )
                commands += [
                    command,
                    ("EDGE.PAGE", edge_type, "IN", HUB, "WITHTIMES", "LIMIT", limit),
                ]
                expected.append(list_links(times))
            pages = execute_pipeline(client, commands)[1::2]
            for (_, links), own_links in zip(pages, expected, strict=True):
                assert len({neighbor for neighbor, _ in links}) == limit
                assert [link for link in links if int(link[0]) in neighbors] == own_links

    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(run_client, range(client_count)))
