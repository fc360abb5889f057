"""`shard recover` with damaged tables, logs and change files."""

import random
import re
import secrets
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest
import redis
from harness import Cluster, execute_pipeline, scan_list, wait_until
from known_issues import detect_known_issue, expect_known_issue

ClusterFactory = Callable[..., Cluster]
EDGE_COUNT = 3000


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


def list_data_tables(directory: Path) -> list[Path]:
    """Omits the replicas' records, which repeat the properties of writes in progress."""
    return [
        path for path in directory.glob("*.sst") if not re.search(b"[xy]r", path.read_bytes()[:16])
    ]


def recover_shards(cluster: Cluster) -> int:
    """Returns the exit status."""
    return cluster.recover_shards(check=False).returncode


def get_key_shard(cluster: Cluster) -> int:
    shards = cluster.run_json("shard", "list")
    return next(shard["id"] for shard in shards if shard["start"] == b"k".hex())


@pytest.mark.parametrize("source_count", [300, 1])
def test_replicas_with_disjoint_damage_supply_every_edge(
    create_cluster: ClusterFactory, source_count: int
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
    wait_until(
        lambda: all(node.connect().info()["cache_dirty_bytes"] == 0 for node in cluster.nodes),
        "the checkpoints have started",
    )
    shards = execute_pipeline(client, [("EDGE.LOCATE", "follow", "OUT", edge[0]) for edge in edges])
    values = [
        value
        for value, shard in zip(edges.values(), shards, strict=True)
        if shard[0][0] == shards[0][0][0]
    ]
    damaged_values = values[:: 1 if source_count > 1 else len(values) // 3]
    for node, value in zip(cluster.nodes, damaged_values, strict=False):
        directory = node.data_directory / "store/engine"
        wait_until(
            lambda directory=directory, value=value: any(
                value[:16].encode() in path.read_bytes() for path in list_data_tables(directory)
            ),
            "a table holds the value",
        )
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
        overwrite_value(list_data_tables(node.data_directory / "store/engine"), value)
    cluster.start()
    wait_until(
        lambda: all("awaits a snapshot" in node.read_log() for node in cluster.nodes),
        "every replica is damaged",
    )

    assert recover_shards(cluster) == 0
    cluster.wait_until_healthy()
    client = cluster.connect(decode_responses=True)
    replies = execute_pipeline(client, [("EDGE.GET", "follow", *edge) for edge in edges])
    assert [reply[1] for reply in replies] == list(edges.values())
    assert not any(
        execute_pipeline(client, [("EDGE.GET", "follow", *edge) for edge in removed_edges])
    )
    cluster.run("verify")


@expect_known_issue("replays that stop at three different writes supply no block", strict=False)
def test_list_survives_if_each_replay_stops_at_another_block(
    create_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(create_cluster, 3, "--checkpoint-interval-ms=500")
    # Only the blocks of the OUT list and of its index hold these IDs.
    targets = sorted(random.Random(1).sample(range(2**62), 30_000))
    execute_pipeline(
        cluster.connect(),
        [
            ("EDGE.ADD", "follow", 1, target, "TIME", time_ms)
            for time_ms, target in enumerate(targets, 1)
        ],
    )
    removed_targets = targets[5000::10_000]
    wait_until(
        lambda: all(node.connect().info()["cache_dirty_bytes"] == 0 for node in cluster.nodes),
        "the checkpoints have started",
    )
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
    for node, target in zip(cluster.nodes, removed_targets, strict=True):
        for path in list_data_tables(node.data_directory / "store/engine"):
            path.write_bytes(path.read_bytes().replace(target.to_bytes(8, "little"), b"?" * 8))
    cluster.start()
    wait_until(
        lambda: all("awaits a snapshot" in node.read_log() for node in cluster.nodes),
        "every replica is damaged",
    )
    with detect_known_issue():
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
    wait_until(
        lambda: any(value[:16].encode() in path.read_bytes() for path in list_tables(cluster)),
        "a table holds the value",
    )
    damaged_node.stop()
    lost_node.kill()
    overwrite_value(list_tables(cluster), value)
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
    """Leaves change files on the only node. Returns the properties of each source's edges."""
    client = cluster.connect()
    properties_by_source = {source: secrets.token_hex(500) for source in range(30)}
    for source, properties in properties_by_source.items():
        commands = [
            ("EDGE.ADD", "follow", source, target, "PROPS", properties) for target in range(100)
        ]
        execute_pipeline(client, commands)

    def have_checkpoints_finished() -> bool:
        checkpoint_count = client.info()["partial_checkpoints_total"]
        time.sleep(1)
        return (
            client.info()["partial_checkpoints_total"] == checkpoint_count >= cluster.thread_count
        )

    # A start reads a change file only if a committed checkpoint refers to it.
    if waits_for_checkpoints:
        wait_until(have_checkpoints_finished, "the partial checkpoints have finished")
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


@pytest.mark.parametrize("waits_for_checkpoints", [False, True])
def test_node_starts_from_the_copy_of_a_damaged_change_file(
    create_cluster: ClusterFactory, waits_for_checkpoints: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    properties_by_source = add_edges_and_kill(cluster, waits_for_checkpoints)
    node = cluster.nodes[0]
    overwrite_files(node.data_directory.glob("store/changes/[0-9]"))
    node.start()
    assert "store is unusable" not in node.read_log()
    check_edges(cluster, properties_by_source)


@pytest.mark.parametrize("is_verified", [False, True])
def test_damaged_change_file_costs_no_other_shard(
    create_cluster: ClusterFactory, is_verified: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-interval-ms=200")
    node = cluster.nodes[0]
    client = cluster.connect()
    client.execute_command("KV.PUT", "key", "value")
    # Without a full checkpoint, the key itself would be in a change file.
    wait_until(
        lambda: any(b"kkey" in path.read_bytes() for path in list_tables(cluster)),
        "a table holds the key",
    )
    node.stop()
    cluster.server_arguments[-1] = "--checkpoint-log-mib=1"
    node.start()
    if is_verified:
        cluster.run("verify")
    add_edges_and_kill(cluster)
    overwrite_files(node.data_directory.glob("store/changes/*"))
    node.start()
    assert "checksum mismatch" in node.read_log()
    assert recover_shards(cluster) == 1
    assert is_key_readable(cluster)
    assert node.connect().execute_command("KV.GET", "key") == b"value"


def test_destroyed_change_files_cause_no_wrong_reply(
    create_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    node = cluster.nodes[0]
    node.connect().execute_command("KV.PUT", "key", "value")
    add_edges_and_kill(cluster)
    overwrite_files(node.data_directory.glob("store/changes/*"))
    node.start()
    assert recover_shards(cluster) == 1
    pipeline = node.connect().pipeline(transaction=False)
    pipeline.execute_command("KV.GET", "key").execute_command("EDGE.DEGREE", "follow", "OUT", 0)
    replies = pipeline.execute(raise_on_error=False)
    for reply, expected in zip(replies, [b"value", 100], strict=True):
        assert reply == expected or str(reply).startswith("UNAVAILABLE")


def list_tables(cluster: Cluster) -> list[Path]:
    return list(cluster.nodes[0].data_directory.glob("store/engine/*.sst"))


@pytest.mark.parametrize("key_prefix", [b"xr", b"yr"], ids=["records", "copies"])
@pytest.mark.parametrize("waits_for_checkpoints", [False, True])
def test_damaged_replica_records_cost_no_edge(
    create_cluster: ClusterFactory, key_prefix: bytes, waits_for_checkpoints: bool
) -> None:
    cluster = start_cluster(create_cluster, 1, "--checkpoint-log-mib=1")
    properties_by_source = add_edges_and_kill(cluster, waits_for_checkpoints)
    overwrite_files(path for path in list_tables(cluster) if key_prefix in path.read_bytes()[:16])
    cluster.nodes[0].start()
    assert ("store is unusable" in cluster.nodes[0].read_log()) == (key_prefix == b"xr")
    assert recover_shards(cluster) == 0
    check_edges(cluster, properties_by_source)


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
