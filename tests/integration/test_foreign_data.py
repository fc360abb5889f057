"""The generate and bench subcommands do not write into a cluster that is in other use."""

import json

import pytest
from harness import run_hivegraph

GRAPH = "--scale=0.002"
GENERATE = ("generate", "--load", GRAPH)
BENCH = ("bench", GRAPH, "--rate=500", "--duration=0.2", "--warmup=0", "--threads=1")


def assert_refuses_to_write(cluster, arguments, expected_message):
    edge_count = cluster.run_json("export", "/dev/null", "--type=follow")["edge_count"]
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert "--allow-foreign-data" in result.stderr
    assert cluster.run_json("export", "/dev/null", "--type=follow")["edge_count"] == edge_count
    assert cluster.connect().execute_command("KV.SCAN", "bench:", "bench;", 1) == []


@pytest.mark.parametrize(
    ("write", "expected_message"),
    [
        (("EDGE.ADD", "member", 42, 7), "'member' edges from vertex 42"),
        (("EDGE.ADD", "like", 42, 42), "'like' edges from vertex 42"),
        (("KV.PUT", "account", ""), "keys"),
        (("KV.PUT", "session", ""), "keys"),
    ],
)
def test_refuses_cluster_with_foreign_data(start_cluster, write, expected_message):
    cluster = start_cluster(1, replica_count=1)
    cluster.connect().execute_command(*write)
    for arguments in (GENERATE, BENCH):
        assert_refuses_to_write(cluster, arguments, expected_message)


def test_accepts_self_loop_beside_generated_edges(start_cluster):
    """It can be the only sampled edge that a workload of another seed has added."""
    cluster = start_cluster(1, replica_count=1)
    cluster.run(*GENERATE)
    hub = json.loads(run_hivegraph("generate", "/dev/null", GRAPH, "--seed=2", "--json").stdout)[
        "hub"
    ]
    cluster.connect().execute_command("EDGE.ADD", "follow", hub, hub)
    assert cluster.run_json(*BENCH)["wrong_count"] == 0


def test_flag_allows_foreign_data_for_one_run(start_cluster):
    cluster = start_cluster(1, replica_count=1)
    cluster.connect().execute_command("EDGE.ADD", "follow", 42, 7)
    cluster.run(*GENERATE, "--allow-foreign-data")
    assert_refuses_to_write(cluster, BENCH, "'follow' edges from vertex 42")
    assert cluster.run_json(*BENCH, "--allow-foreign-data")["wrong_count"] == 0
