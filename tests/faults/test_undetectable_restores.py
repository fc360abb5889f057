"""Disk faults that leave no evidence on the node, and the procedures that make them safe."""

import shutil
import time
from collections.abc import Callable

import pytest
import redis
from harness import Cluster, Node, execute_pipeline, run_hivegraph, wait_until
from known_issues import detect_known_issue, expect_known_issue

FOLLOWERS = range(100, 2100)
# Maps the printed line of each written row to that of the log entry that writes it.
ENTRIES_BY_ROW = {"key\tkey\tnew": "put\tkey\tnew"} | {
    f"{kind}\tfollow\t{source}\t7\t{row_fields}": f"add\tfollow\t{source}\t7\t5\t{properties}"
    for kind, row_fields, properties in [
        ("out", "5\t", "p"),
        ("properties", "0\tp", "p"),
        ("in", "5\t", ""),
    ]
    for source in FOLLOWERS
}


@pytest.fixture
def start_cluster(create_cluster):
    def start_initialized_cluster(node_count=3, **options):
        cluster = create_cluster(node_count, **options)
        cluster.start()
        cluster.initialize()
        return cluster

    return start_initialized_cluster


def read_key(cluster):
    """Returns the value, or None while its shard does not serve or the node restarts itself."""
    try:
        return cluster.connect().execute_command("KV.GET", "key") or b"absent"
    except (redis.ResponseError, redis.ConnectionError):
        return None


def read_superseded_lines(node: Node) -> set[str]:
    lines: set[str] = set()
    for path in node.data_directory.glob("superseded/*/replica"):
        lines.update(run_hivegraph("print-superseded", path.parent).stdout.splitlines())
    return lines


def add_followers(cluster: Cluster) -> None:
    commands = [("EDGE.ADD", "follow", source, 7, "TIME", 5, "PROPS", "p") for source in FOLLOWERS]
    execute_pipeline(cluster.connect(), commands)


def take_block_snapshot(node, link_directory):
    """Returns a function that restores the inodes of the store's files, and their contents."""

    def list_files():
        paths = node.data_directory.rglob("*")
        return [path for path in paths if path.is_file() and path.name != "sentinel"]

    node.pause()
    node.wait_until_paused()
    contents = {path: path.read_bytes() for path in list_files()}
    for index, path in enumerate(contents):
        (link_directory / str(index)).hardlink_to(path)
    node.resume()

    def restore_snapshot():
        for path in list_files():
            path.unlink()
        for index, (path, content) in enumerate(contents.items()):
            (link_directory / str(index)).rename(path).write_bytes(content)

    return restore_snapshot


@pytest.fixture
def rolled_back_cluster(start_cluster, tmp_path, request):
    """A stopped cluster in which only node 0 has the last writes, and node 1 has lost them."""
    cluster = start_cluster()
    cluster.connect().execute_command("KV.PUT", "key", "old")
    cluster.nodes[2].kill()
    wait_until(lambda: read_key(cluster), "two nodes serve")
    restore_snapshot = take_block_snapshot(cluster.nodes[1], tmp_path)
    if getattr(request, "param", None) == "split":
        shard_id, _ = list_placements(cluster)[b"k".hex()]
        cluster.run("shard", "split", shard_id, "--key", b"ka".hex())
    add_followers(cluster)
    time.sleep(0.5)  # Node 0 logs that the edges are committed, but not that the key is.
    cluster.connect().execute_command("KV.PUT", "key", "new")
    for node in cluster.nodes:
        node.kill()
    restore_snapshot()
    return cluster


@expect_known_issue("a rolled-back block device serves while the other holder of a write is down")
def test_rolled_back_node_and_lagging_node_serve_no_old_value(rolled_back_cluster):
    for node in rolled_back_cluster.nodes[1:]:
        node.start()
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with detect_known_issue():
            assert read_key(rolled_back_cluster) in (None, b"new")
        time.sleep(0.1)


def test_outdated_mark_makes_a_block_rollback_safe(rolled_back_cluster):
    nodes = rolled_back_cluster.nodes
    (nodes[1].data_directory / "store/outdated").touch()
    for node in nodes[1:]:
        node.start()
    time.sleep(8)
    assert read_key(rolled_back_cluster) is None
    nodes[0].start()
    assert wait_until(lambda: read_key(rolled_back_cluster), "all nodes serve") == b"new"


def test_writes_that_a_block_rollback_loses_can_be_printed(rolled_back_cluster):
    cluster = rolled_back_cluster
    for node in cluster.nodes[1:]:
        node.start()
    wait_until(
        lambda: read_key(cluster) and cluster.run_json("status")["unavailable_shard_count"] == 0,
        "two nodes serve every shard",
    )
    cluster.start()
    wait_until(
        lambda: "superseded histories" in cluster.run("status", check=False).stdout,
        "status reports it",
    )

    def are_all_writes_saved():
        lines = read_superseded_lines(cluster.nodes[0])
        # Node 0 stops applying a log as soon as it detects the conflict, even during its replay.
        return all(row in lines or entry in lines for row, entry in ENTRIES_BY_ROW.items())

    wait_until(are_all_writes_saved, "node 0 has saved every lost write")
    cluster.wait_until_healthy()

    rows_path = next(cluster.nodes[0].data_directory.glob("superseded/*/rows-0"))
    rows_path.unlink()
    result = run_hivegraph("print-superseded", rows_path.parent, check=False)
    assert result.returncode == 1
    assert "rows-0" in result.stderr


def test_applied_writes_are_printed_as_rows(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    add_followers(cluster)
    cluster.connect().execute_command("KV.PUT", "key", "new")
    cluster.run("verify")  # Every replica applies its log before it reports a checksum.
    cluster.nodes[1].kill()
    cluster.nodes[2].pause()
    wait_until(
        lambda: sum(node["live"] for node in cluster.run_json("status", check=False)["nodes"]) == 1,
        "only node 0 is live",
    )
    cluster.recover_shards(cluster.nodes[2])
    cluster.nodes[2].resume()
    wait_until(
        lambda: read_superseded_lines(cluster.nodes[2]) >= ENTRIES_BY_ROW.keys(),
        "node 2 has saved every row",
    )


@pytest.mark.parametrize("rolled_back_cluster", ["split"], indirect=True)
def test_shard_serves_after_the_holder_of_a_lost_split_returns(rolled_back_cluster):
    cluster = rolled_back_cluster
    for node in cluster.nodes[1:]:
        node.start()
    wait_until(lambda: read_key(cluster), "two nodes serve")
    cluster.start()
    time.sleep(10)
    wait_until(lambda: read_key(cluster), "all nodes serve", 20)


def switch_directories(nodes, *, hidden_suffix, visible_suffix):
    """Restarts the nodes with another directory at their mount points."""
    for node in nodes:
        node.stop()
    for node in nodes:
        directory = node.data_directory
        directory.rename(directory.with_suffix(hidden_suffix))
        directory.with_suffix(visible_suffix).mkdir(exist_ok=True)
        directory.with_suffix(visible_suffix).rename(directory)
        node.start()


def replace_stores_in_turn(cluster, **suffixes):
    def get_node_id(address):
        nodes = cluster.run_json("status", "--wait-replicated")["nodes"]
        return next(node["id"] for node in nodes if node["address"] == address)

    for node in cluster.nodes:
        old_id = get_node_id(node.address)
        switch_directories([node], **suffixes)
        wait_until(
            lambda address=node.address, old_id=old_id: get_node_id(address) != old_id,
            "the node has a new ID and all of its replicas",
        )


@pytest.fixture
def remounted_cluster(start_cluster):
    """All nodes have run without their disks, which have then been mounted together."""
    cluster = start_cluster()
    replace_stores_in_turn(cluster, hidden_suffix=".disk", visible_suffix=".root")
    assert cluster.run("status").stdout.count("check that its disk is mounted") == 3
    cluster.connect().execute_command("KV.PUT", "key", "new")
    switch_directories(cluster.nodes, hidden_suffix=".root", visible_suffix=".disk")
    return cluster


def test_missing_disks_can_be_mounted_in_turn(remounted_cluster):
    time.sleep(10)
    switch_directories(remounted_cluster.nodes, hidden_suffix=".disk", visible_suffix=".root")
    for node in remounted_cluster.nodes:
        shutil.rmtree(node.data_directory.with_suffix(".disk"))
    replace_stores_in_turn(remounted_cluster, hidden_suffix=".root", visible_suffix=".disk")
    assert wait_until(lambda: read_key(remounted_cluster), "the key is served") == b"new"


def list_placements(cluster):
    shards = cluster.run_json("shard", "list")
    return {shard["start"]: (shard["id"], shard["replicas"]) for shard in shards}


@pytest.mark.parametrize(
    "steps",
    [
        "A B C D E",
        "A B C AD BE D E",
        pytest.param(
            "D E AD BE A B CA C",
            marks=expect_known_issue("a shard that moves between snapshots can be in none"),
        ),
    ],
)
def test_snapshots_of_all_nodes_keep_an_earlier_write(start_cluster, steps):
    """One letter snapshots that node, and two move a replica. The shard starts on A, B and C."""
    cluster = start_cluster(5, server_arguments=["--balancing=false"])
    cluster.connect().execute_command("KV.PUT", "key", "old")
    placements = list_placements(cluster)
    shard_id, addresses = placements[b"k".hex()]
    ordered_nodes = sorted(cluster.nodes, key=lambda node: node.address not in addresses)
    nodes = dict(zip("ABCDE", ordered_nodes, strict=True))
    for step in steps.split():
        node = nodes[step[0]]
        if len(step) == 1:
            node.pause()
            node.wait_until_paused()
            shutil.copytree(node.data_directory, node.data_directory.with_suffix(".snapshot"))
            node.resume()
        else:
            target = nodes[step[1]].address
            cluster.run("shard", "move", shard_id, "--from", node.address, "--to", target)
            time.sleep(4)  # The source destroys its replica.
    assert (list_placements(cluster) == placements) == (steps == "A B C D E")

    switch_directories(cluster.nodes, hidden_suffix=".lost", visible_suffix=".snapshot")
    time.sleep(10)
    cluster.recover_shards(check=False)
    with detect_known_issue(TimeoutError):
        wait_until(lambda: read_key(cluster) == b"old", "the key is served", 20)
    for writer in cluster.nodes:
        writer.connect().execute_command("KV.PUT", "key", writer.name)
        for reader in cluster.nodes:
            assert reader.connect().execute_command("KV.GET", "key") == writer.name.encode()


def test_isolated_former_members_serve_no_old_value(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(6, server_arguments=["--balancing=false"])
    cluster.connect().execute_command("KV.PUT", "key", "old")
    shard_id, addresses = list_placements(cluster)[b"k".hex()]
    sources = [node for node in cluster.nodes if node.address in addresses]
    targets = [node for node in cluster.nodes if node not in sources]
    for node in sources:
        node.pause()
        node.wait_until_paused()
        shutil.copytree(node.data_directory, node.data_directory.with_suffix(".snapshot"))
        node.resume()
    for source, target in zip(sources, targets, strict=True):
        cluster.run("shard", "move", shard_id, "--from", source.address, "--to", target.address)
    cluster.connect().execute_command("KV.PUT", "key", "new")

    for node in targets:
        node.pause()
    switch_directories(sources, hidden_suffix=".lost", visible_suffix=".snapshot")
    time.sleep(10)
    assert read_key(sources[0]) is None
    for node in targets:
        node.resume()
    assert wait_until(lambda: read_key(sources[0]), "the current voters serve") == b"new"
