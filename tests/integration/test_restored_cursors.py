"""Cursors of a cluster whose backup has been restored into another."""

from collections.abc import Callable
from pathlib import Path

from edge_files import import_edges
from harness import Cluster
from known_issues import detect_known_issue, expect_known_issue


def test_cursors_of_a_type_with_an_index_as_its_id_outlive_a_restore(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    original, restored = (start_cluster(1, replica_count=1) for _ in range(2))
    execute = original.connect().execute_command
    execute("EDGE.CREATETYPE", "block", "INDEX", 3)
    edges = {(source, target): (5, b"") for source in (1, 2) for target in range(10)}
    import_edges(original, "block", edges)
    original.run("backup", tmp_path / "backup")
    restored.run("restore", tmp_path / "backup")
    for query in [
        "EDGE.PAGE block OUT 1 LIMIT 3",
        "EDGE.MERGE block OUT 2 1 2 LIMIT 3",
        "EDGE.INTERSECT block OUT 1 block OUT 2 LIMIT 3",
    ]:
        cursor, _ = execute(*query.split())
        assert cursor != b"0"
        command = [*query.split(), "CURSOR", cursor]
        assert restored.connect().execute_command(*command)[1] == execute(*command)[1]


@expect_known_issue("a restore gives the hashed ID of a type to an older type with the same hash")
def test_cursor_of_a_type_with_a_colliding_hash_outlives_a_restore(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    original, restored = (start_cluster(1, replica_count=1) for _ in range(2))
    execute = original.connect().execute_command
    execute("EDGE.CREATETYPE", "type279", "INDEX", 3)
    execute("EDGE.CREATETYPE", "type245")
    import_edges(original, "type245", {(1, target): (5, b"") for target in range(10)})
    query = ("EDGE.PAGE", "type245", "OUT", 1)
    cursor, _ = execute(*query, "LIMIT", 3)
    original.run("backup", tmp_path / "backup")
    restored.run("restore", tmp_path / "backup")
    pipeline = restored.connect().pipeline(transaction=False)
    [reply] = pipeline.execute_command(*query, "CURSOR", cursor).execute(raise_on_error=False)
    with detect_known_issue():
        assert "belongs to another list" not in str(reply)
