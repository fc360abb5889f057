"""Backups during which a KV shard loses acknowledged writes."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from client_proxy import start_proxy
from harness import HOST, Cluster, Node, run_hivegraph, wait_until

KV_START = b"k".hex()


def move_kv_replica_to_new_node(cluster: Cluster, source: Node) -> Node:
    target = cluster.add_node()
    target.start()
    addresses = ("--from", source.address, "--to", target.address)

    def move_replica() -> bool:
        shard = find_kv_shard(cluster)
        cluster.run("shard", "move", shard["id"], *addresses, check=False)
        return source.address not in shard["replicas"] and not shard["changing"]

    wait_until(move_replica, "the KV replica has moved")
    return target


def find_kv_shard(cluster: Cluster) -> dict[str, Any]:
    return next(shard for shard in cluster.run_json("shard", "list") if shard["start"] == KV_START)


def back_up_with_fault(
    cluster: Cluster, directory: Path, inject_fault: Callable[[], None]
) -> subprocess.CompletedProcess[str]:
    pending_faults = [inject_fault]

    def inject_before_key_scan(data: bytes) -> bool:
        if b"KV.SCAN" in data and pending_faults:
            pending_faults.pop()()
        return True

    with start_proxy(cluster.nodes[0].port, inject_before_key_scan) as port:
        return run_hivegraph("backup", directory, "--address", f"{HOST}:{port}", check=False)


def expect_failed_backup(cluster: Cluster, directory: Path, lose_key: Callable[[], None]) -> None:
    cluster.nodes[0].connect().execute_command("KV.PUT", "key", "value")
    result = back_up_with_fault(cluster, directory, lose_key)
    assert cluster.nodes[0].connect().execute_command("KV.GET", "key") is None
    assert result.returncode == 1
    assert "a KV shard was recovered or restored" in result.stderr
    assert not (directory / "manifest.json").exists()


def test_backup_fails_if_a_kv_shard_is_restored_meanwhile(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(1, replica_count=1, server_arguments=["--balancing=false"])
    kv_node = move_kv_replica_to_new_node(cluster, cluster.nodes[0])
    kv_node.stop()
    shutil.copytree(kv_node.data_directory, tmp_path / "snapshot")
    kv_node.start()
    cluster.wait_until_healthy()

    def restore_snapshot() -> None:
        kv_node.delete_data()
        shutil.copytree(tmp_path / "snapshot", kv_node.data_directory)
        kv_node.start()
        cluster.wait_until_healthy()

    for name in ("first", "second"):
        expect_failed_backup(cluster, tmp_path / name, restore_snapshot)


def test_backup_fails_only_if_a_kv_shard_is_recovered_meanwhile(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3, server_arguments=["--balancing=false"])
    kv_nodes = [move_kv_replica_to_new_node(cluster, node) for node in cluster.nodes[:2]]
    stale_node = cluster.nodes[2]
    cluster.wait_until_healthy()
    stale_node.stop()

    def recover_shard() -> None:
        for node in kv_nodes:
            node.kill()
        stale_node.start()
        cluster.recover_shards()

    def split_and_restart() -> None:
        cluster.run("shard", "split", find_kv_shard(cluster)["id"], "--key", b"kc".hex())
        cluster.nodes[0].restart()

    expect_failed_backup(cluster, tmp_path / "first", recover_shard)
    assert back_up_with_fault(cluster, tmp_path / "second", split_and_restart).returncode == 0
