"""Restores to chosen times from backups that were taken, killed and resumed during faults.

The model has only what the writers sent and received, so it does not depend on the change stream.
"""

import itertools
import json
import math
import random
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pytest
import redis
from change_stream import get_unix_time_ms
from cluster_contents import Contents, read_cluster_contents
from edge_files import HUB_ID, generate_edges, import_edges
from fault_types import delay_disks, kill_nodes, pause_nodes
from harness import BINARY_PATH, run_program, start_program
from random_schedule import get_run_options, hold_fault, kill_majority
from recorded_run import RecordedRun, start_unloaded_run
from shard_churn import churn_shards

EDGE_TYPE = "follow"
BATCH_SIZE = 100
WRITER_COUNT = 2
SERVER_OPTIONS = {"split-link-count": 4096}
UNAPPLIED_ERRORS = ("UNAVAILABLE", "OVERLOADED", "FULL")
# No write begins later than this after it was sent.
SETTLEMENT_TIMEOUT_MS = 10_000

Register = tuple[int, int] | bytes  # An edge or a key.
State = tuple[int, bytes] | bytes | None


class Write(NamedTuple):
    """Its commit time is within the two times."""

    start_ms: float
    end_ms: float
    state: State
    is_acknowledged: bool = True


class Writer:
    """Writes its own edges and keys, and leaves one after an unknown outcome."""

    def __init__(self, run: RecordedRun, initial_states: dict[Register, State]):
        self.nodes = run.nodes
        self.random = random.Random(run.random.random())
        self.writes = {name: [Write(0, 0, state)] for name, state in initial_states.items()}
        self.open_registers = list(self.writes)

    def write_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.02):
            with suppress(redis.RedisError), self.random.choice(self.nodes).connect() as client:
                client.ping()
                self.write_batch(client)

    def choose_write(self, name: Register) -> tuple[tuple, State]:
        old_state = self.writes[name][-1].state
        value = self.random.randbytes(self.random.choice([0, 8]))
        is_removal = old_state is not None and self.random.random() < 0.5
        if isinstance(name, bytes):
            return (("KV.DELETE", name), None) if is_removal else (("KV.PUT", name, value), value)
        if is_removal:
            return ("EDGE.REMOVE", EDGE_TYPE, *name), None
        time_ms = old_state[0] if old_state else self.random.getrandbits(40)
        return ("EDGE.ADD", EDGE_TYPE, *name, "TIME", time_ms, "PROPS", value), (time_ms, value)

    def write_batch(self, client: redis.Redis) -> None:
        names = self.random.sample(self.open_registers, BATCH_SIZE)
        commands, states = zip(*map(self.choose_write, names), strict=True)
        pipeline = client.pipeline(transaction=False)
        start_ms = get_unix_time_ms()
        for command in commands:
            pipeline.execute_command(*command, "DEADLINE", start_ms + SETTLEMENT_TIMEOUT_MS)
        try:
            replies = pipeline.execute(raise_on_error=False)
        except redis.RedisError as error:
            replies = [error] * len(names)
        end_ms = get_unix_time_ms()
        for name, state, reply in zip(names, states, replies, strict=True):
            if not isinstance(reply, Exception):
                self.writes[name].append(Write(start_ms, end_ms, state))
            elif not str(reply).startswith(UNAPPLIED_ERRORS):
                self.writes[name].append(Write(start_ms, math.inf, state, is_acknowledged=False))
                self.replace_register(name)

    def replace_register(self, name: Register) -> None:
        number = self.random.getrandbits(63)
        new_name = b"%d" % number if isinstance(name, bytes) else (number, name[1])
        self.writes[new_name] = [Write(0, 0, None)]
        self.open_registers[self.open_registers.index(name)] = new_name


def list_states(contents: Contents) -> dict[Register, State]:
    return contents.edges_by_type[EDGE_TYPE] | contents.key_values


def check_states(
    states: dict[Register, State],
    writes_by_register: dict[Register, list[Write]],
    final_states: dict[Register, State],
    time_ms: int,
) -> None:
    for name, writes in writes_by_register.items():
        last_write = writes[-1]
        is_lost = not last_write.is_acknowledged and final_states.get(name) != last_write.state
        possible_states = set()
        for start_ms, end_ms, state, _ in writes[:-1] if is_lost else writes:
            if end_ms <= time_ms:
                possible_states.clear()
            if start_ms <= time_ms:
                possible_states.add(state)
        assert states.get(name) in possible_states, (name, time_ms, writes)
    assert states.keys() <= writes_by_register.keys()


def run_with_kills(arguments: list[object], generator: random.Random, totals: Counter) -> None:
    """Kills a subcommand up to twice, and resumes it until it has finished."""
    options = []
    for attempt in range(20):
        command = [str(argument) for argument in (BINARY_PATH, *arguments, *options)]
        timeout_seconds = generator.uniform(0.1, 3) if attempt < 2 else 300
        options = ["--resume"]
        try:
            result = run_program(*command, check=False, timeout_seconds=timeout_seconds)
        except subprocess.TimeoutExpired:
            totals[f"killed {arguments[0]}s"] += 1
            continue
        totals["backups resumed from a checkpoint"] += "resuming" in result.stderr
        if result.returncode == 0 or "already complete" in result.stderr:
            return
        # A subcommand does not wait for a cluster that is down when it starts.
        assert "Connection refused" in result.stderr, result.stderr
        time.sleep(2)
    pytest.fail(f"{arguments} does not finish")


def take_backups(run: RecordedRun, part_count: int, stop_event: threading.Event) -> list[Path]:
    """Takes a full backup, and then increments. The last starts after `stop_event`."""
    addresses = ",".join(node.address for node in run.nodes)
    generator = random.Random(part_count)
    directories: list[Path] = []
    is_last = False
    while not is_last:
        is_last = stop_event.wait(generator.uniform(0, 2)) and bool(directories)
        directory = run.cluster.directory / f"backup{len(directories)}"
        options = ["--incremental", directories[-1]] if directories else []
        arguments = ["backup", directory, "--address", addresses, "--connections=2", *options]
        totals = [Counter() for _ in range(part_count)]
        parts = [[*arguments, f"--partition={index}/{part_count}"] for index in range(part_count)]
        with ThreadPoolExecutor(part_count) as executor:
            list(executor.map(run_with_kills, parts, itertools.repeat(generator), totals))
        run.totals.update(sum(totals, Counter(backups=1)))
        directories.append(directory)
    return directories


def inject_faults(run: RecordedRun) -> None:
    """The clocks stay right, because the model compares the writers' times with commit times."""
    with delay_disks(run, run.nodes, delay_seconds=0.05):
        run.sleep_between(1, 2)
    for fault in run.random.sample([kill_nodes, kill_nodes, pause_nodes, delay_disks], 4):
        with fault(run, run.choose_minority()):
            hold_fault(run)
        run.wait_for_recovery()
    kill_majority(run)
    run.wait_for_recovery()
    run.sleep_between(1, 2)


def restore_with_kills(run: RecordedRun, arguments: list[object], process_count: int) -> None:
    """Kills each process together with a node, once the restore has started to write."""
    commands = [
        run.cluster.build_command("restore", *arguments, f"--partition={index}/{process_count}")
        for index in range(process_count)
    ]
    for command in commands:
        with start_program(*command) as process, delay_disks(run, run.nodes, delay_seconds=0.05):
            run.sleep_between(0.5, 3)
            with kill_nodes(run, run.choose_minority()):
                process.kill()
        run.wait_for_recovery()
        if process.returncode == 0:
            continue
        run.totals["killed restores"] += 1
        result = run_program(*command, "--resume", check=False)
        if "no unfinished restore" in result.stderr:
            # It was killed before its first write, or after its last.
            result = run_program(*command, check=False)
            assert result.returncode == 0 or "not empty" in result.stderr, result.stderr
        else:
            assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("run_seed", "part_count", "process_count"), [(1, 1, 1), (2, 3, 2), (3, 2, 1), (5, 1, 3)]
)
def test_restored_state_matches_model(
    tmp_path: Path,
    request: pytest.FixtureRequest,
    run_seed: int,
    part_count: int,
    process_count: int,
) -> None:
    edges = generate_edges(100_000, run_seed)
    keys = [b"key%d" % index for index in range(400)]
    options = get_run_options(run_seed) | {"server_options": SERVER_OPTIONS}
    stop_writers, stop_backups = threading.Event(), threading.Event()
    with start_unloaded_run(tmp_path / "source", **options) as run:
        import_edges(run.cluster, EDGE_TYPE, edges)
        run.cluster.connect().execute_command("CHANGES.RETAIN", 3600)
        names = [*run.random.sample(list(edges), 10_000), *keys]
        writers = [
            Writer(run, {name: edges.get(name) for name in names[index::WRITER_COUNT]})
            for index in range(WRITER_COUNT)
        ]
        hubs = [(EDGE_TYPE, direction, HUB_ID) for direction in ("OUT", "IN")]
        with churn_shards(run, hubs), ThreadPoolExecutor() as executor:
            try:
                writes = [executor.submit(writer.write_until, stop_writers) for writer in writers]
                backups = executor.submit(take_backups, run, part_count, stop_backups)
                inject_faults(run)
            finally:
                stop_writers.set()
                time.sleep(SETTLEMENT_TIMEOUT_MS / 1000)
                stop_backups.set()
            for write in writes:
                write.result()
            directories = backups.result()
        final_states = list_states(read_cluster_contents(run.cluster))
        totals = run.totals

    writes_by_register = {edge: [Write(0, 0, state)] for edge, state in edges.items()}
    for writer in writers:
        writes_by_register.update(writer.writes)
    all_writes = [write for writes in writes_by_register.values() for write in writes[1:]]
    totals["modeled writes"] = len(all_writes)
    manifests = [json.loads(path.read_text()) for path in directories[0].rglob("manifest.json")]
    first_time_ms = max(manifest["changes"]["end_time_ms"] for manifest in manifests)
    later_times = [write.start_ms for write in all_writes if write.start_ms > first_time_ms]
    assert len(later_times) > 1000
    for time_ms in (first_time_ms, run.random.choice(later_times), None):
        with start_unloaded_run(tmp_path / f"target{time_ms}", **options) as target:
            until = [f"--until={time_ms}"] if time_ms else []
            restore_with_kills(target, [*directories, *until], process_count)
            states = list_states(read_cluster_contents(target.cluster))
            if time_ms:
                check_states(states, writes_by_register, final_states, time_ms)
                assert states != final_states
            else:
                assert states == final_states
            assert target.cluster.run_json("verify")["findings"] == []
            totals.update(target.totals)
    request.node.user_properties += totals.items()
