"""Requests between `shard recover` and `verify --repair`, for edges with only a reverse link."""

import pytest
import redis
from edge_files import export_edges, import_edges
from harness import Cluster, execute_pipeline, wait_until

EDGES = {(source, source + 1000): (5, b"") for source in range(1000)}


@pytest.fixture
def one_sided_edge(create_cluster) -> tuple[Cluster, tuple[int, int]]:
    """A recovered cluster, and an edge whose add only the shard of its source has lost."""
    cluster = create_cluster(5, thread_count=1)
    cluster.start()
    cluster.initialize()
    cluster.wait_until_healthy()
    replicas = cluster.run_json("shard", "list")[0]["replicas"]
    stale_node, *lost_nodes = (node for node in cluster.nodes if node.address in replicas)
    stale_node.stop()
    import_edges(cluster, "follow", EDGES)
    for node in lost_nodes:
        node.kill()
    stale_node.start()

    def recover_shards() -> bool:
        cluster.recover_shards(check=False)
        status = cluster.run_json("status", check=False)
        live_count = sum(node["live"] for node in status["nodes"])
        return live_count == 3 and status["unavailable_shard_count"] == 0

    wait_until(recover_shards, "every shard is recovered")
    client = cluster.connect()
    entries = execute_pipeline(client, [("EDGE.GET", "follow", *edge) for edge in EDGES])
    return cluster, next(
        (source, target)
        for (source, target), entry in zip(EDGES, entries, strict=True)
        if entry is None
        and client.execute_command("EDGE.HASLINK", "follow", "IN", target, source, 5)
    )


def test_removal_is_refused_until_the_repair_and_then_stays(one_sided_edge):
    cluster, (source, target) = one_sided_edge
    execute = cluster.connect().execute_command
    for command in ("EDGE.ADD", "EDGE.REMOVE"):
        with pytest.raises(redis.ResponseError, match="verify --repair"):
            execute(command, "follow", source, target)
    assert cluster.run_json("verify", "--repair", "--keep", check=False)["repaired_count"] > 0
    assert execute("EDGE.REMOVE", "follow", source, target) == 1
    assert cluster.run_json("verify", "--repair", "--keep", check=False)["findings"] == []
    assert execute("EDGE.GET", "follow", source, target) is None
    assert execute("EDGE.HASLINK", "follow", "IN", target, source, 5) == 0


def test_export_before_the_repair_fails_or_holds_every_edge(one_sided_edge):
    cluster, (source, target) = one_sided_edge
    result = cluster.run("export", "-", "--type=follow", check=False)
    cluster.run("verify", "--repair", "--keep", check=False)
    assert (source, target) in export_edges(cluster, "follow")
    assert result.returncode != 0 or f"\n{source},{target}," in result.stdout
