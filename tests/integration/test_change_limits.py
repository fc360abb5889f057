"""The known issues of the change stream."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from change_stream import open_consumer, read_stream_info
from harness import Cluster, wait_until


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
    with pytest.raises(redis.ResponseError, match=r"^INDETERMINATE "):
        client.execute_command("CHANGES.RETAIN", 0)
    write_values()
    lost_node.start()
    cluster.wait_until_healthy()
    assert read_stream_info(client)["retention_seconds"] == 0
    client.execute_command("CHANGES.RETAIN", 3600)
    consumer = open_consumer(client, "FROM", "OLDEST", "ALL")
    client.execute_command("KV.PUT", "key", "value")
    assert [change.properties for change in consumer.read_until_now(client)] == [b"value"]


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
    assert oldest.read_page(client)


def test_shutdown_answers_a_blocked_read(cluster: Cluster) -> None:
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    consumer = open_consumer(client)
    observer = cluster.connect()
    with ThreadPoolExecutor() as executor:
        page = executor.submit(consumer.read_page, client, "BLOCK", 60_000)
        wait_until(
            lambda: any(entry["cmd"].upper() == "CHANGES.READ" for entry in observer.client_list()),
            "the read is blocked",
        )
        assert cluster.nodes[0].stop() == 0
        assert page.result() == []
