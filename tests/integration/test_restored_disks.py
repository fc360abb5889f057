"""Data directories that were restored from copies, or that have a damaged small file."""

import filecmp
import os
import shutil
import time

import pytest
from harness import execute_pipeline, run_program, scan_list, wait_until

HUB = 7


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def restore_changed_files(source, target):
    """Leaves equal files untouched, as `rsync -a --delete` does."""
    for name in list_files(target):
        if not (source / name).exists() or not filecmp.cmp(source / name, target / name):
            (target / name).unlink()
    for name in list_files(source) - list_files(target):
        shutil.copy2(source / name, target / name)


def take_snapshot(node, directory):
    node.pause()
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WNOWAIT)
    shutil.copytree(node.data_directory, directory)
    node.resume()


def test_incremental_restore_is_detected_without_a_peer(start_cluster, tmp_path):
    cluster = start_cluster(1, replica_count=1)
    [node] = cluster.nodes
    take_snapshot(node, tmp_path / "snapshot")
    cluster.connect().execute_command("KV.PUT", "key", "value")
    node.kill()
    restore_changed_files(tmp_path / "snapshot", node.data_directory)
    node.start()
    cluster.wait_until_healthy()
    assert "the store is a copy" in node.read_log()


@pytest.mark.parametrize("file_name", ["identity", "progress"])
def test_single_replica_survives_a_damaged_small_file(start_cluster, file_name):
    cluster = start_cluster(1, replica_count=1)
    [node] = cluster.nodes
    cluster.connect().execute_command("KV.PUT", "key", "value")
    node.kill()
    (node.data_directory / "store" / file_name).write_text("damaged")
    node.start()
    assert not list(node.data_directory.glob("retired-*"))
    cluster.wait_until_healthy()
    assert cluster.connect().execute_command("KV.GET", "key") == b"value"


def test_cluster_resumes_at_new_addresses_from_snapshots_of_different_ages(start_cluster):
    original = start_cluster(3)
    restored = start_cluster(3, start=False)
    for index, node in enumerate(original.nodes):
        followers = range(100 * (index + 1), 100 * (index + 2))
        commands = [("EDGE.ADD", "follow", follower, HUB) for follower in followers]
        original.wait_until_healthy()
        execute_pipeline(original.connect(), commands)
        time.sleep(1.2)  # Nodes save the log positions of their peers once a second.
        take_snapshot(node, restored.nodes[index].data_directory)
    for node in original.nodes:
        node.kill()

    def are_all_nodes_live():
        nodes = restored.run_json("status", check=False)["nodes"]
        live_addresses = {node["address"] for node in nodes if node["live"]}
        return live_addresses == {node.address for node in restored.nodes}

    restored.start()
    wait_until(are_all_nodes_live, "every restored node is live")
    restored.recover_shards()
    restored.wait_until_healthy()
    restored.run("verify", "--repair")
    assert not any(list(node.data_directory.glob("retired-*")) for node in restored.nodes)
    assert sorted(map(int, scan_list(restored.connect(), "IN", HUB))) == list(range(100, 400))


def test_current_copy_that_is_restored_in_place_is_detected(start_cluster, tmp_path):
    cluster = start_cluster(1, replica_count=1)
    [node] = cluster.nodes
    node.kill()
    shutil.copytree(node.data_directory, tmp_path / "copy")
    run_program("cp", "-a", f"{tmp_path}/copy/.", node.data_directory)
    node.start()
    cluster.wait_until_healthy()
    assert "the store is a copy" in node.read_log()
