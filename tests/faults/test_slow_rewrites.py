"""Writes that outrun the rewrites reach the engine's limit of deltas."""

import os
from contextlib import closing
from pathlib import Path

import pytest
import redis
from faulty_cluster import FaultyCluster
from known_issues import detect_known_issue, expect_known_issue


@pytest.mark.parametrize(
    "seconds_per_mib",
    [0, pytest.param(2, marks=expect_known_issue("writes time out behind a slow rewrite"))],
)
def test_overwrites_succeed_during_rewrites(tmp_path: Path, seconds_per_mib: int) -> None:
    with closing(FaultyCluster(tmp_path, 1, {}, thread_count=1, memory_mib=128)) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        cluster.nodes[0].set_rewrite_delay(seconds_per_mib)
        client = cluster.connect()
        with detect_known_issue(redis.ResponseError):
            for index in range(4000):
                client.execute_command("KV.PUT", index % 400, os.urandom(2**18))
