"""The manual's procedure for lost nodes that return after `shard recover`."""

import shutil
from collections.abc import Callable
from contextlib import suppress

import pytest
import redis
from harness import Cluster, Node, wait_until


def is_listed_as_live(cluster: Cluster, node: Node) -> bool:
    records = cluster.run_json("status", check=False)["nodes"]
    return any(record["address"] == node.address and record["live"] for record in records)


def serves_new_value(node: Node) -> bool:
    with suppress(redis.ResponseError, redis.ConnectionError):
        assert node.connect().execute_command("KV.GET", "key") == b"new"
        return True
    return False


@pytest.mark.parametrize("is_survivor_restored", [False, True])
def test_lost_nodes_that_return_in_turn_serve_only_the_recovered_history(
    create_cluster: Callable[..., Cluster], is_survivor_restored: bool
) -> None:
    cluster = create_cluster(3)
    cluster.start()
    cluster.initialize()
    survivor, *lost_nodes = cluster.nodes
    survivor.connect().execute_command("KV.PUT", "key", "old")
    for node in lost_nodes:
        node.kill()
    if is_survivor_restored:
        survivor.kill()
        original = survivor.data_directory.rename(survivor.data_directory.with_suffix(".original"))
        shutil.copytree(original, survivor.data_directory)
        survivor.start()
    cluster.recover_shards()
    survivor.connect().execute_command("KV.PUT", "key", "new")
    survivor.stop()
    survivor.start()
    wait_until(lambda: serves_new_value(survivor), "the survivor serves")

    for node in lost_nodes:
        node.start()
        wait_until(lambda node=node: is_listed_as_live(cluster, node), "status lists the node")
    # Neither an exchange in progress nor the survivor may be needed from here on.
    for node in cluster.nodes:
        node.kill()
    for node in lost_nodes:
        node.start()
    with suppress(TimeoutError):
        wait_until(lambda: all(map(serves_new_value, lost_nodes)), "the lost nodes serve", 10)

    survivor.start()
    cluster.wait_until_healthy()
    for node in cluster.nodes:
        wait_until(lambda node=node: serves_new_value(node), "the node serves")
