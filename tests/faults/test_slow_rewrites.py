"""Writes that outrun the rewrites reach the limit of deltas, and then follow their pace."""

import os
import time
from contextlib import closing
from pathlib import Path

import pytest
from faulty_cluster import FaultyCluster

# With bounded deltas, all writes would take over an hour behind the slow rewrites. So they end once
# both minimums are reached.
MIN_SLOW_SECONDS = 90
MIN_SLOW_REWRITE_COUNT = 4
KEY_COUNT = 400


@pytest.mark.parametrize(
    ("seconds_per_mib", "first_delayed_index"), [(0, 0), (2, 0), (2, KEY_COUNT)]
)
def test_overwrites_succeed_during_rewrites(
    tmp_path: Path, seconds_per_mib: int, first_delayed_index: int
) -> None:
    with closing(FaultyCluster(tmp_path, 1, {}, thread_count=1, memory_mib=128)) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        client = cluster.connect()

        def put_value(index: int) -> None:
            client.execute_command("KV.PUT", index % KEY_COUNT, os.urandom(2**18))

        for index in range(first_delayed_index):
            put_value(index)
        cluster.nodes[0].set_rewrite_delay(seconds_per_mib)
        end_time = time.monotonic() + MIN_SLOW_SECONDS
        end_rewrite_count = client.info()["rewrites_total"] + MIN_SLOW_REWRITE_COUNT
        overloaded_write_count = 0
        for index in range(first_delayed_index, 4000):
            put_value(index)
            if seconds_per_mib:
                info = client.info()
                overloaded_write_count += info["engine_overloaded"]
                if time.monotonic() > end_time and info["rewrites_total"] >= end_rewrite_count:
                    break
        assert overloaded_write_count >= 20 or not seconds_per_mib
