"""Resident memory at the lowest --memory-mib, with a graph that exceeds the cache."""

import re
from pathlib import Path

import pytest

MEMORY_MIB = 128
GRAPH = "--scale=0.03"


def read_peak_resident_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) / 1024


@pytest.mark.release_only
def test_resident_memory_stays_within_limit_during_load_and_standard_workload(start_cluster):
    cluster = start_cluster(memory_mib=MEMORY_MIB)
    cluster.run("generate", "--load", GRAPH, timeout_seconds=300)
    report = cluster.run_json("bench", GRAPH, "--rate=10000", "--duration=3", "--threads=2")
    assert report["wrong_count"] == 0
    for node in cluster.nodes:
        assert node.connect().info()["cache_loads_total"] > 10_000
        assert read_peak_resident_mib(node) <= MEMORY_MIB
