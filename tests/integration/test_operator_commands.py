"""The subcommands server, init, cluster, status, node and shard."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest
import redis
from harness import HOST, Cluster, reserve_port, run_hivegraph, run_program, scan_list, wait_until


@pytest.fixture
def base_port():
    """A port with which all ports of a local cluster of up to four nodes are free."""
    offsets = tuple(group + index for group in (0, 100, 200) for index in range(4))
    with reserve_port(offsets) as port:
        yield port


@pytest.fixture
def cluster_directory(tmp_path, base_port):
    """A directory for `cluster up`, whose nodes are stopped before `base_port` is released."""
    directory = tmp_path / "cluster"
    yield directory
    stop_local_cluster(directory)


def start_local_cluster(directory, base_port, *arguments, check=True):
    options = ("--dir", directory, "--base-port", base_port, "--threads", 1, "--memory-mib", 256)
    return run_hivegraph("cluster", "up", *options, *arguments, check=check)


def stop_local_cluster(directory):
    run_hivegraph("cluster", "down", "--dir", directory)


def test_local_cluster_keeps_its_data_and_detects_a_port_conflict(
    tmp_path, cluster_directory, base_port
):
    start_local_cluster(cluster_directory, base_port)
    assert redis.Redis(HOST, base_port + 2).execute_command("EDGE.ADD", "follow", 1, 2) == 1
    start_local_cluster(cluster_directory, base_port)
    assert "in use" in start_local_cluster(tmp_path / "other", base_port, check=False).stderr
    stop_local_cluster(cluster_directory)
    with pytest.raises(redis.ConnectionError):
        redis.Redis(HOST, base_port).ping()
    start_local_cluster(cluster_directory, base_port)
    assert scan_list(redis.Redis(HOST, base_port), "IN", 2) == [b"1"]


def test_local_cluster_restarts_a_node_with_its_earlier_options(cluster_directory, base_port):
    def read_arguments():
        process_id = int((cluster_directory / "node1.pid").read_text())
        return Path(f"/proc/{process_id}/cmdline").read_text().split("\0")

    config_path = cluster_directory.with_name("tuning.toml")
    config_path.write_text("split-size-mib = 32\n")
    start_local_cluster(cluster_directory, base_port, "--config", config_path)
    expected_arguments = read_arguments()
    stop_local_cluster(cluster_directory)
    run_hivegraph("cluster", "up", "--dir", cluster_directory)
    assert read_arguments() == expected_arguments

    result = start_local_cluster(cluster_directory, base_port + 1, check=False)
    assert f"--base-port must be {base_port} while nodes" in result.stderr
    run_hivegraph("cluster", "up", "--dir", cluster_directory, "--memory-mib", 200)
    stop_local_cluster(cluster_directory)
    run_hivegraph("cluster", "up", "--dir", cluster_directory)
    assert {"--memory-mib=200", f"--listen={HOST}:{base_port + 1}"} <= set(read_arguments())


def test_local_cluster_assigns_failure_domains_in_rotation(cluster_directory, base_port):
    refusal = start_local_cluster(cluster_directory, base_port, "--failure-domains", 2, check=False)
    assert "--failure-domains must be at least --replicas 3, got 2" in refusal.stderr

    start_local_cluster(cluster_directory, base_port, "--nodes", 4, "--failure-domains", 3)

    status = json.loads(redis.Redis(HOST, base_port).execute_command("ADMIN.STATUS"))
    nodes = sorted(status["nodes"], key=lambda node: node["address"])
    assert [node["failure_domain"] for node in nodes] == [f"domain{i}" for i in (0, 1, 2, 0)]


def test_init_is_refused_beside_retired_stores(cluster):
    cluster.connect().execute_command("KV.PUT", "key", "value")
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        (node.data_directory / "store/invalid").write_text("damaged by the test")
        node.start()

    for subcommand in ("init", "status"):
        result = cluster.run(subcommand, check=False)
        assert result.returncode == 1
        assert "hivegraph shard recover" in result.stderr
        assert "hivegraph init" not in result.stderr
    with pytest.raises(redis.ResponseError, match="hivegraph shard recover"):
        cluster.connect().execute_command("KV.GET", "key")
    cluster.run("shard", "recover", "--accept-data-loss")
    cluster.wait_until_healthy()
    assert cluster.connect().execute_command("KV.GET", "key") == b"value"


@pytest.mark.parametrize("pattern", ["node0*", "*.pid"])
def test_local_cluster_stops_nodes_whose_files_are_gone(
    tmp_path, cluster_directory, base_port, pattern
):
    start_local_cluster(cluster_directory, base_port)
    paths = list(cluster_directory.glob(pattern))
    for path in paths:
        path.rename(tmp_path / path.name)
    try:
        stop_local_cluster(cluster_directory)
    finally:
        for path in paths:
            (tmp_path / path.name).rename(path)
    for port in range(base_port, base_port + 3):
        with pytest.raises(redis.ConnectionError):
            redis.Redis(HOST, port).ping()


def test_local_cluster_restarts_with_a_decommissioned_node(cluster_directory, base_port):
    start_local_cluster(cluster_directory, base_port, "--replicas", 1)
    assert redis.Redis(HOST, base_port).execute_command("EDGE.ADD", "follow", 1, 2) == 1
    address = f"{HOST}:{base_port}"
    run_hivegraph("node", "decommission", address, "--address", f"{HOST}:{base_port + 1}")
    stop_local_cluster(cluster_directory)
    start_local_cluster(cluster_directory, base_port)
    assert scan_list(redis.Redis(HOST, base_port + 1), "IN", 2) == [b"1"]
    wait_until(lambda: redis.Redis(HOST, base_port).info()["decommissioned"], "INFO reports it")


def test_local_cluster_is_not_initialized_over_damaged_stores(cluster_directory, base_port):
    start_local_cluster(cluster_directory, base_port, "--nodes", 1)
    stop_local_cluster(cluster_directory)
    for name in ("layout", "layout.copy"):
        (cluster_directory / "node0/store/slices" / name).write_text("damaged")
    result = start_local_cluster(cluster_directory, base_port, check=False)
    assert result.returncode == 1
    assert "node0/retired-* holds the data" in result.stderr


def test_local_cluster_rebuilds_the_metadata_files_of_all_nodes(cluster_directory, base_port):
    start_local_cluster(cluster_directory, base_port)
    assert redis.Redis(HOST, base_port).execute_command("EDGE.ADD", "follow", 1, 2) == 1
    stop_local_cluster(cluster_directory)
    paths = sorted(cluster_directory.glob("node*/store/metadata"))
    for path in paths:
        path.unlink()
    start_local_cluster(cluster_directory, base_port)
    assert [path.exists() for path in paths] == [True] * 3
    assert scan_list(redis.Redis(HOST, base_port), "IN", 2) == [b"1"]


def test_store_without_metadata_does_not_join_another_cluster(start_cluster):
    cluster = start_cluster(2, replica_count=1, server_arguments=["--balancing=false"])
    metadata_shard = cluster.run_json("shard", "list")[-1]
    [old_node] = (node for node in cluster.nodes if node.address not in metadata_shard["replicas"])
    assert [node.stop() for node in cluster.nodes] == [0, 0]
    metadata_path = old_node.data_directory / "store/metadata"
    metadata_path.unlink()
    new_node = cluster.add_node()
    new_node.start()
    new_node.restart()  # A store that has never held data can still be initialized.
    cluster.initialize(replica_count=1)

    result = run_program(*old_node.build_command(), check=False, timeout_seconds=30)
    assert result.returncode == 1
    assert "cannot join cluster" in result.stderr
    assert not metadata_path.exists()
    assert [path.name for path in old_node.data_directory.iterdir()] == ["store"]


def test_init_names_the_failure_domains_and_runs_once(start_cluster):
    cluster = start_cluster(2, initialize=False)
    result = cluster.run("init", "--timeout", 2, check=False)
    assert result.returncode != 0
    assert "node0" in result.stderr
    cluster.add_node().start()
    cluster.initialize()
    assert "already" in cluster.run("init", check=False).stderr


def test_init_if_needed_creates_one_cluster(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, initialize=False)
    assert cluster.run("init", "--if-needed", "--timeout", 1, check=False).returncode != 0
    cluster.add_node().start()
    assert "initialized and serving" in cluster.run("init", "--if-needed").stdout
    cluster_id = cluster.run_json("status")["cluster_id"]
    assert "already initialized" in cluster.run("init", "--if-needed").stdout
    assert cluster.run_json("status")["cluster_id"] == cluster_id


def test_status_names_the_release(shared_cluster: Cluster) -> None:
    release = run_hivegraph("--version").stdout.split()[-1]
    assert shared_cluster.run_json("status")["release"] == release
    assert f"Release: {release}\n" in shared_cluster.run("status").stdout


def test_second_server_cannot_open_the_data_directory(shared_cluster):
    result = run_program(*shared_cluster.nodes[0].build_command(), check=False)
    assert result.returncode == 1
    assert "locked by another process" in result.stderr


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [("thread = 2", "unknown key 'thread'"), ("threads = 0", "--threads"), ("threads = ", "")],
)
def test_configuration_error_names_the_line(tmp_path, line, expected_text):
    path = tmp_path / "node.toml"
    path.write_text(f"split-size-mib = 8\n{line}\n")
    error = run_hivegraph("server", "--config", path, check=False).stderr
    assert f"{path}:2: " in error
    assert expected_text in error


def test_command_line_overrides_the_configuration_file(start_cluster, tmp_path):
    path = tmp_path / "node.toml"
    path.write_text('threads = 7\nadvertise-host = "localhost"\nbalancing = false\n')
    cluster = start_cluster(1, replica_count=1, server_arguments=["--config", path])
    [node] = cluster.run_json("status")["nodes"]
    assert node["reactor_count"] == cluster.thread_count
    assert node["address"].startswith("localhost:")


def test_stopping_one_node_makes_the_others_necessary(cluster):
    first, _, last = cluster.nodes
    cluster.wait_until_healthy()
    cluster.run("node", "ok-to-stop", last.address)
    assert last.stop() == 0
    wait_until(lambda: cluster.run_json("status")["unavailable_shard_count"] == 0, "shards serve")
    assert "NOT healthy" in cluster.run("status").stdout
    assert cluster.run("status", "--wait-healthy", "--timeout", 1, check=False).returncode == 1
    assert cluster.run("node", "ok-to-stop", first.address, check=False).returncode == 1


def test_manual_shard_changes_and_decommission_keep_the_data(start_cluster):
    cluster = start_cluster(4, server_arguments=["--balancing=false"])
    execute = cluster.connect().execute_command
    for key in "abcd":
        execute("KV.PUT", key, key)

    def list_key_value_shards():
        shards = cluster.run_json("shard", "list")
        return [shard for shard in shards if shard["start"].startswith(b"k".hex())]

    [shard] = list_key_value_shards()
    cluster.run("shard", "split", shard["id"], "--key", b"kc".hex())
    cluster.wait_until_healthy()
    assert len(list_key_value_shards()) == 2
    [spare] = {node.address for node in cluster.nodes} - set(shard["replicas"])
    cluster.run("shard", "move", shard["id"], "--from", shard["replicas"][1], "--to", spare)
    cluster.run("shard", "transfer-leader", shard["id"], "--to", spare)
    wait_until(lambda: list_key_value_shards()[0]["leader"] == spare, "the leader has moved")
    cluster.run("shard", "merge", shard["id"])
    assert len(list_key_value_shards()) == 1
    assert json.loads(execute("ADMIN.CHECKSUM", shard["id"]))["divergent_shards"] == []

    cluster.run("node", "decommission", cluster.nodes[3].address)
    cluster.nodes[3].kill()
    cluster.wait_until_healthy()
    assert cluster.run_json("shard", "recover", "--accept-data-loss") == []
    assert b"".join(execute("KV.SCAN", "", "", 10)) == b"aabbccdd"
