"""The change stream under random faults, while shards split, merge and move."""

import itertools
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis
from change_stream import Change, Consumer, get_unix_time_ms, open_consumer, open_consumers
from random_schedule import get_run_options, inject_rounds, kill_majority
from recorded_run import start_unloaded_run
from shard_churn import churn_shards

EDGE_TYPE = "streamed"
WRITER_COUNT = 4
UNAPPLIED_ERRORS = ("UNAVAILABLE", "OVERLOADED", "FULL")

Edge = tuple[str, bytes, bytes]
Effect = tuple[str, bytes, bytes]  # The operation, the properties and the previous ones.


class Writer:
    """Writes its own edges one at a time, and leaves an edge after an unknown outcome."""

    def __init__(self, nodes: list, index: int):
        self.nodes = nodes
        self.random = random.Random(index)
        self.name = f"writer{index}"
        self.sources = itertools.count(index, WRITER_COUNT)
        self.effects: dict[int, list[Effect]] = {next(self.sources): [] for _ in range(8)}
        self.open_sources = list(self.effects)
        self.unknown_effects: dict[int, Effect] = {}

    def write_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.05):
            node = self.random.choice(self.nodes)
            with suppress(redis.RedisError), node.connect(client_name=self.name) as client:
                client.ping()
                for _ in range(50):
                    self.write_edge(client, self.random.choice(self.open_sources))

    def write_edge(self, client: redis.Redis, source: int) -> None:
        effects = self.effects[source]
        previous = effects[-1][1] if effects else b""
        properties = self.random.randbytes(8)
        command = ("EDGE.ADD", EDGE_TYPE, source, 1, "PROPS", properties)
        effect = ("update" if previous else "add", properties, previous)
        if previous and self.random.random() < 0.6:
            command, effect = ("EDGE.REMOVE", EDGE_TYPE, source, 1), ("remove", b"", previous)
        try:
            assert client.execute_command(*command) == (effect[0] != "update")
        except redis.RedisError as error:
            if not str(error).startswith(UNAPPLIED_ERRORS):
                self.unknown_effects[source] = effect
                new_source = next(self.sources)
                self.effects[new_source] = []
                self.open_sources[self.open_sources.index(source)] = new_source
            raise
        effects.append(effect)

    def check_changes(self, client: redis.Redis, changes: dict[Edge, list[Change]]) -> None:
        for source, effects in self.effects.items():
            stored = client.execute_command("EDGE.GET", EDGE_TYPE, source, 1)
            unknown = self.unknown_effects.get(source)
            is_applied = unknown and unknown[1] == (stored[1] if stored else b"")
            records = changes.pop((EDGE_TYPE, str(source).encode(), b"1"), [])
            actual = [(c.operation, c.properties, c.previous_properties) for c in records]
            assert actual == effects + [unknown] * bool(is_applied), source
            assert {record.origin for record in records} <= {self.name}


def follow_cursor(nodes: list, consumer: Consumer, stop_event: threading.Event) -> list[Change]:
    """Reads through any node until the event is set and then the stream has stayed empty."""
    generator = random.Random(consumer.cursor)
    changes = []
    while True:
        is_stopping = stop_event.is_set()
        try:
            with generator.choice(nodes).connect(socket_timeout=10) as client:
                limit = generator.choice([10, 10_000])
                page = consumer.read_page(client, "LIMIT", limit, "BLOCK", 3000)
        except redis.ResponseError as error:
            if not str(error).startswith(UNAPPLIED_ERRORS):
                raise
        except redis.RedisError:
            if is_stopping:
                raise
            stop_event.wait(0.05)
        else:
            changes += page
            if is_stopping and not page:
                return changes


def check_edge_changes(client: redis.Redis, edge: Edge, changes: list[Change]) -> None:
    """The changes of an edge must follow from each other, and end in its current state."""
    for earlier, later in itertools.pairwise(changes):
        assert earlier.version < later.version, edge
        assert (later.operation == "add") == (earlier.operation == "remove"), edge
        assert later.previous_properties == earlier.properties, edge
        assert later.operation == "add" or later.time == earlier.time, edge
    last = changes[-1]
    expected = None if last.operation == "remove" else [last.time, last.properties]
    assert client.execute_command("EDGE.GET", *edge) == expected, edge


@pytest.mark.parametrize("run_seed", [1, 2])
def test_stream_has_each_change_once_under_random_faults(start_run, run_seed: int) -> None:
    stop_writers, stop_consumers = threading.Event(), threading.Event()
    with ThreadPoolExecutor(2 * WRITER_COUNT) as executor:
        try:
            with start_run(**get_run_options(run_seed)) as run:
                client = run.cluster.connect()
                client.execute_command("EDGE.CREATETYPE", EDGE_TYPE)
                client.execute_command("CHANGES.RETAIN", 3600)
                readers = [
                    executor.submit(follow_cursor, run.nodes, consumer, stop_consumers)
                    for consumer in open_consumers(client, 3)
                ]
                writers = [Writer(run.nodes, index) for index in range(WRITER_COUNT)]
                writes = [executor.submit(writer.write_until, stop_writers) for writer in writers]
                with churn_shards(run):
                    inject_rounds(run, 8)
                    kill_majority(run)
                run.wait_for_recovery()
                stop_writers.set()
                for write in writes:
                    write.result()
                run.stop_recorder()
                stop_consumers.set()
                changes = defaultdict(list)
                for change in itertools.chain.from_iterable(reader.result() for reader in readers):
                    changes[change.type, change.source, change.target].append(change)
                run.totals["streamed changes"] = sum(map(len, changes.values()))

                client = run.cluster.connect()
                for edge, edge_changes in changes.items():
                    check_edge_changes(client, edge, edge_changes)
                for writer in writers:
                    writer.check_changes(client, changes)
                    assert sum(map(len, writer.effects.values())) > 100
                assert changes, "the recorder's edges are missing"
                assert EDGE_TYPE not in {edge_type for edge_type, _, _ in changes}
        finally:
            stop_writers.set()
            stop_consumers.set()


@pytest.mark.quick
@pytest.mark.parametrize("offset_seconds", [400 * 86400, -3600])
def test_one_wrong_clock_falsifies_no_commit_time(tmp_path, offset_seconds: int) -> None:
    with start_unloaded_run(tmp_path) as run:
        client = run.nodes[0].connect()
        client.execute_command("CHANGES.RETAIN", 3600)
        consumer = open_consumer(client)
        time.sleep(1)

        def check_commit_times(target: int) -> None:
            start_time_ms = get_unix_time_ms()
            for source in range(100):
                client.execute_command("EDGE.ADD", "follow", source, target)
            changes = consumer.read_until_now(client)
            assert len(changes) == 100
            for change in changes:
                assert start_time_ms - 1000 <= change.commit_time <= get_unix_time_ms()

        run.nodes[1].set_clock_offset(offset_seconds)
        check_commit_times(target=1)
        run.nodes[1].restart()
        run.wait_for_recovery()
        check_commit_times(target=2)
        run.nodes[1].set_clock_offset(0)
        check_commit_times(target=3)
