"""Damage to change files and replica records that their second copies should cover."""

import time

import pytest
from file_faults import FileFaults
from harness import Cluster
from test_partial_recovery import (
    ClusterFactory,
    add_edges_and_kill,
    check_edges,
    list_tables,
    recover_shards,
    start_cluster,
)


def damage_newest_table(cluster: Cluster, key_prefix: bytes) -> None:
    path = max(path for path in list_tables(cluster) if key_prefix in path.read_bytes()[:16])
    with path.open("r+b") as file:
        file.write(b"?" * 16)


def test_node_starts_from_the_copy_of_an_unreadable_change_file(
    create_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    properties_by_source = add_edges_and_kill(cluster)
    [node] = cluster.nodes
    faults = FileFaults(node)
    faults.set_rule("read", "fail", "/changes/0$")
    try:
        node.start()
        cluster.run("status", "--wait-replicated", "--timeout=20")
    finally:
        assert node.is_running() or "changes/0': Input/output error" not in node.read_log()
    assert faults.count_faults() > 0
    check_edges(cluster, properties_by_source)


@pytest.mark.parametrize("is_restarted", [True, False])
def test_damaged_record_copies_are_rewritten(
    create_cluster: ClusterFactory, is_restarted: bool
) -> None:
    cluster = start_cluster(
        create_cluster, 1, "--checkpoint-interval-ms=300", "--scrub-interval-ms=1000"
    )
    [node] = cluster.nodes
    node.connect().execute_command("KV.PUT", "key", "value")
    time.sleep(3)
    node.pause()
    node.wait_until_paused()
    damage_newest_table(cluster, b"yr")
    node.resume()
    if is_restarted:
        node.restart()
    for index in range(20):
        node.connect().execute_command("KV.PUT", index, "value")
        time.sleep(0.5)
    node.kill()
    damage_newest_table(cluster, b"xr")
    (node.data_directory / "store/invalid").write_text("damaged")
    node.start()
    assert recover_shards(cluster) == 0
    assert node.connect().execute_command("KV.GET", "key") == b"value"


def test_change_file_with_bad_sector_is_not_reused(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    properties_by_source = add_edges_and_kill(cluster)
    [node] = cluster.nodes
    faults = FileFaults(node)
    faults.fail_sector(node.data_directory / "store/changes/0", offset=-1)
    node.start()
    node.restart()
    assert faults.count_faults() > 0
    assert "are unreadable" not in node.read_log()
    check_edges(cluster, properties_by_source)


def test_transient_read_error_in_both_change_files_keeps_store(
    create_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    properties_by_source = add_edges_and_kill(cluster)
    [node] = cluster.nodes
    faults = FileFaults(node)
    faults.set_rule("read", "fail", "/changes/0")
    faults.launch_node()
    assert node.process.wait(timeout=60) == 1
    faults.clear_rule()
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(cluster, properties_by_source)


def test_page_engine_stores_record_copies_in_separate_pages(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 1, "--engine=pages", "--checkpoint-interval-ms=200")
    [node] = cluster.nodes
    node.connect().execute_command("KV.PUT", "key", "value")
    time.sleep(3)
    node.kill()
    path = node.data_directory / "store/engine/pages"
    # Matches the first row of each page that starts with a replica's record, and no run index.
    content = bytearray(path.read_bytes())
    offsets = [
        offset for offset in range(0, len(content), 4096) if b"xr" in content[offset : offset + 8]
    ]
    for offset in offsets:
        content[offset + 16] ^= 0xFF
    path.write_bytes(content)
    node.start()
    assert "store is unusable" in node.read_log()
    assert recover_shards(cluster) == 0
    assert node.connect().execute_command("KV.GET", "key") == b"value"
