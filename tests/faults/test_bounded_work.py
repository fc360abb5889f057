"""Large lists, hot lists, mass deletes and slow replicas must cost bounded work and space."""

import os
import statistics
import struct
import time
from contextlib import ExitStack, closing
from itertools import count

import pytest
from faulty_cluster import FaultyCluster
from harness import execute_pipeline, scan_list, wait_until
from http_client import fetch_path

HUB = 1
MEBIBYTE = 2**20


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts three nodes with the given server options."""
    with ExitStack() as cleanup:

        def start_configured_cluster(options):
            cluster = cleanup.enter_context(closing(FaultyCluster(tmp_path, 3, options)))
            cluster.start()
            cluster.initialize()
            return cluster

        yield start_configured_cluster


def sum_metric(nodes, name: str) -> float:
    lines = (line for node in nodes for line in fetch_path(node, "/metrics")[1].splitlines())
    values = [float(line.split()[1]) for line in lines if line.startswith(f"{name} ")]
    assert len(values) == len(nodes)
    return sum(values)


def add_followers(client, target: int, sources: range) -> None:
    """Gives all edges the same time."""
    for offset in range(0, len(sources), 5000):
        batch = sources[offset : offset + 5000]
        edges = b"".join(struct.pack("<3Q", source, target, 1000) for source in batch)
        assert client.execute_command("EDGE.ADDMANY", "follow", edges) == len(batch)


def measure_median_latencies(client, *commands) -> list[float]:
    """Alternates between the commands, so that other load on the machine affects all alike."""
    samples = [[] for _ in commands]
    for _ in range(300):
        for command, latencies in zip(commands, samples, strict=True):
            start_time = time.monotonic()
            client.execute_command(*command)
            latencies.append(time.monotonic() - start_time)
    return [statistics.median(latencies) for latencies in samples]


def assert_hub_reads_are_as_fast_as_a_small_list(client) -> None:
    small_vertex = HUB + 1
    add_followers(client, small_vertex, range(1000))
    for name, *arguments in (["EDGE.PAGE"], ["EDGE.DEGREE"], ["EDGE.EXISTS", 500]):
        commands = [(name, "follow", "IN", vertex, *arguments) for vertex in (HUB, small_vertex)]
        hub_latency, small_list_latency = measure_median_latencies(client, *commands)
        assert hub_latency < 3 * small_list_latency, name


def test_hub_with_one_time_has_fast_reads_and_scans_in_bounded_memory(start_cluster):
    follower_count = 2_000_000
    cluster = start_cluster({})
    client = cluster.connect()
    add_followers(client, HUB, range(follower_count))
    assert_hub_reads_are_as_fast_as_a_small_list(client)

    pages = scan_list(client, "IN", HUB, "LIMIT", 10_000, "PACKED")

    assert bytes(pages) == struct.pack(f"<{follower_count}Q", *reversed(range(follower_count)))
    for node in cluster.nodes:
        assert sum_metric([node], "process_resident_memory_bytes") < cluster.memory_mib * MEBIBYTE


def test_hot_first_page_gets_relays_and_few_splits(start_cluster):
    rates = ("split-requests-per-second", "hot-reads-per-second", "relay-fetches-per-second")
    cluster = start_cluster(dict.fromkeys(rates, 20))
    clients = [node.connect() for node in cluster.nodes]
    add_followers(clients[0], HUB, range(20_000))
    commands = [("EDGE.PAGE", "follow", "IN", HUB, "PACKED")] * 20

    end_time = time.monotonic() + 30
    while time.monotonic() < end_time:
        for client in clients:
            execute_pipeline(client, commands)

    assert sum_metric(cluster.nodes, "hivegraph_relayed_fetches_total") > 0
    # Two splits can isolate the list. No other split divides its load.
    assert sum_metric(cluster.nodes[:1], "hivegraph_splits_total") <= 2


def test_idle_cluster_recovers_from_a_mass_delete(start_cluster):
    cluster = start_cluster({"checkpoint-interval-ms": 1000})
    client = cluster.connect()

    def get_disk_bytes():
        return sum_metric(cluster.nodes[:1], "hivegraph_engine_disk_bytes")

    batches = [range(start, start + 1000) for start in range(0, 100_000, 1000)]
    for sources in batches:
        commands = [
            ("EDGE.ADD", "follow", source, HUB, "PROPS", os.urandom(500)) for source in sources
        ]
        execute_pipeline(client, commands)
    wait_until(lambda: get_disk_bytes() > 100_000 * 500, "the edges are checkpointed")
    for sources in batches[10:]:
        execute_pipeline(client, [("EDGE.REMOVE", "follow", source, HUB) for source in sources])

    assert_hub_reads_are_as_fast_as_a_small_list(client)
    live_bytes = 10_000 * 600
    wait_until(lambda: get_disk_bytes() < 2 * live_bytes, "the space is reclaimed", 300)


def test_follower_catches_up_with_one_throttled_snapshot_for_each_shard(start_cluster):
    cluster = start_cluster({"snapshot-mib-per-second": 1, "checkpoint-interval-ms": 500})
    client, follower = cluster.connect(), cluster.nodes[2]
    add_followers(client, HUB, range(200_000))
    follower.delete_data()
    follower.start()
    offsets = count(200_000, 1000)

    def write_and_get_health():
        offset = next(offsets)
        add_followers(client, offset, range(offset, offset + 500))
        return cluster.run_json("status", check=False)["healthy"]

    wait_until(write_and_get_health, "the follower has caught up", 120)

    snapshot_count = sum_metric([follower], "hivegraph_installed_snapshots_total")
    assert 0 < snapshot_count <= cluster.run_json("status")["shard_count"]


def test_split_burst_sends_a_slow_follower_few_snapshots(start_cluster):
    cluster = start_cluster({"split-link-count": 2048, "checkpoint-interval-ms": 500})
    follower = cluster.nodes[2]
    rows = "".join(f"{source},{HUB}\n" for source in range(200_000))

    follower.set_disk_delay(0.1)
    cluster.run("import", "-", "--type", "follow", input=rows)
    follower.set_disk_delay(0)
    wait_until(
        lambda: cluster.run_json("status", check=False)["shard_count"] > 100, "the hub splits"
    )
    cluster.wait_until_healthy()

    cluster.run("verify")
    snapshot_count = sum_metric([follower], "hivegraph_installed_snapshots_total")
    assert snapshot_count <= cluster.run_json("status", check=False)["shard_count"]


def test_split_burst_uses_bounded_disk_space(start_cluster) -> None:
    cluster = start_cluster({"split-link-count": 2048, "checkpoint-interval-ms": 500})
    rows = "".join(f"{source},{HUB}\n" for source in range(200_000))

    def check_disk_size_and_get_split_count() -> float:
        assert sum_metric(cluster.nodes[:1], "hivegraph_engine_disk_bytes") < 320 * MEBIBYTE
        return sum_metric(cluster.nodes[:1], "hivegraph_splits_total")

    cluster.run("import", "-", "--type", "follow", input=rows)
    wait_until(lambda: check_disk_size_and_get_split_count() >= 200_000 // 2048, "the hub splits")
    # Checkpoints save the outcomes of the import until they expire.
    end_time = time.monotonic() + 5
    while time.monotonic() < end_time:
        check_disk_size_and_get_split_count()
        time.sleep(0.05)


def test_churn_does_not_slow_reads_or_writes(start_cluster):
    client = start_cluster({}).connect()
    add_followers(client, HUB, range(1000))
    names = ("EDGE.ADD", "EDGE.REMOVE")
    commands = [(name, "follow", source, HUB) for name in names for source in range(1000, 1500)]

    for _ in range(200):
        assert execute_pipeline(client, commands) == [1] * len(commands)

    assert_hub_reads_are_as_fast_as_a_small_list(client)
    writes = [(name, "follow", 1000, target) for target in (HUB, HUB + 2) for name in names]
    latencies = measure_median_latencies(client, *writes)
    assert sum(latencies[:2]) < 3 * sum(latencies[2:])
