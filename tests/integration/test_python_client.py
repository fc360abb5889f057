"""redis-py with the settings of examples/connection.py."""

import os
import socket
import sys
import threading
from contextlib import contextmanager, suppress

from edge_files import import_edges
from harness import HOST, REPOSITORY_ROOT, run_program

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples"
PROGRAM = """
import sys
import redis
from connection import SETTINGS
print(redis.Redis(sys.argv[1], int(sys.argv[2]), **SETTINGS).execute_command(*sys.argv[3:]))
"""


def run_client(port, *command):
    """HIVEGRAPH_TEST_REDIS_PY can name a directory with another release of redis-py."""
    search_path = f"{EXAMPLE_DIRECTORY}:{os.environ.get('HIVEGRAPH_TEST_REDIS_PY', '')}"
    arguments = (sys.executable, "-c", PROGRAM, HOST, port, *command)
    return run_program(*arguments, check=False, env={"PYTHONPATH": search_path}, timeout_seconds=60)


@contextmanager
def drop_first_cas_reply(node):
    """Yields the port of a proxy that closes its first connection instead of answering KV.CAS."""

    def forward_connection(client, drops_reply):
        with client, socket.create_connection((HOST, node.port)) as server:
            while request := client.recv(4096):
                server.sendall(request)
                reply = server.recv(4096)
                if drops_reply and b"KV.CAS" in request:
                    return
                client.sendall(reply)

    def accept_connections():
        with suppress(OSError):
            for drops_reply in (True, False):
                forward_connection(listener.accept()[0], drops_reply)

    with socket.create_server((HOST, 0)) as listener:
        thread = threading.Thread(target=accept_connections)
        thread.start()
        yield listener.getsockname()[1]
        listener.shutdown(socket.SHUT_RDWR)
        thread.join()


def test_write_whose_reply_is_lost_raises_an_error(shared_cluster):
    client = shared_cluster.connect()
    client.execute_command("KV.PUT", "key", "old")
    with drop_first_cas_reply(shared_cluster.nodes[0]) as port:
        result = run_client(port, "KV.CAS", "key", "old", "new")
    assert client.execute_command("KV.GET", "key") == b"new"
    assert "ConnectionError" in result.stderr, result.stdout


def test_command_to_a_paused_node_times_out(start_cluster):
    [node] = start_cluster(1, replica_count=1).nodes
    node.pause()
    node.wait_until_paused()
    assert "TimeoutError" in run_client(node.port, "PING").stderr


def test_feed_covers_more_than_one_page_of_followees(shared_cluster):
    import_edges(shared_cluster, "follow", {(1, target): (target, b"") for target in range(2500)})
    import_edges(shared_cluster, "like", {(0, 7): (20, b""), (2499, 8): (10, b"")})
    url = f"redis://{shared_cluster.nodes[0].address}"
    output = run_program(sys.executable, EXAMPLE_DIRECTORY / "feed.py", "--url", url, 1).stdout
    assert output.splitlines() == ["20: account 0 liked item 7", "10: account 2499 liked item 8"]
