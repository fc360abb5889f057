"""The subcommands under failures of nodes, of their input and of their output."""

import gzip
import json
import subprocess
import time

import pytest
from client_proxy import start_proxy
from edge_files import export_edges, format_edges
from harness import BINARY_PATH, HOST, run_hivegraph, start_program

# Enough bytes that the loader asks the cluster for its memory, and far more than a pipe holds.
LARGE_EDGES = {(source, 1): (5, bytes(20_000)) for source in range(700)}


@pytest.mark.parametrize("node_count", [1, 3])
def test_import_outlasts_the_failure_of_its_only_address(start_cluster, node_count):
    cluster = start_cluster(node_count, replica_count=node_count)
    cluster.wait_until_healthy()
    node = cluster.nodes[0]
    edges = LARGE_EDGES if node_count > 1 else dict(list(LARGE_EDGES.items())[:200])
    arguments = ("import", "-", "--type=follow", "--address", node.address)
    with start_program(BINARY_PATH, *arguments) as process:
        text = format_edges(edges)
        process.stdin.write(text[: 3 << 20])  # Returns only after the import has connected.
        node.kill()
        process.stdin.write(text[3 << 20 :])
        process.stdin.close()
        if node_count == 1:
            time.sleep(2)
            node.start()
        assert process.wait(timeout=180) == 0
    assert export_edges(cluster, "follow") == edges


def test_verify_fails_over_from_a_node_that_freezes_during_the_comparison(cluster):
    node = cluster.nodes[0]

    def freeze_at_comparison(data: bytes) -> bool:
        if b"ADMIN.CHECKSUM" in data:
            node.pause()
            node.wait_until_paused()
        return True

    with start_proxy(node.port, freeze_at_comparison) as port:
        result = run_hivegraph("verify", "--json", "--address", f"{HOST}:{port}", check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["checksum_error"] != ""


def test_verify_waits_for_a_slow_comparison(start_cluster):
    [node] = start_cluster(1, replica_count=1).nodes
    comparisons = []

    def delay_comparison(data: bytes) -> bool:
        if b"ADMIN.CHECKSUM" in data:
            comparisons.append(data)
            time.sleep(12)  # Longer than the reply timeout.
        return True

    with start_proxy(node.port, delay_comparison) as port:
        run_hivegraph("verify", "--address", f"{HOST}:{port}")
    assert len(comparisons) == 1


def test_damaged_gzip_on_a_pipe_stores_nothing(shared_cluster, edge_type):
    edges = {(source, 1): (5, bytes(1000)) for source in range(2000)}
    data = gzip.compress(format_edges(edges).encode(), compresslevel=0)
    command = shared_cluster.build_command("import", "-", "--type", edge_type, "--rate", 4000)
    damaged_data = data.replace(b"\n7,1,", b"\n7,9,")
    result = subprocess.run(command, input=damaged_data, capture_output=True, timeout=180)
    assert b"truncated or damaged" in result.stderr
    assert export_edges(shared_cluster, edge_type) == {}
    subprocess.run(command, input=data, check=True, timeout=180)
    assert export_edges(shared_cluster, edge_type) == edges


@pytest.mark.parametrize("arguments", ["status", "status --json", "verify", "shard list"])
def test_unwritable_output_fails_the_subcommand(shared_cluster, arguments):
    command = shared_cluster.build_command(*arguments.split())
    with open("/dev/full", "wb") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, timeout=180)
    assert result.returncode == 1
    assert b"cannot write standard output" in result.stderr
