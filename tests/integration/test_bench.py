"""The generate and bench subcommands against a real cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import run_hivegraph, wait_until

GRAPH = ("--scale=0.002", "--hub-followers=3000", "--following=500")
SHORT_RUN = ("--threads=2", "--connections=6", "--warmup=0", "--step-duration=0.05")


def run_workload(cluster, *arguments, graph=GRAPH, duration_seconds=0.5):
    report = cluster.run_json(
        "bench", *arguments, *graph, *SHORT_RUN, f"--duration={duration_seconds}"
    )
    assert report["wrong_count"] == 0
    assert sum(run["checked_count"] for run in report["runs"]) > 0
    for run in report["runs"]:
        for name, operations in run["classes"].items():
            assert operations["failure_count"] < operations["count"], f"every {name} failed"
    return report


@pytest.fixture(scope="module")
def loaded_cluster(shared_cluster):
    shared_cluster.run("generate", "--load", *GRAPH)
    return shared_cluster


@pytest.mark.parametrize(
    "arguments",
    [
        ["standard", "--check-interval=1"],
        ["standard", "--check-interval=1", "--packed"],
        ["standard", "--check-interval=1", "--routed"],
        ["unloaded"],
        ["hot-hub", "--lookup-share=0.2", "--add-share=0.1"],
        ["scan"],
        ["churn", "--edges=2000"],
        ["add-load"],
        ["commands", "--edges=1000"],
    ],
    ids=" ".join,
)
def test_workload_finds_no_wrong_answer(loaded_cluster, arguments):
    report = run_workload(loaded_cluster, *arguments, "--rate=2000")
    for run in report["runs"]:
        assert run["error_counts"].keys() <= {"OVERLOADED"}, run["name"]


def test_hub_grows_on_graph_that_was_imported_from_generated_file(loaded_cluster, tmp_path):
    graph, path = ("--scale=0.002", "--seed=2"), tmp_path / "edges.csv.gz"
    summary = json.loads(run_hivegraph("generate", path, *graph, "--json").stdout)
    imported = loaded_cluster.run_json("import", path, "--type=follow")
    assert imported["row_count"] == summary["edge_count"]
    run_workload(loaded_cluster, "hub-growth", "--hub-followers=20000", "--rate=1000", graph=graph)


def test_bench_fails_on_graph_that_was_not_loaded(loaded_cluster):
    arguments = ("--seed=3", "--rate=1000", "--duration=0.2", *SHORT_RUN)
    result = loaded_cluster.run("bench", *arguments, check=False)
    assert result.returncode == 1
    assert "answers were wrong" in result.stderr


def test_bench_continues_through_restart_of_its_node(cluster):
    hub = cluster.run_json("generate", "--load", *GRAPH)["hub"]
    with ThreadPoolExecutor() as executor:
        arguments = ("hot-hub", "--rate=500", "--add-share=0.2")
        report = executor.submit(run_workload, cluster, *arguments, duration_seconds=5)
        wait_until(
            lambda: cluster.connect().execute_command("EDGE.DEGREE", "follow", "IN", hub) > 3000,
            "the workload has started",
        )
        cluster.nodes[0].restart()
        page_count = report.result()["runs"][0]["classes"]["hot_page"]["count"]
    assert page_count == pytest.approx(0.79 * 500 * 5, rel=0.15)


def test_search_reports_only_confirmed_rate(loaded_cluster):
    report = run_workload(loaded_cluster, "--search", "--rate=1000", duration_seconds=0.2)
    last_run, max_rate = report["runs"][-1], report["metrics"]["max_rate"]
    is_confirmed = last_run["name"] == "confirmation" and last_run["meets_latency_target"]
    assert max_rate == pytest.approx(last_run["offered_rate"] if is_confirmed else 0)
