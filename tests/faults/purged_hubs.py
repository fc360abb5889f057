"""A checked load on split `member` lists whose newest sub-partitions are empty.

Pages skip such sub-partitions, and must stop doing so before a link is added to one. The recorder's
hubs are never empty for long enough.
"""

import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import redis
from edge_model import REFUSAL_PREFIXES, EdgeModel, run_writer

EDGE_TYPE = "member"
HUBS = (("IN", 1), ("OUT", 2), ("IN", 3))
NEIGHBORS = range(2100, 100, -1)  # Each is also the time of its link, so this is the list's order.
RETAINED_LINK_COUNT = 200
ADDS_PER_PURGE = 30
PAGES_PER_ADD = 12
PAGE_LIMIT = 10
BATCH_SIZE = 200


class PurgedHub:
    def __init__(self, direction: str, vertex: int, seed: float):
        self.checked_page_count = 0
        self._list = (direction, vertex)
        self._states = {self._get_edge(neighbor): (neighbor, b"") for neighbor in NEIGHBORS}
        self.model = EdgeModel(EDGE_TYPE, self._states)
        self._contents = self._generate_contents(random.Random(seed))
        self._expected_edges = next(self._contents)

    def send_batch(self, client: redis.Redis) -> None:
        """Writes the edges that differ from the current content, and checks a first page."""
        settled_edges = self.model.select_settled_edges(self.model.edges)
        writes = [
            (edge, self._expected_edges.get(edge))
            for edge in settled_edges
            if not self.model.has_state(edge, self._expected_edges.get(edge))
        ]
        self.model.write_edges(client, dict(writes[:BATCH_SIZE]))
        self._check_first_page(client)
        if not writes:
            self._expected_edges = next(self._contents)

    def _get_edge(self, neighbor: int) -> tuple:
        direction, vertex = self._list
        return (vertex, neighbor) if direction == "OUT" else (neighbor, vertex)

    def _generate_contents(self, generator: random.Random) -> Iterator[dict]:
        """Yields the list's edges for each successive page: all, or the oldest and one other."""
        items = list(self._states.items())
        while True:
            yield from [self._states] * (8 * PAGES_PER_ADD)  # The list splits meanwhile.
            for item in generator.sample(items[:-RETAINED_LINK_COUNT], ADDS_PER_PURGE):
                yield from [dict([item, *items[-RETAINED_LINK_COUNT:]])] * PAGES_PER_ADD

    def _check_first_page(self, client: redis.Redis) -> None:
        settled_edges = self.model.select_settled_edges(self.model.edges)
        try:
            cursor, page = client.execute_command(
                "EDGE.PAGE", EDGE_TYPE, *self._list, "LIMIT", PAGE_LIMIT, "WITHTIMES"
            )
        except redis.ResponseError as error:
            if not str(error).startswith(REFUSAL_PREFIXES):
                raise
            return
        states = {self._get_edge(int(neighbor)): (int(time_ms), b"") for neighbor, time_ms in page}
        times_ms = [int(time_ms) for _, time_ms in page]
        assert times_ms == sorted(set(times_ms), reverse=True), page
        assert len(page) == PAGE_LIMIT or cursor == b"0", page
        oldest_time_ms = 0 if cursor == b"0" else times_ms[-1]
        for edge in settled_edges:
            if self._states[edge][0] >= oldest_time_ms:
                self.model.observe_state(edge, states.get(edge))
        self.checked_page_count += 1


@contextmanager
def purge_hubs(run) -> Iterator[None]:
    """Keeps filling and purging the hubs during the block, and checks their first pages."""
    hubs = [PurgedHub(*hub, run.random.random()) for hub in HUBS]
    with ExitStack() as writers:
        for hub in hubs:
            writers.enter_context(run_writer(run, hub.model, hub.send_batch))
        yield
    run.totals["checked_pages_of_purged_hubs"] = sum(hub.checked_page_count for hub in hubs)
