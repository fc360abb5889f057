"""A node with the only replica keeps its data when a sync fails or a directory change is lost."""

import itertools
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from file_faults import FileFaults
from harness import (
    Cluster,
    Node,
    execute_pipeline,
    reserve_port,
    run_hivegraph,
    run_program,
    wait_until,
)
from store_files import list_data_files


class SingleNodeStore:
    """A running node, its faults and the values that it has acknowledged."""

    def __init__(self, create_cluster: Callable[..., Cluster]) -> None:
        arguments = ["--checkpoint-log-mib=1"]
        self.cluster = create_cluster(1, thread_count=1, server_arguments=arguments)
        self.node: Node = self.cluster.nodes[0]
        self.faults = FileFaults(self.node)
        self.values: dict[str, bytes] = {}
        self.node.start()
        self.cluster.initialize(replica_count=1)

    def write_values(self, batch_count: int) -> None:
        with self.node.connect() as client:
            for _ in range(batch_count):
                keys = [f"key{len(self.values) + index:07}" for index in range(50)]
                batch = {key: key.encode() * 200 for key in keys}
                execute_pipeline(client, [("KV.PUT", *row) for row in batch.items()])
                self.values |= batch

    def write_until_exit(self) -> None:
        with pytest.raises(redis.RedisError):
            self.write_values(batch_count=5000)
        self.node.process.wait(timeout=60)
        assert self.faults.count_faults() > 0
        self.faults.clear_rule()

    def is_serving(self) -> bool:
        with suppress(redis.RedisError), self.node.connect() as client:
            return client.execute_command("KV.GET", next(iter(self.values))) is not None
        return False

    def restart_and_check(self) -> None:
        self.node.restart()
        wait_until(
            lambda: "unusable" in self.node.read_log() or self.is_serving(), "the store is open"
        )
        assert not list(self.node.data_directory.glob("retired-*"))
        commands, values = [("KV.GET", key) for key in self.values], []
        with self.node.connect() as client:
            for start in range(0, len(commands), 1000):
                values += execute_pipeline(client, commands[start : start + 1000])
        assert values == list(self.values.values())


@pytest.mark.quick
@pytest.mark.parametrize(
    "path_part", ["/manifest-", "/MANIFEST_VERSIONS$", "/slices$", ".deltas$", ".base$"]
)
# A checkpoint syncs the manifest and the directory twice each.
@pytest.mark.parametrize("skipped_call_count", [0, 1])
def test_failed_sync_of_checkpoint_or_rewrite_loses_nothing(
    create_cluster: Callable[..., Cluster], path_part: str, skipped_call_count: int
) -> None:
    store = SingleNodeStore(create_cluster)
    store.write_values(batch_count=30)
    store.faults.set_rule("sync", "fail", path_part, skipped_call_count=skipped_call_count)
    store.write_until_exit()
    assert store.node.process.returncode == 1
    store.restart_and_check()


@pytest.mark.quick
# The second sync of a directory follows the rename of a new segment or manifest.
@pytest.mark.parametrize("directory_name", ["log", "slices"])
@pytest.mark.parametrize("skipped_call_count", [0, 1])
def test_start_syncs_directory_changes_of_killed_process(
    create_cluster: Callable[..., Cluster], directory_name: str, skipped_call_count: int
) -> None:
    store = SingleNodeStore(create_cluster)
    store.write_values(batch_count=1)
    store.faults.set_rule(
        "sync", "kill", f"/store/{directory_name}$", skipped_call_count=skipped_call_count
    )
    store.write_until_exit()
    inherited_changes = store.faults.list_unsynced_changes()
    assert directory_name in [change.path.parent.name for change in inherited_changes]

    # The next process stops as soon as it reads its log.
    store.faults.set_rule("read", "kill", ".segment$")
    store.faults.launch_node()
    store.node.process.wait(timeout=60)
    store.faults.clear_rule()
    assert set(inherited_changes).isdisjoint(store.faults.list_unsynced_changes())
    store.restart_and_check()
    store.write_values(batch_count=30)
    store.node.kill()
    store.faults.lose_unsynced_changes()
    store.restart_and_check()


@pytest.mark.parametrize("undoes_replacements", [False, True])
@pytest.mark.parametrize("action", ["kill", "fail"])
def test_power_loss_at_each_sync_of_a_start_loses_nothing(
    create_cluster: Callable[..., Cluster], action: str, undoes_replacements: bool
) -> None:
    store = SingleNodeStore(create_cluster)
    for sync_index in itertools.count():
        store.write_values(batch_count=12)
        store.node.kill()
        store.faults.set_rule("sync", action, "/store", skipped_call_count=sync_index)
        store.faults.launch_node()
        wait_until(lambda: not store.node.is_running() or store.is_serving(), "the start has ended")
        has_started = store.node.is_running()
        store.node.kill()
        store.faults.clear_rule()
        store.faults.lose_unsynced_changes(undoes_replacements=undoes_replacements)
        store.restart_and_check()
        if has_started:
            break
    assert sync_index > 10


def test_power_loss_at_each_sync_of_checkpoints_and_rewrites_loses_nothing(
    create_cluster: Callable[..., Cluster],
) -> None:
    """40 syncs span several checkpoints, a rewrite and the deletion of its input."""
    store = SingleNodeStore(create_cluster)
    rules = [("sync", "/store/slices", sync_index) for sync_index in range(40)]
    rules += itertools.product(["create", "sync"], [".base$"], range(2))
    lost_changes = set()
    for call, path_part, skipped_call_count in rules:
        store.faults.set_rule(call, "kill", path_part, skipped_call_count=skipped_call_count)
        store.write_until_exit()
        for change in store.faults.list_unsynced_changes():
            lost_changes.add((change.event, change.path.suffix))
        store.faults.lose_unsynced_changes(undoes_replacements=True)
        store.restart_and_check()
    assert {("create", ".deltas"), ("create", ".base"), ("replace", "")} <= lost_changes


def test_failed_deletion_loses_nothing(create_cluster: Callable[..., Cluster]) -> None:
    store = SingleNodeStore(create_cluster)
    store.faults.set_rule("remove", "fail", ".deltas$")
    store.write_until_exit()
    assert store.node.process.returncode == 1
    oldest_path = list_data_files(store.node, [".deltas"])[0]
    store.restart_and_check()
    assert not oldest_path.exists()


@pytest.mark.quick
def test_server_syncs_ancestors_that_an_operator_created(
    create_cluster: Callable[..., Cluster],
) -> None:
    [node] = create_cluster(1).nodes
    faults = FileFaults(node)
    node.data_directory /= "volume/data"
    script = "import os, sys; os.makedirs(sys.argv[1])"
    run_program(sys.executable, "-c", script, node.data_directory, env=faults.environment)
    assert node.data_directory in [change.path for change in faults.list_unsynced_changes()]
    node.start()
    node.cluster.initialize(replica_count=1)
    node.kill()
    faults.lose_unsynced_changes()
    assert (node.data_directory / "store/identity").exists()


@pytest.mark.quick
def test_cluster_up_syncs_its_directory(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    faults = FileFaults(create_cluster(1).nodes[0])
    directory = tmp_path / "parent/local"
    with reserve_port((0, 100, 200)) as port:
        try:
            options = ("--nodes=1", "--threads=1", f"--base-port={port}", f"--dir={directory}")
            run_hivegraph("cluster", "up", *options, env=faults.environment)
        finally:
            run_hivegraph("cluster", "down", f"--dir={directory}")
    faults.lose_unsynced_changes()
    assert list(directory.rglob("store/identity"))
