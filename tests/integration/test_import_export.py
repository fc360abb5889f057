"""The import, export and purge subcommands."""

import gzip
import os
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from edge_files import HUB_ID, export_edges, format_edges, generate_edges, import_edges
from harness import REPOSITORY_ROOT, start_program, wait_until

PUBLIC_DATA_DIRECTORY = Path(
    os.environ.get("HIVEGRAPH_TEST_DATA", REPOSITORY_ROOT / "../shared/data")
)


def get_in_degree(cluster, edge_type, vertex):
    return cluster.connect().execute_command("EDGE.DEGREE", edge_type, "IN", vertex)


@contextmanager
def start_slow_import(cluster, edge_type, path):
    """Yields an import process that has stored some of its edges."""
    command = cluster.build_command("import", path, "--type", edge_type, "--rate", 2000)
    with start_program(*command) as process:
        wait_until(lambda: get_in_degree(cluster, edge_type, HUB_ID), "the import stores an edge")
        yield process


def test_export_returns_imported_edges_exactly(shared_cluster, edge_type):
    edges = generate_edges(20_000) | {(7, 7): (0, bytes(range(256)) * 256)}
    summary = import_edges(shared_cluster, edge_type, edges)
    assert summary["row_count"] == len(edges)
    assert summary["created_count"] == len(edges) or summary["retry_count"] > 0
    assert export_edges(shared_cluster, edge_type) == edges
    assert import_edges(shared_cluster, edge_type, edges)["created_count"] == 0


def test_gzip_export_imports_into_another_type(shared_cluster, edge_type, tmp_path):
    edges = generate_edges(500)
    path = tmp_path / "edges.csv.gz"
    import_edges(shared_cluster, edge_type, edges)
    assert shared_cluster.run_json("export", path, "--type", edge_type)["edge_count"] == len(edges)
    assert gzip.decompress(path.read_bytes()).startswith(b"source,target,time,properties\n")
    shared_cluster.run("import", path, "--type", "member")
    assert export_edges(shared_cluster, "member") == edges


def test_repeated_edge_keeps_first_time_and_last_properties(shared_cluster, edge_type, tmp_path):
    paths = [tmp_path / f"part{index}.csv" for index in range(4)]
    values = [(50, b""), (90, b"old"), (10, b"new"), (70, b"")]
    keys = list(generate_edges(3000))
    for path, value in zip(paths, values, strict=True):
        path.write_text(format_edges(dict.fromkeys(keys, value)))
    shared_cluster.run("import", *paths, "--type", edge_type)
    assert export_edges(shared_cluster, edge_type) == dict.fromkeys(keys, (50, b"new"))


@pytest.mark.parametrize("spill_directory", [".", "missing"])
def test_sorted_import_keeps_first_time_and_last_properties(
    shared_cluster, edge_type, tmp_path, monkeypatch, spill_directory
):
    keys = list(generate_edges(2000))
    paths = [tmp_path / f"part{index}.csv" for index in range(3)]
    # Each file exceeds what a connection sorts in memory.
    for path, time_ms in zip(paths, [50, 90, 10], strict=True):
        path.write_text(format_edges(dict.fromkeys(keys, (time_ms, bytes([time_ms]) * 4000))))
    monkeypatch.setenv("TMPDIR", str(tmp_path / spill_directory))
    shared_cluster.run("import", *paths, "--type", edge_type, "--connections", 1)
    assert export_edges(shared_cluster, edge_type) == dict.fromkeys(keys, (50, bytes([10]) * 4000))


def test_rows_without_time_get_the_current_time(shared_cluster, edge_type):
    start_ms = int(time.time() * 1000)
    shared_cluster.run("import", "-", "--type", edge_type, input="1 2\n")
    assert start_ms <= export_edges(shared_cluster, edge_type)[1, 2][0] <= time.time() * 1000


def test_invalid_rows_are_reported_and_valid_rows_imported(shared_cluster, edge_type, tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("-1,2\n3,4\n1.23457E+18,6\n7,8\n")
    result = shared_cluster.run("import", path, "--type", edge_type, check=False)
    assert result.returncode == 1
    assert f"{path}:1: source" in result.stderr
    assert f"{path}:3: source" in result.stderr
    assert set(export_edges(shared_cluster, edge_type)) == {(3, 4), (7, 8)}


def test_dry_run_and_missing_file_write_nothing(shared_cluster, edge_type, tmp_path):
    arguments = ("import", "--type", edge_type, "-")
    assert shared_cluster.run_json(*arguments, "--dry-run", input="1,2\n")["row_count"] == 1
    result = shared_cluster.run(*arguments, tmp_path / "missing.csv", input="1,2\n", check=False)
    assert result.returncode == 1
    assert "missing.csv: No such file" in result.stderr
    assert export_edges(shared_cluster, edge_type) == {}


def write_files(directory, contents):
    for name, text in contents.items():
        (directory / name).write_text(text)
    return [directory / name for name in contents]


def run_refused_import(cluster, edge_type, *arguments, **options):
    """Returns the message of an import that must fail without storing an edge."""
    result = cluster.run("import", *arguments, "--type", edge_type, check=False, **options)
    assert result.returncode == 1
    assert len(export_edges(cluster, edge_type)) == 0
    return result.stderr


def test_ambiguous_last_file_prevents_all_writes(shared_cluster, edge_type, tmp_path):
    paths = write_files(tmp_path, {"a.csv": "5,6\n", "b.csv": "1,41,72,1970-01-02\n"})
    message = run_refused_import(shared_cluster, edge_type, *paths)
    assert "column 2: '41'" in message
    shared_cluster.run("import", paths[1], "--type", edge_type, "--columns=skip,source,target,time")
    assert export_edges(shared_cluster, edge_type) == {(41, 72): (86_400_000, b"")}


def test_header_file_applies_to_following_files(shared_cluster, edge_type, tmp_path):
    paths = write_files(tmp_path, {"header.csv": ":END_ID|:START_ID\n", "part.csv": "2|1\n"})
    assert "has no header" in run_refused_import(shared_cluster, edge_type, *reversed(paths))
    shared_cluster.run("import", *paths, "--type", edge_type)
    assert set(export_edges(shared_cluster, edge_type)) == {(1, 2)}


@pytest.mark.parametrize("row", ["4,3,\n", "4,3\n"])
def test_split_file_with_an_empty_last_column_is_refused(shared_cluster, edge_type, tmp_path, row):
    paths = write_files(tmp_path, {"xaa": "dst,src,note\n2,1,\n", "xab": row})
    assert "has no header" in run_refused_import(shared_cluster, edge_type, *paths)


def test_export_that_ends_inside_properties_on_a_pipe_is_refused(shared_cluster, edge_type):
    text = "source,target,time,properties\n3,4,1705314600000,aGlo"
    assert "truncated" in run_refused_import(shared_cluster, edge_type, "-", input=text)


def test_split_file_with_reversed_header_is_refused(shared_cluster, edge_type, tmp_path):
    paths = write_files(tmp_path, {"xaa": "dst,src\n2,1\n", "xab": "4,3\n"})
    assert "has no header" in run_refused_import(shared_cluster, edge_type, *paths)


def test_files_with_different_labels_are_refused(shared_cluster, edge_type, tmp_path):
    contents = {label: f"src,dst,label\n1,2,{label}\n" for label in ("knows", "mutes")}
    assert "mixes" in run_refused_import(
        shared_cluster, edge_type, *write_files(tmp_path, contents)
    )


def test_matrix_dimensions_without_banner_are_skipped(shared_cluster, edge_type, tmp_path):
    paths = write_files(tmp_path, {"a.mtx": "9 9 1\n1 2 0.5\n", "b.mtx": "3 4 0.5\n5 6 0.5\n"})
    shared_cluster.run("import", *paths, "--type", edge_type)
    assert set(export_edges(shared_cluster, edge_type)) == {(1, 2), (3, 4), (5, 6)}


def test_future_time_requires_option(shared_cluster, edge_type):
    edges = {(1, 2): (int(time.time() * 1000) + 30 * 86_400_000, b"a")}
    text, option = format_edges(edges), "--allow-future-times"
    assert option in run_refused_import(shared_cluster, edge_type, "-", input=text)
    shared_cluster.run("import", "-", "--type", edge_type, option, input=text)
    assert export_edges(shared_cluster, edge_type) == edges


def test_spark_directory_is_imported(shared_cluster, edge_type, tmp_path):
    parts = {"part-0": "idol,fan\n2,1\n", "part-1": "", "part-2": "idol,fan\n4,3\n"}
    write_files(tmp_path, parts | {"_SUCCESS": "{}", ".part-0.crc": "crc\0"})
    shared_cluster.run("import", tmp_path, "--type", edge_type, "--columns=source=fan,target=idol")
    assert set(export_edges(shared_cluster, edge_type)) == {(1, 2), (3, 4)}


def test_literal_quotes_require_quoting_option(shared_cluster, edge_type):
    text = '1|2|"Ace" b\n3|4|c\n5|6|d "Bee"\n'
    assert "--quoting none" in run_refused_import(shared_cluster, edge_type, "-", input=text)
    shared_cluster.run("import", "-", "--type", edge_type, "--quoting", "none", input=text)
    assert set(export_edges(shared_cluster, edge_type)) == {(1, 2), (3, 4), (5, 6)}


def test_pipe_with_unverifiable_type_column_is_refused(shared_cluster, edge_type):
    text = "src,dst,type\n" + "1,2,blocks\n" * 2000 + "3,4,follows\n"
    assert "a pipe" in run_refused_import(shared_cluster, edge_type, "-", input=text)


@pytest.mark.parametrize("damaged_offset", [0, 102], ids=["header", "content"])
def test_damaged_gzip_member_stores_nothing(shared_cluster, edge_type, tmp_path, damaged_offset):
    member = gzip.compress((b"1" * 18 + b",2,0." + b"5" * 61 + b"\n") * 30_000, compresslevel=0)
    damaged_member = bytearray(member)
    damaged_member[damaged_offset] ^= 2
    path = tmp_path / "edges.csv.gz"
    path.write_bytes(member + damaged_member)
    assert "truncated or damaged" in run_refused_import(shared_cluster, edge_type, path)
    path.write_bytes(member + member)
    summary = shared_cluster.run_json("import", path, "--type", edge_type, "--dry-run")
    assert summary["row_count"] == 60_000


@pytest.mark.parametrize("subcommand", ["import", "export"])
def test_unknown_type_is_refused_and_file_is_kept(shared_cluster, subcommand, tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("1,2\n")
    result = shared_cluster.run(subcommand, path, "--type", "folow", check=False)
    assert result.returncode == 1
    assert "got 'folow'" in result.stderr
    assert path.read_text() == "1,2\n"


def test_export_to_full_device_fails(shared_cluster, edge_type):
    result = shared_cluster.run("export", "/dev/full", "--type", edge_type, check=False)
    assert result.returncode == 1
    assert "No space left" in result.stderr


def test_second_run_completes_killed_import(shared_cluster, edge_type, tmp_path):
    edges = generate_edges(20_000)
    path = tmp_path / "edges.csv"
    path.write_text(format_edges(edges))
    with start_slow_import(shared_cluster, edge_type, path) as process:
        process.kill()
    assert len(export_edges(shared_cluster, edge_type)) < len(edges)
    shared_cluster.run("import", path, "--type", edge_type)
    assert export_edges(shared_cluster, edge_type) == edges


def test_import_continues_when_node_is_killed(cluster, tmp_path):
    edges = generate_edges(6000)
    path = tmp_path / "edges.csv"
    path.write_text(format_edges(edges))
    with start_slow_import(cluster, "follow", path) as process:
        cluster.nodes[0].kill()
        assert process.wait(timeout=120) == 0
    assert export_edges(cluster, "follow") == edges


def test_purge_removes_both_directions_of_every_type(cluster):
    edges = generate_edges(4000) | {(HUB_ID, HUB_ID): (1, b"")}
    remaining_edges = {edge: value for edge, value in edges.items() if HUB_ID not in edge}
    for edge_type in ("follow", "like"):
        import_edges(cluster, edge_type, edges)
    assert "VERTEX must be an integer" in cluster.run("purge", -1, check=False).stderr
    removed_count = cluster.run_json("purge", HUB_ID)["removed_count"]
    assert removed_count == 2 * (len(edges) - len(remaining_edges))
    assert cluster.run_json("purge", HUB_ID)["removed_count"] == 0
    for edge_type in ("follow", "like"):
        assert export_edges(cluster, edge_type) == remaining_edges


@pytest.mark.release_only
@pytest.mark.skipif(not PUBLIC_DATA_DIRECTORY.is_dir(), reason="the public data sets are absent")
@pytest.mark.parametrize(
    ("file_name", "row_count", "edge_count", "vertex_count", "top_vertex", "top_in_degree"),
    [
        ("wiki-Vote.txt", 103_689, 103_689, 7115, 4037, 457),
        ("email-Eu-core.txt", 25_571, 25_571, 1005, 160, 212),
        ("soc-sign-bitcoinotc.csv", 35_592, 35_592, 5881, 35, 535),
        ("out.munmun_digg_reply", 87_627, 86_404, 30_398, 72, 228),
        ("person_knows_person_0_0.csv", 825, 825, 184, 10995116277918, 33),
        ("Forum_hasMember_Person.csv", 1643, 1643, 391, 26388279066658, 144),
    ],
)
def test_public_data_set_imports_without_options(
    cluster, file_name, row_count, edge_count, vertex_count, top_vertex, top_in_degree
):
    summary = cluster.run_json("import", PUBLIC_DATA_DIRECTORY / file_name, "--type", "follow")
    edges = export_edges(cluster, "follow")
    assert summary["row_count"] == row_count
    assert len(edges) == edge_count
    assert len({vertex for edge in edges for vertex in edge}) == vertex_count
    assert get_in_degree(cluster, "follow", top_vertex) == top_in_degree
    assert cluster.run_json("verify")["reverse_link_count"] == edge_count
