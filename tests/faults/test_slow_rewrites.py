"""Writes that outrun the rewrites reach the limit of deltas, and then follow their pace."""

import os
import time
from contextlib import closing
from pathlib import Path

import pytest
from faulty_cluster import FaultyCluster

# With bounded deltas, all writes would take over an hour behind the slow rewrites. This covers
# several of those.
MAX_SLOW_SECONDS = 90


@pytest.mark.parametrize("seconds_per_mib", [0, 2])
def test_overwrites_succeed_during_rewrites(tmp_path: Path, seconds_per_mib: int) -> None:
    with closing(FaultyCluster(tmp_path, 1, {}, thread_count=1, memory_mib=128)) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        cluster.nodes[0].set_rewrite_delay(seconds_per_mib)
        client = cluster.connect()
        deadline = time.monotonic() + MAX_SLOW_SECONDS
        overloaded_write_count = 0
        for index in range(4000):
            client.execute_command("KV.PUT", index % 400, os.urandom(2**18))
            if seconds_per_mib:
                overloaded_write_count += client.info()["engine_overloaded"]
                if time.monotonic() > deadline:
                    break
        assert overloaded_write_count >= 20 or not seconds_per_mib
