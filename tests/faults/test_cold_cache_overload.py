"""A load that a warm cache serves can exceed the capacity of a cold one."""

from collections.abc import Callable

import pytest
from harness import Cluster, execute_pipeline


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
        cluster.nodes[0].restart()
    else:
        cluster.nodes[0].stop()
        cluster.start()
    cluster.wait_until_healthy()
    assert not any(execute_pipeline(cluster.connect(), commands))
