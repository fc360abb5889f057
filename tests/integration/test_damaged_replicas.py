"""Damaged pages and chunks on real processes."""

import secrets

import pytest
from harness import execute_pipeline, wait_until
from store_files import (
    DATA_SUFFIXES,
    find_data_files,
    overwrite_content,
    rewrite_properties,
    rewrite_values,
    wait_until_saved,
)


def get_node_ids(cluster):
    return [node["id"] for node in cluster.run_json("status")["nodes"]]


@pytest.mark.parametrize("reader", ["verify", "scrubber"])
@pytest.mark.parametrize("suffix", DATA_SUFFIXES)
def test_damaged_blocks_on_two_nodes_cost_only_their_replicas(start_cluster, reader, suffix):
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
    contents = [values[500].encode(), values[500][::-1].encode()]
    if suffix == ".base":
        rewrite_values(cluster.nodes[0])
        rewrite_properties(cluster.nodes[1], source=1)
    for node, content in zip(cluster.nodes, contents, strict=False):
        wait_until_saved(node, content, suffix)
    node_ids = get_node_ids(cluster)

    for node, content in zip(cluster.nodes, contents, strict=False):
        overwrite_content(find_data_files(node, content, [suffix]), content)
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
