"""The Node.js snippets of the documents. Most assertions are in node_clients/check_client.js."""

import socket
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from client_proxy import LISTEN_BACKLOG, start_proxy
from document_snippets import read_snippet
from harness import HOST, run_program, start_program

PACKAGE_DIRECTORY = Path(__file__).parent / "node_clients"
LIBRARIES = ["ioredis", "node-redis", "node-redis-resp3"]


def build_node_command(library: str, program: str) -> list[str]:
    """Returns a command that runs `program` after the documented functions for `library`."""
    session = read_snippet("clients.md", library.removesuffix("-resp3"), "js")
    source = read_snippet("clients.md", "Connection", "js")
    node = ["env", f"--chdir={PACKAGE_DIRECTORY}", "node", "--input-type=module", "--eval"]
    return [*node, session + source + program]


def build_scenario_command(library: str, scenario: str, port: int, edge_type: str) -> list[str]:
    renewal = read_snippet("deployment.md", "Rolling restarts", "js", {"10_000": 500})
    program = f"function startRenewal() {{ {renewal} }}\n"
    program += (PACKAGE_DIRECTORY / "check_client.js").read_text()
    return [*build_node_command(library, program), library, scenario, str(port), edge_type]


@pytest.mark.parametrize("library", LIBRARIES)
def test_commands_keep_ids_above_2_to_the_63(shared_cluster, edge_type, library):
    port = shared_cluster.nodes[0].port
    command = build_scenario_command(library, "commands", port, edge_type)
    assert run_program(*command).stdout == "passed\n"


@pytest.mark.parametrize("library", LIBRARIES)
def test_renewal_fails_and_reorders_no_command(shared_cluster, edge_type, library):
    port = shared_cluster.nodes[0].port
    command = build_scenario_command(library, "renewal-order", port, edge_type)
    assert run_program(*command).stdout == "passed\n"


def start_clients(cleanup, scenario_name, port):
    return [
        cleanup.enter_context(
            start_program(*build_scenario_command(library, scenario_name, port, edge_type))
        )
        for library, edge_type in zip(LIBRARIES, ["follow", "like", "member"], strict=True)
    ]


def test_write_to_a_paused_node_times_out_and_is_not_resent(cluster):
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        processes = start_clients(cleanup, "pause", node.port)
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
        processes = start_clients(cleanup, "failover", node.port)
        for process in processes:
            assert process.stdout.readline() == "scan started\n"
        node.restart()
        for process in processes:
            assert process.communicate("\n", timeout=120)[0] == "passed\n"


def test_idle_client_has_no_error_after_a_restart(cluster):
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        processes = start_clients(cleanup, "idle-restart", node.port)
        for process in processes:
            assert process.stdout.readline() == "connected\n"
        node.stop()
        node.start()
        cluster.wait_until_healthy()
        for process in processes:
            assert process.communicate("\n", timeout=120)[0] == "passed\n"


def test_command_times_out_only_while_no_reply_arrives(shared_cluster):
    is_finished = threading.Event()

    def delay_reply(data: bytes) -> bool:
        time.sleep(4 * (b"delayed" in data) + (b"paced" in data))
        return b"withheld" not in data or is_finished.wait()

    with ExitStack() as cleanup:
        node_port = shared_cluster.nodes[0].port
        port = cleanup.enter_context(start_proxy(node_port, filter_reply=delay_reply))
        cleanup.callback(is_finished.set)
        names = ("slow-replies", "slow-replies-with-renewal", "slow-pipeline", "invalid-commands")
        processes = [process for name in names for process in start_clients(cleanup, name, port)]
        outputs = [process.communicate(timeout=60)[0] for process in processes]
        assert outputs == ["passed\n"] * len(processes)


def test_replies_match_their_commands_after_an_outage(shared_cluster):
    is_reachable = threading.Event()
    is_reachable.set()
    with ExitStack() as cleanup:
        node_port = shared_cluster.nodes[0].port
        port = cleanup.enter_context(start_proxy(node_port, lambda _: is_reachable.wait()))
        cleanup.callback(is_reachable.set)
        processes = start_clients(cleanup, "outage", port)
        processes += start_clients(cleanup, "outage-with-renewal", port)
        for process in processes:
            assert process.stdout.readline() == "connected\n"
        is_reachable.clear()
        # With a full backlog, the kernel drops connection requests, as a broken network does.
        for _ in range(LISTEN_BACKLOG + 2):
            filler = cleanup.enter_context(socket.socket())
            filler.setblocking(False)
            filler.connect_ex((HOST, port))
        for process in processes:
            assert process.stdout.readline() == "timed out\n"
        is_reachable.set()
        for process in processes:
            assert process.communicate("\n", timeout=120)[0] == "passed\n"
