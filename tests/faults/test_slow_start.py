"""Signals and health reports while a node's disk delays its start."""

from collections.abc import Callable

from file_faults import FileFaults
from harness import Cluster, execute_pipeline, scan_list, wait_until


def test_sigterm_ends_node_that_is_reading_its_log(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(1)
    cluster.start()
    cluster.initialize(replica_count=1)
    [node] = cluster.nodes
    node.connect().execute_command("KV.PUT", "key", "value")
    node.kill()
    faults = FileFaults(node)
    faults.set_rule("read", "block", ".segment$")
    faults.launch_node()
    wait_until(faults.count_faults, "the node reads its log")
    node.process.terminate()
    assert node.process.wait(timeout=15) == 0
    faults.clear_rule()
    node.start()
    cluster.wait_until_healthy()
    assert node.connect().execute_command("KV.GET", "key") == b"value"


def test_shard_is_unavailable_until_its_leader_has_replayed(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(1, thread_count=1)
    [node] = cluster.nodes
    node.extra_arguments = ["--checkpoint-interval-ms=100"]
    cluster.start()
    cluster.initialize(replica_count=1)
    # The replay of an edge write loads its list, unlike that of a key. The padding keeps the list's
    # block out of the table's end, which a start reads.
    first_target = 0x0123_4567_89AB_CDEF
    stored_target = first_target.to_bytes(8, "little")
    execute_pipeline(
        node.connect(),
        [("EDGE.ADD", "follow", 1, first_target), ("KV.PUT", "padding", bytes(200_000))],
    )
    engine = node.data_directory / "store/engine"
    wait_until(
        lambda: any(stored_target in table.read_bytes() for table in engine.glob("*.sst")),
        "a checkpoint has written the list",
    )
    node.extra_arguments = []
    node.stop()
    node.start()
    cluster.wait_until_healthy()
    wait_until(lambda: node.connect().info()["checkpoints_total"], "the replay has ended")
    node.connect().execute_command("EDGE.ADD", "follow", 1, 2)
    node.kill()
    [table] = [table for table in engine.glob("*.sst") if stored_target in table.read_bytes()]
    faults = FileFaults(node)
    faults.set_rule("read", "block", f"/{table.name}$", offset=0)
    node.start()
    assert cluster.run("status", "--wait-healthy", "--timeout=6", check=False).returncode == 1
    assert faults.count_faults() > 0
    faults.clear_rule()
    cluster.wait_until_healthy()
    assert set(map(int, scan_list(node.connect(), "OUT", 1))) == {first_target, 2}
