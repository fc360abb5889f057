"""A client's kernel retransmits an abandoned write after a partition, even from a closed socket."""

import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest
import redis
from faulty_cluster import FaultyCluster
from harness import HOST, run_program, start_program, wait_until
from known_issues import detect_known_issue, expect_known_issue
from network import apply_rules, has_dropped_packet
from raw_client import RawClient, encode_command
from test_rolling_restart import start_haproxy

TABLE = "table ip client_partition"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[FaultyCluster]:
    with closing(FaultyCluster(tmp_path, 1, {})) as cluster:
        cluster.start()
        cluster.initialize(replica_count=1)
        yield cluster


@contextmanager
def drop_matching_packets(condition: str, table: str = TABLE) -> Iterator[None]:
    chain = f"chain input {{ type filter hook input priority 0; {condition} counter drop; }}"
    apply_rules(f"{table} {{ {chain}; }}")
    try:
        yield
    finally:
        apply_rules(f"delete {table}")


def count_queued_bytes(port: int) -> int:
    """Returns the bytes that local sockets have yet to deliver to `port`."""
    lines = run_program("ss", "-Htn", f"dport = :{port}").stdout.splitlines()
    return sum(int(line.split()[2]) for line in lines)


@pytest.mark.parametrize("link", ["client-node", "client-proxy", "proxy-node"])
@pytest.mark.parametrize("has_lost_reply", [False, True])
def test_write_is_not_applied_after_a_partition(
    cluster: FaultyCluster, link: str, *, has_lost_reply: bool
) -> None:
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        port = node.port if link == "client-node" else cleanup.enter_context(start_haproxy(cluster))
        blocked_port = port if link == "client-proxy" else node.port
        connection = redis.Connection(HOST, port)
        connection.send_command("EDGE.ADD", "follow", 1, 2)
        assert connection.read_response() == 1
        time.sleep(0.3)  # The kernel delays its acknowledgment of the reply.
        with drop_matching_packets(f"tcp sport {blocked_port}", "table ip lost_replies"):
            if has_lost_reply:  # Unacknowledged output suspends keepalive probes.
                connection.send_command("PING")
                time.sleep(0.1)
            with drop_matching_packets(f"tcp dport {blocked_port}"):
                connection.send_command("EDGE.REMOVE", "follow", 1, 2)
                time.sleep(10)
                assert has_dropped_packet(TABLE)
                connection.disconnect()
        wait_until(lambda: count_queued_bytes(blocked_port) == 0, "the retransmissions have ended")
        time.sleep(1)
    assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, 2) == [1]


def test_connections_outlast_a_short_partition(cluster: FaultyCluster) -> None:
    with ExitStack() as cleanup:
        clients = []
        for _ in range(20):  # The partition meets each at another phase of its probes.
            clients.append(cleanup.enter_context(RawClient(cluster.nodes[0])))
            time.sleep(0.1)
        with drop_matching_packets(f"tcp dport {cluster.nodes[0].port}"):
            time.sleep(3)
        time.sleep(3)
        assert {client.execute_command("PING") for client in clients} == {b"+PONG\r\n"}


UNDETECTED = expect_known_issue("the receiving host does not detect this partition")


@pytest.mark.parametrize(
    "case",
    [
        "handshake",
        pytest.param("proxy-handshake", marks=UNDETECTED),
        pytest.param("large-packets", marks=UNDETECTED),
        pytest.param("closed-window", marks=UNDETECTED),
    ],
)
def test_write_is_not_applied_after_a_partition_that_no_keepalive_probe_reveals(
    cluster: FaultyCluster, case: str
) -> None:
    execute = cluster.connect().execute_command
    with ExitStack() as cleanup:
        port = cluster.nodes[0].port
        if case == "proxy-handshake":
            port = cleanup.enter_context(start_haproxy(cluster))
        connection = cleanup.enter_context(socket.socket())
        if case == "closed-window":
            execute("KV.PUT", "large", bytes(2**20))
            connection.connect((HOST, port))
            connection.sendall(encode_command("KV.GET", "large"))
            time.sleep(15)  # The interval between the node's window probes grows to 13 s.
        condition = "ip length > 1400" if case == "large-packets" else "tcp flags != syn"
        with drop_matching_packets(f"tcp dport {port} {condition}"):
            if case != "closed-window":
                connection.connect((HOST, port))
            connection.sendall(encode_command("KV.PUT", "key", bytes(2000)))
            time.sleep(10)
            assert has_dropped_packet(TABLE)
        wait_until(lambda: count_queued_bytes(port) == 0, "the retransmissions have ended")
        time.sleep(1)
    value = cluster.connect().execute_command("KV.GET", "key")
    with detect_known_issue():
        assert value is None


@expect_known_issue("`tcp-ut` also ends a connection whose receive window stays closed")
def test_proxy_keeps_a_client_that_reads_its_replies_late(cluster: FaultyCluster) -> None:
    value = bytes(2**20)
    cluster.connect().execute_command("KV.PUT", "large", value)
    with start_haproxy(cluster) as port, socket.create_connection((HOST, port), 10) as connection:
        connection.sendall(encode_command("KV.GET", "large"))
        time.sleep(10)
        expected_reply = b"$%d\r\n%b\r\n" % (len(value), value)
        is_reset = False
        try:
            with connection.makefile("rb") as reader:
                assert reader.read(len(expected_reply)) == expected_reply
        except ConnectionResetError:
            is_reset = True
    with detect_known_issue():
        assert not is_reset


def test_killed_tool_leaves_no_request_to_retransmit(cluster: FaultyCluster) -> None:
    """The client library cannot rely on a proxy or an earlier release to close the connection."""
    port = cluster.nodes[0].port
    with drop_matching_packets(f"tcp dport {port} tcp flags psh"):
        with start_program(*cluster.build_command("purge", 1)) as process:
            wait_until(lambda: count_queued_bytes(port) > 1, "a request is queued")
            process.kill()
            process.wait()
        assert count_queued_bytes(port) == 0
