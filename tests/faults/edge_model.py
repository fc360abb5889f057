"""An exact model of edges that have one writer, which needs no linearizability search."""

import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import redis
from harness import wait_until

SETTLEMENT_SECONDS = 10
REFUSAL_PREFIXES = ("UNAVAILABLE", "OVERLOADED", "FULL")


def execute_without_raising(pipeline) -> list:
    """The error of a failed connection becomes the reply to every command."""
    command_count = len(pipeline)
    try:
        return pipeline.execute(raise_on_error=False)
    except (redis.ConnectionError, redis.TimeoutError) as error:
        return [error] * command_count


class EdgeModel:
    """The state of an edge is (time_ms, properties), or None if it is absent."""

    def __init__(self, edge_type: str, edges: Iterable[tuple]):
        self.edge_type = edge_type
        self.edges = list(edges)
        self.acknowledged_count = 0
        self._possible_states = {edge: {None} for edge in self.edges}
        self._settlement_times = dict.fromkeys(self.edges, 0.0)

    def select_settled_edges(self, edges: Iterable[tuple]) -> list[tuple]:
        now = time.monotonic()
        return [edge for edge in edges if self._settlement_times[edge] < now]

    def wait_until_settled(self) -> None:
        time.sleep(max(0, max(self._settlement_times.values()) - time.monotonic()))

    def has_state(self, edge: tuple, state: tuple | None) -> bool:
        return self._possible_states[edge] == {state}

    def observe_state(self, edge: tuple, state: tuple | None) -> None:
        """`edge` must have been settled when the read started."""
        expected_states = self._possible_states[edge]
        assert state in expected_states, f"edge {edge} is {state}, expected {expected_states}"
        self._possible_states[edge] = {state}

    def check_edges(self, stored_edges: dict, constant_edges: dict) -> None:
        """Removes `constant_edges`, which are not part of the model, from `stored_edges`."""
        for edge, state in constant_edges.items():
            assert stored_edges.pop(edge, None) == state, f"edge {edge} is no longer {state}"
        assert stored_edges.keys() <= self._possible_states.keys()
        for edge in self.edges:
            self.observe_state(edge, stored_edges.get(edge))

    def write_edges(self, client: redis.Redis, writes: dict) -> None:
        """Reads each settled edge of `writes`, sets its state, and checks both replies."""
        pipeline = client.pipeline(transaction=False)
        for edge in writes:
            pipeline.execute_command("EDGE.GET", self.edge_type, *edge)
        for edge, state in writes.items():
            options = ("TIME", state[0]) if state else ()
            options += ("PROPS", state[1]) if state and state[1] else ()
            command = "EDGE.ADD" if state else "EDGE.REMOVE"
            pipeline.execute_command(command, self.edge_type, *edge, *options)
        replies = execute_without_raising(pipeline)
        for index, (edge, state) in enumerate(writes.items()):
            if not isinstance(read_reply := replies[index], redis.RedisError):
                self.observe_state(edge, read_reply and (int(read_reply[0]), read_reply[1]))
            self._apply_write(edge, state, replies[len(writes) + index])

    def _apply_write(self, edge: tuple, state: tuple | None, reply: object) -> None:
        if str(reply).startswith(REFUSAL_PREFIXES):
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
def run_writer(run, model: EdgeModel, send_batch: Callable) -> Iterator[None]:
    """Keeps calling `send_batch` with a client of a random node, on another thread.

    The block starts once `model` has as many acknowledged writes as edges.
    """
    stop_event = threading.Event()

    def send_batches() -> None:
        while not stop_event.wait(0.01):
            node = random.choice(run.nodes)
            with suppress(redis.ConnectionError, redis.TimeoutError), node.connect() as client:
                client.ping()  # A node that is down leaves no write unsettled.
                send_batch(client)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(send_batches)
        try:
            wait_until(
                lambda: future.done() or model.acknowledged_count >= len(model.edges),
                f"the {model.edge_type} edges are loaded",
                timeout_seconds=300,
            )
            yield
        finally:
            stop_event.set()
            future.result()
