"""The data directory, backup and cursors of every release stay readable. See release_fixture.py."""

import fcntl
import json
import shutil

import pytest
from change_stream import open_consumer
from edge_files import HUB_ID, export_edges
from harness import scan_list, wait_until
from release_fixture import FIXTURE_DIRECTORY, Contents, is_hub_split
from store_files import list_data_files

ARCHIVE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))


@pytest.fixture(autouse=True)
def run_serially():
    """A copy of a node exits if another worker's copy answers at the archived peer address."""
    with ARCHIVE_PATHS[0].open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


@pytest.fixture(scope="module", params=ARCHIVE_PATHS, ids=lambda path: path.name)
def release_directory(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    shutil.unpack_archive(request.param, directory)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def expected(release_directory):
    return json.loads((release_directory / "expected.json").read_text())


@pytest.fixture
def copy_cluster(release_directory, start_cluster):
    """A function that returns a stopped cluster whose node has the release's data directory."""

    def copy(**options):
        # Without balancing, the hub's sub-partitions do not merge.
        cluster = start_cluster(1, start=False, server_arguments=["--balancing=false"], **options)
        shutil.copytree(release_directory / "node0", cluster.nodes[0].data_directory)
        return cluster

    return copy


def read_contents(cluster):
    client = cluster.connect()
    edge_types = [name.decode() for name in client.execute_command("EDGE.TYPES")]
    rows = client.execute_command("KV.SCAN", "", "", 10_000)
    return Contents(
        {edge_type: export_edges(cluster, edge_type) for edge_type in edge_types},
        dict(zip(rows[::2], rows[1::2], strict=True)),
    ).to_json()


def test_converted_cluster_records_changes(copy_cluster):
    cluster = copy_cluster()
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("verify", "--repair")  # The directory is a copy.
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 60)
    consumer = open_consumer(client, "ALL")
    client.execute_command("EDGE.ADD", "follow", 7, HUB_ID, "PROPS", "new")
    client.execute_command("EDGE.REMOVE", "follow", 7, HUB_ID)
    client.execute_command("KV.PUT", "recorded", "value")
    changes = consumer.read_until_now(client)
    assert sorted((change.operation, change.previous_properties) for change in changes) == [
        ("add", b""),
        ("put", b""),
        ("remove", b"new"),
    ]


@pytest.mark.parametrize("thread_count", [2, 3])
def test_opens_data_directory(copy_cluster, expected, thread_count):
    cluster = copy_cluster(thread_count=thread_count)
    cluster.start()
    cluster.wait_until_healthy()
    assert read_contents(cluster) == expected["store"]
    assert is_hub_split(cluster.connect())

    assert cluster.run_json("verify", "--repair")["findings"] == []  # The directory is a copy.
    assert cluster.connect().execute_command("EDGE.ADD", "follow", 7, HUB_ID) == 1
    cluster.nodes[0].restart()
    cluster.wait_until_healthy()
    assert cluster.connect().execute_command("EDGE.REMOVE", "follow", 7, HUB_ID) == 1
    assert read_contents(cluster) == expected["store"]
    assert cluster.run_json("verify")["findings"] == []


def test_detects_missing_changes(copy_cluster):
    """Also shows that the fixture needs its change files, or from store version 7 on its deltas."""
    node = copy_cluster().nodes[0]
    delta_paths = list_data_files(node, [".deltas"])
    for path in delta_paths:
        path.unlink()
    if not delta_paths:
        shutil.rmtree(node.data_directory / "store/changes")
    node.start()
    message = "is damaged" if delta_paths else "store is unusable"
    wait_until(lambda: message in node.read_log(), "the node reports the damage", 10)


def test_continues_cursors(copy_cluster, expected):
    cluster = copy_cluster()
    cluster.start()
    cluster.wait_until_healthy()
    client = cluster.connect()
    for direction, cursor, neighbors in expected["cursors"]:
        assert list(map(int, scan_list(client, direction, HUB_ID, cursor=cursor))) == neighbors


def test_restores_backup(release_directory, expected, cluster):
    cluster.run("restore", release_directory / "backup")
    assert read_contents(cluster) == expected["backup"]
    assert cluster.run_json("verify")["findings"] == []
