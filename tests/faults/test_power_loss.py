"""Nodes lose every write that they have not synced. A control shows that this finds a defect."""

import pytest
from cold_edges import write_cold_edges
from fault_types import cut_power, delay_disks, kill_nodes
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
    """Checkpoints, compactions and snapshots are interrupted, also just after a process crash."""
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
