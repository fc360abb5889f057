"""A load that a warm cache serves can exceed the capacity of a cold one."""

from collections.abc import Callable

import redis
from harness import Cluster, execute_pipeline
from known_issues import detect_known_issue, expect_known_issue


@expect_known_issue("requests fail when their cache misses outlast the timeout", strict=False)
def test_cold_cache_fails_no_conditional_write(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(1, thread_count=1, memory_mib=2048)
    cluster.start()
    cluster.initialize(replica_count=1)
    keys = range(400)
    client = cluster.connect()
    for key in keys:
        client.execute_command("KV.PUT", key, bytes(2**20))
    commands = [("KV.PUT", key, "value", "NX") for key in keys] * 25
    assert not any(execute_pipeline(client, commands))
    cluster.memory_mib = 128  # Keeps the cache cold.
    # After a kill, the replay under the lower limit is a known issue of its own.
    cluster.nodes[0].stop()
    cluster.start()
    cluster.wait_until_healthy()
    with detect_known_issue(redis.ResponseError):
        execute_pipeline(cluster.connect(), commands)
