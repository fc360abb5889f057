"""`shard recover` with damaged pages, chunks, manifests and logs."""

import random
import secrets
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest
import redis
from harness import Cluster, Node, execute_pipeline, scan_list, wait_until
from known_issues import detect_known_issue, expect_known_issue
from store_files import (
    DATA_SUFFIXES,
    find_data_files,
    get_layout_path,
    list_copies,
    list_data_files,
    list_manifests,
    overwrite_bytes,
    overwrite_content,
    rewrite_properties,
    wait_until_saved,
)

ClusterFactory = Callable[..., Cluster]
EDGE_COUNT = 3000
BLOCK_SIZE_BYTES = 4096


def start_cluster(create_cluster: ClusterFactory, node_count: int, *arguments: str) -> Cluster:
    cluster = create_cluster(node_count, server_arguments=["--balancing=false", *arguments])
    cluster.start()
    cluster.initialize(node_count)
    return cluster


def overwrite_value(paths: Iterable[Path], value: str) -> None:
    """Damages 16 bytes of `value` in each of `paths` that holds it."""
    parts = [value[offset : offset + 16].encode() for offset in range(0, len(value) - 15, 16)]
    damaged_count = 0
    for path in paths:
        content = path.read_bytes()
        if part := next((part for part in parts if part in content), None):
            with path.open("r+b") as file:
                file.seek(content.index(part))
                file.write(b"?" * len(part))
            damaged_count += 1
    assert damaged_count > 0


def start_damaged_nodes(cluster: Cluster) -> None:
    """The nodes must have a short --scrub-interval-ms."""
    cluster.start()
    wait_until(
        lambda: all("awaits a snapshot" in node.read_log() for node in cluster.nodes),
        "every replica is damaged",
    )


def get_index_key_suffix(target: int) -> bytes:
    """Returns the end of the key of an edge's index entry, which no page omits as a prefix."""
    return (~target % 2**64).to_bytes(8, "big")[2:]


def add_hub_edges(cluster: Cluster, source: int, targets: list[int]) -> None:
    """Adds them in the order of their times. The nodes then save the oldest 50,000 in bases."""
    assert len(targets) >= 100_000
    commands = [
        ("EDGE.ADD", "follow", source, target, "TIME", time_ms)
        for time_ms, target in enumerate(targets, 1)
    ]
    for start in range(0, len(commands), 5000):
        execute_pipeline(cluster.connect(), commands[start : start + 5000])
    for node in cluster.nodes:
        wait_until_saved(node, get_index_key_suffix(targets[50_000]), ".base")


def recover_shards(cluster: Cluster) -> int:
    """Returns the exit status."""
    return cluster.recover_shards(check=False).returncode


def get_key_shard(cluster: Cluster) -> int:
    shards = cluster.run_json("shard", "list")
    return next(shard["id"] for shard in shards if shard["start"] == b"k".hex())


@pytest.mark.parametrize("source_count", [300, 1])
@pytest.mark.parametrize("suffix", DATA_SUFFIXES)
def test_replicas_with_disjoint_damage_supply_every_edge(
    create_cluster: ClusterFactory, source_count: int, suffix: str
) -> None:
    cluster = start_cluster(
        create_cluster, 3, "--checkpoint-interval-ms=500", "--scrub-interval-ms=1000"
    )
    edges = {
        (target % source_count, target): secrets.token_urlsafe(600) for target in range(EDGE_COUNT)
    }
    client = cluster.connect(decode_responses=True)
    execute_pipeline(
        client, [("EDGE.ADD", "follow", *edge, "PROPS", value) for edge, value in edges.items()]
    )
    if suffix == ".base":
        rewrite_properties(cluster.nodes[0], source=0)
    shards = execute_pipeline(client, [("EDGE.LOCATE", "follow", "OUT", edge[0]) for edge in edges])
    values = [
        value
        for value, shard in zip(edges.values(), shards, strict=True)
        if shard[0][0] == shards[0][0][0]
    ]
    damaged_values = values[:: 1 if source_count > 1 else len(values) // 3]
    for node, value in zip(cluster.nodes, damaged_values, strict=False):
        wait_until_saved(node, value.encode(), suffix)
    cluster.server_arguments.remove("--checkpoint-interval-ms=500")
    for node in cluster.nodes:
        node.restart()
    cluster.wait_until_healthy()
    # Only the logs hold these writes. A repeated add changes nothing, unless its list is lost.
    removed_edges = [(source, target + EDGE_COUNT) for source, target in edges]
    repeated_edges = [edge for edge, value in edges.items() if value in damaged_values[:3]]
    for start in range(0, EDGE_COUNT, 300):
        batch = removed_edges[start : start + 300]
        execute_pipeline(client, [("EDGE.ADD", "follow", *edge) for edge in repeated_edges + batch])
        execute_pipeline(client, [("EDGE.REMOVE", "follow", *edge) for edge in batch])
    for node in cluster.nodes:
        node.kill()
    for node, value in zip(cluster.nodes, damaged_values, strict=False):
        overwrite_content(find_data_files(node, value.encode()), value.encode())
    start_damaged_nodes(cluster)

    assert recover_shards(cluster) == 0
    cluster.wait_until_healthy()
    client = cluster.connect(decode_responses=True)
    replies = execute_pipeline(client, [("EDGE.GET", "follow", *edge) for edge in edges])
    assert [reply[1] for reply in replies] == list(edges.values())
    assert not any(
        execute_pipeline(client, [("EDGE.GET", "follow", *edge) for edge in removed_edges])
    )
    cluster.run("verify")


def overwrite_link_page(path: Path, fraction: float) -> None:
    """Damages the packed page at `fraction` of those in the base."""
    content = path.read_bytes()
    offsets = [
        offset for offset in range(0, len(content), BLOCK_SIZE_BYTES) if content[offset] == 1
    ]
    overwrite_bytes(path, offsets[int(fraction * len(offsets))] + 100)


def test_list_survives_if_each_replica_has_lost_other_pages(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(
        create_cluster, 3, "--scrub-interval-ms=1000", "--checkpoint-interval-ms=500"
    )
    targets = sorted(random.Random(1).sample(range(2**62), 100_000))
    add_hub_edges(cluster, 1, targets)
    removed_targets = targets[5000:30_000:10_000]
    for node in cluster.nodes:
        node.stop()
    cluster.server_arguments[-1] = "--checkpoint-interval-ms=3600000"
    cluster.start()
    cluster.wait_until_healthy()
    for target in removed_targets:
        assert cluster.connect().execute_command("EDGE.REMOVE", "follow", 1, target) == 1
    cluster.run("verify")  # Every replica has the removals afterwards.
    for node in cluster.nodes:
        node.kill()
    for index, (node, target) in enumerate(zip(cluster.nodes, removed_targets, strict=True)):
        paths = find_data_files(node, get_index_key_suffix(target), [".base"])
        overwrite_content(paths, get_index_key_suffix(target))
        for path in paths:
            overwrite_link_page(path, fraction=(2 * index + 1) / 6)
    start_damaged_nodes(cluster)
    assert recover_shards(cluster) == 0
    expected_targets = set(targets) - set(removed_targets)
    assert set(map(int, scan_list(cluster.connect(), "OUT", 1))) == expected_targets
    assert cluster.run_json("verify", "--repair", timeout_seconds=60)["findings"] == []


def test_log_of_damaged_replica_continues_a_lagging_one(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 3, "--checkpoint-interval-ms=300")
    cluster.wait_until_healthy()
    damaged_node, lagging_node, lost_node = cluster.nodes
    lagging_node.stop()
    value = secrets.token_urlsafe(600)
    damaged_node.connect().execute_command("KV.PUT", "key", value)
    wait_until_saved(damaged_node, value.encode())
    damaged_node.stop()
    lost_node.kill()
    overwrite_files(find_data_files(damaged_node, value.encode()))
    cluster.server_arguments.append("--scrub-interval-ms=1000")
    damaged_node.start()
    lagging_node.start()
    wait_until(lambda: "awaits a snapshot" in damaged_node.read_log(), "the replica is damaged")
    segments = damaged_node.data_directory.glob("store/log/*.segment")
    log_content = b"".join(path.read_bytes() for path in segments)
    assert value[:16].encode() in log_content or value[-16:].encode() in log_content
    assert recover_shards(cluster) == 0
    assert damaged_node.connect().execute_command("KV.GET", "key") == value.encode()


@expect_known_issue("damage to a log retires the node's whole store")
def test_shards_serve_after_damage_to_two_logs(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 3)
    values = [secrets.token_hex(32) for _ in range(2)]
    client = cluster.connect()
    client.execute_command("KV.PUT", "key", values[0])
    client.execute_command("EDGE.ADD", "follow", 1, 2, "PROPS", values[1])
    cluster.run("verify")  # Every replica has both writes afterwards.
    for node in cluster.nodes:
        node.kill()
    for node, value in zip(cluster.nodes, values, strict=False):
        overwrite_value((node.data_directory / "store/log").glob("*.segment"), value)
    cluster.start()
    with detect_known_issue(AssertionError, TimeoutError):
        wait_until(lambda: is_key_readable(cluster), "the key is readable", 20)


def is_key_readable(cluster: Cluster) -> bool:
    try:
        return cluster.nodes[-1].connect().execute_command("KV.GET", "key") is not None
    except redis.ResponseError:
        return False


def test_retired_log_supplies_the_writes_after_a_split(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-interval-ms=3600000")
    client = cluster.connect()
    client.execute_command("ADMIN.SPLIT", get_key_shard(cluster), "km")
    client.execute_command("KV.PUT", "z", "value")
    node = cluster.nodes[0]
    node.kill()
    (node.data_directory / "store/invalid").write_text("damaged")
    node.start()
    assert recover_shards(cluster) == 0
    assert node.connect().execute_command("KV.GET", "z") == b"value"


def add_edges_and_kill(cluster: Cluster, waits_for_checkpoints: bool = True) -> dict[int, str]:
    """Leaves delta files on the only node. Returns the properties of each source's edges."""
    client = cluster.connect()
    properties_by_source = {source: secrets.token_hex(500) for source in range(30)}
    for source, properties in properties_by_source.items():
        commands = [
            ("EDGE.ADD", "follow", source, target, "PROPS", properties) for target in range(100)
        ]
        execute_pipeline(client, commands)

    def have_checkpoints_finished() -> bool:
        checkpoint_count = client.info()["checkpoints_total"]
        time.sleep(1)
        return client.info()["checkpoints_total"] == checkpoint_count >= cluster.thread_count

    # A start needs a delta file only if a committed manifest refers to it.
    if waits_for_checkpoints:
        wait_until(have_checkpoints_finished, "the checkpoints have finished")
    cluster.nodes[0].kill()
    return properties_by_source


def check_edges(cluster: Cluster, properties_by_source: dict[int, str]) -> None:
    cluster.wait_until_healthy()
    client = cluster.connect(decode_responses=True)
    for source, properties in properties_by_source.items():
        commands = [("EDGE.GET", "follow", source, target) for target in range(100)]
        assert [reply[1] for reply in execute_pipeline(client, commands)] == [properties] * 100
    cluster.run("verify")


def overwrite_files(paths: Iterable[Path]) -> None:
    assert sum(path.write_bytes(b"?" * path.stat().st_size) for path in paths) > 0


def check_edges_are_right_or_unavailable(node: Node, properties_by_source: dict[int, str]) -> int:
    """Returns the number of sources that are available."""
    pipeline = node.connect(decode_responses=True).pipeline(transaction=False)
    for source in properties_by_source:
        pipeline.execute_command("EDGE.DEGREE", "follow", "OUT", source)
        pipeline.execute_command("EDGE.GET", "follow", source, 99)
    replies = pipeline.execute(raise_on_error=False)
    for degree, edge, properties in zip(
        replies[::2], replies[1::2], properties_by_source.values(), strict=True
    ):
        assert degree == 100 or str(degree).startswith("UNAVAILABLE")
        assert str(edge).startswith("UNAVAILABLE") or edge[1] == properties
    return replies[::2].count(100)


@pytest.mark.parametrize("waits_for_checkpoints", [False, True])
def test_one_damaged_block_in_each_delta_file_costs_no_edge(
    create_cluster: ClusterFactory, waits_for_checkpoints: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--scrub-interval-ms=1000", "--checkpoint-log-mib=1")
    properties_by_source = add_edges_and_kill(cluster, waits_for_checkpoints)
    node = cluster.nodes[0]
    for path in list_data_files(node, [".deltas"]):
        if path.stat().st_size >= BLOCK_SIZE_BYTES:
            overwrite_bytes(path, 0, BLOCK_SIZE_BYTES)
    node.start()
    wait_until(lambda: "parity has repaired" in node.read_log(), "a chunk is repaired")
    time.sleep(3)  # The scrubber reads every other slice too.
    check_edges(cluster, properties_by_source)
    assert "store is unusable" not in node.read_log()
    assert node.connect().info()["damage_detections_total"] == 0
    assert not (node.data_directory / "superseded").exists()


@pytest.mark.parametrize("is_verified", [False, True])
def test_destroyed_delta_files_cost_no_other_shard(
    create_cluster: ClusterFactory, is_verified: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-interval-ms=200")
    node = cluster.nodes[0]
    node.connect().execute_command("KV.PUT", "key", "value")
    wait_until_saved(node, b"kkey")
    node.stop()
    earlier_paths = set(list_data_files(node))
    cluster.server_arguments[-1:] = ["--checkpoint-log-mib=1", "--scrub-interval-ms=1000"]
    node.start()
    if is_verified:
        cluster.run("verify")
    add_edges_and_kill(cluster)
    overwrite_files(set(list_data_files(node, [".deltas"])) - earlier_paths)
    start_damaged_nodes(cluster)
    assert recover_shards(cluster) == 1
    assert node.connect().execute_command("KV.GET", "key") == b"value"


@pytest.mark.parametrize("is_retired", [False, True])
def test_destroyed_delta_files_cause_no_wrong_reply(
    create_cluster: ClusterFactory, is_retired: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    node = cluster.nodes[0]
    node.connect().execute_command("KV.PUT", "key", "value")
    properties_by_source = add_edges_and_kill(cluster)
    overwrite_files(list_data_files(node, [".deltas"]))
    if is_retired:
        (node.data_directory / "store/invalid").write_text("damaged")
    node.start()
    if not is_retired:
        wait_until(lambda: "awaits a snapshot" in node.read_log(), "a replica is damaged")
    assert recover_shards(cluster) == 1
    assert check_edges_are_right_or_unavailable(node, properties_by_source) < 30
    pipeline = node.connect().pipeline(transaction=False).execute_command("KV.GET", "key")
    [reply] = pipeline.execute(raise_on_error=False)
    assert reply == b"value" or str(reply).startswith("UNAVAILABLE")


@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize("waits_for_checkpoints", [False, True])
def test_one_damaged_copy_of_each_manifest_costs_no_edge(
    create_cluster: ClusterFactory, copy_index: int, waits_for_checkpoints: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    node = cluster.nodes[0]
    properties_by_source = add_edges_and_kill(cluster, waits_for_checkpoints)
    for path in [*list_manifests(node), get_layout_path(node)]:
        overwrite_bytes(list_copies(path)[copy_index], 0, path.stat().st_size)
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(cluster, properties_by_source)


def test_destroyed_layout_costs_no_edge(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    node = cluster.nodes[0]
    properties_by_source = add_edges_and_kill(cluster)
    overwrite_files(list_copies(get_layout_path(node)))
    node.start()
    assert "store is unusable" in node.read_log()
    assert recover_shards(cluster) == 0
    check_edges(cluster, properties_by_source)


def test_destroyed_manifest_costs_only_the_shards_of_its_reactor(
    create_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    node = cluster.nodes[0]
    properties_by_source = add_edges_and_kill(cluster)
    assert len(list_manifests(node)) > 1
    overwrite_files(list_copies(list_manifests(node)[-1]))
    node.start()
    assert "store is unusable" in node.read_log()
    assert recover_shards(cluster) == 1
    assert 0 < check_edges_are_right_or_unavailable(node, properties_by_source) < 30


@expect_known_issue("nodes that reach no recovered node cannot learn of the recovery")
def test_superseded_majority_does_not_serve(create_cluster: ClusterFactory) -> None:
    cluster = start_cluster(create_cluster, 3)
    cluster.connect().execute_command("KV.PUT", "key", "value")
    for node in cluster.nodes[1:]:
        node.kill()
    assert recover_shards(cluster) == 0
    cluster.nodes[0].stop()
    for node in cluster.nodes[1:]:
        node.start()
    with detect_known_issue(pytest.fail.Exception), pytest.raises(TimeoutError):
        wait_until(lambda: is_key_readable(cluster), "the key is readable", 20)
