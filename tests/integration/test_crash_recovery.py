"""Restarts from bases, deltas and the log on a real file system."""

import random
from collections import Counter

import pytest
from edge_files import HUB_ID, export_edges, import_edges
from harness import execute_pipeline

VERTICES = range(1000, 6000)
STORAGE_COUNTERS = ("checkpoints_total", "rewrites_total")


def generate_new_edges(generator, existing_edges):
    """Their properties exceed the smallest cache, and the deltas that a slice may have."""
    edges = {}
    while len(edges) < 4000:
        source, target = generator.choices(VERTICES, k=2)
        edge = generator.choice([(source, HUB_ID), (HUB_ID, target), (source, target)])
        if edge not in existing_edges:
            edges[edge] = (generator.getrandbits(40), generator.randbytes(10_000))
    return edges


@pytest.mark.release_only
@pytest.mark.parametrize("memory_mib", [128, 1024])
def test_keeps_edges_when_all_nodes_are_killed(start_cluster, memory_mib):
    cluster = start_cluster(
        memory_mib=memory_mib,
        server_arguments=["--checkpoint-log-mib=2", "--split-link-count=2000"],
    )
    generator = random.Random(1)
    expected_edges = {}
    totals = Counter()
    for _ in range(4):
        new_edges = generate_new_edges(generator, expected_edges)
        import_edges(cluster, "follow", new_edges)
        expected_edges |= new_edges
        removed_edges = generator.sample(list(expected_edges), 1000)
        removals = [("EDGE.REMOVE", "follow", *edge) for edge in removed_edges]
        assert execute_pipeline(cluster.connect(), removals) == [1] * len(removals)
        for edge in removed_edges:
            del expected_edges[edge]

        for node in cluster.nodes:
            metrics = node.connect().info()
            totals.update({name: metrics[name] for name in STORAGE_COUNTERS})
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        cluster.wait_until_healthy()

    assert all(totals[name] > 0 for name in STORAGE_COUNTERS), totals
    assert export_edges(cluster, "follow") == expected_edges
    assert cluster.run_json("verify")["findings"] == []
