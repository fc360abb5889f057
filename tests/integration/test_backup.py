"""The backup and restore subcommands."""

import json
import shutil

import pytest
from churn import run_churn
from edge_files import HUB_ID, export_edges, generate_edges, import_edges
from harness import execute_pipeline

EDGES_BY_TYPE = {"follow": generate_edges(10_000), "block": generate_edges(300, seed=2)}
CHURNED_EDGES = [(source, HUB_ID) for source in range(1, 100)]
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
def test_restore_into_used_cluster_requires_resume(backup_directory, start_cluster, write):
    cluster = start_cluster(1, replica_count=1)
    cluster.connect().execute_command(*write)
    assert "not empty" in cluster.run("restore", backup_directory, check=False).stderr
    assert b"block" not in cluster.connect().execute_command("EDGE.TYPES")
    cluster.run("restore", backup_directory, "--resume")
    assert_holds_backup(cluster)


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
        ("manifest.json", replace_fields(format_version=2), "format_version must be 1, got 2"),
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
