"""`shard recover` beside a lost list or a wiped node."""

from test_partial_recovery import ClusterFactory, recover_shards, start_cluster


def test_recovery_skips_a_wiped_first_address(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 3)
    cluster.connect().execute_command("KV.PUT", "key", "value")
    for node in cluster.nodes:
        node.kill()
        (node.data_directory / "store/invalid").write_text("damaged")
    cluster.nodes[0].delete_data()
    cluster.start()
    assert recover_shards(cluster) == 0
    assert cluster.nodes[1].connect().execute_command("KV.GET", "key") == b"value"
