"""The duration of a type's creation does not grow with the sub-partitions of a hub."""

import struct
from contextlib import closing
from pathlib import Path

from faulty_cluster import FaultyCluster
from harness import wait_until


def test_type_is_created_beside_a_split_hub_on_a_slow_disk(tmp_path: Path) -> None:
    with closing(FaultyCluster(tmp_path, 1, {"split-link-count": 128})) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        execute = cluster.connect().execute_command
        for start in range(0, 16_000, 200):
            edges = (struct.pack("<3Q", source, 1, source) for source in range(start, start + 200))
            execute("EDGE.ADDMANY", "follow", b"".join(edges))
        wait_until(
            lambda: len(execute("EDGE.LOCATE", "follow", "IN", 1)) >= 100, "the hub is split"
        )
        cluster.nodes[0].set_disk_delay(0.03)
        execute("EDGE.CREATETYPE", "block")
        assert execute("EDGE.ADD", "block", 1, 2) == 1
