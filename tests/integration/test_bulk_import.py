"""import --bulk, generate --load --bulk, and --partition."""

import base64
import gzip
import itertools
import json
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
import redis
from client_proxy import hide_nodes, start_proxy
from edge_files import (
    EXPORT_HEADER,
    HUB_ID,
    export_edges,
    format_edges,
    generate_edges,
    import_edges,
    parse_export,
)
from harness import BINARY_PATH, HOST, Cluster, run_hivegraph, start_program

SMALL_SPLIT_LIMITS = ["--split-link-count=1000", "--merge-link-count=100"]


def import_in_bulk(cluster: Cluster, edge_type: str, *arguments: object, **options: Any) -> Any:
    return cluster.run_json("import", "--bulk", "--type", edge_type, *arguments, **options)


def read_refusal(cluster: Cluster, edge_type: str, *arguments: object, **options: Any) -> str:
    result = cluster.run(
        "import", "--bulk", "--type", edge_type, *arguments, check=False, **options
    )
    assert result.returncode == 1
    return result.stderr


def write_edges(path: Path, edges: dict[tuple[int, int], tuple[int, bytes]]) -> Path:
    path.write_text(format_edges(edges))
    return path


def format_repeated_rows(row_count: int) -> str:
    """Each edge has about three rows, with other times and properties, in random order."""
    generator = random.Random(1)
    lines = [",".join(EXPORT_HEADER)]
    for source, target in generator.choices(list(generate_edges(row_count // 3)), k=row_count):
        properties = base64.b64encode(generator.randbytes(generator.choice([0, 0, 9])))
        lines.append(f"{source},{target},{10**12 + generator.randrange(99)},{properties.decode()}")
    return "\n".join(lines) + "\n"


def assert_unavailable(cluster: Cluster, edge_type: str) -> None:
    for direction in ("OUT", "IN"):
        with pytest.raises(redis.ResponseError, match="UNAVAILABLE"):
            cluster.connect().execute_command("EDGE.PAGE", edge_type, direction, HUB_ID)


def assert_consistent(cluster: Cluster, edge_count: int) -> None:
    summary = cluster.run_json("verify")
    assert summary["findings"] == []
    assert summary["forward_link_count"] == summary["reverse_link_count"] == edge_count


@contextmanager
def hold_import(
    cluster: Cluster, *arguments: object, command: bytes = b"BULK.ROWS", passed_count: int = 100
) -> Iterator[tuple[Any, threading.Event]]:
    """Yields an import that has sent `passed_count` such commands, and an event to resume it."""
    numbers, is_held, is_released = itertools.count(), threading.Event(), threading.Event()

    def hold_request(data: bytes) -> bool:
        if command in data and next(numbers) >= passed_count:
            is_held.set()
            is_released.wait()
        return not is_held.is_set() or process.poll() is None

    with start_proxy(cluster.nodes[0].port, hold_request, hide_nodes) as port:
        options = ["--bulk", "--type=follow", "--json", f"--address={HOST}:{port}"]
        try:
            with start_program(BINARY_PATH, "import", *arguments, *options) as process:
                assert is_held.wait(60)
                yield process, is_released
        finally:
            is_released.set()


def test_result_equals_that_of_an_ordinary_import(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(server_arguments=SMALL_SPLIT_LIMITS)
    text = format_repeated_rows(60_000)
    (tmp_path / "edges.csv.gz").write_bytes(gzip.compress(text.encode()))
    cluster.run("import", "-", "--type=like", input=text)
    expected_edges = export_edges(cluster, "like")

    summary = import_in_bulk(cluster, "follow", tmp_path / "edges.csv.gz")
    assert (summary["row_count"], summary["created_count"]) == (60_000, len(expected_edges))
    assert export_edges(cluster, "follow") == expected_edges
    import_in_bulk(cluster, "member", "-", input=text)
    assert export_edges(cluster, "member") == expected_edges
    assert_consistent(cluster, 3 * len(expected_edges))
    assert len(cluster.connect().execute_command("EDGE.LOCATE", "follow", "IN", HUB_ID)) > 1


@pytest.mark.parametrize("mode", [[], ["--bulk"]])
def test_partitions_of_one_file_equal_one_process(
    shared_cluster: Cluster, edge_type: str, tmp_path: Path, mode: list[str]
) -> None:
    path = tmp_path / "edges.csv"
    path.write_text(format_repeated_rows(6000))
    shared_cluster.connect().execute_command("EDGE.CREATETYPE", f"{edge_type}_single")
    shared_cluster.run("import", path, "--type", f"{edge_type}_single")
    expected_edges = export_edges(shared_cluster, f"{edge_type}_single")

    def import_partition(index: int) -> Any:
        arguments = [path, *mode, "--type", edge_type, f"--partition={index}/3"]
        return shared_cluster.run_json("import", *arguments)

    with ThreadPoolExecutor() as executor:
        summaries = list(executor.map(import_partition, range(3)))
    assert sum(summary["row_count"] for summary in summaries) == 6000
    parts = [
        parse_export(
            shared_cluster.run("export", "-", "--type", edge_type, f"--partition={index}/2").stdout
        )
        for index in range(2)
    ]
    assert all(parts)
    assert sum(map(len, parts)) == len(expected_edges)
    assert parts[0] | parts[1] == expected_edges


def test_separate_inputs_keep_the_oldest_version(
    shared_cluster: Cluster, edge_type: str, tmp_path: Path
) -> None:
    keys = list(generate_edges(3000))
    inputs = [
        dict.fromkeys(keys[:2000], (10**12 + 5, b"newer")),
        dict.fromkeys(keys[1000:], (10**12, b"older")),
    ]
    paths = [write_edges(tmp_path / f"{index}.csv", edges) for index, edges in enumerate(inputs)]
    options = ["--separate-inputs", "--partition"]
    assert not import_in_bulk(shared_cluster, edge_type, paths[1], *options, "1/2")["is_complete"]
    assert_unavailable(shared_cluster, edge_type)
    assert import_in_bulk(shared_cluster, edge_type, paths[0], *options, "0/2")["is_complete"]
    assert export_edges(shared_cluster, edge_type) == inputs[0] | inputs[1]


def test_partitions_with_different_files_are_refused(
    shared_cluster: Cluster, edge_type: str
) -> None:
    import_in_bulk(shared_cluster, edge_type, "-", "--partition=1/2", input="1,2\n3,4\n")
    message = read_refusal(shared_cluster, edge_type, "-", "--partition=0/2", input="5,6\n")
    assert "--separate-inputs" in message
    assert "--abort" in message
    import_in_bulk(shared_cluster, edge_type, "-", "--partition=0/2", input="1,2\n3,4\n")
    assert set(export_edges(shared_cluster, edge_type)) == {(1, 2), (3, 4)}


@pytest.mark.parametrize(("command", "passed_count"), [(b"BULK.ROWS", 100), (b"BULK.FINISH", 0)])
def test_repeated_command_completes_a_killed_import(
    cluster: Cluster, tmp_path: Path, command: bytes, passed_count: int
) -> None:
    # Without times, both attempts must choose the same one.
    keys = set(generate_edges(20_000))
    path = tmp_path / "edges.csv"
    path.write_text("".join(f"{source},{target}\n" for source, target in keys))
    with hold_import(cluster, path, command=command, passed_count=passed_count):
        import_edges(cluster, "like", {(1, 2): (3, b"")})
    assert_unavailable(cluster, "follow")
    assert "--abort" in read_refusal(cluster, "follow", "-", input="1,2\n")
    assert cluster.run_json("verify", check=False)["findings"] == [
        "follow: not verified, because its bulk load is unfinished"
    ]

    for _ in range(2):
        assert import_in_bulk(cluster, "follow", path)["created_count"] == len(keys)
    edges = export_edges(cluster, "follow")
    assert set(edges) == keys
    assert len(set(edges.values())) == 1
    assert_consistent(cluster, len(keys) + 1)
    assert "not empty" in read_refusal(cluster, "follow", "-", input="1,2\n")


@pytest.mark.parametrize("killed_count", [1, 3])
def test_import_continues_through_killed_nodes(
    start_cluster: Callable[..., Cluster], tmp_path: Path, killed_count: int
) -> None:
    cluster = start_cluster(server_arguments=SMALL_SPLIT_LIMITS)
    edges = generate_edges(20_000)
    with hold_import(cluster, write_edges(tmp_path / "edges.csv", edges)) as (process, resume):
        for node in cluster.nodes[-killed_count:]:
            node.kill()
        resume.set()
        if killed_count == len(cluster.nodes):
            cluster.start()
        assert json.loads(process.communicate(timeout=120)[0])["created_count"] == len(edges)
    cluster.start()
    cluster.wait_until_healthy()
    assert export_edges(cluster, "follow") == edges
    assert_consistent(cluster, len(edges))


def test_abort_ends_a_running_import_and_leaves_the_type_empty(
    cluster: Cluster, tmp_path: Path
) -> None:
    path = write_edges(tmp_path / "edges.csv", generate_edges(20_000))
    with hold_import(cluster, path) as (process, resume):
        assert import_in_bulk(cluster, "follow", "--abort")["is_aborted"]
        resume.set()
        assert process.wait(60) == 1
    assert_consistent(cluster, 0)
    assert not import_in_bulk(cluster, "follow", "--abort")["is_aborted"]
    edges = generate_edges(100, seed=2)
    import_in_bulk(cluster, "follow", "-", input=format_edges(edges))
    assert not import_in_bulk(cluster, "follow", "--abort")["is_aborted"]
    assert export_edges(cluster, "follow") == edges


def test_invalid_row_is_reported_and_skipped(
    shared_cluster: Cluster, edge_type: str, tmp_path: Path
) -> None:
    path = tmp_path / "edges.csv"
    path.write_text("1000000,2\n" * 300_000 + "3,x\n5,6\n")
    assert f"{path}:300001: target" in read_refusal(shared_cluster, edge_type, path)
    assert set(export_edges(shared_cluster, edge_type)) == {(1000000, 2), (5, 6)}


def test_unreadable_input_leaves_the_type_empty_and_available(
    shared_cluster: Cluster, edge_type: str, tmp_path: Path
) -> None:
    rows = "".join(f"{source},7\n" for source in range(300_000))
    (tmp_path / "truncated.gz").write_bytes(gzip.compress(rows.encode())[:-1])
    (tmp_path / "quote.csv").write_text(rows + '1,"2\n')
    for name, message in [
        ("truncated.gz", "truncated or damaged"),
        ("quote.csv", "quote.csv:300001: quoted field"),
        ("missing.csv", "No such file"),
    ]:
        assert message in read_refusal(shared_cluster, edge_type, tmp_path / name)
        assert export_edges(shared_cluster, edge_type) == {}


def test_type_with_edges_is_refused_and_keeps_serving(
    shared_cluster: Cluster, edge_type: str
) -> None:
    edges = {(1, 2): (3, b"")}
    import_edges(shared_cluster, edge_type, edges)
    assert "not empty" in read_refusal(shared_cluster, edge_type, "-", input="5,6\n")
    assert export_edges(shared_cluster, edge_type) == edges


def test_input_beyond_the_memory_goes_through_the_temporary_directory(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    graph = ["--scale=0.02", "--properties", "--load", "--bulk", "--memory-mib=128"]
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    assert "TMPDIR" in cluster.run("generate", *graph, check=False).stderr
    assert_consistent(cluster, 0)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    assert_consistent(cluster, cluster.run_json("generate", *graph)["edge_count"])
    text = run_hivegraph("generate", "-", "--type=member", *graph[:2]).stdout
    rows = (line.split(",") for line in text.splitlines()[1:])
    assert export_edges(cluster, "member") == {
        (int(source), int(target)): (int(time_ms), properties.encode())
        for source, target, time_ms, properties in rows
    }


def test_largest_sample_fits_into_one_command(cluster: Cluster) -> None:
    # A partition among many samples each of its edges.
    options = ["--load", "--bulk", "--scale=2", "--client-count=500"]
    assert cluster.run_json("generate", *options)["edge_count"] > 150_000
    assert cluster.connect().execute_command("BULK.STATUS", "follow")[5] == 1


def test_generator_loads_from_several_processes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_arguments=SMALL_SPLIT_LIMITS)
    graph = ["--scale=0.005", "--hub-followers=20000", "--following=5000"]

    def load_partition(index: int) -> Any:
        options = ["--load", "--bulk", "--client-count=3", f"--client-index={index}"]
        return cluster.run_json("generate", *graph, *options)

    with ThreadPoolExecutor() as executor:
        edge_count = sum(part["edge_count"] for part in executor.map(load_partition, range(3)))
    summaries = [cluster.run_json("verify", f"--partition={index}/3") for index in range(3)]
    whole = cluster.run_json("verify")
    assert whole["forward_link_count"] == whole["reverse_link_count"] == edge_count
    for name in ("forward_link_count", "reverse_link_count", "list_count", "shard_count"):
        assert sum(summary[name] for summary in summaries) == whole[name]
    cluster.run("bench", *graph, "--rate=2000", "--duration=1", "--warmup=0", "--check-interval=1")
