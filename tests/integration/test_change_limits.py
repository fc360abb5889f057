"""The known issues of the change stream."""

from contextlib import suppress

import pytest
import redis
from change_stream import open_consumer, read_stream_info
from harness import Cluster, wait_until
from known_issues import detect_known_issue, expect_known_issue


@expect_known_issue("CHANGES.RETAIN 0 needs every shard")
def test_stopping_the_stream_ends_the_refusals_of_a_full_outbox(start_cluster) -> None:
    cluster = start_cluster(replica_count=1, memory_mib=128)
    cluster.connect().execute_command("CHANGES.RETAIN", 3600)
    # The first shard stores the partition of the keys.
    partition_shard, *_, key_shard, _ = cluster.run_json("shard", "list")
    lost_node = next(node for node in cluster.nodes if node.address == partition_shard["leader"])
    node = next(node for node in cluster.nodes if node is not lost_node)
    if key_shard["leader"] == lost_node.address:
        move_options = ("--from", lost_node.address, "--to", node.address)
        cluster.run("shard", "move", key_shard["id"], *move_options)
    lost_node.kill()
    client = node.connect()

    def write_values() -> None:
        for _ in range(20):
            client.execute_command("KV.PUT", "key", bytes(2**20))

    with pytest.raises(redis.ResponseError, match=r"^OVERLOADED "):
        write_values()
    with suppress(redis.ResponseError):
        client.execute_command("CHANGES.RETAIN", 0)
    with detect_known_issue(redis.ResponseError):
        assert client.execute_command("KV.PUT", "key", "value") == b"OK"


@expect_known_issue("MAXBYTES drops the position of a cursor from the oldest record at once")
def test_oldest_cursor_outlasts_one_more_write_at_the_size_limit(cluster: Cluster) -> None:
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600, "MAXBYTES", 17 * 2**20)
    current = open_consumer(client, "ALL")

    def write_values(count: int) -> None:
        for _ in range(count):
            client.execute_command("KV.PUT", "key", bytes(2**16))
        current.read_until_now(client)

    for _ in range(2):
        write_values(10)
    wait_until(lambda: read_stream_info(client)["retained_bytes"] <= 2**20, "the limit holds")
    oldest = open_consumer(client, "FROM", "OLDEST", "ALL")
    write_values(1)
    wait_until(lambda: read_stream_info(client)["retained_bytes"] <= 2**20, "the limit holds")
    with detect_known_issue(redis.ResponseError):
        assert oldest.read_page(client)
