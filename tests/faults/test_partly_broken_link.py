"""A link that passes heartbeats but drops large packets, as after an MTU mismatch."""

import struct
from contextlib import closing
from pathlib import Path

from faulty_cluster import FaultyCluster
from network import drop_packets, get_links_between


def test_reads_bypass_a_link_that_drops_large_packets(tmp_path):
    value = bytes(20_000)
    with closing(FaultyCluster(tmp_path, 3, {"balancing": "false"})) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.connect().execute_command("EDGE.ADD", "follow", 0, 1, "TIME", 5, "PROPS", value)
        cluster.wait_until_healthy()
        leader_address = cluster.run_json("shard", "list")[0]["leader"]  # Vertex 0 has the hash 0.
        leader, node, _ = sorted(cluster.nodes, key=lambda node: node.address != leader_address)
        execute = node.connect().execute_command
        assert execute("EDGE.GET", "follow", 0, 1) == [5, value]
        with drop_packets(get_links_between([leader], [node]), min_size_bytes=1501):
            for _ in range(5):
                assert execute("EDGE.GET", "follow", 0, 1) == [5, value]


def test_bulk_writes_bypass_a_link_that_drops_large_packets(tmp_path: Path) -> None:
    edges = b"".join(struct.pack("<3Q", index, index, 5) for index in range(10_000))
    with closing(FaultyCluster(tmp_path, 3, {})) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.wait_until_healthy()
        execute = cluster.nodes[0].connect().execute_command
        execute("EDGE.ADDMANY", "like", edges)
        links = get_links_between(cluster.nodes[:1], cluster.nodes[1:2])
        with drop_packets(links, min_size_bytes=1501):
            assert execute("EDGE.ADDMANY", "follow", edges) == 10_000
