"""A load that a warm cache serves can exceed the capacity of a cold one."""

from collections.abc import Callable

import pytest
import redis
from harness import Cluster, execute_pipeline
from known_issues import detect_known_issue, expect_known_issue


@expect_known_issue("requests fail when their cache misses outlast the timeout", strict=False)
@pytest.mark.parametrize("is_killed", [False, True])
def test_cold_cache_fails_no_conditional_write(
    create_cluster: Callable[..., Cluster], is_killed: bool
) -> None:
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
    if is_killed:
        # The slow replay under the lower limit is a known issue of its own.
        with detect_known_issue(TimeoutError):
            cluster.nodes[0].restart()
    else:
        cluster.nodes[0].stop()
        cluster.start()
    cluster.wait_until_healthy()
    with detect_known_issue(redis.ResponseError):
        execute_pipeline(cluster.connect(), commands)
