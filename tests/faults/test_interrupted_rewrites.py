"""A shard splits between the slices that a slow rewrite combines, and merges again."""

import json
import time
from contextlib import closing
from pathlib import Path

import pytest
from faulty_cluster import FaultyCluster
from harness import wait_until

KEYS = [f"{index:03}" for index in range(400)]
VALUE = b"v" * 4000
# Each write of the rewrite then takes about 0.5 s.
REWRITE_SECONDS_PER_MIB = 2


@pytest.mark.quick
@pytest.mark.parametrize("split_seconds", [None, 0.4, 0.7])
def test_rewrite_keeps_all_keys(tmp_path: Path, split_seconds: float | None) -> None:
    with closing(FaultyCluster(tmp_path, 1, {}, thread_count=1, memory_mib=256)) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        client = cluster.connect()
        [shard_id] = [
            shard["id"]
            for shard in json.loads(client.execute_command("ADMIN.SHARDS"))
            if shard["start"].startswith(b"k".hex())
        ]
        split_command = ("ADMIN.SPLIT", shard_id, "k" + KEYS[len(KEYS) // 2])
        client.execute_command(*split_command)
        for key in KEYS:
            client.execute_command("KV.PUT", key, VALUE)
        cluster.nodes[0].set_rewrite_delay(REWRITE_SECONDS_PER_MIB)
        client.execute_command("ADMIN.MERGE", shard_id)
        wait_until(lambda: client.info()["engine_busy"], "the rewrite has started")
        if split_seconds is not None:
            time.sleep(0.2)
            client.execute_command(*split_command)
            time.sleep(split_seconds)
            client.execute_command("ADMIN.MERGE", shard_id)
        cluster.nodes[0].set_rewrite_delay(0)
        wait_until(lambda: client.info()["engine_compacted_bytes_total"], "a rewrite has ended")
        wait_until(lambda: not client.info()["engine_busy"], "no rewrite is due")
        assert sum(client.execute_command("KV.GET", key) == VALUE for key in KEYS) == len(KEYS)
