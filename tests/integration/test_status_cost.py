"""The work of a status request in a cluster of many shards."""

import json
import time
from pathlib import Path

from harness import wait_until


def read_cpu_nanoseconds(node, thread_prefix):
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    return sum(
        int((thread / "schedstat").read_text().split()[0])
        for thread in threads
        if (thread / "comm").read_text().startswith(thread_prefix)
    )


def test_reactor_does_little_of_the_work_for_each_shard(start_cluster):
    cluster = start_cluster(thread_count=1, server_arguments=["--balancing=false"])
    client = cluster.connect()
    shards = json.loads(client.execute_command("ADMIN.SHARDS"))
    [shard_id] = [shard["id"] for shard in shards if shard["start"] == b"k".hex()]
    for byte in range(200, 0, -1):
        client.execute_command("ADMIN.SPLIT", shard_id, b"k" + bytes([byte]))
        time.sleep(0.01)  # A request during the election would be collected twice.
    node = cluster.add_node()  # It has no replicas.
    node.start()
    client = node.connect()
    wait_until(lambda: client.info()["serving"], "the node joins")

    reactor_ns, total_ns = -read_cpu_nanoseconds(node, "reactor"), -read_cpu_nanoseconds(node, "")
    for _ in range(100):
        assert len(json.loads(client.execute_command("ADMIN.SHARDS"))) > 200
    reactor_ns += read_cpu_nanoseconds(node, "reactor")
    total_ns += read_cpu_nanoseconds(node, "")
    assert reactor_ns < total_ns / 2
