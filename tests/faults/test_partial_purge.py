"""`purge` while a shard that holds none of its edges is unavailable."""

from collections.abc import Callable

from harness import Cluster, execute_pipeline


def test_purge_removes_edges_beside_an_unavailable_shard(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(2, server_arguments=["--balancing=false"])
    cluster.start()
    cluster.initialize(replica_count=1)
    execute_pipeline(cluster.connect(), [("EDGE.ADD", "follow", n, n) for n in range(40)])
    [metadata] = [
        shard for shard in cluster.run_json("shard", "list") if shard["start"] == b"m".hex()
    ]
    next(node for node in cluster.nodes if node.address not in metadata["replicas"]).stop()
    client = cluster.connect()
    pipeline = client.pipeline(transaction=False)
    for vertex in range(40):
        pipeline.execute_command("EDGE.DEGREE", "follow", "OUT", vertex)
    vertex = pipeline.execute(raise_on_error=False).index(1)

    result = cluster.run("purge", vertex, check=False)
    assert client.execute_command("EDGE.DEGREE", "follow", "OUT", vertex) == 0
    assert result.returncode == 1
    assert "purge again once every shard is available" in result.stderr
