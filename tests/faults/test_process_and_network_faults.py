"""Fixed schedules of process and network faults. The history check supplies the assertions."""

import time

import pytest
from fault_types import (
    cut_all_links,
    cut_one_direction,
    cut_some_links,
    delay_disks,
    erase_disks,
    isolate_nodes,
    kill_nodes,
    lose_packets,
    pause_nodes,
    shift_clocks,
)
from shard_churn import churn_shards


@pytest.mark.quick
def test_common_faults_in_sequence(start_run):
    faults = (kill_nodes, pause_nodes, isolate_nodes, lose_packets, shift_clocks, erase_disks)
    with start_run(node_count=4) as run, churn_shards(run):
        for inject_fault in faults:
            with inject_fault(run, run.choose_minority()):
                time.sleep(2)
            run.wait_for_recovery()
            time.sleep(1)
        with kill_nodes(run, run.nodes):
            pass


def test_shard_changes_cause_no_errors(start_run):
    with (
        start_run(node_count=5) as run,
        churn_shards(run),
        run.expect_state("available", run.nodes),
    ):
        time.sleep(15)
        # The replicas of this node learn of each split after its first requests.
        with delay_disks(run, run.choose_minority(), delay_seconds=0.05):
            time.sleep(15)
    for command in ("SPLIT", "MERGE", "MOVE", "TRANSFER"):
        assert run.totals[f"completed ADMIN.{command}"] > 0


@pytest.mark.parametrize(
    "inject_fault", [kill_nodes, pause_nodes, isolate_nodes, cut_one_direction]
)
def test_failover_causes_no_errors_on_other_nodes(start_run, inject_fault):
    with start_run() as run:
        for node in run.nodes:
            other_nodes = run.get_other_nodes([node])
            with run.expect_state("available", other_nodes), inject_fault(run, [node]):
                time.sleep(12)
            run.wait_for_recovery()
            time.sleep(2)


@pytest.mark.parametrize("node_count", [3, 4])
def test_one_broken_link_causes_no_errors_on_any_node(start_run, node_count):
    with start_run(node_count=node_count) as run:
        for node in run.nodes:
            with run.expect_state("available", run.nodes), cut_some_links(run, [node]):
                time.sleep(12)
            run.wait_for_recovery()
            time.sleep(2)


@pytest.mark.parametrize(
    "inject_fault",
    [pytest.param(pause_nodes, marks=pytest.mark.quick), isolate_nodes, cut_some_links],
)
def test_deposed_leaders_serve_no_stale_reads(start_run, inject_fault):
    """A node is cut off during transfers, splits and merges, and its clients keep reading."""
    with start_run() as run, churn_shards(run):
        for _ in range(10):
            with inject_fault(run, run.choose_minority()):
                time.sleep(2)
            run.sleep_between(0.5, 1.5)


def test_requests_are_refused_without_a_majority(start_run):
    with start_run() as run:
        with kill_nodes(run, run.nodes[1:]), run.expect_state("no_majority", run.nodes[:1]):
            time.sleep(8)
        # Two of three nodes must resume by themselves.
        run.nodes[1].start()
        time.sleep(8)
        with run.expect_state("available", run.nodes[:2]):
            time.sleep(6)
        run.wait_for_recovery()
        with cut_all_links(run, run.nodes):
            time.sleep(8)
    assert run.totals["refused_writes"] > 0
