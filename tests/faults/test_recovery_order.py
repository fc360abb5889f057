"""Of two recoveries that have no record of each other, the later must prevail."""

import time

from test_partial_recovery import ClusterFactory, recover_shards, start_cluster


def test_returning_node_does_not_supersede_a_later_recovery(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 3)
    first_survivor, second_survivor, _ = cluster.nodes
    cluster.connect().execute_command("KV.PUT", "key", "old")
    time.sleep(20)  # Makes the cluster older than the second survivor's uptime will be.
    for node in cluster.nodes[1:]:
        node.kill()
    assert recover_shards(cluster) == 0
    first_survivor.kill()

    (second_survivor.data_directory / "store/invalid").write_text("damaged")
    second_survivor.start()
    assert recover_shards(cluster) == 0
    second_survivor.connect().execute_command("KV.PUT", "key", "new")
    first_survivor.start()
    time.sleep(5)
    value = second_survivor.connect().execute_command("KV.GET", "key")
    assert value == b"new"
    assert first_survivor.connect().execute_command("KV.GET", "key") == b"new"
