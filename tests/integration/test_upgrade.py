"""A killed cluster of every release opens whole. See killed_cluster_fixture.py."""

import json
import shutil

import pytest
from harness import wait_until
from killed_cluster_fixture import KILLED_CLUSTER_DIRECTORY
from release_fixture import is_hub_split
from test_compatibility import read_contents
from unrepaired_cluster_fixture import UNREPAIRED_CLUSTER_DIRECTORY, read_copies

ARCHIVE_PATHS = sorted(KILLED_CLUSTER_DIRECTORY.glob("*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_opens_cluster_that_was_killed_under_writes(start_cluster, archive_path):
    cluster = start_cluster(start=False, server_arguments=["--balancing=false"])
    shutil.unpack_archive(archive_path, cluster.directory)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    cluster.start()
    cluster.wait_until_healthy()

    contents = read_contents(cluster)
    rows = contents["edges"]["follow"]
    rows[:] = [row for row in rows if row not in expected["undecided_edges"]]
    assert contents == expected["store"]
    assert is_hub_split(cluster.connect())
    assert cluster.run_json("verify")["findings"] == []
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 7, "the version has risen")


def test_opens_cluster_that_accepted_writes_during_a_loss(start_cluster):
    cluster = start_cluster(start=False, server_arguments=["--balancing=false"])
    shutil.unpack_archive(
        UNREPAIRED_CLUSTER_DIRECTORY / "store-version-6.tar.xz", cluster.directory
    )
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
