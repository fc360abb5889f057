"""Backups and restores with aborted bulk loads, changed options and extreme values."""

import itertools
import os
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from client_proxy import hide_nodes, start_proxy
from cluster_contents import read_cluster_contents
from edge_files import generate_edges, import_edges
from harness import HOST, Cluster, execute_pipeline, run_hivegraph
from known_issues import detect_known_issue, expect_known_issue

StartCluster = Callable[[], Cluster]
RESTORE_KEY = "__hivegraph__:unfinished-restore"
MAX_VERTEX = 2**64 - 1
MAX_TIME_MS = 2**48 - 2


@pytest.fixture
def start_node(start_cluster: Callable[..., Cluster]) -> StartCluster:
    return lambda: start_cluster(1, replica_count=1)


@pytest.fixture
def source(start_node: StartCluster) -> Cluster:
    cluster = start_node()
    import_edges(cluster, "follow", generate_edges(1000))
    cluster.connect().execute_command("KV.PUT", "key", "value")
    cluster.connect().execute_command("CHANGES.RETAIN", 3600)
    return cluster


def back_up_parts(cluster: Cluster, directory: Path) -> None:
    for index in range(2):
        cluster.run("backup", directory, f"--partition={index}/2")


def test_restore_is_unfinished_after_an_abort_of_its_bulk_load(
    source: Cluster, start_node: StartCluster, tmp_path: Path
) -> None:
    source.run("backup", tmp_path)
    copy = start_node()
    copy.run("restore", tmp_path, "--partition=0/2")
    copy.run("import", "--bulk", "--abort", "--type=follow")
    result = copy.run("restore", tmp_path, "--partition=1/2", "--json", check=False)
    assert result.returncode == 1, result.stdout
    assert "'follow'" in result.stderr
    assert "--resume" in result.stderr
    assert copy.run_json("restore", tmp_path, "--partition=0/2", "--resume")["is_complete"]
    assert read_cluster_contents(copy) == read_cluster_contents(source)


def test_resume_checks_the_base_of_each_finished_part(source: Cluster, tmp_path: Path) -> None:
    full, other, increment = (tmp_path / name for name in ("full", "other", "increment"))
    back_up_parts(source, full)
    back_up_parts(source, other)
    report = source.run_json("backup", increment, "--incremental", full, "--partition=0/2")
    result = source.run("backup", increment, "--incremental", other, "--resume", check=False)
    assert "another --incremental" in result.stderr
    resumed_report = source.run_json("backup", increment, "--incremental", full, "--resume")
    assert resumed_report["end_time_ms"] == report["end_time_ms"]
    source.run("restore", full, increment, "--dry-run", "--until", resumed_report["end_time_ms"])


def test_restore_lists_a_purge_between_the_ends_of_two_parts(
    source: Cluster, tmp_path: Path
) -> None:
    full, increment = tmp_path / "full", tmp_path / "increment"
    back_up_parts(source, full)
    source.run("backup", increment, "--incremental", full, "--partition=1/2")
    source.run("purge", 7)
    source.run("backup", increment, "--incremental", full, "--partition=0/2")
    report = source.run_json("restore", full, increment, "--dry-run")
    assert [purge["vertex"] for purge in report["later_purges"]] == ["7"]


@pytest.mark.parametrize("depth", [2, 2000])
def test_restore_lists_a_purge_with_nested_filters(
    source: Cluster, tmp_path: Path, depth: int
) -> None:
    full, increment = tmp_path / "full", tmp_path / "increment"
    end_time_ms = source.run_json("backup", full)["end_time_ms"]
    source.connect().execute_command("CHANGES.MARKPURGE", 7, "[" * depth + "]" * depth)
    source.run("backup", increment, "--incremental", full)
    report = source.run_json("restore", full, increment, "--dry-run", "--until", end_time_ms)
    assert [purge["filters"] for purge in report["later_purges"]] == [[[]] if depth == 2 else None]


def test_partition_that_loses_its_claim_refuses_a_cluster_with_data(
    source: Cluster, tmp_path: Path
) -> None:
    source.run("backup", tmp_path)
    client = source.connect()

    def take_over_claim(data: bytes) -> bool:
        """As another process does if the check of a large cluster outlasts its timeout."""
        if b"EDGE.VERTICES" in data:
            claim = client.execute_command("KV.GET", RESTORE_KEY)
            client.execute_command("KV.PUT", RESTORE_KEY, claim + b"0")
        return True

    with start_proxy(source.nodes[0].port, take_over_claim, hide_nodes) as port:
        arguments = ("restore", tmp_path, "--partition=0/2", f"--address={HOST}:{port}")
        result = run_hivegraph(*arguments, check=False, timeout_seconds=60)
    assert "not empty" in result.stderr


@pytest.mark.parametrize("has_retention", [False, True], ids=["bulk", "ordinary"])
def test_extreme_values_are_restored_at_each_time(
    start_node: StartCluster, tmp_path: Path, has_retention: bool
) -> None:
    source = start_node()
    client = source.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    edges = list(itertools.product([0, 1, 2**63, MAX_VERTEX], repeat=2))
    keys = [b"\0", b"\xff" * 4096, RESTORE_KEY.encode() + b"\0"]
    times_ms = [0, MAX_TIME_MS, 1]
    values = [b"", b"\xff" * 65536, b"\0"]
    directories, states = [], []
    for step in range(3):
        commands: list[tuple] = []
        for index, edge in enumerate(edges, start=step):
            if index % 4 < 2:
                commands.append(("EDGE.REMOVE", "follow", *edge))
            options = ("TIME", times_ms[index % 3], "PROPS", values[index // 2 % 3], "ALLOWFUTURE")
            if index % 4 > 0:
                commands.append(("EDGE.ADD", "follow", *edge, *options))
        for index, key in enumerate(keys, start=step):
            commands += [("KV.PUT", key, values[index % 3] * 16), ("KV.CAS", key, "other", "new")]
        commands += [("KV.DELETE", keys[step]), ("KV.PUT", keys[step - 1], "new", "NX")]
        execute_pipeline(client, commands)
        base = ["--incremental", directories[-1]] if directories else []
        directories.append(tmp_path / str(step))
        end_time_ms = source.run_json("backup", directories[-1], *base)["end_time_ms"]
        states.append((end_time_ms, read_cluster_contents(source)))
    for end_time_ms, expected_contents in states:
        copy = start_node()
        if has_retention:
            copy.connect().execute_command("CHANGES.RETAIN", 3600)
        copy.run("restore", *directories, "--until", end_time_ms)
        assert read_cluster_contents(copy) == expected_contents
        assert copy.run_json("verify")["findings"] == []


def test_restore_without_temporary_space_counts_compressible_properties(
    start_node: StartCluster, tmp_path: Path
) -> None:
    source, copy = start_node(), start_node()
    # They take less than half of --memory-mib, but more than the buffers of a bulk load.
    commands = [("EDGE.ADD", "follow", vertex, 1, "PROPS", bytes(65536)) for vertex in range(600)]
    execute_pipeline(source.connect(), commands)
    source.run("backup", tmp_path)
    environment = os.environ | {"TMPDIR": str(tmp_path / "missing")}
    copy.run("restore", tmp_path, "--memory-mib=128", env=environment)
    assert read_cluster_contents(copy) == read_cluster_contents(source)


@expect_known_issue("a manifest lists the types that exist when it is written")
def test_restore_omits_a_type_that_follows_the_end_time(
    source: Cluster, start_node: StartCluster, tmp_path: Path
) -> None:
    def create_type(data: bytes) -> bool:
        if b"CHANGES.READ" in data:
            time.sleep(0.1)  # The end time can be the current millisecond.
            source.connect().execute_command("EDGE.CREATETYPE", "late")
        return True

    expected_contents = read_cluster_contents(source)
    with start_proxy(source.nodes[0].port, create_type, hide_nodes) as port:
        run_hivegraph("backup", tmp_path, "--connections=1", f"--address={HOST}:{port}")
    copy = start_node()
    copy.run("restore", tmp_path)
    with detect_known_issue():
        assert read_cluster_contents(copy) == expected_contents
