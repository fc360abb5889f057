"""examples/replay_changes.py under kills, refused writes, slow batches and an idle input."""

import itertools
import runpy
import sys
import time
from collections.abc import Callable
from typing import Any

import hivegraph
import pytest
import redis
from edge_files import export_edges, import_edges
from harness import REPOSITORY_ROOT, start_program, wait_until
from hivegraph.errors import convert_error_reply
from test_examples import build_example_command

# Receives a command and its index in the pipeline. Returns an error reply, or None to run it.
Fault = Callable[[tuple[Any, ...], int], str | None]

INITIAL_EDGES = {(1, 2): (10, b"a"), (3, 4): (10, b"b"), (5, 6): (10, b"c"), (7, 8): (10, b"")}
CHANGES = "add,1,2,20\nadd,3,4,20\nremove,5,6\nadd,5,6,20\nadd,7,8,20"
EXPECTED_EDGES = {(1, 2): (20, b"a"), (3, 4): (20, b"b"), (5, 6): (20, b""), (7, 8): (20, b"")}


class ReplayKilledError(Exception):
    pass


@pytest.fixture
def run_replay(shared_cluster, edge_type, tmp_path):
    """A function that runs the example in this process, with a fault and without its delays."""
    node = shared_cluster.nodes[0]
    client = node.connect()

    def run_with_fault(changes: str, fault: Fault = lambda *_: None) -> None:
        delay_counts = itertools.count()

        def skip_delay(_: float) -> None:
            assert next(delay_counts) < 50, "the replay makes no progress"

        def execute_pipeline(_: hivegraph.Client, commands: list[tuple[Any, ...]]) -> list[Any]:
            replies = []
            for index, command in enumerate(commands):
                error = fault(command, index)
                replies.append(
                    convert_error_reply(redis.ResponseError(error))
                    if error
                    else client.execute_command(*command)
                )
            return replies

        (tmp_path / "changes.csv").write_text(changes)
        arguments = [REPOSITORY_ROOT / "examples/replay_changes.py", "--type", edge_type]
        with pytest.MonkeyPatch.context() as patch, (tmp_path / "changes.csv").open() as log:
            patch.setattr(sys, "argv", list(map(str, arguments)))
            patch.setattr(sys, "stdin", log)
            patch.setattr(time, "sleep", skip_delay)
            patch.setattr(hivegraph.Client, "execute_pipeline", execute_pipeline)
            runpy.run_path(sys.argv[0], run_name="__main__")

    return run_with_fault


def create_kill_fault(command_count: int) -> Fault:
    indexes = itertools.count()

    def kill_replay(*_: object) -> None:
        if next(indexes) == command_count:
            raise ReplayKilledError

    return kill_replay


@pytest.mark.parametrize("later_changes", ["", "\nremove,1,2\nadd,1,2,20\n"])
def test_restart_after_a_kill_at_any_command_keeps_properties(
    shared_cluster, edge_type, run_replay, later_changes
):
    execute = shared_cluster.connect().execute_command
    expected_edges = EXPECTED_EDGES | ({(1, 2): (20, b"")} if later_changes else {})
    for command_count in itertools.count():
        for edge, (time_ms, properties) in INITIAL_EDGES.items():
            execute("EDGE.REMOVE", edge_type, *edge)
            execute("EDGE.ADD", edge_type, *edge, "TIME", time_ms, "PROPS", properties)
        try:
            run_replay(CHANGES, create_kill_fault(command_count))
            break
        except ReplayKilledError:
            run_replay(CHANGES + later_changes)
        edges = {edge: tuple(execute("EDGE.GET", edge_type, *edge)) for edge in INITIAL_EDGES}
        assert edges == expected_edges, f"killed after {command_count} commands"
        for source, target in edges:
            assert execute("KV.GET", f"replay_changes:{edge_type}:{source}:{target}") is None
    assert command_count > 10


@pytest.mark.parametrize("accepted_count", [0, 4, 6, 7])
def test_replay_outlasts_full_and_keeps_properties(
    shared_cluster, edge_type, run_replay, accepted_count
):
    indexes = itertools.count()

    def refuse_growth(command: tuple[Any, ...], _: int) -> str | None:
        if command[0] in ("EDGE.ADD", "KV.PUT") and 0 <= next(indexes) - accepted_count < 12:
            return "FULL a replica is short of disk space"
        return None

    import_edges(shared_cluster, edge_type, INITIAL_EDGES)
    run_replay(CHANGES, refuse_growth)
    assert export_edges(shared_cluster, edge_type) == EXPECTED_EDGES


def test_replay_finishes_a_batch_that_exceeds_one_deadline(shared_cluster, edge_type, run_replay):
    changes = "".join(f"add,1,2,{index}\nremove,1,2\nadd,3,{index},5\n" for index in range(50))
    run_replay(changes, lambda _, index: "UNAVAILABLE deadline passed" if index >= 40 else None)
    assert export_edges(shared_cluster, edge_type) == {(3, index): (5, b"") for index in range(50)}


def test_replay_applies_all_changes_of_an_open_pipe(shared_cluster, edge_type):
    node = shared_cluster.nodes[0]
    execute = node.connect().execute_command
    command = build_example_command("replay_changes.py", node, "--type", edge_type)
    with start_program(*command) as process:
        process.stdin.write("\ufeffadd,1,9,5\r\n\r\nadd,2,9,5\nadd,3,9,1")
        process.stdin.flush()
        wait_until(lambda: execute("EDGE.DEGREE", edge_type, "IN", 9) == 2, "two edges exist")
        process.communicate("00\n", timeout=60)
    assert execute("EDGE.GET", edge_type, 3, 9) == [100, b""]
