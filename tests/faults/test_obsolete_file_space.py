"""Deltas and replaced bases must not take the disk space that writes and the log need."""

import secrets
from contextlib import closing
from pathlib import Path

from faulty_cluster import FaultyCluster
from harness import execute_pipeline


def test_obsolete_files_leave_disk_reserve_free(tmp_path: Path) -> None:
    """Overwrites 40 MiB of values on a disk with 600 MiB of free space."""
    options = {"checkpoint-log-mib": 48}
    with closing(FaultyCluster(tmp_path, 1, options, memory_mib=2048)) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        cluster.wait_until_healthy()
        [node] = cluster.nodes
        node.limit_free_space(600 * 2**20)
        client = node.connect()
        for batch_index in range(600):
            keys = [f"{batch_index % 40}-{index}" for index in range(16)]
            execute_pipeline(
                client, [("KV.PUT", key, secrets.token_urlsafe(3 * 2**14)) for key in keys]
            )
        assert client.info()["rewrites_total"] > 0
        assert "rewrites pause" not in node.read_log()
        assert "the disk is full" not in node.read_log()
