"""Nodes lose every write that they have not synced. A control shows that this finds a defect."""

import pytest
from cold_edges import write_cold_edges
from cold_lists import check_cold_lists
from fault_types import cut_power, delay_disks, kill_nodes
from harness import wait_until
from random_schedule import get_run_options
from recorded_run import start_unloaded_run
from shard_churn import churn_shards

# The log alone holds the acknowledged writes.
RARE_CHECKPOINTS = {"checkpoint-log-mib": 128, "checkpoint-interval-ms": 600000}


def cut_power_during_syncs(run, nodes):
    """The delay exposes a write that is acknowledged before its sync has finished."""
    with delay_disks(run, run.nodes, delay_seconds=0.02):
        run.sleep_between(0.3, 1.5)
        with cut_power(run, nodes):
            pass
    run.wait_for_recovery()
    run.sleep_between(1, 2)


@pytest.mark.quick
def test_acknowledged_writes_survive_a_power_loss_of_all_nodes(start_run):
    with start_run(records_unsynced_writes=True, server_options=RARE_CHECKPOINTS) as run:
        while run.totals["files_with_undone_writes"] < len(run.nodes):
            assert run.totals["faults: power loss"] < 20, "no power loss interrupts a write"
            cut_power_during_syncs(run, run.nodes)


@pytest.mark.quick
@pytest.mark.parametrize("skips_log_sync", [False, True], ids=["real", "control"])
def test_only_synced_writes_stay_on_a_majority_of_disks(tmp_path, skips_log_sync):
    options = {"records_unsynced_writes": True, "server_options": RARE_CHECKPOINTS}
    markers = [b"<value %d>" % index for index in range(100)]
    with start_unloaded_run(tmp_path, **options) as run:
        for node in run.nodes:
            node.write_setting("is_log_sync_skipped", skips_log_sync)
        client = run.cluster.connect()
        for index, marker in enumerate(markers):
            # A sector header can interrupt only one of the two copies.
            client.execute_command("KV.PUT", index, marker * 2)
        with cut_power(run, run.nodes):
            logs = [
                b"".join(path.read_bytes() for path in node.data_directory.glob("store/log/*"))
                for node in run.nodes
            ]
    has_lost_write = any(sum(marker in log for log in logs) < 2 for marker in markers)
    assert has_lost_write == skips_log_sync


def test_power_losses_with_data_beyond_the_cache(start_run, seed):
    """Checkpoints, rewrites and snapshots are interrupted, also just after a process crash."""
    options = {"memory_mib": 128, "server_options": {"checkpoint-log-mib": 1 + seed % 3}}
    with (
        start_run(**get_run_options(seed), records_unsynced_writes=True, **options) as run,
        write_cold_edges(run),
    ):
        with churn_shards(run):
            for _ in range(3):
                cut_power_during_syncs(run, run.nodes)
                with kill_nodes(run, run.choose_minority()):
                    run.start_stopped_nodes()
                cut_power_during_syncs(run, run.get_other_nodes(run.choose_minority()))
        run.wait_for_recovery()
        assert run.cluster.run_json("verify")["findings"] == []
    assert run.totals["files_with_undone_writes"] > 0


def test_power_losses_with_many_shards_beyond_the_cache(start_run):
    """Power also fails while a node catches up from retained logs, and while it is rebuilt."""
    server_options = {
        "split-size-mib": 1,
        "split-link-count": 128,
        "merge-link-count": 32,
        "checkpoint-log-mib": 2,
        "dead-node-timeout-ms": 60000,
    }
    options = {"node_count": 4, "memory_mib": 128, "server_options": server_options}
    with (
        start_run(seed=1, records_unsynced_writes=True, **options) as run,
        check_cold_lists(run, "member", edge_count=300_000),
        write_cold_edges(run),
    ):
        wait_until(
            lambda: len(run.nodes[0].query_json("ADMIN.SHARDS") or []) >= 500,
            "there are 500 shards",
            timeout_seconds=300,
        )
        with churn_shards(run):
            cut_power_during_syncs(run, run.nodes)
            for loses_disk, is_interrupted in ((False, False), (False, True), (True, True)):
                (node,) = run.choose_minority()
                with cut_power(run, [node]):
                    run.sleep_between(8, 12)
                if loses_disk:
                    node.delete_data()
                run.start_stopped_nodes()
                if is_interrupted:
                    cut_power_during_syncs(run, run.nodes)
                else:
                    run.wait_for_recovery()
                    assert node.try_command("INFO")["received_log_bytes_total"] > 0
        run.wait_for_recovery()
        # Under load, the checksums get only the scheduler's share for bulk work.
        assert run.cluster.run_json("verify", timeout_seconds=900)["findings"] == []
    assert run.totals["files_with_undone_writes"] > 0
    assert run.totals["checked_scans_of_cold_lists"] > 0
