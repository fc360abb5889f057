"""A backup or restore that has succeeded survives a power loss right after it."""

from collections.abc import Callable
from pathlib import Path

from edge_files import export_edges, generate_edges, import_edges
from fault_types import cut_power, delay_disks
from file_faults import FileFaults
from harness import Cluster
from recorded_run import start_unloaded_run
from test_power_loss import RARE_CHECKPOINTS


def test_backup_and_restore_survive_power_losses(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    edges = generate_edges(20_000, 1)
    source = create_cluster(1)
    source.start()
    source.initialize(replica_count=1)
    import_edges(source, "follow", edges)
    source.connect().execute_command("KV.PUT", "key", "value")
    directory = tmp_path / "backups/first"
    faults = FileFaults(source.nodes[0])
    source.run("backup", directory, env=faults.environment)
    faults.lose_unsynced_changes()

    options = {"records_unsynced_writes": True, "server_options": RARE_CHECKPOINTS}
    with start_unloaded_run(tmp_path / "target", **options) as run:
        with delay_disks(run, run.nodes, delay_seconds=0.02):
            run.cluster.run("restore", directory)
            with cut_power(run, run.nodes):
                pass
        run.wait_for_recovery()
        assert export_edges(run.cluster, "follow") == edges
        assert run.cluster.connect().execute_command("KV.SCAN", "", "z", 10) == [b"key", b"value"]
        assert run.cluster.run_json("verify")["findings"] == []
