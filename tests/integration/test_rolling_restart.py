"""Readiness, SIGTERM and restarts behind a load balancer."""

import itertools
import json
import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest
import redis
from harness import HOST, REPOSITORY_ROOT, execute_pipeline, reserve_port, start_program, wait_until
from http_client import fetch_path
from package_driver import LANGUAGES, start_driver
from raw_client import RawClient, encode_command
from redis.backoff import NoBackoff
from redis.retry import Retry


def wait_for_readiness(node, expected_code=200):
    wait_until(
        lambda: fetch_path(node, "/readyz")[0] == expected_code,
        f"/readyz of {node.name} is {expected_code}",
    )


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


@contextmanager
def start_haproxy(cluster):
    """Runs the packaged configuration with the addresses of `cluster`, and yields its port."""
    with reserve_port() as port:
        text = (REPOSITORY_ROOT / "packaging/haproxy.cfg").read_text()
        text = re.sub(r"  server .*\n", "", text).replace(":7300", f":{port}")
        for node in cluster.nodes:
            text += f"  server {node.name} {node.address} port {node.http_port}\n"
        path = cluster.directory / "haproxy.cfg"
        path.write_text(text)
        with start_program("/usr/sbin/haproxy", "-db", "-n", 100, "-f", path):
            wait_until(lambda: is_listening(port), "HAProxy listens")
            yield port


def add_edges_until_stopped(port, stop_event, target, pause_seconds):
    """Uses the documented settings. Without a pause, it also renews its connection."""
    settings = {"retry": Retry(NoBackoff(), 0), "socket_timeout": 6, "socket_connect_timeout": 2}
    client = redis.Redis(HOST, port, **settings)
    renewal_time = time.monotonic()
    for edge_count in itertools.count(1):
        assert client.execute_command("EDGE.ADD", "like", edge_count, target) == 1
        if stop_event.wait(pause_seconds):
            break
        if pause_seconds == 0 and time.monotonic() > renewal_time + 0.5:
            client.connection_pool.disconnect(inuse_connections=False)
            renewal_time = time.monotonic()
    assert client.execute_command("EDGE.DEGREE", "like", "IN", target) == edge_count


def start_ordered_writes(driver, target, pause_seconds):
    """Sends dependent writes together, so a resent or reordered one replies 0."""
    assert driver.execute("PING") == "PONG"
    commands = [(name, "follow", "#", target) for name in ("EDGE.ADD", "EDGE.REMOVE", "EDGE.ADD")]
    driver.start_load([*commands, ("EDGE.DEGREE", "like", "IN", 7)], 4, pause_seconds)


def check_ordered_writes(driver, target):
    rounds = driver.stop_load()
    assert [round for round in rounds if round.results != [1, 1, 1, 0]] == []
    assert driver.execute("EDGE.DEGREE", "follow", "IN", target, "SINCE", 0) == len(rounds) > 0


def test_rolling_restart_behind_haproxy_causes_no_client_error(start_cluster):
    cluster = start_cluster(server_arguments=["--shutdown-delay-ms=4000"])
    stop_event = threading.Event()
    with start_haproxy(cluster) as port, ThreadPoolExecutor() as executor, ExitStack() as cleanup:
        cleanup.callback(stop_event.set)
        writers = [
            executor.submit(add_edges_until_stopped, port, stop_event, target, pause_seconds)
            for target, pause_seconds in enumerate((0, 0.1))
        ]
        drivers = []
        for language, pause_seconds in itertools.product(LANGUAGES, (0, 0.1)):
            driver = cleanup.enter_context(start_driver(language, f"{HOST}:{port}", routing=False))
            start_ordered_writes(driver, len(drivers), pause_seconds)
            drivers.append(driver)
        for node in cluster.nodes:
            assert node.stop() == 0
            node.start()
            wait_for_readiness(node)
        stop_event.set()
        for writer in writers:
            writer.result()
        for target, driver in enumerate(drivers):
            check_ordered_writes(driver, target)


def test_node_is_not_ready_while_it_reaches_no_leader(cluster):
    node, *others = cluster.nodes
    wait_for_readiness(node)
    for other in others:
        other.pause()
    time.sleep(0.1)  # Longer than a result is cached.
    assert fetch_path(node, "/readyz")[0] == 503
    others[0].resume()
    wait_for_readiness(node)


@pytest.mark.parametrize("loses_data", [False, True])
def test_node_is_ready_only_when_another_can_stop(start_cluster, loses_data):
    # The missed writes exceed the Raft log in memory, so their transfer is throttled.
    cluster = start_cluster(memory_mib=128, server_arguments=["--snapshot-mib-per-second=8"])
    other, _, node = cluster.nodes
    node.delete_data() if loses_data else node.kill()
    for first_key in range(0, 4000, 20):
        keys = range(first_key, first_key + 20)
        execute_pipeline(other.connect(), [("KV.PUT", key, "x" * 4000) for key in keys])
    node.start()
    wait_for_readiness(node)
    cluster.run("node", "ok-to-stop", other.address)


def test_node_serves_but_is_not_ready_during_the_shutdown_delay(start_cluster):
    [node] = start_cluster(
        1, replica_count=1, server_arguments=["--shutdown-delay-ms=600000"]
    ).nodes
    node.process.send_signal(signal.SIGTERM)
    wait_for_readiness(node, 503)
    assert node.connect().execute_command("EDGE.ADD", "follow", 1, 2) == 1


def test_sigterm_lets_started_and_waiting_requests_finish(cluster):
    node, *others = cluster.nodes
    with RawClient(node) as client:
        for other in others:
            other.pause()
        # EDGE.MERGE is ordered with every write, so it and the last command wait in the input.
        client.socket.sendall(
            b"PING\r\nEDGE.ADD follow 1 2\r\nEDGE.MERGE like OUT 1 1\r\nEDGE.ADD follow 3 4\r\n"
        )
        assert client.read_reply() == b"+PONG\r\n"
        node.process.send_signal(signal.SIGTERM)
        wait_until(lambda: "shutting down" in node.read_log(), "the shutdown begins")
        time.sleep(1.2)  # Until the node has stopped reading.
        for other in others:
            other.resume()
        replies = [client.read_reply() for _ in range(4)]
        assert replies == [b":1\r\n", b"*2\r\n$1\r\n0\r\n*0\r\n", b":1\r\n", b""]
    assert node.process.wait(timeout=30) == 0


# The greater depth keeps the connection's window full.
@pytest.mark.parametrize("depth", [100, 5000])
def test_sigterm_answers_exactly_the_applied_writes_of_a_busy_pipeline(cluster, depth):
    node, other, _ = cluster.nodes
    commands = (encode_command("EDGE.ADD", "like", source, 1) for source in itertools.count())
    reply_count = 0
    with RawClient(node) as client:
        client.socket.sendall(b"".join(itertools.islice(commands, depth)))
        while reply := client.read_reply():
            assert reply == b":1\r\n"
            reply_count += 1
            if reply_count == 1000:
                node.process.terminate()
            with suppress(ConnectionError):
                client.socket.sendall(next(commands))
    assert node.process.wait(timeout=30) == 0
    assert other.connect().execute_command("EDGE.DEGREE", "like", "IN", 1) == reply_count


@pytest.mark.parametrize("cause", ["SIGTERM", "QUIT"])
def test_input_after_closing_discards_no_reply(start_cluster, cause):
    [node] = start_cluster(1, replica_count=1).nodes
    execute = node.connect().execute_command
    execute("KV.PUT", "large", "x" * 50_000)
    with RawClient(node) as client:
        for target in range(20):
            client.socket.sendall(
                b"KV.GET large\r\n" + encode_command("EDGE.ADD", "like", 1, target)
            )
        wait_until(lambda: execute("EDGE.DEGREE", "like", "OUT", 1) == 20, "the writes are applied")
        node.process.terminate() if cause == "SIGTERM" else client.socket.sendall(b"QUIT\r\n")
        time.sleep(1)
        client.socket.sendall(b"PING\r\n")
        assert [client.read_reply() for _ in range(40)].count(b":1\r\n") == 20


def test_ok_to_stop_checks_a_whole_failure_domain(start_cluster):
    cluster = start_cluster(4, start=False, thread_count=1)
    for node, domain in zip(cluster.nodes, "aabc", strict=True):
        node.name = domain
    cluster.start()
    cluster.initialize()
    cluster.wait_until_healthy()

    def check_domain(domain):
        return cluster.run("node", "ok-to-stop", "--failure-domain", domain, check=False)

    wait_until(lambda: check_domain("a").returncode == 0, "domain a can stop")
    assert "no node has the failure domain 'd'" in check_domain("d").stderr
    cluster.nodes[3].kill()
    report = cluster.run_json("node", "ok-to-stop", "--failure-domain=a", check=False)
    assert len(report["dependent_shards"]) == cluster.run_json("status")["shard_count"]
    assert check_domain("a").returncode == 1


def test_ok_to_stop_is_not_refused_because_of_a_split(cluster):
    cluster.wait_until_healthy()
    client = cluster.connect()

    def split_shards():
        for index in range(1, 16):
            shard = cluster.run_json("shard", "list")[-2]  # The last one holds the metadata.
            cluster.run("shard", "split", shard["id"], "--key", f"{shard['start']}{index:02x}")
            time.sleep(0.1)

    with ThreadPoolExecutor() as executor:
        splits = executor.submit(split_shards)
        while not splits.done():
            report = client.execute_command("ADMIN.OKTOSTOP", cluster.nodes[0].address)
            assert json.loads(report)["dependent_shards"] == []
        splits.result()
