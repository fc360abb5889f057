"""A checked load on more `like` edges than the smallest cache holds.

The recorder's lists are too busy to be evicted. These edges have one writer, so their model is
exact and needs no linearizability search.
"""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import redis
from edge_files import export_edges
from harness import wait_until

EDGE_TYPE = "like"
VERTEX_COUNT = 8000
EDGES = [
    (source, (source + offset) % VERTEX_COUNT)
    for source in range(VERTEX_COUNT)
    for offset in range(5)
]
BATCH_SIZE = 200
MAX_PROPERTY_BYTES = 4000
SETTLEMENT_SECONDS = 10


class ColdEdgeWriter:
    """The state of an edge is (time_ms, properties), or None if it is absent."""

    def __init__(self, seed: float):
        self.acknowledged_count = 0
        self._random = random.Random(seed)
        self._possible_states = {edge: {None} for edge in EDGES}
        self._settlement_times = dict.fromkeys(EDGES, 0.0)

    def write_until_stopped(self, connect: Callable, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.01):
            with suppress(redis.ConnectionError, redis.TimeoutError), connect() as client:
                client.ping()  # A node that is down leaves no write unsettled.
                self._write_batch(client)

    def wait_until_settled(self) -> None:
        time.sleep(max(0, max(self._settlement_times.values()) - time.monotonic()))

    def check_edges(self, stored_edges: dict) -> None:
        assert stored_edges.keys() <= self._possible_states.keys()
        for edge in EDGES:
            self._observe_state(edge, stored_edges.get(edge))

    def _write_batch(self, client: redis.Redis) -> None:
        now = time.monotonic()
        edges = self._random.sample(EDGES, BATCH_SIZE)
        writes = {edge: self._draw_state() for edge in edges if self._settlement_times[edge] < now}
        pipeline = client.pipeline(transaction=False)
        for edge in writes:
            pipeline.execute_command("EDGE.GET", EDGE_TYPE, *edge)
        for edge, state in writes.items():
            options = ("TIME", state[0], "PROPS", state[1]) if state else ()
            command = "EDGE.ADD" if state else "EDGE.REMOVE"
            pipeline.execute_command(command, EDGE_TYPE, *edge, *options)
        try:
            replies = pipeline.execute(raise_on_error=False)
        except (redis.ConnectionError, redis.TimeoutError) as error:
            replies = [error] * (2 * len(writes))
        for index, (edge, state) in enumerate(writes.items()):
            if not isinstance(read_reply := replies[index], redis.RedisError):
                self._observe_state(edge, read_reply and (int(read_reply[0]), read_reply[1]))
            self._apply_write(edge, state, replies[len(writes) + index])

    def _draw_state(self) -> tuple | None:
        if self._random.random() < 0.3:
            return None
        size_bytes = self._random.randint(1, MAX_PROPERTY_BYTES)
        return self._random.getrandbits(40), self._random.randbytes(size_bytes)

    def _observe_state(self, edge: tuple, state: tuple | None) -> None:
        expected_states = self._possible_states[edge]
        assert state in expected_states, f"edge {edge} is {state}, expected {expected_states}"
        self._possible_states[edge] = {state}

    def _apply_write(self, edge: tuple, state: tuple | None, reply: object) -> None:
        if str(reply).startswith(("UNAVAILABLE", "OVERLOADED")):
            return
        old_states = self._possible_states[edge]
        if isinstance(reply, redis.RedisError):
            self._settlement_times[edge] = time.monotonic() + SETTLEMENT_SECONDS
        else:
            old_states = {old for old in old_states if reply == (bool(old) != bool(state))}
            assert old_states, f"a write of edge {edge} returned the wrong result {reply}"
            self._possible_states[edge] = set()
            self.acknowledged_count += 1
        # An existing edge keeps its time.
        new_states = {state and ((old or state)[0], state[1]) for old in old_states}
        self._possible_states[edge] |= new_states


@contextmanager
def write_cold_edges(run) -> Iterator[None]:
    """Fills the caches, keeps writing during the block, and then checks every edge."""
    writer = ColdEdgeWriter(run.random.random())
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        future = executor.submit(
            writer.write_until_stopped, lambda: random.choice(run.nodes).connect(), stop_event
        )
        try:
            wait_until(
                lambda: future.done() or writer.acknowledged_count > len(EDGES),
                "the cold edges are loaded",
                timeout_seconds=300,
            )
            yield
        finally:
            stop_event.set()
            future.result()
    writer.wait_until_settled()
    writer.check_edges(export_edges(run.cluster, EDGE_TYPE))
    run.totals["acknowledged_cold_writes"] = writer.acknowledged_count
