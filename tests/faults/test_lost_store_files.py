"""A missing, truncated, overwritten or outdated file costs a rebuild, and never a wrong answer."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
import redis
from harness import Cluster, Node, execute_pipeline, wait_until
from store_files import (
    DATA_SUFFIXES,
    get_layout_path,
    list_copies,
    list_data_files,
    list_manifests,
    wait_until_stored,
)

VALUES = {f"key{index:04}": f"value{index:04}".encode() * 100 for index in range(2000)}
SELECTED_KEY = "key1000"
ClusterFactory = Callable[..., Cluster]


def delete_file(path: Path) -> None:
    path.unlink()


def truncate_file(path: Path) -> None:
    with path.open("r+b") as file:
        file.truncate(20)


def zero_file(path: Path) -> None:
    path.write_bytes(bytes(path.stat().st_size))


def swap_values(path: Path) -> None:
    """Leaves well-formed rows, as after a misdirected write, so only the checksum can tell."""
    content = path.read_bytes()
    assert VALUES[SELECTED_KEY] in content
    path.write_bytes(content.replace(VALUES[SELECTED_KEY], VALUES["key0000"]))


def change_all_values(path: Path) -> None:
    """Like swap_values(), but in more blocks than an only replica repairs by parity."""
    content = path.read_bytes()
    assert VALUES[SELECTED_KEY] in content
    path.write_bytes(content.replace(b"value", b"VALUE"))


LOSSES = [delete_file, truncate_file, zero_file]


def start_loaded_cluster(create_cluster: ClusterFactory, node_count: int) -> Cluster:
    arguments = ["--checkpoint-interval-ms=200", "--scrub-interval-ms=2000"]
    cluster = create_cluster(node_count, thread_count=1, server_arguments=arguments)
    cluster.start()
    cluster.initialize(node_count)
    cluster.connect().execute_command("EDGE.ADD", "follow", 1, 2)
    wait_until(lambda: all(map(list_data_files, cluster.nodes)), "the edge has a file of its own")
    execute_pipeline(cluster.connect(), [("KV.PUT", *row) for row in VALUES.items()])
    return cluster


def check_values(node: Node) -> None:
    node.cluster.wait_until_healthy()
    replies = execute_pipeline(node.connect(), [("KV.GET", key) for key in VALUES])
    assert replies == list(VALUES.values())
    node.cluster.run("verify")


@pytest.mark.parametrize("suffix", DATA_SUFFIXES)
@pytest.mark.parametrize("damage_file", [*LOSSES, swap_values])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_lost_data_file_costs_only_its_replica(
    create_cluster: ClusterFactory,
    suffix: str,
    damage_file: Callable[[Path], None],
    is_stopped: bool,
) -> None:
    node = start_loaded_cluster(create_cluster, 3).nodes[0]
    path = wait_until_stored(node, VALUES[SELECTED_KEY], suffix)
    if is_stopped:
        node.stop()
    damage_file(path)
    node.cluster.start()
    client = node.connect()
    wait_until(lambda: client.info()["installed_snapshots_total"], "the replica is replaced")
    check_values(node)
    assert client.info()["installed_snapshots_total"] == 1
    assert not list(node.data_directory.glob("retired-*"))
    wait_until(lambda: not path.exists(), "the damaged file is deleted")


@pytest.mark.parametrize("suffix", DATA_SUFFIXES)
@pytest.mark.parametrize("damage_file", [*LOSSES, change_all_values])
def test_only_replica_serves_again_once_its_file_is_restored_and_recovered(
    create_cluster: ClusterFactory, suffix: str, damage_file: Callable[[Path], None]
) -> None:
    [node] = start_loaded_cluster(create_cluster, 1).nodes
    path = wait_until_stored(node, VALUES[SELECTED_KEY], suffix)
    node.stop()
    content = path.read_bytes()
    damage_file(path)
    paths = list_data_files(node)
    node.start()
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE"):
        node.connect().execute_command("KV.GET", SELECTED_KEY)
    assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, 2) == [1]
    node.stop()
    assert set(paths) <= set(list_data_files(node))

    path.write_bytes(content)
    node.start()
    node.cluster.recover_shards()
    check_values(node)


@pytest.mark.parametrize("is_layout", [False, True])
@pytest.mark.parametrize("damage_file", LOSSES)
def test_lost_manifest_or_layout_retires_the_store_with_all_files(
    create_cluster: ClusterFactory, is_layout: bool, damage_file: Callable[[Path], None]
) -> None:
    cluster = start_loaded_cluster(create_cluster, 3)
    node = cluster.nodes[0]
    wait_until_stored(node, VALUES[SELECTED_KEY], ".base")
    for member in cluster.nodes:
        member.kill()
    for path in list_copies(get_layout_path(node) if is_layout else list_manifests(node)[0]):
        damage_file(path)
    expected_names = [path.name for path in list_data_files(node)]
    node.start()
    [retired_store] = node.data_directory.glob("retired-*")
    assert [name for name in expected_names if not (retired_store / "slices" / name).exists()] == []
    cluster.start()
    check_values(node)


@pytest.mark.parametrize("has_old_data_files", [False, True])
def test_manifest_that_is_older_than_the_log_retires_the_store(
    create_cluster: ClusterFactory, tmp_path: Path, has_old_data_files: bool
) -> None:
    [node] = start_loaded_cluster(create_cluster, 1).nodes
    wait_until_stored(node, VALUES[SELECTED_KEY], ".deltas")
    [manifest] = list_manifests(node)
    node.pause()
    node.wait_until_paused()
    old_directory = shutil.copytree(manifest.parent, tmp_path / "old_slices")
    node.resume()
    client = node.connect()
    client.execute_command("KV.PUT", SELECTED_KEY, "later value")

    def has_recycled_three_segments() -> bool:
        client.execute_command("KV.PUT", "padding", bytes(2**20))
        return min(int(path.stem) for path in node.data_directory.glob("store/log/*.segment")) > 3

    wait_until(has_recycled_three_segments, "three log segments are recycled")
    node.kill()
    if has_old_data_files:
        shutil.copytree(old_directory, manifest.parent, dirs_exist_ok=True)
    else:
        shutil.copy(old_directory / manifest.name, manifest)
    expected_names = [path.name for path in list_data_files(node)]
    node.start()
    [retired_store] = node.data_directory.glob("retired-*")
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE"):
        node.connect().execute_command("KV.GET", SELECTED_KEY)
    assert [name for name in expected_names if not (retired_store / "slices" / name).exists()] == []
