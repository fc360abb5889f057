"""The files of one node: their permissions, and mounts, copies and damage beneath it."""

import shutil

import pytest
import redis
from harness import execute_pipeline, wait_until
from store_files import (
    DATA_SUFFIXES,
    SLICE_DIRECTORY,
    find_data_files,
    overwrite_bytes,
    overwrite_content,
    wait_until_stored,
)


@pytest.fixture
def node(start_cluster):
    """A running cluster of one node, with frequent checkpoints and no umask."""
    cluster = start_cluster(1, start=False, server_arguments=["--checkpoint-interval-ms", 100])
    cluster.nodes[0].process_options["umask"] = 0
    cluster.start()
    cluster.initialize(replica_count=1)
    return cluster.nodes[0]


def write_to_file(node, key, value):
    """Writes a key and waits until a checkpoint has saved it."""
    node.connect().execute_command("KV.PUT", key, value)
    wait_until(lambda: find_data_files(node, value), f"a file holds {key}")


def list_shared_paths(directory):
    return [path for path in (directory, *directory.rglob("*")) if path.stat().st_mode & 0o077]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_new_and_existing_files_are_private(node):
    write_to_file(node, "key", b"secret value")
    wait_until_stored(node, b"secret value", ".base")
    write_to_file(node, "key", b"later value")
    node.stop()
    assert list_shared_paths(node.data_directory) == []

    for path in (node.data_directory, *node.data_directory.rglob("*")):
        path.chmod(0o755)
    node.start()
    node.stop()
    assert list_shared_paths(node.data_directory) == []


def test_foreign_files_keep_their_content_and_permissions(node):
    node.stop()
    paths = [
        node.data_directory / directory / "notes.txt"
        for directory in ("", "store", SLICE_DIRECTORY, "store/log")
    ]
    for path in paths:
        path.write_text("notes")
    for path in (node.data_directory, paths[0]):
        path.chmod(0o755)
    node.start()
    node.stop()
    assert [path.read_text() for path in paths] == ["notes"] * len(paths)
    assert list_shared_paths(node.data_directory) == [node.data_directory, paths[0]]


def test_node_leaves_directory_that_is_mounted_after_its_start(node):
    write_to_file(node, "key", b"mounted value")
    node.stop()
    expected_files = read_files(node.data_directory)
    disk = node.data_directory.rename(node.data_directory.with_name("disk"))

    node.start()
    hidden_directory = node.data_directory.rename(node.data_directory.with_name("hidden"))
    disk.rename(node.data_directory)
    node.cluster.initialize(replica_count=1)
    node.connect().execute_command("KV.PUT", "key", "hidden value")
    node.stop()
    shutil.rmtree(hidden_directory)
    actual_files = read_files(node.data_directory)
    assert {path for path, _ in actual_files.items() ^ expected_files.items()} == set()


def test_copy_in_two_passes_opens_with_its_obsolete_files(node):
    write_to_file(node, "key", b"first value")
    node.stop()
    target = shutil.copytree(node.data_directory, node.data_directory.with_name("target"))
    node.start()
    node.cluster.wait_until_healthy()

    def has_recycled_three_segments():
        node.connect().execute_command("KV.PUT", "filler", b"x" * 1_000_000)
        return min(int(path.stem) for path in node.data_directory.glob("store/log/*.segment")) > 3

    wait_until(has_recycled_three_segments, "three log segments are recycled")
    node.connect().execute_command("KV.PUT", "key", "second value")
    node.stop()
    shutil.copytree(node.data_directory, target, dirs_exist_ok=True)
    node.delete_data()
    target.rename(node.data_directory)
    node.start()
    assert not list(node.data_directory.glob("retired-*"))
    node.cluster.wait_until_healthy()
    assert node.connect().execute_command("KV.GET", "key") == b"second value"


@pytest.mark.parametrize("suffix", DATA_SUFFIXES)
def test_damaged_block_fails_its_keys_and_keeps_the_store(node, suffix):
    node.cluster.server_arguments = ["--checkpoint-interval-ms", 2000]
    node.restart()
    node.cluster.wait_until_healthy()
    values = [b"%05d" % index * 1000 for index in range(40)]
    node.connect().execute_command("EDGE.ADD", "follow", 1, 2)
    commands = [("KV.PUT", f"key{index:02}", value) for index, value in enumerate(values)]
    execute_pipeline(node.connect(), commands)
    path = wait_until_stored(node, values[20], suffix)
    node.stop()
    overwrite_content([path], values[20])
    if suffix == ".deltas":
        overwrite_bytes(path, path.stat().st_size - 4096, 4096)  # The parity would repair it.

    node.start()
    wait_until(lambda: "is damaged" in node.read_log(), "the node finds the damage")
    assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, 2) == [1]
    with pytest.raises(redis.ResponseError):
        node.connect().execute_command("KV.GET", "key20")
    assert not list(node.data_directory.glob("retired-*"))
