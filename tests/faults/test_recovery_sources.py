"""`shard recover` beside a lost list or a wiped node."""

import random

import pytest
import redis
from harness import execute_pipeline, run_hivegraph
from store_files import find_data_files, overwrite_content
from test_partial_recovery import (
    ClusterFactory,
    add_hub_edges,
    get_index_key_suffix,
    recover_shards,
    start_cluster,
    start_damaged_nodes,
)


def test_overlapping_writes_keep_their_order_beside_a_lost_list(
    create_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(
        create_cluster, 1, "--scrub-interval-ms=1000", "--checkpoint-interval-ms=200"
    )
    [node] = cluster.nodes
    lost_source = 1
    targets = random.Random(1).sample(range(2**62), 100_000)
    add_hub_edges(cluster, lost_source, targets)
    node.stop()
    cluster.server_arguments[-1] = "--checkpoint-interval-ms=3600000"
    node.start()
    cluster.wait_until_healthy()
    client = node.connect()

    def locate_list(direction: str, vertex: int) -> int:
        return client.execute_command("EDGE.LOCATE", "follow", direction, vertex)[0][0]

    shard = locate_list("OUT", lost_source)
    source = next(vertex for vertex in range(2, 1000) if locate_list("OUT", vertex) == shard)
    edges = [(source, target) for target in range(300) if locate_list("IN", target) != shard]
    removed_target = sorted(targets[1400:1600])[100]
    earlier_edge = edges.pop()
    client.execute_command("EDGE.ADD", "follow", *earlier_edge, "TIME", 5, "PROPS", "earlier")
    assert client.execute_command("EDGE.REMOVE", "follow", lost_source, removed_target) == 1

    generator = random.Random(2)
    connections = [client.connection_pool.get_connection("") for _ in range(8)]
    for edge in edges:
        for index, connection in enumerate(connections):
            commands = [
                ("EDGE.ADD", "follow", *edge, "PROPS", index),
                ("EDGE.REMOVE", "follow", *edge),
            ]
            connection.send_command(*generator.choice(commands))
        for connection in connections:
            assert connection.read_response() in (0, 1)
    reads = [("EDGE.GET", "follow", *edge) for edge in edges]
    expected_edges = execute_pipeline(client, reads)
    node.kill()
    damaged_key = get_index_key_suffix(removed_target)
    overwrite_content(find_data_files(node, damaged_key, [".base"]), damaged_key)
    start_damaged_nodes(cluster)
    assert recover_shards(cluster) == 1
    client = node.connect()
    assert client.execute_command("EDGE.GET", "follow", *earlier_edge) == [5, b"earlier"]
    assert execute_pipeline(client, reads) == expected_edges
    with pytest.raises(redis.ResponseError, match="verify --repair"):
        client.execute_command("EDGE.REMOVE", "follow", *earlier_edge)

    # The reverse links have the times of the later writes, and the saved replica their properties.
    [directory] = node.data_directory.glob("superseded/shard-*")
    rows = [
        line.split("\t")
        for line in run_hivegraph("print-superseded", directory).stdout.splitlines()
    ]
    saved_properties = {(int(row[3]), row[5].encode()) for row in rows if row[0] == "properties"}
    saved_targets = {int(row[3]) for row in rows if row[0] == "out" and int(row[2]) == lost_source}
    assert saved_targets == set(targets) - {removed_target}
    for (_, target), expected in zip(edges, expected_edges, strict=True):
        page = client.execute_command("EDGE.PAGE", "follow", "IN", target, "WITHTIMES", "ALLLINKS")
        times = [time_ms for neighbor, time_ms in page[1] if int(neighbor) == source]
        assert times == (expected[:1] if expected else [])
        if expected:
            assert (target, expected[1]) in saved_properties


def test_recovery_skips_a_wiped_first_address(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 3)
    cluster.connect().execute_command("KV.PUT", "key", "value")
    for node in cluster.nodes:
        node.kill()
        (node.data_directory / "store/invalid").write_text("damaged")
    cluster.nodes[0].delete_data()
    cluster.start()
    cluster.recover_shards(cluster.nodes[0])
    assert cluster.nodes[1].connect().execute_command("KV.GET", "key") == b"value"
