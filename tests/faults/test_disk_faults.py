"""Fixed schedules of disk faults. The history check supplies most assertions."""

import itertools
import os
import time
from contextlib import closing

import pytest
from cold_edges import write_cold_edges
from fault_types import (
    DISK_LOSS_FAULTS,
    delay_disks,
    fill_disks,
    kill_nodes,
    restore_old_disks,
    terminate_nodes,
)
from faulty_cluster import FaultyCluster
from harness import execute_pipeline, wait_until


@pytest.mark.parametrize("inject_fault", DISK_LOSS_FAULTS)
def test_each_node_rejoins_after_losing_its_disk(start_run, inject_fault):
    with start_run() as run:
        for node in run.nodes * 2:
            with inject_fault(run, [node]):
                run.sleep_between(0.2, 4)
            run.wait_for_recovery()
            time.sleep(2)


@pytest.mark.quick
def test_old_disk_and_lagging_replica_form_no_majority(start_run):
    with start_run() as run:
        lagging_node, restored_node, current_node = run.nodes
        # Only current_node keeps the writes of this block, and lagging_node cannot know of them.
        with kill_nodes(run, [lagging_node]), restore_old_disks(run, [restored_node]):
            time.sleep(3)
        with kill_nodes(run, [current_node]), run.expect_state("no_majority", run.nodes):
            lagging_node.start()
            restored_node.start()
            time.sleep(10)


def test_nodes_without_metadata_rejoin_with_their_data(start_run):
    """A majority loses the file, so the cluster recovers only if those nodes keep their stores."""
    with start_run() as run:
        for intact_node in run.nodes:
            with kill_nodes(run, run.nodes):
                for node in run.get_other_nodes([intact_node]):
                    run.count_fault("lost metadata", [node])
                    (node.data_directory / "store/metadata").unlink()
            run.wait_for_recovery()
            time.sleep(2)


def test_writes_wait_for_slow_disks(start_run):
    """A write that was acknowledged before it reached the disks would be lost by the kill."""
    with start_run() as run:
        for _ in range(4):
            with delay_disks(run, run.nodes, delay_seconds=0.2):
                time.sleep(1)
                with kill_nodes(run, run.nodes):
                    pass
            run.wait_for_recovery()
            time.sleep(2)


@pytest.mark.quick
def test_read_after_a_deadline_is_final(tmp_path):
    """Slow disks let the deadlines pass at each step of a write, also while it commits."""
    with closing(FaultyCluster(tmp_path, 3, {})) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.wait_until_healthy()
        for node in cluster.nodes:
            node.set_disk_delay(0.05)
        client = cluster.connect()
        degrees = {}
        for target, timeout_ms in enumerate([*range(20, 400, 20), 4000]):
            deadline_ms = int(time.time() * 1000) + timeout_ms
            edge = ("follow", 1000 + target, target)
            if not cluster.nodes[0].try_command("EDGE.ADD", *edge, "DEADLINE", deadline_ms):
                time.sleep(max(0, deadline_ms / 1000 - time.time()) + 0.005)
            degrees[target] = client.execute_command("EDGE.DEGREE", "follow", "IN", target)
        time.sleep(1)
        assert set(degrees.values()) == {0, 1}
        for target, degree in degrees.items():
            assert client.execute_command("EDGE.DEGREE", "follow", "IN", target) == degree


def test_writes_get_full_before_they_fill_a_disk(tmp_path):
    def add_edges(source: int) -> list:
        pipeline = client.pipeline(transaction=False)
        for target in range(100):
            properties = os.urandom(2000)
            pipeline.execute_command("EDGE.ADD", "follow", source, target, "PROPS", properties)
        return pipeline.execute(raise_on_error=False)

    with closing(FaultyCluster(tmp_path, 3, {})) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.wait_until_healthy()
        node, client = cluster.nodes[0], cluster.nodes[1].connect()
        node.limit_free_space(200 * 2**20)
        source = 0
        while (replies := add_edges(source)) == [1] * 100:
            source += 1
            assert node.is_running(), node.read_log()[-2000:]
        assert {str(reply).split()[0] for reply in replies} - {"1"} == {"FULL"}
        assert client.execute_command("EDGE.DEGREE", "follow", "OUT", source) == replies.count(1)
        status = node.query_json("ADMIN.STATUS")
        assert [entry["address"] for entry in status["nodes"] if entry["disk_full"]] == [
            node.address
        ]

        for vertex in range(source):
            removals = [("EDGE.REMOVE", "follow", vertex, target) for target in range(100)]
            assert execute_pipeline(client, removals) == [1] * 100
        # FULL can end within a batch, whose repetition would then find existing edges.
        sources = itertools.count(source + 1)
        wait_until(
            lambda: add_edges(next(sources)) == [1] * 100, "the space of the edges returns", 180
        )
        assert node.is_running()


def test_node_exits_on_a_full_disk_and_keeps_its_data(start_run):
    with start_run() as run:
        node = run.nodes[0]
        node_ids = {entry["id"] for entry in node.query_json("ADMIN.STATUS")["nodes"]}
        with run.expect_state("short_of_space", run.nodes[1:]), fill_disks(run, [node]):
            wait_until(lambda: not node.is_running(), f"{node.name} exits")
        assert node.process.returncode > 0
        assert "No space left" in node.read_log()
        run.wait_for_recovery()
        assert {entry["id"] for entry in node.query_json("ADMIN.STATUS")["nodes"]} == node_ids


def wait_for_low_space_rewrite(node, seconds_per_mib: float) -> bool:
    """Returns once a slowed rewrite is writing, or False if the node exits for lack of space."""
    node.limit_free_space(100 * 2**20)  # Under twice the size of the cold edges.
    initial_count = node.read_setting("delayed_access_count")
    node.set_rewrite_delay(seconds_per_mib)
    wait_until(
        lambda: node.read_setting("delayed_access_count") > initial_count or not node.is_running(),
        f"{node.name} rewrites a slice",
    )
    return node.is_running()


def test_kills_during_rewrites_on_a_nearly_full_disk(start_run):
    with start_run() as run, write_cold_edges(run):
        for node in run.nodes[::2] * 4:
            run.totals["low_space_rewrites"] += wait_for_low_space_rewrite(
                node, seconds_per_mib=0.05
            )
            run.sleep_between(*run.random.choice([(0, 0.1), (0.1, 2)]))
            with kill_nodes(run, [node]):
                node.limit_free_space(None)
                node.set_rewrite_delay(seconds_per_mib=0)
            run.wait_for_recovery()
        assert run.cluster.run_json("verify")["findings"] == []
    assert run.totals["low_space_rewrites"] > 0


def test_sigterm_cancels_a_rewrite(start_run):
    """The delay makes the rewrite of a slice of 7 MiB last over 20 s."""
    with start_run() as run, write_cold_edges(run):
        for node in run.nodes[::2] * 2:
            assert wait_for_low_space_rewrite(node, seconds_per_mib=3)
            node.limit_free_space(None)
            run.sleep_between(0, 4)
            start_time = time.monotonic()
            with terminate_nodes(run, [node]):
                assert time.monotonic() - start_time < 10
                node.set_rewrite_delay(seconds_per_mib=0)
            run.wait_for_recovery()
        assert run.cluster.run_json("verify")["findings"] == []
