"""Protocol negotiation, pipelining, pauses and the limits of client connections."""

import random
import resource
import socket
import time
from contextlib import ExitStack

import pytest
import redis
from harness import HOST, run_hivegraph, run_program, wait_until
from raw_client import RawClient, encode_command


def test_hello_switches_the_protocol(shared_cluster):
    with RawClient(shared_cluster.nodes[0]) as client:
        assert client.execute_command("HELLO", 4).startswith(b"-NOPROTO")
        client.socket.sendall(b"KV.GET absent\r\nHELLO 3 SETNAME feed\r\nKV.GET absent\r\n")
        assert client.read_reply() == b"$-1\r\n"
        assert client.read_reply().startswith(b"%7\r\n")
        assert client.read_reply() == b"_\r\n"
        assert client.execute_command("CLIENT", "GETNAME") == b"$4\r\nfeed\r\n"
        assert client.execute_command("QUIT") == b"+OK\r\n"
        assert client.read_reply() == b""


def test_redis_py_parses_the_introspection_commands(shared_cluster):
    client = shared_cluster.connect(client_name="test")
    assert client.info()["reactor_count"] == shared_cluster.thread_count
    assert client.command()["edge.add"]["arity"] == -4
    assert client.config_get("save") == {}


def test_pipeline_gives_the_replies_of_sequential_execution(shared_cluster, edge_type):
    generator = random.Random(1)
    pipeline = shared_cluster.nodes[1].connect().pipeline(transaction=False)
    edges, expected = set(), []
    for index in range(300):
        edge = source, target = generator.randrange(12), generator.randrange(12)
        is_add = generator.random() < 0.6
        pipeline.execute_command("EDGE.ADD" if is_add else "EDGE.REMOVE", edge_type, *edge)
        expected.append(int(is_add != (edge in edges)))
        edges = edges | {edge} if is_add else edges - {edge}
        side = index % 2
        pipeline.execute_command("EDGE.DEGREE", edge_type, ("OUT", "IN")[side], edge[side])
        expected.append(sum(other[side] == edge[side] for other in edges))
        pipeline.execute_command("KV.PUT", f"order{source}", target)
        pipeline.execute_command("KV.GET", f"order{source}")
        expected += [b"OK", b"%d" % target]
    assert pipeline.execute() == expected


def test_refused_transaction_applies_nothing(shared_cluster, edge_type):
    client = shared_cluster.connect()
    pipeline = client.pipeline()
    pipeline.execute_command("EDGE.ADD", edge_type, 1, 2)
    with pytest.raises(redis.ResponseError, match="transaction=False"):
        pipeline.execute()
    assert client.execute_command("EDGE.DEGREE", edge_type, "OUT", 1) == 0


@pytest.mark.parametrize("last_command", ["EXEC", "discard"])
def test_connection_serves_again_after_a_refused_transaction(shared_cluster, last_command):
    with RawClient(shared_cluster.nodes[0]) as client:
        for command in ("multi", "KV.PUT transaction 1", "MULTI", "PING", last_command):
            assert client.execute_command(*command.split()).startswith(b"-ERR transactions")
        assert client.execute_command("KV.GET", "transaction") == b"$-1\r\n"


def test_redis_cli_pipe_loads_without_an_error(shared_cluster, edge_type):
    commands = "".join(f"EDGE.ADD {edge_type} {index} {index % 100}\n" for index in range(50_000))
    result = run_program("redis-cli", "-p", shared_cluster.nodes[0].port, "--pipe", input=commands)
    assert "errors: 0, replies: 50000" in result.stdout
    assert shared_cluster.connect().execute_command("EDGE.DEGREE", edge_type, "IN", 7) == 500


def test_half_closed_connection_gets_its_replies(shared_cluster):
    with RawClient(shared_cluster.nodes[0]) as client:
        client.socket.sendall(b"EDGE.CREATETYPE block\nEDGE.ADD block 1 2\nPING\n")
        client.socket.shutdown(socket.SHUT_WR)
        assert client.reader.read() == b"+OK\r\n:1\r\n+PONG\r\n"


def test_oversized_command_gets_an_error_and_closes_only_its_connection(shared_cluster):
    node = shared_cluster.nodes[0]
    with RawClient(node) as client, RawClient(node) as other_client:
        assert client.execute_command("ECHO", b"x" * 3_000_000).startswith(b"-ERR Protocol error")
        assert client.read_reply() == b""
        assert other_client.execute_command("PING") == b"+PONG\r\n"


def test_http_on_the_client_port_executes_nothing(shared_cluster):
    with RawClient(shared_cluster.nodes[0]) as client:
        client.socket.sendall(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nKV.PUT http 1\r\n")
        assert client.read_reply() == b""
    assert shared_cluster.connect().execute_command("KV.GET", "http") is None


def test_writes_sent_to_a_paused_node_are_never_applied(cluster):
    node = cluster.nodes[0]
    with ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node)) for _ in range(300)]
        assert all(client.execute_command("PING") for client in clients)
        node.pause()
        time.sleep(0.2)
        clients.append(stack.enter_context(RawClient(node)))
        for index, client in enumerate(clients):
            client.socket.sendall(encode_command("EDGE.ADD", "follow", 1, index))
        time.sleep(3.2)
        node.resume()
        assert {client.read_reply() for client in clients} == {b""}
    cluster.wait_until_healthy()
    assert cluster.connect().execute_command("EDGE.DEGREE", "follow", "OUT", 1) == 0


def raise_file_limit():
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    return file_limit


def test_idle_connections_leave_descriptors_for_storage_and_peers(start_cluster):
    raise_file_limit()
    cluster = start_cluster(start=False, server_arguments=["--checkpoint-interval-ms=100"])
    node, peer, _ = cluster.nodes
    node.process_options = {
        "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    }
    cluster.start()
    cluster.initialize()
    client = node.connect(single_connection_client=True)
    with ExitStack() as stack:
        for port in [node.port] * 1100 + [node.http_port] * 100:
            stack.enter_context(socket.create_connection((HOST, port)))
        wait_until(lambda: client.info()["connected_clients"] >= 700, "the node has accepted them")
        peer.restart()
        checkpoint_count = client.info()["checkpoints_total"]
        client.execute_command("KV.PUT", "key", "value")
        wait_until(
            lambda: client.info()["checkpoints_total"] > checkpoint_count, "a checkpoint is written"
        )
        run_hivegraph("status", "--wait-healthy", "--address", peer.address)
        assert client.execute_command("KV.GET", "key") == b"value"


def test_serves_thousands_of_connections(shared_cluster):
    file_limit = raise_file_limit()
    node = shared_cluster.nodes[2]
    with ExitStack() as stack:
        connection_count = min(10_000, file_limit // 2)
        clients = [stack.enter_context(RawClient(node)) for _ in range(connection_count)]
        for index, client in enumerate(clients):
            client.socket.sendall(encode_command("EDGE.DEGREE", "member", "IN", index))
        assert {client.read_reply() for client in clients} == {b":0\r\n"}
        info = node.connect().info()
        assert info["connected_clients"] > connection_count
        assert info["client_memory_bytes"] < 2**20
