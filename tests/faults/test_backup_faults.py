"""Backups, restores and exports during seeded faults."""

import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import pytest
from cold_edges import BATCH_SIZE, EDGE_TYPE
from edge_files import HUB_ID, export_edges, generate_edges, import_edges, parse_export
from edge_model import EdgeModel, run_writer
from fault_types import delay_disks, kill_nodes
from harness import execute_pipeline, run_hivegraph, run_program, start_program, wait_until
from key_history import KeyHistory
from random_schedule import get_run_options, inject_rounds, kill_majority
from recorded_run import start_unloaded_run
from shard_churn import churn_shards

CONSTANT_EDGE_COUNT = 200_000
CHANGING_EDGES = [(source, HUB_ID) for source in range(1, 5001)]
KEY_VALUES = {b"backup%d" % index: b"%100d" % index for index in range(20_000)}
CHANGING_KEYS = [key + b"-changing" for key in list(KEY_VALUES)[::40]]


class Backup(NamedTuple):
    duration_seconds: float
    start_time: float
    directory: Path


class EdgeHistory(EdgeModel):
    """Also keeps the latest time at which an edge can have had each of its earlier states."""

    def __init__(self):
        super().__init__(EDGE_TYPE, CHANGING_EDGES)
        self._end_times = {}

    def send_batch(self, client) -> None:
        edges = self.select_settled_edges(random.sample(self.edges, BATCH_SIZE))
        old_states = [(edge, state) for edge in edges for state in self._possible_states[edge]]
        states = [None, *[(random.getrandbits(40), random.randbytes(8))] * 3]
        self.write_edges(client, {edge: random.choice(states) for edge in edges})
        self._end_times |= dict.fromkeys(old_states, time.monotonic())

    def had_state_since(self, edge: tuple, state: tuple | None, start_time: float) -> bool:
        is_final = state in self._possible_states[edge]
        return is_final or self._end_times.get((edge, state), 0) > start_time


def take_backups(run, stop_event: threading.Event) -> list[Backup]:
    """Repeats a backup until `stop_event`. Returns the two slowest, which faults have delayed."""
    output_directory = run.cluster.directory / "backup"
    addresses = ",".join(node.address for node in run.nodes)
    backups = []
    while (has_faults := not stop_event.wait(0.01)) or len(backups) < 2:
        start_time = time.monotonic()
        result = run_hivegraph(
            "backup", output_directory, "--address", addresses, check=not has_faults
        )
        if result.returncode == 0:
            run.totals["completed_backups"] += 1
            directory = output_directory.rename(f"{output_directory}-{start_time}")
            backups.append(Backup(time.monotonic() - start_time, start_time, directory))
            backups.sort(reverse=True)
            if len(backups) > 2:
                shutil.rmtree(backups.pop().directory)
        else:
            run.totals["failed_backups"] += 1
            run.log_event(f"backup failed: {result.stderr}")
            assert result.returncode == 1
            assert not (output_directory / "manifest.json").exists()
            shutil.rmtree(output_directory, ignore_errors=True)
    return backups


def call_under_faults(run, function):
    """Returns `function(run, stop_event)`. The event is set after the last fault."""
    stop_event = threading.Event()
    with churn_shards(run), ThreadPoolExecutor() as executor:
        future = executor.submit(function, run, stop_event)
        try:
            inject_rounds(run, round_count=4)
        finally:
            stop_event.set()
        return future.result()


def wait_for_first_edges(run, restore_process, is_bulk: bool) -> None:
    def is_sending_rows() -> bool:
        status = run.nodes[0].try_command("BULK.STATUS", EDGE_TYPE)
        return bool(status) and status[0] == b"loading" and status[5] == 1

    if is_bulk:
        # No command shows the rows of a bulk load. They follow its plan, over tens of disk delays.
        wait_until(is_sending_rows, "the restore has planned its shards")
        time.sleep(2)
        wait_until(is_sending_rows, "the restore is still sending rows")
    else:
        wait_until(
            lambda: run.nodes[0].try_command("EDGE.DEGREE", EDGE_TYPE, "IN", HUB_ID),
            "the restore has written edges",
        )
    assert restore_process.poll() is None, "the restore ended before the fault"


def restore_through_lost_majority(run, command: list[str], is_bulk: bool) -> None:
    with start_program(*command) as process:
        with delay_disks(run, run.nodes, delay_seconds=0.2):
            wait_for_first_edges(run, process, is_bulk)
            kill_majority(run)
        run.wait_for_recovery()
        assert process.wait(timeout=180) == 0


def resume_killed_restore(run, command: list[str], is_bulk: bool) -> None:
    with start_program(*command) as process, delay_disks(run, run.nodes, delay_seconds=0.2):
        wait_for_first_edges(run, process, is_bulk)
        with kill_nodes(run, run.nodes):
            process.kill()
    run.start_stopped_nodes()
    run_program(*command, "--resume")


def check_changing_keys(run, history: KeyHistory, backup: Backup) -> None:
    values = execute_pipeline(run.cluster.connect(), [("KV.GET", key) for key in history.keys])
    end_time = backup.start_time + backup.duration_seconds
    changed_key_count = 0
    for key, value in zip(history.keys, values, strict=True):
        possible_values = history.get_possible_values(key, backup.start_time, end_time)
        assert value in possible_values, f"key {key!r} never had this value during the backup"
        changed_key_count += len(possible_values) > 1
    run.log_event(f"{changed_key_count} keys changed during the backup")
    assert any(values)


@pytest.mark.parametrize("is_bulk", [False, True], ids=["ordinary", "bulk"])
def test_backup_and_restore_under_faults(start_run, seed, tmp_path, is_bulk):
    options = get_run_options(seed) | {"server_options": {"split-link-count": 8192}}
    constant_edges = generate_edges(CONSTANT_EDGE_COUNT, seed)
    history = EdgeHistory()
    key_history = KeyHistory(CHANGING_KEYS)

    def send_batch(client):
        history.send_batch(client)
        key_history.send_batch(client)

    with start_run(**options) as run:
        import_edges(run.cluster, EDGE_TYPE, constant_edges)
        execute_pipeline(run.cluster.connect(), [("KV.PUT", *item) for item in KEY_VALUES.items()])
        with run_writer(run, history, send_batch):
            backups = call_under_faults(run, take_backups)
        run.log_event(f"the slowest backups are {backups}")

    restore_functions = (restore_through_lost_majority, resume_killed_restore)
    for backup, restore_backup in zip(backups, restore_functions, strict=True):
        with start_unloaded_run(tmp_path / restore_backup.__name__, **options) as run:
            if not is_bulk:  # A retention makes the restore take the normal write path.
                run.cluster.connect().execute_command("CHANGES.RETAIN", 3600)
            restore_backup(run, run.cluster.build_command("restore", backup.directory), is_bulk)
            run.wait_for_recovery()
            edges = export_edges(run.cluster, EDGE_TYPE)
            for edge in CHANGING_EDGES:
                assert history.had_state_since(edge, edges.pop(edge, None), backup.start_time)
            assert edges == constant_edges
            reads = [("KV.GET", key) for key in KEY_VALUES]
            assert execute_pipeline(run.cluster.connect(), reads) == list(KEY_VALUES.values())
            check_changing_keys(run, key_history, backup)
            assert run.cluster.run_json("verify")["findings"] == []
        shutil.rmtree(backup.directory)


def take_exports(constant_edges: dict, run, stop_event: threading.Event) -> dict[float, list]:
    """Repeats an export until `stop_event`. Returns the states of CHANGING_EDGES by start time."""
    path = run.cluster.directory / "export.csv"
    addresses = ",".join(node.address for node in run.nodes)
    arguments = ("export", path, "--type", EDGE_TYPE, "--address", addresses)
    states_by_time = {}
    while (has_faults := not stop_event.wait(0.01)) or not states_by_time:
        start_time = time.monotonic()
        result = run_hivegraph(*arguments, check=not has_faults)
        if result.returncode == 0:
            run.totals["completed_exports"] += 1
            edges = parse_export(path.read_text())
            path.unlink()
            states_by_time[start_time] = [edges.pop(edge, None) for edge in CHANGING_EDGES]
            assert edges == constant_edges
        else:
            run.totals["failed_exports"] += 1
            run.log_event(f"export failed: {result.stderr}")
            assert result.returncode == 1
        assert list(path.parent.glob(f"*{path.name}*")) == []
    return states_by_time


def test_export_under_faults(start_run, seed):
    constant_edges = generate_edges(CONSTANT_EDGE_COUNT // 4, seed)
    history = EdgeHistory()
    with start_run(**get_run_options(seed), server_options={"split-link-count": 4096}) as run:
        import_edges(run.cluster, EDGE_TYPE, constant_edges)
        with run_writer(run, history, history.send_batch):
            states_by_time = call_under_faults(run, partial(take_exports, constant_edges))
    for start_time, states in states_by_time.items():
        for edge, state in zip(CHANGING_EDGES, states, strict=True):
            assert history.had_state_since(edge, state, start_time)
