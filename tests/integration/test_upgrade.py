"""A killed cluster of every release opens whole. See killed_cluster_fixture.py."""

import json
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from damaged_cluster_fixture import DAMAGED_CLUSTER_DIRECTORY
from harness import Cluster, run_program, scan_list, wait_until
from killed_cluster_fixture import KILLED_CLUSTER_DIRECTORY
from release_fixture import FIXTURE_DIRECTORY, is_hub_split
from resharded_cluster_fixture import RESHARDED_CLUSTER_DIRECTORY
from store_files import overwrite_bytes
from test_compatibility import read_contents
from unrepaired_cluster_fixture import UNREPAIRED_CLUSTER_DIRECTORY, read_copies

ARCHIVE_PATHS = sorted(KILLED_CLUSTER_DIRECTORY.glob("*.tar.xz"))
RESHARDED_ARCHIVE_PATH = RESHARDED_CLUSTER_DIRECTORY / "store-version-6.tar.xz"

StartCluster = Callable[..., Cluster]


def unpack_cluster(start_cluster: StartCluster, archive_path: Path) -> Cluster:
    cluster = start_cluster(start=False, server_arguments=["--balancing=false"])
    shutil.unpack_archive(archive_path, cluster.directory)
    return cluster


def assert_expected_contents(cluster: Cluster) -> None:
    expected = json.loads((cluster.directory / "expected.json").read_text())
    contents = read_contents(cluster)
    rows = contents["edges"]["follow"]
    rows[:] = [row for row in rows if row not in expected["undecided_edges"]]
    assert contents == expected["store"]
    summary = cluster.run_json("verify")
    assert (summary["findings"], summary["checksum_error"]) == ([], "")


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_opens_cluster_that_was_killed_under_writes(start_cluster, archive_path):
    cluster = unpack_cluster(start_cluster, archive_path)
    cluster.start()
    cluster.wait_until_healthy()

    assert_expected_contents(cluster)
    assert is_hub_split(cluster.connect())
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 7, "the version has risen")


def test_opens_both_engines_after_kills_during_the_conversion(start_cluster: StartCluster) -> None:
    cluster = unpack_cluster(start_cluster, RESHARDED_ARCHIVE_PATH)
    for node, name in zip(cluster.nodes, ("slices", "slices/layout", "log"), strict=True):
        store_directory = node.data_directory / "store"
        with subprocess.Popen(node.build_command(), stderr=subprocess.DEVNULL) as process:
            deadline = time.monotonic() + 60
            paths = (store_directory / "conversion" / name, store_directory / "slices")
            while not any(map(Path.exists, paths)) and time.monotonic() < deadline:
                pass  # The conversion is shorter than the interval of wait_until().
            process.kill()
    cluster.start()
    cluster.wait_until_healthy()

    assert_expected_contents(cluster)
    for node in cluster.nodes:
        names = {path.name for path in (node.data_directory / "store").iterdir()}
        assert not names & {"engine", "changes", "conversion", "unconverted"}


def test_rebuilds_replicas_whose_old_tables_are_damaged(start_cluster: StartCluster) -> None:
    cluster = unpack_cluster(start_cluster, RESHARDED_ARCHIVE_PATH)
    node = cluster.nodes[2]
    store_directory = node.data_directory / "store"
    # A table starts with three lengths and a key, whose first byte names its key space.
    paths = sorted(store_directory.glob("engine/*.sst"), key=lambda path: path.stat().st_size)
    table_path = [path for path in paths if b"g" in path.read_bytes()[3:5]][-1]
    overwrite_bytes(table_path, table_path.stat().st_size // 2)
    content = table_path.read_bytes()
    cluster.start()
    cluster.wait_until_healthy()

    assert_expected_contents(cluster)
    assert "some of its keys are damaged" in node.read_log()
    assert (store_directory / "unconverted/engine" / table_path.name).read_bytes() == content
    assert not list(node.data_directory.glob("retired-*"))


def start_damaged_cluster(start_cluster: StartCluster, offsets: Callable[[int], range]) -> Cluster:
    """`offsets` maps the index of a node to the damaged offsets in its tables of edges."""
    cluster = unpack_cluster(start_cluster, DAMAGED_CLUSTER_DIRECTORY / "store-version-6.tar.xz")
    for index, node in enumerate(cluster.nodes):
        for path in node.data_directory.glob("store/engine/*.sst"):
            for offset in offsets(index) if path.read_bytes()[4:5] == b"g" else ():
                overwrite_bytes(path, offset)
    cluster.start()
    for node in cluster.nodes:
        assert "entries need data that it lacks" in node.read_log()
    return cluster


def test_recovers_logged_writes_of_replicas_with_disjoint_damage(
    start_cluster: StartCluster,
) -> None:
    cluster = start_damaged_cluster(
        start_cluster, lambda index: range(10_000 * index, 290_000, 30_000)
    )
    wait_until(lambda: cluster.recover_shards(check=False).returncode == 0, "the recovery succeeds")
    cluster.wait_until_healthy()

    assert cluster.run_json("verify", "--repair")["finding_count"] == 0
    assert_expected_contents(cluster)


def test_recovers_logged_writes_beside_lists_that_every_replica_has_lost(
    start_cluster: StartCluster,
) -> None:
    cluster = start_damaged_cluster(start_cluster, lambda _: range(10_000, 290_000, 60_000))
    rows = json.loads((cluster.directory / "expected.json").read_text())["store"]["edges"]["follow"]
    expected_lists = defaultdict(set)
    for source, target, *_ in rows:
        expected_lists["OUT", source].add(target)
        expected_lists["IN", target].add(source)

    def has_recovered_most_lists() -> bool:
        cluster.recover_shards(check=False)
        # One connection for each command, because a lost list answers only at its deadline.
        with ThreadPoolExecutor(len(expected_lists)) as pool:
            lists = dict(zip(expected_lists, pool.map(read_list, expected_lists), strict=True))
        assert None in lists.values()
        lists = {key: neighbors for key, neighbors in lists.items() if neighbors is not None}
        assert lists == {key: expected_lists[key] for key in lists}
        return len(lists) > 0.8 * len(expected_lists)

    def read_list(key: tuple[str, int]) -> set[int] | None:
        with suppress(redis.ResponseError), cluster.connect() as client:
            return set(map(int, scan_list(client, *key)))
        return None

    wait_until(has_recovered_most_lists, "the intact lists are recovered")


def test_keeps_the_only_log_that_needs_damaged_keys(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, start=False)
    shutil.unpack_archive(FIXTURE_DIRECTORY / "store-version-6.tar.xz", cluster.directory)
    store_directory = cluster.nodes[0].data_directory / "store"
    for path in store_directory.glob("engine/*.sst"):
        if b"g" in path.read_bytes()[3:5]:
            overwrite_bytes(path, 0)
    paths = [store_directory / "identity", *store_directory.glob("log/*.segment")]
    contents = [path.read_bytes() for path in paths]

    result = run_program(*cluster.nodes[0].build_command(), check=False, timeout_seconds=60)
    assert result.returncode == 1
    assert "has logged writes that need damaged keys" in result.stderr
    assert [path.read_bytes() for path in paths] == contents


def test_recovers_shards_from_old_stores_that_are_unusable(start_cluster: StartCluster) -> None:
    cluster = unpack_cluster(start_cluster, RESHARDED_ARCHIVE_PATH)
    for node in cluster.nodes[:2]:
        (node.data_directory / "store/invalid").write_text("an earlier start has found damage")
    cluster.start()
    wait_until(lambda: cluster.recover_shards(check=False).returncode == 0, "the recovery succeeds")
    cluster.wait_until_healthy()

    cluster.run("verify", "--repair")
    assert_expected_contents(cluster)  # The third node lacks the last writes.


def test_opens_cluster_that_accepted_writes_during_a_loss(start_cluster):
    cluster = unpack_cluster(start_cluster, UNREPAIRED_CLUSTER_DIRECTORY / "store-version-6.tar.xz")
    expected_copies = json.loads((cluster.directory / "expected.json").read_text())
    cluster.start()
    cluster.wait_until_healthy()
    assert read_copies(cluster) == expected_copies

    one_sided_count = sum(is_indexed != is_linked for *_, is_indexed, is_linked in expected_copies)
    summary = cluster.run_json("verify", "--repair", check=False)
    assert summary["checksum_error"] == ""
    assert summary["finding_count"] == summary["undecided_count"] == one_sided_count > 0
    assert read_copies(cluster) == expected_copies
    cluster.run("verify", "--repair", "--keep")
    assert read_copies(cluster) == [[*row[:2], *[max(row[2:])] * 2] for row in expected_copies]
