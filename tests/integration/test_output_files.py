"""The permissions, durability and completeness of what backup and export write."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from client_proxy import hide_nodes, start_proxy
from edge_files import import_edges
from harness import BINARY_PATH, HOST, run_hivegraph, start_program, wait_until


def list_synced_paths(command, trace_path, **options):
    trace_command = ["strace", "--follow-forks", "--decode-fds=path", "--trace=fsync"]
    subprocess.run([*trace_command, f"--output={trace_path}", *command], check=True, **options)
    return {Path(path) for path in re.findall(r"fsync\(\d+<(.*?)>", trace_path.read_text())}


def test_only_the_owner_can_read_backups_and_exports(shared_cluster, edge_type, tmp_path):
    shared_cluster.connect().execute_command("EDGE.ADD", edge_type, 1, 2)
    for directory in (tmp_path, tmp_path / "new"):
        shared_cluster.run("backup", directory, umask=0)
    (tmp_path / "replaced.csv").touch()
    (tmp_path / "replaced.csv").chmod(0o644)
    for name in ("new.csv", "replaced.csv"):
        shared_cluster.run("export", tmp_path / name, "--type", edge_type, umask=0)
    assert {path.stat().st_mode & 0o777 for path in tmp_path.rglob("*")} == {0o600, 0o700}


@pytest.mark.release_only  # LeakSanitizer does not run under ptrace.
def test_backup_syncs_the_path_of_its_directory(shared_cluster, tmp_path):
    directory = tmp_path / "year/month"
    command = shared_cluster.build_command("backup", f"{directory}/")
    assert list_synced_paths(command, tmp_path / "trace") >= {directory, directory.parent, tmp_path}


@pytest.mark.release_only
def test_export_syncs_redirected_output(shared_cluster, edge_type, tmp_path):
    command = shared_cluster.build_command("export", "-", "--type", edge_type)
    path = tmp_path / "edges.csv"
    with path.open("w") as output_file:
        assert path in list_synced_paths(command, tmp_path / "trace", stdout=output_file)


def test_killed_export_leaves_nothing_that_is_imported_or_kept(shared_cluster, edge_type, tmp_path):
    import_edges(shared_cluster, edge_type, {(1, 2): (5, b"")})
    path = tmp_path / "edges.csv"
    arguments = ("export", path, "--type", edge_type)
    with (
        start_proxy(
            shared_cluster.nodes[0].port,
            lambda data: b"EDGE.VERTICES" not in data,
            hide_nodes,
        ) as port,
        # Without the list of nodes, this export uses only the proxy, where its scans keep failing.
        start_program(BINARY_PATH, *arguments, "--address", f"{HOST}:{port}"),
    ):
        [temporary_path] = wait_until(lambda: list(tmp_path.iterdir()), "the export has a file")
        shared_cluster.run(*arguments)
        assert temporary_path.exists(), "the file of a running export was deleted"
    temporary_path.write_text("source,target,time,properties\n3,4,5,\n")
    result = run_hivegraph("import", tmp_path, "--type", edge_type, "--dry-run", "--json")
    assert json.loads(result.stdout)["row_count"] == 1
    shared_cluster.run(*arguments)
    assert list(tmp_path.iterdir()) == [path]


def test_export_holds_one_version_of_replaced_edge(shared_cluster, edge_type):
    edges = {(1, target): (1000 + target, bytes(200)) for target in range(12_000)}
    import_edges(shared_cluster, edge_type, edges)
    client = shared_cluster.connect()
    with start_program(*shared_cluster.build_command("export", "-", "--type", edge_type)) as export:
        export.stdout.readline()
        # The full pipe blocks the export before it reads the end of the list.
        rows = [export.stdout.readline()]
        edge = rows[0].split(",")[:2]
        assert client.execute_command("EDGE.REMOVE", edge_type, *edge) == 1
        client.execute_command("EDGE.ADD", edge_type, *edge, "TIME", 1, "PROPS", "second")
        rows += export.stdout.readlines()
        assert export.wait() == 0
    assert sorted(tuple(map(int, row.split(",")[:2])) for row in rows) == list(edges)
