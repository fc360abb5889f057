"""Operator procedures and failures that change which nodes hold the data, under recorded load."""

import time

from fault_types import kill_nodes, terminate_nodes
from harness import wait_until

METADATA_PREFIX = b"m".hex()


def get_replica_counts(run) -> dict[str, int]:
    nodes = run.cluster.run_json("status")["nodes"]
    return {node["address"]: node["replica_count"] for node in nodes}


def move_replicas(run, shard: dict, nodes: list) -> None:
    expected, actual = {node.address for node in nodes}, set(shard["replicas"])
    for source, target in zip(actual - expected, expected - actual, strict=True):
        run.cluster.run("shard", "move", shard["id"], "--from", source, "--to", target)


def test_rolling_restart_causes_no_errors_on_other_nodes(start_run):
    with start_run(node_count=4) as run:
        for node in run.nodes * 2:
            with run.expect_state("available", run.get_other_nodes([node])):
                run.cluster.run("node", "ok-to-stop", node.address)
                with terminate_nodes(run, [node]):
                    node.start()
                run.cluster.wait_until_healthy()


def test_growth_to_nine_nodes_and_back_causes_no_errors(start_run):
    with start_run(spare_node_count=6) as run:
        with run.expect_state("available", run.nodes):
            run.nodes = list(run.cluster.nodes)
            run.wait_for_recovery()
            wait_until(
                lambda: all(get_replica_counts(run).values()), "all nodes have replicas", 180
            )
        # The first nodes leave, so that every replica has moved at least once.
        with run.expect_state("available", run.nodes[6:]):
            for node in run.nodes[:6]:
                run.cluster.run("node", "decommission", node.address)
                with terminate_nodes(run, [node]):
                    run.nodes.remove(node)


def test_dead_node_is_replaced_and_can_return(start_run):
    with start_run(node_count=4) as run, kill_nodes(run, run.nodes[:1]):
        run.cluster.wait_until_healthy()
        with run.expect_state("available", run.nodes[2:]), kill_nodes(run, run.nodes[1:2]):
            time.sleep(6)


def test_shards_fail_over_while_the_metadata_majority_is_down(start_run):
    options = {"balancing": "false", "split-link-count": 100_000}
    with start_run(node_count=5, server_options=options) as run:
        for shard in run.cluster.run_json("shard", "list"):
            is_metadata = shard["start"].startswith(METADATA_PREFIX)
            move_replicas(run, shard, run.nodes[:3] if is_metadata else run.nodes[2:])
            if not is_metadata:
                run.cluster.run(
                    "shard", "transfer-leader", shard["id"], "--to", run.nodes[2].address
                )
        with run.expect_state("available", run.nodes[3:]), kill_nodes(run, run.nodes[:2]):
            assert run.nodes[3].try_command("EDGE.CREATETYPE", "block") is None
            with kill_nodes(run, run.nodes[2:3]):
                time.sleep(7)
        # A node must also be able to rejoin its shards without the metadata.
        run.nodes[2].start()
        time.sleep(8)
        with run.expect_state("available", run.nodes[4:]), kill_nodes(run, run.nodes[3:4]):
            time.sleep(7)
