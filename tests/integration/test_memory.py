"""Resident memory at the lowest --memory-mib, with a graph that exceeds the cache."""

import re
from pathlib import Path

import pytest
from harness import run_hivegraph

MEMORY_MIB = 128
GRAPH = "--scale=0.01"


def read_peak_resident_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) / 1024


@pytest.mark.release_only
def test_resident_memory_stays_within_limit(start_cluster, tmp_path):
    cluster = start_cluster(memory_mib=MEMORY_MIB)
    edge_path = tmp_path / "edges.csv"
    run_hivegraph("generate", edge_path, "--scale=0.02", "--seed=2")
    cluster.run("import", edge_path, "--type=follow")
    cluster.run("generate", "--load", GRAPH)
    report = cluster.run_json("bench", GRAPH, "--rate=10000", "--duration=3", "--threads=2")
    assert report["wrong_count"] == 0
    for node in cluster.nodes:
        metrics = node.connect().info()
        assert metrics["cache_loads_total"] + metrics["cache_patches_total"] > 10_000
        assert read_peak_resident_mib(node) <= MEMORY_MIB
