"""Probes, metrics, hot lists, the slow-request log and the dashboard."""

import re
import time

from harness import REPOSITORY_ROOT, execute_pipeline, wait_until
from http_client import fetch_path
from raw_client import RawClient


def test_node_is_ready_only_after_init(start_cluster):
    cluster = start_cluster(1, initialize=False)
    [node] = cluster.nodes
    paths = ("/healthz", "/readyz", "/metrics", "/missing")
    assert [fetch_path(node, path)[0] for path in paths] == [200, 503, 200, 404]
    with RawClient(node) as client:
        assert client.execute_command("EDGE.ADD", "follow", 1, 2).startswith(b"-UNAVAILABLE")
    cluster.initialize(replica_count=1)
    assert fetch_path(node, "/readyz")[0] == 200


def test_metrics_count_commands_and_cover_the_alert_rules(shared_cluster):
    node = shared_cluster.nodes[1]
    with RawClient(node) as client:
        for target in (1, 2, "invalid"):
            client.execute_command("EDGE.GET", "follow", 1, target)
    _, text = fetch_path(node, "/metrics")
    samples = dict(line.split() for line in text.splitlines() if not line.startswith("#"))
    assert samples['hivegraph_command_duration_seconds_bucket{command="EDGE.GET",le="+Inf"}'] == "3"
    assert samples['hivegraph_errors_total{prefix="ERR"}'] == "1"
    assert int(samples["hivegraph_used_disk_bytes"]) > 0
    rules = (REPOSITORY_ROOT / "packaging/alerts.yml").read_text()
    metric_names = {sample.partition("{")[0] for sample in samples}
    assert set(re.findall(r"(?:hivegraph|process)_\w+", rules)) <= metric_names


def test_disk_alert_requires_the_documented_free_space():
    limits = (REPOSITORY_ROOT / "docs/limits.md").read_text()
    [factor] = re.findall(r"Keep\s+at\s+least\s+([\d.]+)\s+times", limits)
    rules = (REPOSITORY_ROOT / "packaging/alerts.yml").read_text()
    assert f"hivegraph_free_disk_bytes < {factor} * hivegraph_used_disk_bytes" in rules


def test_status_lists_a_list_that_is_hot_on_another_node(cluster):
    pipeline = cluster.nodes[2].connect().pipeline(transaction=False)

    def fetch_hot_lists():
        for _ in range(3000):
            pipeline.execute_command("EDGE.PAGE", "like", "IN", 2**64 - 1)
        pipeline.execute()
        return cluster.run_json("status", "--hot")["hot_lists"]

    hottest = wait_until(fetch_hot_lists, "a list is hot")[0]
    assert (hottest["type"], hottest["vertex"]) == ("like", str(2**64 - 1))


def test_lists_that_are_read_once_are_not_hot(shared_cluster):
    client = shared_cluster.connect()
    for first_vertex in range(0, 10_000, 500):
        vertices = range(first_vertex, first_vertex + 500)
        execute_pipeline(client, [("EDGE.DEGREE", "like", "IN", vertex) for vertex in vertices])
        time.sleep(0.05)
        assert client.execute_command("ADMIN.HOT") == b"[]"


def test_slow_request_is_logged_without_its_properties(cluster):
    survivor, *others = cluster.nodes
    for node in others:
        node.kill()
    with RawClient(survivor) as client:
        reply = client.execute_command("EDGE.ADD", "follow", 41, 42, "PROPS", "private")
    assert reply.startswith((b"-UNAVAILABLE", b"-INDETERMINATE"))
    assert "slow request: command=EDGE.ADD vertex=41" in survivor.read_log()
    assert "private" not in survivor.read_log()
