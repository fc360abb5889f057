"""Checks random list queries against a model of constant edges and of edges that may change."""

import random
from collections import defaultdict
from collections.abc import Callable

from edge_files import HUB_ID

HUBS = (0, 1, HUB_ID)
VERTICES = (*range(6000), HUB_ID)
TIME_COUNT = 300  # Few enough that links of different lists are equal.


def generate_hub_edges(generator: random.Random, edge_count: int) -> dict:
    """Every edge leaves or enters one of HUBS."""
    edges = {}
    while len(edges) < edge_count:
        edge = (generator.choice(HUBS), generator.choice(VERTICES))
        edges[edge[:: generator.choice((1, -1))]] = (generator.randrange(TIME_COUNT), b"")
    return edges


def group_by_list(edges: dict) -> dict:
    """Maps (direction, vertex) to a dictionary from neighbor to time_ms."""
    lists = defaultdict(dict)
    for (source, target), (time_ms, _) in edges.items():
        lists["OUT", source][target] = lists["IN", target][source] = time_ms
    return lists


class QueryChecker:
    """A result must include that of `constant_edges`, and be a subset of that of `possible_edges`.

    `execute` sends a command and returns its reply.
    """

    def __init__(
        self,
        execute: Callable,
        edge_type: str,
        constant_edges: dict,
        possible_edges: dict,
        seed: int,
    ):
        self._execute = execute
        self._edge_type = edge_type
        self._models = (group_by_list(constant_edges), group_by_list(possible_edges))
        self._random = random.Random(seed)
        self.checks = (
            self.check_ascending_scan,
            self.check_window_cursors,
            self.check_window_degree,
            self.check_merge,
            self.check_intersection,
        )

    def check_ascending_scan(self) -> None:
        name, window = self._draw_list(), self._draw_window()
        self._check_links(self._scan_list(name, ("ASC", *window))[::-1], [name], window)

    def check_window_cursors(self) -> None:
        name, window = self._draw_list(), self._draw_window()
        cursors = self._execute("EDGE.CURSORS", self._edge_type, *name, 4, *window)
        assert 1 <= len(cursors) <= 4
        links = [link for cursor in cursors for link in self._scan_list(name, ("CURSOR", cursor))]
        self._check_links(links, [name], window)

    def check_window_degree(self) -> None:
        name, window = self._draw_list(), self._draw_window()
        required, possible = self._select_links([name], window)
        degree = self._execute("EDGE.DEGREE", self._edge_type, *name, *window)
        assert len(required) <= degree <= len(possible)

    def check_merge(self) -> None:
        (direction, _), window = self._draw_list(), self._draw_window()
        vertices = self._random.choices(HUBS, k=3)
        vertices += self._random.choices(VERTICES, k=self._random.choice((0, 30, 1000)))
        command = ("EDGE.MERGE", self._edge_type, direction, len(vertices), *vertices)
        links = [tuple(map(int, reversed(link))) for link in self._scan_pages(command, window)]
        self._check_links(links, [(direction, vertex) for vertex in vertices], window)

    def check_intersection(self) -> None:
        first, second = self._draw_list(), self._draw_list()
        command = ("EDGE.INTERSECT", self._edge_type, *first, self._edge_type, *second)
        neighbors = list(map(int, self._scan_pages(command, ())))
        required, possible = (lists[first].keys() & lists[second].keys() for lists in self._models)
        assert len(neighbors) == len(set(neighbors))
        assert required <= set(neighbors) <= possible

    def _draw_list(self) -> tuple:
        vertices = HUBS if self._random.random() < 0.8 else VERTICES
        return self._random.choice(("OUT", "IN")), self._random.choice(vertices)

    def _draw_window(self) -> tuple:
        since_ms, until_ms = sorted(self._random.choices(range(-50, TIME_COUNT + 50), k=2))
        return "SINCE", max(since_ms, 0), "UNTIL", max(until_ms, 0)

    def _scan_pages(self, command: tuple, options: tuple) -> list:
        """Only the first request has `options`, because the cursor must keep them."""
        elements = []
        while True:
            limit = self._random.choice((1, 7, 100, 300, 2000))
            cursor, page = self._execute(*command, "LIMIT", limit, *options)
            elements += page
            assert len(page) <= limit
            if cursor == b"0":
                return elements
            assert len(page) == limit or command[0] == "EDGE.INTERSECT"
            options = ("CURSOR", cursor)

    def _scan_list(self, name: tuple, options: tuple) -> list[tuple]:
        links = self._scan_pages(("EDGE.PAGE", self._edge_type, *name, "WITHTIMES"), options)
        return [(time_ms, int(neighbor), name[1]) for neighbor, time_ms in links]

    def _select_links(self, names: list[tuple], window: tuple) -> list[set[tuple]]:
        """Returns the (time_ms, neighbor, vertex) triples of each model."""
        _, since_ms, _, until_ms = window
        return [
            {
                (time_ms, neighbor, vertex)
                for direction, vertex in names
                for neighbor, time_ms in lists[direction, vertex].items()
                if since_ms <= time_ms <= until_ms
            }
            for lists in self._models
        ]

    def _check_links(self, links: list[tuple], names: list[tuple], window: tuple) -> None:
        required, possible = self._select_links(names, window)
        assert links == sorted(set(links), reverse=True)
        assert required <= set(links) <= possible
