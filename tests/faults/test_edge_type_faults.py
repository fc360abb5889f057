"""Edge types beside an unavailable shard, and their cursors after a restore."""

from collections.abc import Callable
from pathlib import Path

import pytest
import redis
from edge_files import import_edges
from harness import Cluster


def test_type_creation_is_refused_while_a_graph_shard_is_unavailable(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(2, server_arguments=["--balancing=false"])
    cluster.start()
    cluster.initialize(replica_count=1)
    cluster.wait_until_healthy()
    shards = cluster.run_json("shard", "list")
    [metadata_address] = [shard["leader"] for shard in shards if shard["start"] == b"m".hex()]
    metadata_node, graph_node = sorted(
        cluster.nodes, key=lambda node: node.address != metadata_address
    )
    execute = metadata_node.connect().execute_command
    names = execute("EDGE.TYPES")
    graph_node.stop()

    with pytest.raises(redis.ResponseError, match=r"^UNAVAILABLE"):
        execute("EDGE.CREATETYPE", "type245")
    assert execute("EDGE.TYPES") == names
    with pytest.raises(redis.ResponseError, match="type245"):
        execute("EDGE.ADD", "type245", 1, 2)
    execute("EDGE.CREATETYPE", "follow")  # An existing type needs no graph shard.

    graph_node.start()
    cluster.wait_until_healthy()
    assert graph_node.connect().execute_command("EDGE.TYPES") == names
    # These names have the same hash, so the first takes the ID that the refused command tried.
    for name in ("type279", "type245"):
        execute("EDGE.CREATETYPE", name)
        assert execute("EDGE.ADD", name, 1, 2) == 1
    assert execute("EDGE.TYPES") == [*names, b"type279", b"type245"]
    cluster.run("verify")


@pytest.mark.parametrize(
    ("index", "query"),
    [(3, "EDGE.INTERSECT block OUT 1 subscribe OUT 1"), (9, "EDGE.PAGE block OUT 1")],
    ids=["index_and_hash", "other_index"],
)
def test_cursor_outlives_a_restore(
    create_cluster: Callable[..., Cluster], tmp_path: Path, index: int, query: str
) -> None:
    cluster = create_cluster(1)
    cluster.start()
    cluster.initialize(replica_count=1)
    execute = cluster.connect().execute_command
    execute("EDGE.CREATETYPE", "block", "INDEX", index)
    execute("EDGE.CREATETYPE", "subscribe")
    for name in ("block", "subscribe"):
        import_edges(cluster, name, {(1, target): (5, b"") for target in range(10)})
    cursor, _ = execute(*query.split(), "LIMIT", 3)
    assert cursor != b"0"
    command = [*query.split(), "CURSOR", cursor]
    _, expected_page = execute(*command)
    cluster.run("backup", tmp_path / "backup")

    cluster.nodes[0].delete_data()
    cluster.start()
    cluster.initialize(replica_count=1)
    cluster.run("restore", tmp_path / "backup")
    [reply] = (
        cluster.connect()
        .pipeline(transaction=False)
        .execute_command(*command)
        .execute(raise_on_error=False)
    )
    assert "belongs to another list" not in str(reply)
    assert reply[1] == expected_page
