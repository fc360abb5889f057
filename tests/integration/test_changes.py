"""The change stream's commands and the `changes` subcommand."""

import base64
import json
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from change_stream import (
    Consumer,
    get_unix_time_ms,
    open_consumer,
    open_consumers,
    read_stream_info,
)
from harness import Cluster, execute_pipeline, start_program, wait_until


@pytest.fixture(scope="module")
def client(shared_cluster: Cluster) -> redis.Redis:
    connection = shared_cluster.connect()
    assert connection.execute_command("CHANGES.RETAIN", 3600) == b"OK"
    return connection


def add_edges(client: redis.Redis, edge_type: str, sources: range) -> None:
    for start in range(0, len(sources), 10_000):
        packed = b"".join(struct.pack("<3Q", source, 7, 1) for source in sources[start:][:10_000])
        client.execute_command("EDGE.ADDMANY", edge_type, packed)


def expect_expiry(client: redis.Redis, consumer: Consumer) -> None:
    with pytest.raises(redis.ResponseError, match=r"^EXPIRED "):
        consumer.read_until_now(client)


def test_only_conditional_writes_with_an_effect_are_recorded(
    client: redis.Redis, edge_type: str
) -> None:
    client.execute_command("EDGE.ADD", edge_type, 8, 9)
    consumer = open_consumer(client)
    replies = {
        "EDGE.ADD T 1 2 PROPS a XX": "REJECTED",
        "EDGE.ADD T 1 2 PROPS b UNLESS T 8 9": "REJECTED",
        "EDGE.ADD T 1 2 PROPS c IF T 9 8": "REJECTED",
        "EDGE.ADD T 1 2 PROPS d MAXDEGREE 0": "REJECTED",
        "EDGE.ADD T 1 2 TIME 5 PROPS e NX IF T 8 9 MAXDEGREE 1": 1,
        "EDGE.ADD T 1 2 PROPS f NX": 0,
        "EDGE.ADD T 1 3 MAXDEGREE 1": "REJECTED",
        "EDGE.ADD T 1 2 PROPS g XX": 0,
        "EDGE.REMOVE T 1 2 IFTIME 6": "REJECTED",
        "EDGE.REMOVE T 1 2 IFTIME 5": 1,
        "EDGE.ADD T 1 2 TIME 7 NX": 1,
    }
    for command, expected_reply in replies.items():
        arguments = [edge_type if word == "T" else word for word in command.split()]
        if expected_reply == "REJECTED":
            with pytest.raises(redis.ResponseError, match=r"^REJECTED "):
                client.execute_command(*arguments)
        else:
            assert client.execute_command(*arguments) == expected_reply

    changes = consumer.read_until_now(client, "TYPE", edge_type)
    assert [
        (
            change.operation,
            change.target,
            change.time,
            change.previous_properties,
            change.properties,
        )
        for change in changes
        if change.source == b"1"
    ] == [
        ("add", b"2", 5, b"", b"e"),
        ("update", b"2", 5, b"e", b"g"),
        ("remove", b"2", 5, b"g", b""),
        ("add", b"2", 7, b"", b""),
    ]


def test_records_describe_each_effective_write(
    shared_cluster: Cluster, client: redis.Redis, edge_type: str
) -> None:
    client.execute_command("EDGE.ADD", edge_type, 1, 9)
    consumer = open_consumer(client)
    writer = shared_cluster.nodes[1].connect(client_name="w" * 40)
    start_time_ms = get_unix_time_ms()
    for command in [
        ("EDGE.ADD", edge_type, 1, 2, "TIME", 5, "PROPS", b"\xff\x00"),
        ("EDGE.ADD", edge_type, 1, 2),
        ("EDGE.ADD", edge_type, 1, 2, "PROPS", b"\xff\x00"),
        ("EDGE.ADD", edge_type, 1, 2, "TIME", 6, "PROPS", "b"),
        ("EDGE.REPAIR", edge_type, 1, 2, 5),
        ("EDGE.REMOVE", edge_type, 1, 2),
        ("EDGE.REMOVE", edge_type, 1, 2),
        ("KV.PUT", "key", "value"),
    ]:
        writer.execute_command(*command)
    client.execute_command("EDGE.ADD", edge_type, 1, 2, "TIME", 8)
    end_time_ms = get_unix_time_ms()

    changes = consumer.read_until_now(shared_cluster.nodes[2].connect())
    assert [(*change[:6], *change[8:]) for change in changes] == [
        ("add", edge_type, b"1", b"2", 5, b"\xff\x00", "w" * 32, b""),
        ("update", edge_type, b"1", b"2", 5, b"b", "w" * 32, b"\xff\x00"),
        ("remove", edge_type, b"1", b"2", 5, b"", "w" * 32, b"b"),
        ("add", edge_type, b"1", b"2", 8, b"", "", b""),
    ]
    versions = [change.version for change in changes]
    assert versions == sorted(set(versions))
    assert all(start_time_ms <= change.commit_time <= end_time_ms for change in changes)


def test_concurrent_updates_name_their_predecessors(
    shared_cluster: Cluster, client: redis.Redis, edge_type: str
) -> None:
    consumer = open_consumer(client)

    def update_edge(index: int) -> None:
        writer = shared_cluster.nodes[index % 3].connect()
        commands = [("EDGE.ADD", edge_type, 1, 2, "PROPS", f"{index}:{n}") for n in range(100)]
        execute_pipeline(writer, commands)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(update_edge, range(8)))
    changes = consumer.read_until_now(client)
    assert len(changes) == 800
    values = [change.properties for change in changes]
    assert [change.previous_properties for change in changes] == [b"", *values[:-1]]
    assert client.execute_command("EDGE.GET", edge_type, 1, 2)[1] == values[-1]


@pytest.mark.parametrize(("count", "limit"), [(1, 1), (3, 7), (100, 10_000)])
def test_cursors_together_return_each_change_once(
    client: redis.Redis, edge_type: str, count: int, limit: int
) -> None:
    consumers = open_consumers(client, count)
    assert len(consumers) == min(count, 16)
    add_edges(client, edge_type, range(300))
    client.execute_command("EDGE.ADD", "like", count, limit)
    changes = [
        change
        for consumer in consumers
        for change in consumer.read_until_now(client, "LIMIT", limit, "TYPE", edge_type)
    ]
    assert sorted(int(change.source) for change in changes) == list(range(300))


def test_page_is_full_and_repeatable_while_changes_remain(
    client: redis.Redis, edge_type: str
) -> None:
    consumer = open_consumer(client)
    cursor = consumer.cursor
    execute_pipeline(client, [("EDGE.ADD", edge_type, 1, target) for target in range(150)])
    assert len(consumer.read_until_now(client)) == 150
    page = Consumer(cursor).read_page(client, "LIMIT", 100)
    assert len(page) == 100
    assert Consumer(cursor).read_page(client, "LIMIT", 100) == page


def test_large_properties_shorten_a_page(client: redis.Redis, edge_type: str) -> None:
    consumer = open_consumer(client)
    cursor = consumer.cursor
    properties = bytes(65536)
    execute_pipeline(
        client, [("EDGE.ADD", edge_type, n, 1, "PROPS", properties) for n in range(99)]
    )
    assert [change.properties for change in consumer.read_until_now(client)] == [properties] * 99
    assert 0 < len(Consumer(cursor).read_page(client)) < 64


def test_cursor_from_a_time_skips_earlier_changes(client: redis.Redis, edge_type: str) -> None:
    add_edges(client, edge_type, range(50_000))
    time.sleep(0.01)
    time_ms = get_unix_time_ms()
    add_edges(client, edge_type, range(50_000, 50_100))
    changes = open_consumer(client, "FROM", time_ms).read_until_now(client)
    assert sorted(int(change.source) for change in changes) == list(range(50_000, 50_100))
    oldest = open_consumer(client, "FROM", "OLDEST").read_until_now(client, "TYPE", edge_type)
    assert len(oldest) == 50_100
    with pytest.raises(redis.ResponseError, match=r"^EXPIRED FROM 1000 precedes"):
        open_consumer(client, "FROM", 1000)


def test_block_ends_with_a_change_and_delays_no_other_connection(
    shared_cluster: Cluster, client: redis.Redis, edge_type: str
) -> None:
    consumer = open_consumer(client)
    start_time = time.monotonic()
    assert consumer.read_page(client, "BLOCK", 5500) == []
    assert time.monotonic() - start_time >= 5.5
    with ThreadPoolExecutor(1) as executor:
        page = executor.submit(consumer.read_page, client, "BLOCK", 60_000, "TYPE", edge_type)
        writer = shared_cluster.connect()
        writer.execute_command("EDGE.ADD", "follow", 11, 12)
        time.sleep(0.5)
        writer.execute_command("EDGE.ADD", edge_type, 1, 2)
        assert [change.type for change in page.result(timeout=20)] == [edge_type]


def test_all_adds_keys_types_and_purges(shared_cluster: Cluster, client: redis.Redis) -> None:
    consumer = open_consumer(client, "ALL")
    value = bytes(range(256)) * 4096
    client.execute_command("KV.PUT", "a", value)
    client.execute_command("KV.PUT", "a", "other", "NX")
    client.execute_command("KV.CAS", "a", value, "")
    client.execute_command("KV.DELETE", "a")
    client.execute_command("KV.DELETE", "a")
    for _ in range(2):
        client.execute_command("EDGE.CREATETYPE", "recorded")
    client.execute_command("EDGE.ADD", "recorded", 3, 77, "TIME", 9)
    shared_cluster.run("purge", 77, "--dry-run")
    shared_cluster.run("purge", 77, "--type", "recorded", "--direction", "in", "--since", 4)
    changes = sorted(consumer.read_until_now(client), key=lambda change: change.target)
    filters = b'{"direction":"IN","since":4,"types":["recorded"]}'
    assert [(*change[:4], change.properties, change.origin) for change in changes] == [
        ("put", "", b"a", b"", value, ""),
        ("put", "", b"a", b"", b"", ""),
        ("delete", "", b"a", b"", b"", ""),
        ("createtype", "recorded", b"", b"", b"", ""),
        ("purge", "", b"77", b"", filters, "purge"),
        ("add", "recorded", b"3", b"77", b"", ""),
        ("remove", "recorded", b"3", b"77", b"", "purge"),
    ]


def test_invalid_arguments_are_named(client: redis.Redis) -> None:
    cursor = open_consumer(client).cursor
    damaged = cursor[:20] + (b"A" if cursor[20:21] != b"A" else b"B") + cursor[21:]
    for command, message in [
        (("CHANGES.RETAIN", -1), "seconds"),
        (("CHANGES.RETAIN", 1, "MAXBYTES", 0), "MAXBYTES"),
        (("CHANGES.RETAIN", 1, "BYTES", 5), "BYTES"),
        (("CHANGES.CURSORS", 0), "count"),
        (("CHANGES.CURSORS", 1, "FROM", "yesterday"), "FROM must be"),
        (("CHANGES.CURSORS", 1, "FROM", time.time_ns()), "FROM must be"),
        (("CHANGES.READ", "0"), "cursor is damaged"),
        (("CHANGES.READ", ""), "cursor is damaged"),
        (("CHANGES.READ", damaged), "cursor is damaged"),
        (("CHANGES.READ", cursor[:-4]), "cursor is damaged"),
        (("CHANGES.READ", cursor, "LIMIT", 0), "LIMIT"),
        (("CHANGES.READ", cursor, "BLOCK", 60_001), "BLOCK"),
        (("CHANGES.READ", cursor, "TYPE", "missing"), "unknown edge type"),
    ]:
        with pytest.raises(redis.ResponseError, match=message):
            client.execute_command(*command)
    assert read_stream_info(client)["retention_seconds"] == 3600


def test_stopping_the_stream_ends_its_cursors(cluster: Cluster, client: redis.Redis) -> None:
    foreign_consumer = open_consumer(client)
    client = cluster.connect()
    with pytest.raises(redis.ResponseError, match=r"set a retention with CHANGES\.RETAIN"):
        open_consumer(client)
    client.execute_command("EDGE.ADD", "follow", 1, 2)
    client.execute_command("CHANGES.RETAIN", 100)
    expect_expiry(client, foreign_consumer)
    consumer = open_consumer(client, "FROM", "OLDEST")
    client.execute_command("CHANGES.RETAIN", 200)
    client.execute_command("EDGE.ADD", "follow", 1, 3)
    assert [change.target for change in consumer.read_until_now(client)] == [b"3"]
    for seconds in (0, 100):
        client.execute_command("CHANGES.RETAIN", seconds)
        expect_expiry(client, Consumer(consumer.cursor))
        assert read_stream_info(client)["retained_bytes"] == 0


def test_retention_expires_only_cursors_that_need_dropped_changes(cluster: Cluster) -> None:
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    slow, current = open_consumer(client), open_consumer(client)
    add_edges(client, "follow", range(40_000))
    assert len(current.read_until_now(client)) == 40_000
    client.execute_command("CHANGES.RETAIN", 3600, "MAXBYTES", 800_000)
    wait_until(lambda: read_stream_info(client)["retained_bytes"] <= 800_000, "the limit holds")
    assert read_stream_info(client)["retained_bytes"] > 0
    expect_expiry(client, slow)
    client.execute_command("CHANGES.RETAIN", 1)
    wait_until(lambda: read_stream_info(client)["retained_bytes"] == 0, "all changes are dropped")
    client.execute_command("EDGE.ADD", "follow", 1, 2)
    assert len(current.read_until_now(client)) == 1


def test_partitions_get_their_own_shards_and_survive_a_restart(start_cluster) -> None:
    cluster = start_cluster()
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    consumer = open_consumer(client)
    for target in range(40):
        commands = [
            ("EDGE.ADD", "follow", n, 1, "PROPS", bytes([target]) * 9999) for n in range(40)
        ]
        execute_pipeline(client, commands)
    for _ in range(3):
        for shard in cluster.run_json("shard", "list"):
            cluster.run("shard", "split", shard["id"], check=False)
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    cluster.wait_until_healthy()
    client = cluster.connect()
    assert len(consumer.read_until_now(client)) == 1600
    assert cluster.run_json("verify")["forward_link_count"] == 40


def test_growing_partition_is_cut_out_and_frees_its_disk_space(start_cluster) -> None:
    cluster = start_cluster(server_arguments=["--split-size-mib=4"])
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    consumer = open_consumer(client)
    for index in range(400):
        client.execute_command("EDGE.ADD", "follow", 1, 2, "PROPS", bytes([index % 2]) * 60_000)

    def has_partition_shard() -> bool:
        bounds = [(shard["start"], shard["end"]) for shard in cluster.run_json("shard", "list")]
        return any(start.endswith("ffff03") and end == start[:-1] + "4" for start, end in bounds)

    def get_disk_bytes() -> int:
        return client.info()["engine_disk_bytes"]

    wait_until(has_partition_shard, "the partition has its own shard")
    assert len(consumer.read_until_now(client)) == 400
    assert cluster.run_json("verify")["forward_link_count"] == 1
    wait_until(lambda: get_disk_bytes() > 30e6, "the partition is saved")
    client.execute_command("CHANGES.RETAIN", 1)
    wait_until(lambda: get_disk_bytes() < 10e6, "the partition's files are deleted", 90)


def test_cursor_does_not_cross_a_recovery(cluster: Cluster) -> None:
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    consumer = open_consumer(client)
    cluster.wait_until_healthy()
    cluster.nodes[0].stop()
    add_edges(cluster.connect(), "follow", range(100))
    for node in cluster.nodes[1:]:
        node.kill()
    cluster.nodes[0].start()
    cluster.recover_shards()
    cluster.run("verify", "--repair")
    client = cluster.connect()
    expect_expiry(client, consumer)
    consumer = open_consumer(client)
    client.execute_command("EDGE.ADD", "follow", 500, 1)
    assert [change.source for change in consumer.read_until_now(client)] == [b"500"]


def test_subcommand_prints_each_change_and_resumes(
    shared_cluster: Cluster, client: redis.Redis, edge_type: str, tmp_path: Path
) -> None:
    def print_changes(*options: object) -> list[dict]:
        arguments = ("changes", "--cursor-file", tmp_path / "cursor", "--type", edge_type)
        output = shared_cluster.run(*arguments, *options).stdout
        return [json.loads(line) for line in output.split("\n")[:-1]]

    client.execute_command("EDGE.ADD", edge_type, 2**64 - 1, 2, "TIME", 5, "PROPS", 'é"\n')
    client.execute_command("EDGE.ADD", edge_type, 2**64 - 1, 2, "PROPS", b"\xff")
    added, updated = print_changes()
    assert added | {"version": 0, "commit_time": 0} == {
        "operation": "add",
        "type": edge_type,
        "source": str(2**64 - 1),
        "target": "2",
        "time": 5,
        "properties": 'é"\n',
        "version": 0,
        "commit_time": 0,
        "origin": "",
        "previous_properties": "",
    }
    assert base64.b64decode(updated["properties_base64"]) == b"\xff"
    assert print_changes() == []
    add_edges(client, edge_type, range(12_000))
    assert len(print_changes()) == 12_000
    result = shared_cluster.run("changes", "--cursor-file", tmp_path / "cursor", check=False)
    assert result.returncode == 1
    assert edge_type in result.stderr


def test_subcommand_partitions_and_follows(
    shared_cluster: Cluster, client: redis.Redis, edge_type: str, tmp_path: Path
) -> None:
    add_edges(client, edge_type, range(100))
    sources = []
    for index in range(3):
        options = ("--cursor-file", tmp_path / str(index), "--partition", f"{index}/3")
        output = shared_cluster.run("changes", "--type", edge_type, *options).stdout
        sources += [int(json.loads(line)["source"]) for line in output.splitlines()]
    assert sorted(sources) == list(range(100))

    path = tmp_path / "follower"
    command = shared_cluster.build_command("changes", "--cursor-file", path, "--from", "now")
    with start_program(*command, "--follow") as process:
        wait_until(path.exists, "the cursor is saved")
        client.execute_command("EDGE.REMOVE", edge_type, 5, 7)
        assert json.loads(process.stdout.readline())["operation"] == "remove"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--partition", "2/2"), "--partition"),
        (("--partition", "0/17"), "at most 16"),
        (("--type", "missing"), "--type"),
        (("--from", "soon"), "FROM must be"),
    ],
)
@pytest.mark.usefixtures("client")
def test_subcommand_refuses_invalid_options(
    shared_cluster: Cluster, tmp_path: Path, options: tuple[str, ...], message: str
) -> None:
    path = tmp_path / "cursor"
    result = shared_cluster.run("changes", "--cursor-file", path, *options, check=False)
    assert result.returncode != 0
    assert message in result.stderr
    assert not path.exists()
