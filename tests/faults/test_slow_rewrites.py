"""Writes that outrun the rewrites reach the limit of deltas, and then follow their pace."""

import os
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
import redis
from faulty_cluster import FaultyCluster
from known_issues import detect_known_issue, expect_known_issue

KEY_COUNT = 400
WRITE_COUNT = 4000
# All writes take about an hour behind the slow rewrites. The shorter cases end once both of these
# minimums are reached.
MIN_SLOW_SECONDS = 90
MIN_SLOW_REWRITE_COUNT = 4


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[FaultyCluster]:
    with closing(FaultyCluster(tmp_path, 1, {}, thread_count=1, memory_mib=128)) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        yield cluster


def put_value(client: redis.Redis, index: int) -> None:
    client.execute_command("KV.PUT", index % KEY_COUNT, os.urandom(2**18))


@pytest.mark.parametrize(
    "seconds_per_mib",
    [
        0,
        pytest.param(
            2, marks=expect_known_issue("writes time out behind a slow rewrite", strict=False)
        ),
    ],
)
def test_overwrites_succeed_during_rewrites(cluster: FaultyCluster, seconds_per_mib: int) -> None:
    cluster.nodes[0].set_rewrite_delay(seconds_per_mib)
    client = cluster.connect()
    for index in range(WRITE_COUNT):
        with detect_known_issue(redis.ResponseError):
            put_value(client, index)


@pytest.mark.parametrize("first_delayed_index", [0, KEY_COUNT])
def test_writes_follow_the_first_slow_rewrites(
    cluster: FaultyCluster, first_delayed_index: int
) -> None:
    client = cluster.connect()
    for index in range(first_delayed_index):
        put_value(client, index)
    cluster.nodes[0].set_rewrite_delay(2)
    end_time = time.monotonic() + MIN_SLOW_SECONDS
    end_rewrite_count = client.info()["rewrites_total"] + MIN_SLOW_REWRITE_COUNT
    overloaded_write_count = 0
    for index in range(first_delayed_index, WRITE_COUNT):
        put_value(client, index)
        info = client.info()
        overloaded_write_count += info["engine_overloaded"]
        if time.monotonic() > end_time and info["rewrites_total"] >= end_rewrite_count:
            break
    assert overloaded_write_count >= 20
