"""The checks after which an operator stops the next node."""

import os
import signal
import time
from collections.abc import Callable

from harness import Cluster, wait_until
from http_client import fetch_path


def test_terminating_node_counts_toward_no_majority(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_arguments=["--shutdown-delay-ms=300000"])
    _, other, terminating = cluster.nodes
    cluster.wait_until_healthy()
    terminating.process.send_signal(signal.SIGTERM)
    wait_until(lambda: "shutting down in" in terminating.read_log(), "the delay has started")

    assert not cluster.run_json("node", "ok-to-stop", other.address, check=False)["ok_to_stop"]
    status = cluster.run("status").stdout
    assert "NOT healthy" in status
    assert f"Node {terminating.address} is stopping" in status
    wait_until(lambda: cluster.run_json("status")["unavailable_shard_count"] == 0, "shards serve")


def test_wiped_node_is_not_ready_while_it_lacks_a_replica(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(server_arguments=["--snapshot-mib-per-second=1"])
    observer, paused, wiped = cluster.nodes
    client = observer.connect()
    for index in range(192):  # A reactor needs 96 s to send these 48 MiB.
        client.execute_command("KV.PUT", index, os.urandom(256 * 1024))
    wiped.delete_data()
    wiped.start()
    wait_until(lambda: ": 1 lagging" in fetch_path(wiped, "/readyz")[1], "one replica is missing")

    for change_state in (paused.pause, paused.resume):
        change_state()
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            assert fetch_path(wiped, "/readyz")[0] == 503
            time.sleep(0.1)
