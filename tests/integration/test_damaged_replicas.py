"""Damaged table blocks on real processes."""

import secrets

import pytest
from harness import execute_pipeline, wait_until


def flip_bit_in_tables(node, marker: str):
    flipped_count = 0
    for path in (node.data_directory / "store/engine").glob("*.sst"):
        offset = path.read_bytes().find(marker.encode())
        if offset < 0:
            continue
        with path.open("r+b") as table:
            table.seek(offset)
            table.write(bytes([ord(marker[0]) ^ 1]))
        flipped_count += 1
    assert flipped_count > 0


def wait_for_checkpoints(cluster):
    def has_saved_values(node):
        metrics = node.connect().info()
        return metrics["cache_dirty_bytes"] < 100_000 and metrics["engine_disk_bytes"] > 1_500_000

    wait_until(lambda: all(map(has_saved_values, cluster.nodes)), "the tables hold the values")


def get_node_ids(cluster):
    return [node["id"] for node in cluster.run_json("status")["nodes"]]


@pytest.mark.parametrize("reader", ["verify", "scrubber"])
def test_damaged_blocks_on_two_nodes_cost_only_their_replicas(start_cluster, reader):
    scrub_arguments = ["--scrub-interval-ms=1000"] if reader == "scrubber" else []
    cluster = start_cluster(server_arguments=["--checkpoint-interval-ms=500", *scrub_arguments])
    values = [secrets.token_urlsafe(600) for _ in range(1000)]
    keys = [f"key{index:04}" for index in range(len(values))]
    commands = [("KV.PUT", *row) for row in zip(keys, values, strict=True)]
    commands += [
        ("EDGE.ADD", "follow", 1, target, "PROPS", value[::-1])
        for target, value in enumerate(values)
    ]
    execute_pipeline(cluster.connect(), commands)
    wait_for_checkpoints(cluster)
    node_ids = get_node_ids(cluster)

    flip_bit_in_tables(cluster.nodes[0], values[500][:16])
    flip_bit_in_tables(cluster.nodes[1], values[500][::-1][:16])
    if reader == "verify":
        cluster.run("verify", check=False)  # It reads every block of every replica.

    def is_repaired(node):
        metrics = node.connect().info()
        return metrics["damage_detections_total"] == 1 and metrics["damaged_replicas"] == 0

    wait_until(lambda: all(map(is_repaired, cluster.nodes[:2])), "both replicas are replaced", 30)
    cluster.wait_until_healthy()
    assert (cluster.nodes[2].connect().info()["scrubbed_bytes_total"] > 0) == (reader == "scrubber")
    assert get_node_ids(cluster) == node_ids
    cluster.run("verify")
    cluster.nodes[2].kill()
    client = cluster.nodes[0].connect(decode_responses=True)
    assert execute_pipeline(client, [("KV.GET", key) for key in keys]) == values
