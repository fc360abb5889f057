"""Pages that skip the empty sub-partitions of a list."""

import time
from collections.abc import Callable

import pytest
from harness import Cluster, execute_pipeline, scan_list
from test_cluster_commands import hash_vertex

HUB = 77


@pytest.mark.parametrize("merges", [False, True])
def test_oldest_page_returns_a_link_that_is_added_to_its_gap(
    start_cluster: Callable[..., Cluster], merges: bool
) -> None:
    cluster = start_cluster(
        1, replica_count=1, server_arguments=["--balancing=false", "--merge-link-count=1"]
    )
    client = cluster.connect(decode_responses=True)
    execute = client.execute_command
    execute("EDGE.CREATETYPE", "follow")
    execute_pipeline(client, [("EDGE.ADD", "follow", HUB, n, "TIME", n) for n in (10, 300, 301)])
    types = execute("EDGE.TYPES", "WITHIDS")
    type_id = int(types[types.index("follow") + 1])
    list_start = b"g" + hash_vertex(HUB).to_bytes(8) + type_id.to_bytes(2) + b"\1"

    def find_shard(key: bytes) -> int:
        shards = cluster.run_json("shard", "list")
        return next(shard["id"] for shard in shards if shard["start"] <= key.hex() < shard["end"])

    # The sub-partition with the times from 101 to 200 is empty.
    for time_ms in (100, 200):
        key = list_start + (time_ms ^ (2**48 - 1)).to_bytes(6) + bytes(8)
        execute("ADMIN.SPLIT", find_shard(key), key)
    for _ in range(5):
        assert scan_list(client, "OUT", HUB, "ASC") == ["10", "300", "301"]
        time.sleep(0.1)
    if merges:
        execute("ADMIN.MERGE", find_shard(list_start))
    assert len(execute("EDGE.LOCATE", "follow", "OUT", HUB)) == (2 if merges else 3)

    assert execute("EDGE.ADD", "follow", HUB, 150, "TIME", 150) == 1
    assert scan_list(client, "OUT", HUB) == ["301", "300", "150", "10"]
    assert scan_list(client, "OUT", HUB, "ASC") == ["10", "150", "300", "301"]
