"""Requests between a restore from snapshots of different moments and `verify --repair`."""

import shutil
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
import redis
from client_proxy import start_proxy
from edge_files import export_edges, import_edges
from harness import BINARY_PATH, HOST, Cluster, execute_pipeline, run_hivegraph, wait_until
from known_issues import detect_known_issue, expect_known_issue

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


def remove_edges(cluster: Cluster, edges: list[Edge]) -> set[int]:
    commands = [("EDGE.REMOVE", "follow", *edge) for edge in edges]
    return set(execute_pipeline(cluster.connect(), commands))


def list_reverse_only_edges(cluster: Cluster) -> list[Edge]:
    execute = cluster.connect().execute_command
    return [
        (source, target)
        for source, target in EDGES
        if execute("EDGE.GET", "follow", source, target) is None
        and execute("EDGE.HASLINK", "follow", "IN", target, source, 5)
    ]


def list_shard_phases(cluster: Cluster) -> list[set[bytes]]:
    client, phases, cursor = cluster.connect(), [], b"0"
    while True:
        cursor, losses = client.execute_command("EDGE.LOSSES", cursor)
        phases.append({phase for _, phase in losses})
        if cursor == b"0":
            return phases


def list_loss_phases(cluster: Cluster) -> set[bytes]:
    return set().union(*list_shard_phases(cluster))


def wait_for_loss_notices(cluster: Cluster) -> None:
    wait_until(
        lambda: all(phases == {b"unrepaired"} for phases in list_shard_phases(cluster)),
        "every shard has recorded the loss",
    )


def test_repair_restores_only_edges_that_no_client_has_removed(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    assert list_loss_phases(cluster) == set()
    lose_writes_of_first_node(
        cluster, tmp_path / "snapshot", lambda: import_edges(cluster, "follow", EDGES)
    )
    kept_edge, *removed_edges = list_reverse_only_edges(cluster)
    assert cluster.connect().execute_command("EDGE.ADD", "follow", *removed_edges[0]) == 1
    assert remove_edges(cluster, removed_edges) == {0, 1}
    cluster.nodes[0].restart()
    cluster.wait_until_healthy()

    for command in [("export", "-", "--type=follow"), ("backup", tmp_path / "backup")]:
        result = cluster.run(*command, check=False)
        assert result.returncode == 1
        assert "run `hivegraph verify --repair` first" in result.stderr
    assert "then purge again" in cluster.run("purge", removed_edges[0][0], check=False).stderr
    assert list_loss_phases(cluster) == {b"unrepaired"}

    messages = cluster.run("verify", "--repair").stderr.splitlines()
    assert [message for message in messages if "without properties" in message] == [
        "restoring without properties: follow {} -> {} at time 5".format(*kept_edge)
    ]
    cluster.run("purge", 5000)
    assert list_loss_phases(cluster) == {b"repaired"}
    assert export_edges(cluster, "follow").keys() & {kept_edge, *removed_edges} == {kept_edge}
    assert cluster.run_json("verify")["findings"] == []
    cluster.nodes[0].restart()
    cluster.wait_until_healthy()
    assert "verifying" not in cluster.run("backup", tmp_path / "backup").stderr


def test_repair_keeps_removals_that_only_the_target_has_lost(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", EDGES)
    lose_writes_of_first_node(
        cluster, tmp_path / "snapshot", lambda: remove_edges(cluster, list(EDGES))
    )
    removed_edges = list_reverse_only_edges(cluster)
    assert removed_edges
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow").keys().isdisjoint(removed_edges)
    assert cluster.run_json("verify")["findings"] == []


def test_repair_restores_an_add_that_a_second_loss_has_lost(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    remove_edges(cluster, list(EDGES))
    lose_writes_of_first_node(
        cluster, tmp_path / "second", lambda: import_edges(cluster, "follow", EDGES)
    )
    added_edge = list_reverse_only_edges(cluster)[0]
    cluster.run("verify", "--repair")
    edges = export_edges(cluster, "follow")
    assert added_edge in edges


def test_repair_ignores_tombstones_that_a_restore_brings_back(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    remove_edges(cluster, list(EDGES))

    def repair_and_add_edges() -> None:
        cluster.run("verify", "--repair")
        import_edges(cluster, "follow", EDGES)

    lose_writes_of_first_node(cluster, tmp_path / "second", repair_and_add_edges)
    removed_edge, *kept_edges = list_reverse_only_edges(cluster)
    remove_edges(cluster, [removed_edge])
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow").keys() & {removed_edge, *kept_edges} == set(kept_edges)


NOTICE_RACE = expect_known_issue("the cluster is healthy before the loss notices", strict=False)
with_and_without_notices = pytest.mark.parametrize(
    "waits_for_notices", [True, pytest.param(False, marks=NOTICE_RACE)]
)


@with_and_without_notices
def test_repair_keeps_removals_between_the_losses_of_target_and_source(
    two_nodes: Cluster, tmp_path: Path, waits_for_notices: bool
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", EDGES)
    lose_writes_of_first_node(
        cluster, tmp_path / "first", lambda: remove_edges(cluster, list(EDGES))
    )
    if waits_for_notices:
        wait_for_loss_notices(cluster)
    remove_edges(cluster, list(EDGES))
    cluster.nodes.reverse()
    lose_writes_of_first_node(cluster, tmp_path / "second", lambda: None)
    cluster.run("verify", "--repair")
    edges = export_edges(cluster, "follow")
    with detect_known_issue():
        assert not edges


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


# Each of the 8 shards takes three steps.
@pytest.mark.parametrize("step_count", [4, 12, 20])
def test_repair_restores_adds_that_follow_an_interrupted_repair(
    two_nodes: Cluster, tmp_path: Path, step_count: int
) -> None:
    cluster = two_nodes
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    wait_for_loss_notices(cluster)
    remove_edges(cluster, list(EDGES))
    cluster.nodes.reverse()

    def interrupt_repair_and_add_edges() -> None:
        interrupt_repair(cluster, step_count)
        import_edges(cluster, "follow", EDGES)

    lose_writes_of_first_node(cluster, tmp_path / "second", interrupt_repair_and_add_edges)
    added_edges = list_reverse_only_edges(cluster)
    assert added_edges
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow").keys() >= set(added_edges)


def test_repair_sets_versions_after_the_last_tombstone_and_before_the_first_deletion(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: None)
    wait_for_loss_notices(cluster)
    phases_at_versions: list[set[bytes]] = []
    status_outputs: list[str] = []

    def observe_step(request: bytes) -> bool:
        if b"EDGE.ENDREPAIR" in request:
            status_outputs.append(cluster.run("status").stdout)
            if request.endswith(b"\r\n0\r\n"):
                phases_at_versions.append(list_loss_phases(cluster))
        return True

    with start_proxy(cluster.nodes[0].port, observe_step) as port:
        run_hivegraph("verify", "--repair", "--address", f"{HOST}:{port}")
    assert phases_at_versions == [{b"cleaning"}] * len(list_shard_phases(cluster))
    assert all("verify --repair" in output for output in status_outputs)
    assert list_loss_phases(cluster) == {b"repaired"}


def test_repair_sets_the_versions_of_both_halves_of_a_concurrent_split(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    import_edges(cluster, "follow", EDGES)
    lose_writes_of_first_node(cluster, tmp_path / "snapshot", lambda: None)
    wait_for_loss_notices(cluster)
    shard_count = len(list_shard_phases(cluster))
    version_requests: set[bytes] = set()

    def split_before_first_version(request: bytes) -> bool:
        if b"EDGE.ENDREPAIR" in request and request.endswith(b"\r\n0\r\n"):
            if not version_requests:
                shards = cluster.run_json("shard", "list")
                first = next(shard for shard in shards if shard["start"].startswith(b"g".hex()))
                cluster.run("shard", "split", first["id"])
            version_requests.add(request)
        return True

    with start_proxy(cluster.nodes[0].port, split_before_first_version) as port:
        run_hivegraph("verify", "--repair", "--address", f"{HOST}:{port}")
    assert len(list_shard_phases(cluster)) == shard_count + 1
    assert len(version_requests) == shard_count + 1


def test_repair_fails_if_a_shard_is_restored_while_it_ends(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    cluster = two_nodes
    proxied_node = cluster.nodes[0]
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    wait_for_loss_notices(cluster)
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


def test_repair_restores_adds_between_restores_of_target_and_source(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    """The snapshots bring back tombstones, and revert the repair versions that covered them."""
    cluster = two_nodes
    lose_writes_of_first_node(cluster, tmp_path / "first", lambda: None)
    wait_for_loss_notices(cluster)
    remove_edges(cluster, list(EDGES))

    def restore_other_node_and_add_edges() -> None:
        cluster.nodes.reverse()
        lose_writes_of_first_node(
            cluster, tmp_path / "target", lambda: cluster.run("verify", "--repair")
        )
        import_edges(cluster, "follow", EDGES)

    cluster.nodes.reverse()
    lose_writes_of_first_node(cluster, tmp_path / "source", restore_other_node_and_add_edges)
    added_edges = list_reverse_only_edges(cluster)
    assert added_edges
    cluster.run("verify", "--repair")
    assert export_edges(cluster, "follow").keys() >= set(added_edges)


def test_export_needs_no_repair_if_a_copy_has_lost_nothing(
    two_nodes: Cluster, tmp_path: Path
) -> None:
    import_edges(two_nodes, "follow", EDGES)
    lose_writes_of_first_node(two_nodes, tmp_path / "snapshot", lambda: None)
    assert export_edges(two_nodes, "follow") == EDGES


@with_and_without_notices
def test_status_reports_an_unrepaired_loss(
    two_nodes: Cluster, tmp_path: Path, waits_for_notices: bool
) -> None:
    assert "repair" not in two_nodes.run("status").stdout.lower()
    lose_writes_of_first_node(two_nodes, tmp_path / "snapshot", lambda: None)
    assert list_loss_phases(two_nodes) == {b"unrepaired"}
    if waits_for_notices:
        wait_for_loss_notices(two_nodes)
    output = two_nodes.run("status", check=False).stdout
    assert output
    with detect_known_issue():
        assert "repair" in output.lower()
    two_nodes.run("verify", "--repair")
    assert "repair" not in two_nodes.run("status").stdout.lower()


@pytest.mark.parametrize("cursor", ["", "1", "zz", "00" * 40])
def test_invalid_loss_cursor_is_refused(shared_cluster: Cluster, cursor: str) -> None:
    with pytest.raises(redis.ResponseError, match="cursor must be 0 or a result"):
        shared_cluster.connect().execute_command("EDGE.LOSSES", cursor)
