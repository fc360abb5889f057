"""Unmodified ioredis and node-redis. The assertions are in node_clients/check_client.js."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import run_program, start_program

SCRIPT_PATH = Path(__file__).parent / "node_clients/check_client.js"
LIBRARIES = ["ioredis", "node-redis", "node-redis-resp3"]


@pytest.mark.parametrize("library", LIBRARIES)
def test_commands_keep_ids_above_2_to_the_63(shared_cluster, edge_type, library):
    port = shared_cluster.nodes[0].port
    assert (
        run_program("node", SCRIPT_PATH, library, "commands", port, edge_type).stdout == "passed\n"
    )


def start_clients(cleanup, scenario_name, node):
    return [
        cleanup.enter_context(
            start_program("node", SCRIPT_PATH, library, scenario_name, node.port, edge_type)
        )
        for library, edge_type in zip(LIBRARIES, ["follow", "like", "member"], strict=True)
    ]


def test_write_to_a_paused_node_times_out_and_is_not_resent(cluster):
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        processes = start_clients(cleanup, "pause", node)
        for process in processes:
            assert process.stdout.readline() == "connected\n"
        node.pause()
        node.wait_until_paused()
        for process in processes:
            print(file=process.stdin, flush=True)
        for process in processes:
            assert process.stdout.readline() == "timed out\n"
        node.resume()
        cluster.wait_until_healthy()
        for process in processes:
            assert process.communicate("\n", timeout=120)[0] == "passed\n"


def test_clients_reconnect_and_continue_after_node_is_killed(cluster):
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        processes = start_clients(cleanup, "failover", node)
        for process in processes:
            assert process.stdout.readline() == "scan started\n"
        node.restart()
        for process in processes:
            assert process.communicate(timeout=120)[0] == "passed\n"
