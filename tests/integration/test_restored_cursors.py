"""Cursors of a cluster whose backup has been restored into another."""

from collections.abc import Callable
from pathlib import Path

from edge_files import import_edges
from harness import Cluster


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
