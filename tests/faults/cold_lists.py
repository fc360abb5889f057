"""A checked load of writes and scans on lists of all sizes, most of which are rarely used.

A scan of such a list assembles it from pages and deltas. cold_edges.py reads only single edges.
"""

import random
from collections.abc import Iterator
from contextlib import contextmanager

import redis
from edge_files import export_edges, import_edges
from edge_model import REFUSAL_PREFIXES, EdgeModel, run_writer
from query_model import group_by_list

EDGES_PER_VERTEX = 15
EDGES_PER_CHANGING_EDGE = 20
BATCH_SIZE = 100


def generate_skewed_edges(generator: random.Random, edge_count: int) -> dict:
    """Degrees follow a power law in both directions."""
    vertex_count = edge_count // EDGES_PER_VERTEX
    edges = {}
    while len(edges) < edge_count:
        edge = tuple(int(vertex_count * generator.random() ** 3) for _ in range(2))
        edges[edge] = (generator.getrandbits(40), b"")
    return edges


class ColdLists:
    def __init__(self, edge_type: str, edge_count: int, seed: float):
        self._random = random.Random(seed)
        self._edges = generate_skewed_edges(self._random, edge_count)
        self._lists = group_by_list(self._edges)
        changing_count = edge_count // EDGES_PER_CHANGING_EDGE
        self.model = EdgeModel(edge_type, self._random.sample(list(self._edges), changing_count))
        self.constant_edges = dict(self._edges)
        for edge in self.model.edges:
            del self.constant_edges[edge]
        self.checked_scan_count = 0

    def send_batch(self, client: redis.Redis) -> None:
        """Writes a batch, and scans the lists of one of its edges and of an earlier write."""
        edges = self._random.sample(self.model.edges, BATCH_SIZE)
        batch = self.model.select_settled_edges(edges[1:])
        writes = {edge: self._random.choice((self._edges[edge], None)) for edge in batch}
        self.model.write_edges(client, writes)
        try:
            for source, target in edges[:2]:
                self._check_list(client, "OUT", source)
                self._check_list(client, "IN", target)
        except redis.ResponseError as error:
            if not str(error).startswith(REFUSAL_PREFIXES):
                raise

    def _check_list(self, client: redis.Redis, direction: str, vertex: int) -> None:
        def get_edge(neighbor: int) -> tuple:
            return (vertex, neighbor) if direction == "OUT" else (neighbor, vertex)

        edges = set(map(get_edge, self._lists[direction, vertex]))
        constant_edges = {edge for edge in edges if edge in self.constant_edges}
        settled_edges = self.model.select_settled_edges(edges - constant_edges)
        links = self._scan_list(client, direction, vertex)
        assert links == sorted(set(links), reverse=True), f"{direction} {vertex} is {links}"
        states = {get_edge(neighbor): (time_ms, b"") for time_ms, neighbor in links}
        for edge in constant_edges | states.keys():
            assert states.get(edge) == self._edges.get(edge), f"{direction} link of {edge} is wrong"
        for edge in settled_edges:
            self.model.observe_state(edge, states.get(edge))
        self.checked_scan_count += 1

    def _scan_list(self, client: redis.Redis, direction: str, vertex: int) -> list[tuple]:
        """Scans in a random order. Returns (time_ms, neighbor) pairs, newest first."""
        order = self._random.choice([(), ("ASC",)])
        command = ("EDGE.PAGE", self.model.edge_type, direction, vertex, "WITHTIMES", *order)
        links, cursor = [], b"0"
        while True:
            limit = self._random.choice((100, 2000))
            cursor, page = client.execute_command(*command, "LIMIT", limit, "CURSOR", cursor)
            links += [(time_ms, int(neighbor)) for neighbor, time_ms in page]
            if cursor == b"0":
                return links[::-1] if order else links


@contextmanager
def check_cold_lists(run, edge_type: str, edge_count: int) -> Iterator[None]:
    """Imports the lists, changes and scans them during the block, and then checks an export."""
    lists = ColdLists(edge_type, edge_count, run.random.random())
    import_edges(run.cluster, edge_type, lists.constant_edges)
    with run_writer(run, lists.model, lists.send_batch):
        yield
    lists.model.wait_until_settled()
    lists.model.check_edges(export_edges(run.cluster, edge_type), lists.constant_edges)
    run.totals["checked_scans_of_cold_lists"] += lists.checked_scan_count
    run.totals["acknowledged_writes_to_cold_lists"] += lists.model.acknowledged_count
