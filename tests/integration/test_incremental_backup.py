"""Increments, point-in-time restores, partitions and resumed backups."""

import itertools
import json
import random
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pytest
from backup_files import write_backup
from change_stream import get_unix_time_ms, open_consumer
from client_proxy import hide_nodes, start_proxy
from cluster_contents import Contents, read_cluster_contents
from edge_files import generate_edges, import_edges
from harness import (
    BINARY_PATH,
    HOST,
    Cluster,
    execute_pipeline,
    run_hivegraph,
    start_program,
    wait_until,
)

StartCluster = Callable[[], Cluster]
EDGES = generate_edges(3000)
PURGED_VERTEX = 7


class History(NamedTuple):
    directories: list[Path]  # A full backup and two increments.
    states: list[tuple[int, Contents]]  # By time. The last is that of the last increment.


@pytest.fixture
def start_node(start_cluster: Callable[..., Cluster]) -> StartCluster:
    return lambda: start_cluster(1, replica_count=1)


def start_recording(cluster: Cluster) -> None:
    import_edges(cluster, "follow", EDGES)
    client = cluster.connect()
    execute_pipeline(client, [("KV.PUT", b"\xff%d" % index, "old") for index in range(100)])
    client.execute_command("CHANGES.RETAIN", 3600)


def write_changes(cluster: Cluster, seed: int, edge_type: str = "follow") -> None:
    generator = random.Random(seed)
    commands = []
    for edge in generator.choices(list(EDGES)[:400], k=600):
        key, value = b"\xff%d" % generator.randrange(150), generator.randbytes(seed % 3 * 8)
        add = ("EDGE.ADD", edge_type, *edge, "TIME", generator.getrandbits(30), "PROPS", value)
        commands.append(generator.choice([add, ("EDGE.REMOVE", edge_type, *edge)]))
        commands.append(generator.choice([("KV.PUT", key, value), ("KV.DELETE", key)]))
    execute_pipeline(cluster.connect(), commands)


def capture_state(cluster: Cluster) -> tuple[int, Contents]:
    """Reading the contents separates the returned time from the next write."""
    return get_unix_time_ms(), read_cluster_contents(cluster)


def get_bulk_state(cluster: Cluster) -> bytes:
    return cluster.connect().execute_command("BULK.STATUS", "follow")[0]


def run_refused(cluster: Cluster, *arguments: object) -> str:
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def run_partitions(cluster: Cluster, count: int, *arguments: object) -> list[dict]:
    def run_partition(index: int) -> dict:
        return cluster.run_json(*arguments, "--partition", f"{index}/{count}")

    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(run_partition, range(count)))


@pytest.fixture(scope="module")
def history(shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> History:
    cluster, client = shared_cluster, shared_cluster.connect()
    root = tmp_path_factory.mktemp("backups")
    directories = [root / name for name in ("full", "first", "second")]
    start_recording(cluster)
    client.execute_command("EDGE.ADD", "follow", PURGED_VERTEX, 1)
    cluster.run("backup", directories[0])
    states = [capture_state(cluster)]
    write_changes(cluster, seed=1)
    states.append(capture_state(cluster))
    client.execute_command("EDGE.CREATETYPE", "block")
    write_changes(cluster, seed=2, edge_type="block")
    report = cluster.run_json("backup", directories[1], "--incremental", directories[0])
    assert report["edge_count"] == 0 < report["change_count"]
    write_changes(cluster, seed=3)
    client.execute_command("EDGE.CREATETYPE", "unused")
    states.append(capture_state(cluster))
    cluster.run("purge", PURGED_VERTEX)
    write_changes(cluster, seed=4, edge_type="block")
    states.append(capture_state(cluster))
    cluster.run("backup", directories[2], "--incremental", directories[1])
    return History(directories, states)


@pytest.mark.parametrize("state_index", range(4))
def test_restores_the_state_at_a_time(
    history: History, start_node: StartCluster, state_index: int
) -> None:
    time_ms, expected_contents = history.states[state_index]
    cluster = start_node()
    report = cluster.run_json("restore", *history.directories, "--until", time_ms)
    assert read_cluster_contents(cluster) == expected_contents
    assert report["end_time_ms"] == time_ms
    assert get_bulk_state(cluster) == b"complete"
    expected_purges = [str(PURGED_VERTEX)] if state_index < 3 else []
    assert [purge["vertex"] for purge in report["later_purges"]] == expected_purges
    assert cluster.run_json("verify")["findings"] == []


@pytest.mark.parametrize(("backup_count", "state_index"), [(1, 0), (3, 3)])
def test_restores_the_end_of_the_last_backup(
    history: History, start_node: StartCluster, backup_count: int, state_index: int
) -> None:
    cluster = start_node()
    cluster.run("restore", *history.directories[:backup_count])
    assert read_cluster_contents(cluster) == history.states[state_index][1]


def test_restores_into_a_cluster_with_a_retention(
    history: History, start_node: StartCluster, tmp_path: Path
) -> None:
    cluster = start_node()
    cluster.connect().execute_command("CHANGES.RETAIN", 3600)
    cluster.run("backup", tmp_path / "empty")
    cluster.run("restore", *history.directories)
    assert get_bulk_state(cluster) == b"none"
    cluster.run("backup", tmp_path / "increment", "--incremental", tmp_path / "empty")
    copy = start_node()
    copy.run("restore", tmp_path / "empty", tmp_path / "increment")
    assert read_cluster_contents(cluster) == read_cluster_contents(copy) == history.states[-1][1]


def test_restore_beyond_the_temporary_space_uses_ordinary_writes(
    start_node: StartCluster, tmp_path: Path
) -> None:
    records = [(source, 1, 2, b"") for source in range(100)]
    # The manifest's count decides, and the last check then finds it wrong.
    directory = write_backup(tmp_path / "backup", records, missing_record_count=10**15)
    cluster = start_node()
    assert "got 100" in run_refused(cluster, "restore", directory)
    assert get_bulk_state(cluster) == b"none"
    assert len(read_cluster_contents(cluster).edges_by_type["follow"]) == len(records)


@pytest.mark.parametrize("command", [b"BULK.BEGIN", b"BULK.ROWS", b"BULK.FINISH", b"KV.DELETE"])
@pytest.mark.parametrize("process_count", [1, 2])
def test_resume_completes_a_restore_that_was_killed_at(
    history: History, start_node: StartCluster, command: bytes, process_count: int
) -> None:
    cluster = start_node()
    if process_count > 1:
        cluster.run("restore", *history.directories, "--partition=1/2")
    arguments = ("restore", *history.directories, f"--partition=0/{process_count}")
    is_blocked = threading.Event()

    def block_command(data: bytes) -> bool:
        if command in data:
            is_blocked.set()
        return not is_blocked.is_set()

    with (
        start_proxy(cluster.nodes[0].port, block_command, hide_nodes) as port,
        start_program(BINARY_PATH, *arguments, f"--address={HOST}:{port}"),
    ):
        wait_until(is_blocked.is_set, "the restore has sent the command")
    assert "--resume" in run_refused(cluster, *arguments)
    assert cluster.run_json(*arguments, "--resume")["is_complete"]
    assert get_bulk_state(cluster) == b"complete"
    assert read_cluster_contents(cluster) == history.states[-1][1]


def test_until_includes_its_millisecond(start_node: StartCluster, tmp_path: Path) -> None:
    source = start_node()
    client = source.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    source.run("backup", tmp_path / "full")
    consumer = open_consumer(client)
    client.execute_command("EDGE.ADD", "follow", 1, 2, "TIME", 3)
    [change] = consumer.read_until_now(client)
    source.run("backup", tmp_path / "increment", "--incremental", tmp_path / "full")
    for offset_ms, expected_edges in [(-1, {}), (0, {(1, 2): (3, b"")})]:
        cluster = start_node()
        until = f"--until={change.commit_time + offset_ms}"
        cluster.run("restore", tmp_path / "full", tmp_path / "increment", until)
        assert read_cluster_contents(cluster).edges_by_type["follow"] == expected_edges


def test_full_backup_is_the_state_at_its_end(start_node: StartCluster, tmp_path: Path) -> None:
    source, copy = start_node(), start_node()
    start_recording(source)
    seeds = itertools.count()

    def write_during_scan(data: bytes) -> bool:
        if b"EDGE.PAGE" in data or b"KV.SCAN" in data:
            write_changes(source, next(seeds))
        return True

    with start_proxy(source.nodes[0].port, write_during_scan, hide_nodes) as port:
        run_hivegraph("backup", tmp_path, "--connections=1", "--address", f"{HOST}:{port}")
    assert copy.run_json("restore", tmp_path)["change_count"] > 1000
    assert read_cluster_contents(copy) == read_cluster_contents(source)


def test_wrong_chains_are_refused(
    history: History, start_node: StartCluster, tmp_path: Path
) -> None:
    full, first, second = history.directories
    cluster = start_node()
    assert "another cluster" in run_refused(
        cluster, "backup", tmp_path / "x", "--incremental", full
    )
    cluster.run("backup", tmp_path / "plain")
    message = run_refused(cluster, "backup", tmp_path / "x", "--incremental", tmp_path / "plain")
    assert "CHANGES.RETAIN" in message
    assert not (tmp_path / "x").exists()
    cluster.connect().execute_command("CHANGES.RETAIN", 3600)
    cluster.run("backup", tmp_path / "full")
    cluster.run("backup", tmp_path / "other", "--incremental", tmp_path / "full")
    damaged = shutil.copytree(first, tmp_path / "damaged")
    next(damaged.glob("changes-*")).write_bytes(b"")
    old_format = write_backup(tmp_path / "old", [])
    cases = [
        ((full, second), "gap between"),
        ((full, second, first), "gap between"),
        ((full, first, first), "gap between"),
        ((first, second), "is an increment"),
        ((full, full), "second full backup"),
        ((full, tmp_path / "other"), "another cluster"),
        ((old_format, first), "another cluster"),
        ((full, damaged), "damaged"),
        ((full, first, "--until", history.states[-1][0]), "--until must be from"),
        ((full, first, "--until", history.states[0][0] // 1000), "--until must be from"),
        ((full, first, "--until", "yesterday"), "must be Unix milliseconds"),
        ((tmp_path / "plain", "--until", get_unix_time_ms()), "with a retention"),
        ((full, "s3://bucket/first"), "must be a local path"),
    ]
    contents = read_cluster_contents(cluster)
    for arguments, expected_message in cases:
        assert expected_message in run_refused(cluster, "restore", *arguments), arguments
    assert read_cluster_contents(cluster) == contents
    assert "must be a local path" in run_refused(cluster, "backup", "x", "--incremental", "-")


def test_increment_refuses_a_gap_in_the_stream(start_node: StartCluster, tmp_path: Path) -> None:
    cluster = start_node()
    start_recording(cluster)
    cluster.run("backup", tmp_path / "full")
    cluster.connect().execute_command("CHANGES.RETAIN", 0)
    write_changes(cluster, seed=1)
    for seconds in (0, 3600):
        cluster.connect().execute_command("CHANGES.RETAIN", seconds)
        arguments = ("backup", tmp_path / "increment", "--incremental", tmp_path / "full")
        assert "has a gap" in run_refused(cluster, *arguments)
        assert list((tmp_path / "increment").iterdir()) == []


def test_scan_that_outlasts_its_cursors_is_no_base(
    start_node: StartCluster, tmp_path: Path
) -> None:
    source, copy = start_node(), start_node()
    start_recording(source)

    def restart_stream(data: bytes) -> bool:
        for seconds in (0, 3600) if b"KV.SCAN" in data else ():
            source.connect().execute_command("CHANGES.RETAIN", seconds)
        return True

    full = tmp_path / "full"
    with start_proxy(source.nodes[0].port, restart_stream, hide_nodes) as port:
        result = run_hivegraph("backup", full, "--json", "--address", f"{HOST}:{port}")
    assert json.loads(result.stdout)["end_time_ms"] is None
    assert "cannot be the base" in result.stderr
    assert "no position" in run_refused(source, "backup", tmp_path / "x", "--incremental", full)
    copy.run("restore", full)
    assert read_cluster_contents(copy) == read_cluster_contents(source)


@pytest.mark.parametrize(("part_count", "process_count"), [(3, 1), (1, 3), (3, 3), (17, 2)])
def test_partitions_do_the_whole_job(
    start_node: StartCluster, tmp_path: Path, part_count: int, process_count: int
) -> None:
    source, copy = start_node(), start_node()
    start_recording(source)
    source.connect().execute_command("EDGE.CREATETYPE", "block")
    directories = [tmp_path / name for name in ("full", "first", "second")]
    reports = run_partitions(source, part_count, "backup", directories[0], "--connections=2")
    assert sum(report["edge_count"] for report in reports) == len(EDGES)
    assert max(report["edge_count"] for report in reports) < len(EDGES) or part_count == 1
    write_changes(source, seed=1)
    source.run("backup", directories[1], "--incremental", directories[0])
    write_changes(source, seed=2, edge_type="block")
    time_ms, expected_contents = capture_state(source)
    write_changes(source, seed=3)
    run_partitions(source, part_count, "backup", directories[2], "--incremental", directories[1])
    reports = run_partitions(copy, process_count, "restore", *directories, "--until", time_ms)
    assert any(report["is_complete"] for report in reports)
    assert sum(report["edge_count"] for report in reports) == len(EDGES)
    assert read_cluster_contents(copy) == expected_contents
    assert copy.run_json("verify")["findings"] == []


def test_partitions_need_no_shared_directory(start_node: StartCluster, tmp_path: Path) -> None:
    source, copy = start_node(), start_node()
    start_recording(source)
    first, second = tmp_path / "first", tmp_path / "second"
    source.run("backup", first, "--partition=0/2")
    source.connect().execute_command("EDGE.CREATETYPE", "late")
    source.run("backup", second, "--partition=1/2")
    assert "not empty" in run_refused(source, "backup", first, "--partition=1/3")
    assert "part-1-of-2 is missing" in run_refused(copy, "restore", first)
    assert "does not select" in run_refused(copy, "restore", first, "--partition=1/2")
    assert copy.run_json("restore", first, second, "--dry-run")["edge_count"] == len(EDGES)
    assert not copy.run_json("restore", second, "--partition=1/2")["is_complete"]
    assert "--resume" in run_refused(copy, "restore", second, "--partition=1/2")
    assert "number of partitions" in run_refused(copy, "restore", first, "--partition=0/3")
    assert "another backup" in run_refused(copy, "restore", first, second, "--resume")
    assert not copy.run_json("restore", second, "--partition=1/2", "--resume")["is_complete"]
    assert copy.run_json("restore", first, "--partition=0/2")["is_complete"]
    assert read_cluster_contents(copy) == read_cluster_contents(source)
    assert "not empty" in run_refused(copy, "restore", first, "--partition=0/2")
    assert read_cluster_contents(copy) == read_cluster_contents(source)


def interrupt_backup(cluster: Cluster, slow_command: bytes, directory: Path, *options: str) -> None:
    """Kills a backup after a checkpoint between two of its `slow_command` requests."""
    checkpoint_path = directory / "checkpoint.json"
    is_blocked = threading.Event()
    inodes = []

    def delay_request(data: bytes) -> bool:
        if slow_command in data:
            inodes.append(checkpoint_path.stat().st_ino if checkpoint_path.exists() else 0)
            if len(set(inodes)) > 1:
                is_blocked.set()
            time.sleep(1.1)
        return not is_blocked.is_set()

    with start_proxy(cluster.nodes[0].port, delay_request, hide_nodes) as port:
        arguments = ("backup", directory, "--connections=1", f"--address={HOST}:{port}", *options)
        with start_program(BINARY_PATH, *arguments):
            wait_until(is_blocked.is_set, "the backup has saved a checkpoint")
            assert "is running" in run_refused(cluster, "backup", directory, "--resume", *options)


@pytest.mark.parametrize("extra_type_count", [0, 2], ids=["few types", "many types"])
def test_resume_continues_each_phase(
    start_node: StartCluster, tmp_path: Path, extra_type_count: int
) -> None:
    source, copy = start_node(), start_node()
    start_recording(source)
    for index in range(extra_type_count):
        source.connect().execute_command("EDGE.CREATETYPE", f"extra{index}")
    full, increment = tmp_path / "full", tmp_path / "increment"
    kept_files = {}
    for seed, command in enumerate([b"EDGE.PAGE", b"KV.SCAN", b"CHANGES.READ"]):
        interrupt_backup(source, command, full, "--resume")
        kept_files |= {path: path.stat().st_ino for path in full.glob("edges-0-0.gz")}
        write_changes(source, seed)
    assert "--resume" in run_refused(source, "backup", full)
    assert "incomplete" in run_refused(copy, "restore", full)
    assert "another cluster" in run_refused(copy, "backup", full, "--resume")
    source.run("backup", full, "--resume", "--connections=3")
    assert kept_files == {path: path.stat().st_ino for path in kept_files} != {}
    assert "already complete" in run_refused(source, "backup", full, "--resume")
    assert {path.name for path in full.iterdir() if path.suffix != ".gz"} == {"manifest.json"}

    write_changes(source, seed=4)
    interrupt_backup(source, b"CHANGES.READ", increment, f"--incremental={full}")
    assert "another --incremental" in run_refused(source, "backup", increment, "--resume")
    source.run("backup", increment, "--incremental", full, "--resume")
    copy.run("restore", full, increment)
    assert read_cluster_contents(copy) == read_cluster_contents(source)


def test_resumed_scan_has_each_edge_once(start_node: StartCluster, tmp_path: Path) -> None:
    source, copy = start_node(), start_node()
    import_edges(source, "follow", EDGES)
    interrupt_backup(source, b"EDGE.PAGE", tmp_path)
    assert source.run_json("backup", tmp_path, "--resume")["edge_count"] == len(EDGES)
    copy.run("restore", tmp_path)
    assert read_cluster_contents(copy) == read_cluster_contents(source)


def test_resume_keeps_the_files_of_another_program(shared_cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "keys.gz").write_text("content")
    assert "not empty" in run_refused(shared_cluster, "backup", tmp_path, "--resume")
    assert [path.read_text() for path in tmp_path.iterdir()] == ["content"]
