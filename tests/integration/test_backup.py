"""The backup and restore subcommands."""

import json
import shutil
import struct

import pytest
import redis
from backup_files import write_backup
from churn import run_churn
from edge_files import HUB_ID, export_edges, generate_edges, import_edges
from harness import execute_pipeline

EDGES_BY_TYPE = {"follow": generate_edges(10_000), "block": generate_edges(300, seed=2)}
CHURNED_EDGES = [(source, HUB_ID) for source in range(1, 100)]
UNFINISHED_RESTORE_KEY = "__hivegraph__:unfinished-restore"
KEY_VALUES = {b"a": b"", b"a\0": b"\r\n", b"\xff" * 4096: b"x" * 2**20} | {
    b"key%d" % index: b"value%d" % index for index in range(11_000)
}


@pytest.fixture(scope="module")
def backup_directory(shared_cluster, tmp_path_factory):
    """A backup that was taken under concurrent writes."""
    client = shared_cluster.connect()
    client.execute_command("EDGE.CREATETYPE", "block")
    client.execute_command("EDGE.CREATETYPE", "unused")
    for edge_type, edges in EDGES_BY_TYPE.items():
        import_edges(shared_cluster, edge_type, edges)
    execute_pipeline(client, [("KV.PUT", key, value) for key, value in KEY_VALUES.items()])
    directory = tmp_path_factory.mktemp("backup")
    with run_churn(shared_cluster, "follow", CHURNED_EDGES):
        assert shared_cluster.run_json("backup", directory)["key_count"] == len(KEY_VALUES)
    return directory


@pytest.fixture
def single_node_cluster(start_cluster):
    return start_cluster(1, replica_count=1)


def run_refused_restore(cluster, *arguments):
    result = cluster.run("restore", *arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def assert_holds_backup(cluster):
    for edge_type, expected_edges in EDGES_BY_TYPE.items():
        edges = export_edges(cluster, edge_type)
        for edge in CHURNED_EDGES:
            edges.pop(edge, None)
        assert edges == expected_edges
    client = cluster.connect()
    assert b"unused" in client.execute_command("EDGE.TYPES")
    values = execute_pipeline(client, [("KV.GET", key) for key in KEY_VALUES])
    assert values == list(KEY_VALUES.values())
    assert cluster.run_json("verify")["findings"] == []


def test_restores_into_cluster_of_another_size(backup_directory, start_cluster):
    cluster = start_cluster(4)
    cluster.run("restore", backup_directory)
    assert_holds_backup(cluster)


@pytest.mark.parametrize("write", [("KV.PUT", "a", ""), ("EDGE.ADD", "follow", *CHURNED_EDGES[0])])
def test_restore_refuses_used_cluster(backup_directory, single_node_cluster, write):
    cluster = single_node_cluster
    cluster.connect().execute_command(*write)
    assert "not empty" in run_refused_restore(cluster, backup_directory)
    assert "no unfinished restore" in run_refused_restore(cluster, backup_directory, "--resume")
    assert b"block" not in cluster.connect().execute_command("EDGE.TYPES")


def test_resume_does_not_repeat_finished_restore(single_node_cluster, tmp_path):
    cluster = single_node_cluster
    directory = write_backup(tmp_path / "backup", [(1, 2, 3, b"")])
    cluster.run("restore", directory)
    assert cluster.run_json("purge", 1)["removed_count"] == 1
    assert "no unfinished restore" in run_refused_restore(cluster, directory, "--resume")
    assert export_edges(cluster, "follow") == {}


def test_resume_completes_recorded_restore(backup_directory, single_node_cluster):
    cluster, client = single_node_cluster, single_node_cluster.connect()
    checksum = json.loads((backup_directory / "manifest.json").read_text())["checksum"]
    client.execute_command("KV.PUT", UNFINISHED_RESTORE_KEY, checksum)
    # A restore writes properties after their edges.
    edges = {edge: (time_ms, b"") for edge, (time_ms, _) in EDGES_BY_TYPE["follow"].items()}
    import_edges(cluster, "follow", edges)
    assert "--resume completes it" in run_refused_restore(cluster, backup_directory)
    cluster.run("restore", backup_directory, "--resume")
    assert_holds_backup(cluster)
    assert client.execute_command("KV.GET", UNFINISHED_RESTORE_KEY) is None


def test_failed_restore_excludes_other_backups(backup_directory, single_node_cluster, tmp_path):
    cluster = single_node_cluster
    directory = write_backup(tmp_path / "short", [(1, 2, 3, b"")], missing_record_count=1)
    assert "expected 2 records, got 1" in run_refused_restore(cluster, directory)
    assert "another backup" in run_refused_restore(cluster, backup_directory, "--resume")
    summary = cluster.run_json("backup", tmp_path / "copy")
    assert (summary["edge_count"], summary["key_count"]) == (1, 0)


@pytest.mark.parametrize("distance", [0, 10_000], ids=["same batch", "later batch"])
def test_restores_one_version_of_repeated_edge(single_node_cluster, tmp_path, distance):
    first_versions = [(1, 1, 20, b"first"), (1, 2, 20, b""), (1, 3, 20, b"first")]
    first_versions += [(1, 10 + index, 15, b"") for index in range(distance)]
    second_versions = [(1, 1, 10, b"second"), (1, 2, 10, b"second"), (1, 3, 10, b"")]
    directory = write_backup(tmp_path / "backup", first_versions + second_versions)
    single_node_cluster.run("restore", directory, "--connections=1")
    expected_edges = {record[:2]: record[2:] for record in first_versions}
    assert export_edges(single_node_cluster, "follow") == expected_edges


def test_restores_times_that_are_ahead_of_the_clock(single_node_cluster, tmp_path):
    records = [(1, 2, 2**42, b""), (1, 3, 2**42, b"value"), (HUB_ID, HUB_ID, 2**48 - 2, b"value")]
    single_node_cluster.run("restore", write_backup(tmp_path / "backup", records))
    expected_edges = {record[:2]: record[2:] for record in records}
    assert export_edges(single_node_cluster, "follow") == expected_edges
    execute = single_node_cluster.connect().execute_command
    with pytest.raises(redis.ResponseError, match=f"TIME must be at most {2**48 - 2}"):
        execute("EDGE.ADD", "follow", 1, 4, "TIME", 2**48 - 1, "ALLOWFUTURE")
    with pytest.raises(redis.ResponseError, match="time of edge 0 must be at most"):
        execute("EDGE.ADDMANY", "follow", struct.pack("<3Q", 1, 4, 2**48), "ALLOWFUTURE")


def test_backs_up_large_values_that_follow_small_ones(start_cluster, tmp_path):
    source, destination = (start_cluster(1, replica_count=1) for _ in range(2))
    key_values = {b"a%d" % index: b"" for index in range(2000)}
    execute_pipeline(source.connect(), [("KV.PUT", *item) for item in key_values.items()])
    for index in range(20):
        key = b"b%d" % index
        key_values[key] = bytes([index]) * 2**20
        source.connect().execute_command("KV.PUT", key, key_values[key])
    assert source.run_json("backup", tmp_path / "backup")["key_count"] == len(key_values)
    destination.run("restore", tmp_path / "backup")
    client = destination.connect()
    assert {key: client.execute_command("KV.GET", key) for key in key_values} == key_values


def test_backup_does_not_overwrite_a_backup(backup_directory, shared_cluster):
    assert "not empty" in shared_cluster.run("backup", backup_directory, check=False).stderr
    assert shared_cluster.run_json("restore", backup_directory, "--dry-run")["type_count"] == 5


def flip_middle_bit(content):
    index = len(content) // 2
    return content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]


def replace_fields(**fields):
    return lambda content: json.dumps(json.loads(content) | fields).encode()


def test_damaged_backup_is_refused_before_any_write(backup_directory, start_cluster, tmp_path):
    cluster = start_cluster(1, replica_count=1)
    edge_file_name = max(backup_directory.glob("edges-*")).name
    cases = [
        ("manifest.json", None, "incomplete"),
        ("manifest.json", lambda content: content[:-10], "damaged"),
        ("manifest.json", replace_fields(edge_types=[]), "checksum mismatch"),
        ("manifest.json", replace_fields(format_version=3), "must be in [1, 2], got 3"),
        (edge_file_name, None, "No such file"),
        (edge_file_name, flip_middle_bit, "damaged"),
        ("keys.gz", lambda content: content[:-1], "damaged"),
    ]
    for index, (file_name, transform, expected_message) in enumerate(cases):
        path = shutil.copytree(backup_directory, tmp_path / str(index)) / file_name
        if transform:
            path.write_bytes(transform(path.read_bytes()))
        else:
            path.unlink()
        result = cluster.run("restore", path.parent, check=False)
        assert result.returncode == 1
        assert str(path) in result.stderr
        assert expected_message in result.stderr.replace(str(path), "")
    assert export_edges(cluster, "follow") == {}
    assert b"block" not in cluster.connect().execute_command("EDGE.TYPES")
