"""Membership changes and lost disks on real processes, under writes that must not fail."""

import os
import shutil
from collections import Counter

from churn import run_churn
from harness import execute_pipeline, run_program, scan_list, wait_until

HUB = 7
CHURN_EDGES = [(source, source + 1) for source in range(10**6, 10**6 + 500)]
METADATA_KEY_HEX = b"m".hex()


def add_followers(cluster, followers):
    commands = [("EDGE.ADD", "follow", follower, HUB, "TIME", follower) for follower in followers]
    execute_pipeline(cluster.connect(), commands)


def assert_followers(node, expected_followers):
    followers = scan_list(node.connect(), "IN", HUB, "LIMIT", 1000)
    assert sorted(map(int, followers)) == list(expected_followers)


def get_node_statuses(cluster):
    return {node["address"]: node for node in cluster.run_json("status", check=False)["nodes"]}


def wait_until_replaced(cluster, node, previous_id):
    wait_until(
        lambda: get_node_statuses(cluster)[node.address]["id"] != previous_id,
        "the node has a new identity",
    )
    cluster.wait_until_healthy()


def test_hub_spreads_as_the_cluster_grows_to_nine_nodes_and_survives_shrinking(start_cluster):
    arguments = ["--split-link-count", 1000, "--merge-link-count", 200]
    cluster = start_cluster(thread_count=1, memory_mib=256, server_arguments=arguments)
    followers = range(100, 30_000)

    def is_spread():
        parts = cluster.connect().execute_command("EDGE.LOCATE", "follow", "IN", HUB)
        part_counts = Counter(address for part in parts for address in part[3])
        leader_counts = [node["leader_count"] for node in get_node_statuses(cluster).values()]
        return (
            len(part_counts) == 9
            and max(part_counts.values()) <= 2 * part_counts.total() / 9
            and min(leader_counts) > 0
        )

    with run_churn(cluster, "like", CHURN_EDGES):
        add_followers(cluster, followers)
        new_nodes = [cluster.add_node() for _ in range(6)]
        cluster.start()
        wait_until(is_spread, "every node has its share")
        assert_followers(new_nodes[-1], followers)
        for node in new_nodes:
            cluster.run("node", "decommission", node.address)
            node.kill()

    cluster.wait_until_healthy()
    assert len(get_node_statuses(cluster)) == 3
    assert_followers(cluster.nodes[0], followers)
    cluster.run("verify")


def test_wiped_node_and_old_copy_rejoin_with_the_same_command_line(cluster, tmp_path):
    first_node, wiped_node, restored_node = cluster.nodes
    statuses = get_node_statuses(cluster)
    followers = range(100, 2000)

    with run_churn(cluster, "like", CHURN_EDGES):
        assert restored_node.stop() == 0
        shutil.copytree(restored_node.data_directory, tmp_path / "copy")
        restored_node.start()
        add_followers(cluster, followers)
        cluster.wait_until_healthy()

        wiped_node.delete_data()
        wiped_node.start()
        wait_until_replaced(cluster, wiped_node, statuses[wiped_node.address]["id"])

        restored_node.delete_data()
        shutil.copytree(tmp_path / "copy", restored_node.data_directory)
        restored_node.start()
        cluster.wait_until_healthy()

    restored_status = get_node_statuses(cluster)[restored_node.address]
    assert restored_status["id"] == statuses[restored_node.address]["id"]
    assert not list(restored_node.data_directory.glob("retired-*"))
    cluster.run("verify")
    first_node.kill()
    assert_followers(restored_node, followers)


def test_shards_fail_over_while_the_metadata_shard_has_no_majority(start_cluster):
    cluster = start_cluster(6, thread_count=1, memory_mib=256)
    nodes = {node.address: node for node in cluster.nodes}
    metadata_shard = next(
        shard for shard in cluster.run_json("shard", "list") if shard["start"] == METADATA_KEY_HEX
    )
    failed_addresses = set(metadata_shard["replicas"][:2])
    client = cluster.connect(decode_responses=True)

    def loses_only_its_leader(vertex):
        [(_, _, leader, replicas)] = client.execute_command("EDGE.LOCATE", "follow", "IN", vertex)
        return failed_addresses & set(replicas) == {leader}

    vertex = next(filter(loses_only_its_leader, range(1000)))
    for address in failed_addresses:
        nodes[address].kill()

    assert cluster.connect().execute_command("EDGE.ADD", "follow", vertex, vertex) == 1
    assert cluster.connect().execute_command("EDGE.DEGREE", "follow", "IN", vertex) == 1
    assert cluster.run_json("status", check=False)["unavailable_shard_count"] > 0


def test_copy_of_a_running_node_exits_and_leaves_the_original(cluster):
    followers = range(100, 200)
    add_followers(cluster, followers)
    original = cluster.nodes[0]
    node_ids = {status["id"] for status in get_node_statuses(cluster).values()}
    assert original.stop() == 0
    copy = cluster.add_node()
    shutil.copytree(original.data_directory, copy.data_directory)
    original.start()
    cluster.wait_until_healthy()

    result = run_program(*copy.build_command(), check=False)
    assert result.returncode == 1
    assert "is a copy of a running node" in result.stderr
    assert "seen writes" not in original.read_log()
    assert {status["id"] for status in get_node_statuses(cluster).values()} == node_ids
    assert_followers(original, followers)


def test_two_of_three_nodes_serve_after_a_change_of_group(cluster):
    followers = range(100, 200)
    add_followers(cluster, followers)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes[:2]:
        for path in node.data_directory.rglob("*"):
            os.chown(path, -1, os.getgid())
        node.start()
    wait_until(
        lambda: cluster.run_json("status", check=False)["unavailable_shard_count"] == 0,
        "every shard has a leader",
    )
    assert_followers(cluster.nodes[0], followers)


def test_recovery_reads_the_retired_stores_of_all_nodes_and_keeps_them(cluster):
    followers = range(100, 200)
    add_followers(cluster, followers)
    for node in cluster.nodes:
        node.kill()
        (node.data_directory / "store/invalid").write_text("damaged")
    for node in cluster.nodes:
        node.start()
    assert cluster.run_json("shard", "recover", "--accept-data-loss")
    cluster.wait_until_healthy()
    assert_followers(cluster.nodes[0], followers)
    assert all((node.data_directory / "retired-1/keep").exists() for node in cluster.nodes)
