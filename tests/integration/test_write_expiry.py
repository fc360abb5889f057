"""No write of a long pipeline takes effect after its timeout."""

import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from socket import SHUT_RDWR, create_connection
from threading import Thread

from harness import HOST, Cluster, Node, create_tls_options, wait_until
from raw_client import RawClient

SETTLE_TIMEOUT_SECONDS = 10
PAIR_COUNT = 200_000


@contextmanager
def start_dependent_pipeline(node: Node) -> Iterator[RawClient]:
    """Sends adds that run one at a time, and more of them than all socket buffers hold."""
    commands = b"".join(
        b"EDGE.ADD like 1 %d\nEDGE.DEGREE like OUT 1\n" % target for target in range(PAIR_COUNT)
    )

    def send_commands() -> None:
        with suppress(OSError):
            client.socket.sendall(commands)

    with RawClient(node) as client:
        sender = Thread(target=send_commands)
        sender.start()
        try:
            assert client.read_reply() == b":1\r\n"
            yield client
        finally:
            with suppress(OSError):
                client.socket.shutdown(SHUT_RDWR)
            sender.join()


def read_degree(node: Node) -> bytes:
    def try_read() -> bytes:
        with RawClient(node) as client:
            reply = client.execute_command("EDGE.DEGREE", "like", "OUT", 1, "SINCE", 0)
        return reply if reply.startswith(b":") else b""

    return wait_until(try_read, "the degree is available")


def test_writes_of_a_client_that_stops_reading_settle(cluster: Cluster) -> None:
    with start_dependent_pipeline(cluster.nodes[0]):
        time.sleep(SETTLE_TIMEOUT_SECONDS)
        settled_degree = read_degree(cluster.nodes[1])
        time.sleep(2)
        assert read_degree(cluster.nodes[1]) == settled_degree


def test_expired_writes_are_refused_before_the_connection_closes(cluster: Cluster) -> None:
    write_count = 200_000
    commands = b"".join(b"KV.PUT key %d\n" % index for index in range(write_count))
    with RawClient(cluster.nodes[0]) as client:
        sender = Thread(target=client.socket.sendall, args=[commands])
        sender.start()
        outcomes = [client.read_reply().split()[0] for _ in range(write_count)]
        sender.join()
        assert client.read_reply() == b""
    assert set(outcomes) - {b"-INDETERMINATE"} == {b"+OK", b"-UNAVAILABLE"}
    stored_index = int(cluster.nodes[1].connect().execute_command("KV.GET", "key"))
    assert outcomes[stored_index] != b"-UNAVAILABLE"
    assert b"+OK" not in outcomes[stored_index + 1 :]


def test_paused_node_closes_a_slowed_pipeline_without_running_it(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    with start_dependent_pipeline(node) as client:
        time.sleep(0.5)
        node.pause()
        time.sleep(SETTLE_TIMEOUT_SECONDS)
        settled_degree = read_degree(cluster.nodes[1])
        node.resume()
        deadline = time.monotonic() + 20
        while client.read_reply():
            assert time.monotonic() < deadline, "the node did not close the connection"
    assert read_degree(cluster.nodes[1]) == settled_degree


def test_expired_connection_is_not_reset_by_further_input(cluster: Cluster) -> None:
    """After a reset, a proxy discards the replies that it has not yet delivered."""
    with RawClient(cluster.nodes[0]) as client:
        sender = Thread(target=client.socket.sendall, args=(b"KV.PUT key 123456\n" * 200_000,))
        sender.start()
        replies = list(iter(client.read_reply, b""))
        sender.join()
        assert replies[-1].startswith(b"-UNAVAILABLE")
        for _ in range(10):
            client.socket.sendall(b"PING\n")  # Raises an error after a reset.
            time.sleep(0.2)


def test_tls_handshake_does_not_hide_a_pause(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(1, replica_count=1, **create_tls_options(tmp_path))
    node = cluster.nodes[0]
    context = ssl.create_default_context(cafile=tmp_path / "node.crt")
    node.pause()
    node.wait_until_paused()
    # A proxy connects when its client does, and holds the write until its handshake has finished.
    with create_connection((HOST, node.port), 30) as proxy_socket:
        time.sleep(5)
        node.resume()
        time.sleep(0.5)
        with suppress(OSError), context.wrap_socket(proxy_socket, server_hostname=HOST) as stream:
            stream.sendall(b"KV.PUT key stale\n")
            stream.recv(100)
    cluster.wait_until_healthy()
    assert node.connect().execute_command("KV.GET", "key") is None
