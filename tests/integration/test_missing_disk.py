"""A node that starts while its data disk is not mounted."""

from harness import run_program


def test_node_that_requires_a_store_refuses_an_empty_mount_point(start_cluster, tmp_path):
    cluster = start_cluster(1, start=False, server_arguments=["--require-store"])
    [node] = cluster.nodes
    (node.data_directory / "store").mkdir(parents=True)
    node.start()
    cluster.initialize(replica_count=1)
    cluster.connect().execute_command("KV.PUT", "key", "value")
    node.stop()
    disk = node.data_directory.rename(tmp_path / "disk")
    node.data_directory.mkdir()

    result = run_program(*node.build_command(), check=False)
    assert result.returncode == 1
    assert "holds no store" in result.stderr
    assert not list(node.data_directory.iterdir())

    disk.replace(node.data_directory)
    node.start()
    cluster.wait_until_healthy()
    assert cluster.connect().execute_command("KV.GET", "key") == b"value"
