"""Requests between a restore from snapshots of different moments and `verify --repair`."""

import shutil
import subprocess
import threading
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest
import redis
from client_proxy import start_proxy
from edge_files import export_edges, import_edges
from harness import BINARY_PATH, HOST, Cluster, Node, execute_pipeline, run_hivegraph, wait_until

Edge = tuple[int, int]

EDGES = {(source, source + 1000): (5, b"") for source in range(300)}


@pytest.fixture
def two_nodes(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A cluster in which each node has the only replicas of some shards."""
    cluster = start_cluster(2, replica_count=1, server_arguments=["--balancing=false"])
    cluster.wait_until_healthy()
    return cluster


def lose_writes_of_first_node(
    cluster: Cluster, snapshot: Path, write: Callable[[], object]
) -> None:
    node = cluster.nodes[0]
    node.stop()
    shutil.copytree(node.data_directory, snapshot)
    node.start()
    cluster.wait_until_healthy()
    write()
    node.delete_data()
    shutil.copytree(snapshot, node.data_directory)
    node.start()
    cluster.wait_until_healthy()


def try_writes(cluster: Cluster, name: str, edges: Iterable[Edge]) -> dict[Edge, int | None]:
    """Returns the reply for each edge, or None if the write was refused."""
    execute, replies = cluster.connect().execute_command, {}
    for edge in edges:
        try:
            replies[edge] = execute(name, "follow", *edge, *["TIME", 5] * (name == "EDGE.ADD"))
        except redis.ResponseError as error:
            if not str(error).endswith("`hivegraph verify --repair` has run"):
                raise
            replies[edge] = None
    return replies


def remove_edges(cluster: Cluster) -> None:
    execute_pipeline(cluster.connect(), [("EDGE.REMOVE", "follow", *edge) for edge in EDGES])


def read_copies(cluster: Cluster) -> dict[Edge, tuple[bool, bool]]:
    """Returns whether each edge has its index entry, and its reverse link."""
    execute = cluster.connect().execute_command
    return {
        (source, target): (
            execute("EDGE.GET", "follow", source, target) is not None,
            bool(execute("EDGE.HASLINK", "follow", "IN", target, source, 5)),
        )
        for source, target in EDGES
    }


def list_edges_with_an_intact_end(cluster: Cluster) -> set[Edge]:
    execute = cluster.connect().execute_command
    return {edge for edge in EDGES if b"intact" in execute("EDGE.INTEGRITY", "follow", *edge, 5)}


def list_reverse_only_edges(cluster: Cluster) -> list[Edge]:
    return [edge for edge, copies in read_copies(cluster).items() if copies == (False, True)]


def list_shard_phases(cluster: Cluster) -> list[set[bytes]]:
    client, phases, cursor = cluster.connect(), [], b"0"
    while True:
        cursor, losses = client.execute_command("EDGE.LOSSES", cursor)
        phases.append({phase for _, phase in losses})
        if cursor == b"0":
            return phases


def list_loss_phases(cluster: Cluster) -> set[bytes]:
    return set().union(*list_shard_phases(cluster))


def test_guard_whose_edge_was_lost_refuses_the_add(two_nodes: Cluster, tmp_path: Path) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", {(5000, 1): (5, b"")})
    lose_writes_of_first_node(
        cluster, tmp_path / "snapshot", lambda: import_edges(cluster, "follow", EDGES)
    )
    execute = cluster.connect().execute_command
    lost_guard = list_reverse_only_edges(cluster)[0]
    intact_guard = next(edge for edge, copies in read_copies(cluster).items() if all(copies))
    add = ("EDGE.ADD", "follow", *reversed(intact_guard), "UNLESS", "follow")
    with pytest.raises(redis.ResponseError, match="REJECTED"):
        execute(*add, *intact_guard)
    with pytest.raises(redis.ResponseError, match="verify --repair"):
        execute(*add, *lost_guard)
    cluster.run("verify", "--repair", "--keep", "--undo-file", tmp_path / "undo.tsv")
    with pytest.raises(redis.ResponseError, match="REJECTED"):
        execute(*add, *lost_guard)


@pytest.mark.parametrize("command", ["EDGE.ADD", "EDGE.REMOVE"])
def test_write_is_refused_without_effect_if_either_end_has_a_loss(
    two_nodes: Cluster, tmp_path: Path, command: str
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", EDGES if command == "EDGE.REMOVE" else {(5000, 1): (5, b"")})
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: None)
    execute = cluster.connect().execute_command
    ends = {edge: tuple(execute("EDGE.INTEGRITY", "follow", *edge, 5)[::2]) for edge in EDGES}
    assert len(set(ends.values())) == 4

    replies = try_writes(cluster, command, EDGES)
    assert replies == {edge: None if b"lost" in ends[edge] else 1 for edge in EDGES}
    assert read_copies(cluster) == {
        edge: ((command == "EDGE.ADD") == (reply == 1),) * 2 for edge, reply in replies.items()
    }
    assert execute("KV.PUT", "key", "value")
    assert cluster.run_json("verify", "--repair")["findings"] == []
    assert try_writes(cluster, command, EDGES) == {
        edge: int(reply is None) for edge, reply in replies.items()
    }


def test_import_fails_until_the_repair(two_nodes: Cluster, tmp_path: Path) -> None:
    cluster = two_nodes
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: None)
    with pytest.raises(AssertionError, match="verify --repair"):
        import_edges(cluster, "follow", EDGES)
    assert cluster.run_json("verify", "--repair")["findings"] == []
    import_edges(cluster, "follow", EDGES)
    assert export_edges(cluster, "follow") == EDGES


def test_repair_restores_every_add_that_an_intact_shard_has(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    assert list_loss_phases(cluster) == set()
    lose_writes_of_first_node(
        cluster, tmp_path / "snapshot", lambda: import_edges(cluster, "follow", EDGES)
    )
    reverse_only_edges = list_reverse_only_edges(cluster)
    assert set(try_writes(cluster, "EDGE.REMOVE", reverse_only_edges).values()) == {None}
    cluster.nodes[0].restart()
    cluster.wait_until_healthy()

    for command in [("export", "-", "--type=follow"), ("backup", tmp_path / "backup")]:
        result = cluster.run(*command, check=False)
        assert result.returncode == 1
        assert "run `hivegraph verify --repair` first" in result.stderr
    assert "then purge again" in cluster.run("purge", reverse_only_edges[0][0], check=False).stderr
    assert list_loss_phases(cluster) == {b"unrepaired"}

    expected_edges = list_edges_with_an_intact_end(cluster)
    messages = cluster.run("verify", "--repair").stderr.splitlines()
    assert {message for message in messages if "without properties" in message} == {
        "restoring without properties: follow {} -> {} at time 5".format(*edge)
        for edge in reverse_only_edges
    }
    cluster.run("purge", 5000)
    assert list_loss_phases(cluster) == {b"repaired"}
    assert export_edges(cluster, "follow").keys() == expected_edges
    assert cluster.run_json("verify")["findings"] == []
    cluster.nodes[0].restart()
    cluster.wait_until_healthy()
    assert "verifying" not in cluster.run("backup", tmp_path / "backup").stderr


def test_repair_keeps_every_removal_that_an_intact_shard_has_and_can_be_undone(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    edges = {edge: (5, b"\t\n\\\xff%d" % edge[0]) for edge in EDGES}
    import_edges(cluster, "follow", edges)
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: remove_edges(cluster))
    copies = read_copies(cluster)
    assert len(set(copies.values())) == 4
    expected_edges = EDGES.keys() - list_edges_with_an_intact_end(cluster)
    undo_path = tmp_path / "undo.tsv"
    result = cluster.run("verify", "--repair", "--undo-file", undo_path)
    assert export_edges(cluster, "follow").keys() == expected_edges
    assert cluster.run_json("verify")["findings"] == []
    removed_count = sum(indexed != linked for indexed, linked in copies.values())
    assert f"Removed {removed_count} edges and restored 0" in result.stdout

    assert cluster.run_json("verify", "--undo", undo_path)["added_count"] == removed_count
    assert export_edges(cluster, "follow") == {
        edge: edges[edge] if indexed else (5, b"")
        for edge, (indexed, linked) in copies.items()
        if indexed or linked
    }
    assert cluster.run_json("verify", "--undo", undo_path)["skipped_count"] == removed_count


def test_repair_keeps_the_later_time_of_an_edge_that_was_added_again(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", dict.fromkeys(EDGES, (5, b"old")))

    def add_edges_again() -> None:
        remove_edges(cluster)
        import_edges(cluster, "follow", dict.fromkeys(EDGES, (6, b"")))

    lose_writes_of_first_node(cluster, tmp_path / "snapshot", add_edges_again)
    newer_edges = list_edges_with_an_intact_end(cluster)
    one_sided_edges = {
        edge
        for edge in newer_edges
        if b"lost" in cluster.connect().execute_command("EDGE.INTEGRITY", "follow", *edge, 5)
    }
    undo_path = cluster.directory / cluster.run_json("verify", "--repair")["undo_file"]
    assert export_edges(cluster, "follow") == {
        edge: (6, b"") if edge in newer_edges else (5, b"old") for edge in EDGES
    }
    cluster.run("verify", "--undo", undo_path)
    assert {edge: time_ms for edge, (time_ms, _) in export_edges(cluster, "follow").items()} == {
        edge: 6 if edge in newer_edges - one_sided_edges else 5 for edge in EDGES
    }


@pytest.mark.parametrize("lost_write", ["add", "removal"])
@pytest.mark.parametrize("option", ["--keep", "--drop"])
def test_repair_needs_an_option_if_both_ends_have_a_loss(
    two_nodes: Cluster, tmp_path: Path, lost_write: str, option: str
) -> None:
    cluster = two_nodes
    if lost_write == "removal":
        import_edges(cluster, "follow", EDGES)
    lose_writes_of_first_node(
        cluster,
        tmp_path / "first",
        lambda: (
            import_edges(cluster, "follow", EDGES) if lost_write == "add" else remove_edges(cluster)
        ),
    )
    cluster.nodes.reverse()
    lose_writes_of_first_node(cluster, tmp_path / "second", lambda: None)
    copies = read_copies(cluster)
    result = cluster.run("verify", "--repair", check=False)
    assert result.returncode == 1
    assert "with --keep to restore them, or with --drop" in result.stderr
    assert read_copies(cluster) == copies
    assert list_loss_phases(cluster) == {b"unrepaired"}

    undo_path = tmp_path / "undo.tsv"
    cluster.run("verify", "--repair", option, "--undo-file", undo_path)
    kept, dropped = ({edge for edge in EDGES if rule(copies[edge])} for rule in (any, all))
    assert export_edges(cluster, "follow").keys() == (kept if option == "--keep" else dropped)
    cluster.run("verify", "--undo", undo_path)
    assert export_edges(cluster, "follow").keys() == (dropped if option == "--keep" else kept)
    assert cluster.run_json("verify")["findings"] == []


def test_undo_keeps_later_writes_and_changes_nothing_for_a_bad_file(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    lose_writes_of_first_node(
        cluster, tmp_path / "snapshot", lambda: import_edges(cluster, "follow", EDGES)
    )
    edge, updated_edge, *_ = list_reverse_only_edges(cluster)
    undo_path, bad_path = tmp_path / "undo.tsv", tmp_path / "bad.tsv"
    restored_count = cluster.run_json("verify", "--repair", "--undo-file", undo_path)[
        "restored_count"
    ]
    edges, text = export_edges(cluster, "follow"), undo_path.read_text()
    for bad_text, message in [
        (text + "removed\tfollow\t1\n", f"bad.tsv:{restored_count + 2}: expected"),
        (text[:-1], "no line feed"),
        (text.replace("cluster ", "cluster 1", 1), "is from cluster"),
        (text + "removed\tblock\t1\t2\t3\toption\t\n", "block"),
        ("", "bad.tsv:1: expected"),
    ]:
        bad_path.write_text(bad_text)
        assert message in cluster.run("verify", "--undo", bad_path, check=False).stderr
    assert export_edges(cluster, "follow") == edges

    cluster.connect().execute_command("EDGE.REMOVE", "follow", *edge)
    cluster.connect().execute_command("EDGE.ADD", "follow", *edge, "TIME", 9)
    cluster.connect().execute_command("EDGE.ADD", "follow", *updated_edge, "PROPS", "later")
    summary = cluster.run_json("verify", "--undo", undo_path)
    assert (summary["removed_count"], summary["skipped_count"]) == (restored_count - 2, 2)
    edges = export_edges(cluster, "follow")
    assert (edges[edge], edges[updated_edge]) == ((9, b""), (5, b"later"))


def interrupt_repair(cluster: Cluster, step_count: int) -> None:
    """Kills `verify --repair` after `step_count` EDGE.ENDREPAIR commands."""
    steps: list[bytes] = []
    is_blocked = threading.Event()

    def limit_steps(request: bytes) -> bool:
        if b"EDGE.ENDREPAIR" in request:
            steps.append(request)
        if len(steps) > step_count:
            is_blocked.set()
        return not is_blocked.is_set()

    with start_proxy(cluster.nodes[0].port, limit_steps) as port:
        command = [str(BINARY_PATH), "verify", "--repair", "--address", f"{HOST}:{port}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                assert is_blocked.wait(60)
            finally:
                process.kill()


def test_repair_restores_adds_that_follow_an_interrupted_repair(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    cluster.connect().execute_command("EDGE.CREATETYPE", "follow")
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    cluster.nodes.reverse()

    def interrupt_repair_and_add_edges() -> None:
        interrupt_repair(cluster, step_count=2)
        assert list_loss_phases(cluster) == {b"repaired", b"unrepaired"}
        assert set(try_writes(cluster, "EDGE.ADD", EDGES).values()) == {1, None}

    lose_writes_of_first_node(cluster, tmp_path / "second", interrupt_repair_and_add_edges)
    added_edges = {edge for edge, copies in read_copies(cluster).items() if any(copies)}
    assert list_reverse_only_edges(cluster)
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow").keys() == added_edges


def test_repair_ends_the_loss_of_both_halves_of_a_concurrent_split(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", EDGES)
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: None)
    shard_count = len(list_shard_phases(cluster))
    shards = [
        shard
        for shard in cluster.run_json("shard", "list")
        if shard["start"].startswith(b"g".hex()) and shard["replicas"] == [cluster.nodes[0].address]
    ]

    def split_before_first_step(request: bytes) -> bool:
        if b"EDGE.ENDREPAIR" in request and shards:
            cluster.run("shard", "split", shards[0]["id"])
            shards.clear()
        return True

    with start_proxy(cluster.nodes[0].port, split_before_first_step) as port:
        run_hivegraph("verify", "--repair", "--address", f"{HOST}:{port}")
    assert len(list_shard_phases(cluster)) == shard_count + 1
    assert list_loss_phases(cluster) == {b"repaired"}


def test_repair_fails_if_a_shard_is_restored_while_it_ends(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    proxied_node = cluster.nodes[0]
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    cluster.nodes.reverse()
    snapshot = tmp_path / "second"
    restore_lock = threading.Lock()

    def restore_at_first_step(request: bytes) -> bool:
        if b"EDGE.ENDREPAIR" in request:
            with restore_lock:
                if not snapshot.exists():
                    lose_writes_of_first_node(cluster, snapshot, lambda: None)
        return True

    with start_proxy(proxied_node.port, restore_at_first_step) as port:
        result = run_hivegraph("verify", "--repair", "--address", f"{HOST}:{port}", check=False)
    assert result.returncode == 1
    assert "was recovered or restored" in result.stderr


def test_repair_restores_adds_that_a_restore_to_an_unrepaired_state_has_lost(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", EDGES)
    remove_edges(cluster)
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)

    def repair_and_add_edges() -> None:
        cluster.run("verify", "--repair")
        import_edges(cluster, "follow", EDGES)

    lose_writes_of_first_node(cluster, tmp_path / "second", repair_and_add_edges)
    expected_edges = list_edges_with_an_intact_end(cluster)
    assert list_reverse_only_edges(cluster)
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow").keys() == expected_edges


def test_faults_of_a_minority_cause_no_refusal(cluster: Cluster, tmp_path: Path) -> None:
    import_edges(cluster, "follow", EDGES)
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: remove_edges(cluster))
    for node, fault in zip(cluster.nodes[1:], [Node.kill, Node.delete_data], strict=True):
        fault(node)
        node.start()
        cluster.wait_until_healthy()
    assert list_loss_phases(cluster) == set()
    assert set(try_writes(cluster, "EDGE.ADD", EDGES).values()) == {1}


def test_export_needs_no_repair_if_a_copy_has_lost_nothing(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    import_edges(two_nodes, "follow", EDGES)
    lose_writes_of_first_node(two_nodes, tmp_path / "snapshot", lambda: None)
    assert export_edges(two_nodes, "follow") == EDGES


def sum_metric(cluster: Cluster, name: str) -> int:
    return sum(node.connect().info()[name] for node in cluster.nodes)


def expect_unhealthy_cluster(cluster: Cluster, warning: str) -> None:
    result = cluster.run("status", "--wait-healthy", "--timeout=1", check=False)
    assert result.returncode == 1
    assert "NOT healthy" in result.stdout
    assert result.stdout.count(warning) == result.stderr.count(warning) == 1
    assert cluster.run_json("status", "--wait-replicated")["condition"] == "degraded"


def test_cluster_is_not_healthy_until_the_repair(two_nodes: Cluster, tmp_path: Path) -> None:
    cluster = two_nodes
    assert cluster.run_json("status", "--wait-healthy")["warnings"] == []
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: None)
    expect_unhealthy_cluster(cluster, "verify --repair")
    shard_count = list_shard_phases(cluster).count({b"unrepaired"})
    assert sum_metric(cluster, "unrepaired_shards") == shard_count > 0
    assert sum(shard["needs_repair"] for shard in cluster.run_json("shard", "list")) == shard_count
    cluster.run("verify", "--repair")
    assert cluster.run_json("status", "--wait-healthy")["warnings"] == []
    assert sum_metric(cluster, "unrepaired_shards") == 0


def test_cluster_is_not_healthy_while_a_node_keeps_a_superseded_history(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    survivor, lost_node, returning_node = cluster.nodes
    survivor.stop()
    import_edges(cluster, "follow", EDGES)
    lost_node.delete_data()
    returning_node.kill()
    survivor.start()
    cluster.recover_shards()
    returning_node.start()
    lost_node.start()
    cluster.wait_until_healthy()
    cluster.run("verify", "--repair")
    wait_until(lambda: sum_metric(cluster, "superseded_histories"), "a history is superseded")
    expect_unhealthy_cluster(cluster, "superseded histories")
    shutil.rmtree(returning_node.data_directory / "superseded")
    cluster.run("status", "--wait-healthy", "--timeout=30")
    assert sum_metric(cluster, "superseded_histories") == 0


@pytest.mark.parametrize("cursor", ["", "1", "zz", "00" * 40])
def test_invalid_loss_cursor_is_refused(shared_cluster: Cluster, cursor: str) -> None:
    with pytest.raises(redis.ResponseError, match="cursor must be 0 or a result"):
        shared_cluster.connect().execute_command("EDGE.LOSSES", cursor)


@pytest.mark.parametrize("has_many_types", [False, True])
def test_repair_removes_the_restored_index_of_a_purged_hub(
    start_cluster: Callable[..., Cluster], tmp_path: Path, has_many_types: bool
) -> None:
    """No link is left by which the repair could find the source."""
    arguments = ["--balancing=false", "--split-link-count=64"]
    cluster = start_cluster(3, replica_count=1, server_arguments=arguments)
    cluster.wait_until_healthy()
    execute, restored_address = cluster.connect().execute_command, cluster.nodes[0].address
    if has_many_types:  # All types are then enumerated together.
        execute("EDGE.CREATETYPE", "block")

    def starts_on_restored_node(direction: str, vertex: int) -> bool:
        return (
            execute("EDGE.LOCATE", "follow", direction, vertex)[0][2].decode() == restored_address
        )

    source = next(vertex for vertex in range(1000) if starts_on_restored_node("OUT", vertex))
    targets = [vertex for vertex in range(1000, 1500) if not starts_on_restored_node("IN", vertex)]
    import_edges(cluster, "follow", {(source, target): (target, b"") for target in targets})

    def move_older_links() -> bool:
        parts = execute("EDGE.LOCATE", "follow", "OUT", source)[1:]
        shard_ids = [part[0] for part in parts if part[2].decode() == restored_address]
        for shard_id in shard_ids:
            nodes = ("--from", restored_address, "--to", cluster.nodes[1].address)
            cluster.run("shard", "move", shard_id, *nodes, check=False)
        return bool(parts) and not shard_ids

    wait_until(move_older_links, "the list has split, and its older links have moved")
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: cluster.run("purge", source))
    execute = cluster.connect().execute_command
    assert all(execute("EDGE.GET", "follow", source, target) for target in targets)

    cluster.run("verify", "--repair", "--drop", "--undo-file", tmp_path / "undo")
    assert [target for target in targets if execute("EDGE.GET", "follow", source, target)] == []
    assert execute("EDGE.ADD", "follow", source, targets[0]) == 1
