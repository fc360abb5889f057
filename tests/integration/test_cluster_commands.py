"""CLUSTER, COMMAND, tagged vertices and the closing notice, as stock clients use them."""

import binascii
import itertools
import os
import pty
import random
import select
import subprocess

import pytest
import redis
from harness import HOST, run_program, wait_until
from raw_client import RawClient, encode_command

SLOT_COUNT = 16384


def connect_without_parsers(node, **options):
    client = node.connect(decode_responses=True, **options)
    client.response_callbacks.clear()
    return client


def read_slot_addresses(node):
    addresses = []
    ranges = connect_without_parsers(node).execute_command("CLUSTER", "SLOTS")
    for first_slot, last_slot, (host, port, node_id) in ranges:
        assert (first_slot, len(node_id)) == (len(addresses), 40)
        addresses += [f"{host}:{port}"] * (last_slot + 1 - first_slot)
    assert len(addresses) == SLOT_COUNT
    return addresses


def hash_vertex(vertex):
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        vertex = (vertex ^ vertex >> shift) * factor % 2**64
    return vertex


def test_slot_of_a_vertex_belongs_to_its_leader(start_cluster):
    cluster = start_cluster(server_arguments=["--balancing=false"])
    cluster.wait_until_healthy()
    client = connect_without_parsers(cluster.nodes[0])
    # These boundaries are inside a slot and at the start of one.
    shard = next(shard for shard in cluster.run_json("shard", "list") if shard["start"] == "67")
    for key, node in zip(("670204", "670103"), cluster.nodes[1:], strict=True):
        cluster.run("shard", "split", shard["id"], "--key", key)
        [right] = [shard for shard in cluster.run_json("shard", "list") if shard["start"] == key]
        client.execute_command("ADMIN.TRANSFER", right["id"], node.address)
    # The last vertices are the first ones in the slots that follow those boundaries.
    vertices = [*range(100)] + [
        next(vertex for vertex in itertools.count() if hash_vertex(vertex) >> 50 == slot)
        for slot in (0x0103 // 4 + 1, 0x0204 // 4 - 1, 0x0204 // 4)
    ]

    def list_misrouted_vertices():
        addresses = read_slot_addresses(cluster.nodes[0])
        assert len(set(addresses)) == 3
        return [
            vertex
            for vertex in vertices
            if client.execute_command("EDGE.LOCATE", "follow", "OUT", vertex)[0][2]
            != addresses[hash_vertex(vertex) >> 50]
        ]

    wait_until(lambda: not list_misrouted_vertices(), "every slot names its leader", 20)


def test_slots_nodes_and_shards_agree(shared_cluster):
    shared_cluster.wait_until_healthy()
    node = shared_cluster.nodes[1]
    execute = connect_without_parsers(node).execute_command

    def have_equal_slots():
        by_nodes, by_shards = [None] * SLOT_COUNT, [None] * SLOT_COUNT
        for line in execute("CLUSTER", "NODES").splitlines():
            node_id, address, flags, *_ = fields = line.split()
            assert (node_id == execute("CLUSTER", "MYID")) == (flags == "myself,master")
            for bounds in (text.split("-") for text in fields[8:]):
                for slot in range(int(bounds[0]), int(bounds[-1]) + 1):
                    by_nodes[slot] = address.partition("@")[0]
        for _, bounds, _, [fields] in execute("CLUSTER", "SHARDS"):
            member = dict(zip(fields[::2], fields[1::2], strict=True))
            for first_slot, last_slot in zip(bounds[::2], bounds[1::2], strict=True):
                for slot in range(first_slot, last_slot + 1):
                    by_shards[slot] = f"{member['endpoint']}:{member['port']}"
        return by_nodes == by_shards == read_slot_addresses(node)

    wait_until(have_equal_slots, "no leader moves between the commands", 20)
    expected_lines = {"cluster_state:ok", "cluster_slots_ok:16384", "cluster_known_nodes:3"}
    assert expected_lines <= set(execute("CLUSTER", "INFO").split())


def test_slots_of_all_reactors_agree_after_a_transfer_without_requests(cluster):
    cluster.wait_until_healthy()
    shards = cluster.run_json("shard", "list")
    shard = [shard for shard in shards if shard["start"].startswith(b"g".hex())][-1]
    target = next(node for node in cluster.nodes if node.address != shard["leader"])
    cluster.run("shard", "transfer-leader", shard["id"], "--to", target.address)
    clients = [
        connect_without_parsers(node, single_connection_client=True) for node in cluster.nodes * 2
    ]
    wait_until(
        lambda: len({str(client.execute_command("CLUSTER", "SLOTS")) for client in clients}) == 1,
        "all reactors report the same slots",
        20,
    )


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_slots_leave_a_failed_node(start_cluster, fault):
    cluster = start_cluster(5, thread_count=1, memory_mib=128)
    cluster.wait_until_healthy()
    *survivors, victim = cluster.nodes
    wait_until(lambda: victim.address in read_slot_addresses(survivors[0]), "the node has slots")
    getattr(victim, fault)()
    for node in survivors:
        wait_until(lambda node=node: victim.address not in read_slot_addresses(node), "it has none")
        lines = connect_without_parsers(node).execute_command("CLUSTER", "NODES").splitlines()
    assert len(lines) == 5
    assert [line for line in lines if "master,fail" in line and victim.address in line]


def test_isolated_node_claims_no_slots(cluster):
    node, *others = cluster.nodes
    execute = connect_without_parsers(node).execute_command
    for other in others:
        other.kill()
    wait_until(lambda: "cluster_state:fail" in execute("CLUSTER", "INFO"), "the node notices")
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE"):
        execute("CLUSTER", "SLOTS")


def test_slots_name_the_advertised_host(start_cluster):
    cluster = start_cluster(1, replica_count=1, server_arguments=["--advertise-host=localhost"])
    assert set(read_slot_addresses(cluster.nodes[0])) == {f"localhost:{cluster.nodes[0].port}"}


def test_keyslot_is_that_of_redis(shared_cluster):
    execute = connect_without_parsers(shared_cluster.nodes[0]).execute_command
    binary_key = random.Random(1).randbytes(100).replace(b"{", b"")
    hashed_parts = {b"{a}1": b"a", b"x{a}{b}": b"a", b"{{a}}": b"{a", b"}{a}": b"a"}
    hashed_parts |= {key: key for key in (b"", b"{}{a}", b"{a", b"a}", binary_key)}
    for key, part in hashed_parts.items():
        assert execute("CLUSTER", "KEYSLOT", key) == binascii.crc_hqx(part, 0) % SLOT_COUNT
    assert execute("CLUSTER", "KEYSLOT", "123456789") == 0x31C3


def test_every_vertex_argument_accepts_a_tag(shared_cluster, edge_type):
    execute = connect_without_parsers(shared_cluster.nodes[0]).execute_command
    assert execute("EDGE.ADD", edge_type, "{a}1", "{xyz}2", "TIME", 5) == 1
    for text in (
        "EDGE.GET T @1 @2",
        "EDGE.PAGE T OUT @1",
        "EDGE.EXISTS T OUT @1 @2 @3",
        "EDGE.HASLINK T IN @2 @1 5",
        "EDGE.DEGREE T OUT @1",
        "EDGE.CURSORS T OUT @1 2",
        "EDGE.MERGE T OUT 2 @1 @7",
        "EDGE.INTERSECT T OUT @1 T OUT @1",
        "EDGE.INDEX T @1 0 10",
    ):
        tagged, plain = (
            text.replace(" T ", f" {edge_type} ").replace("@", tag) for tag in ("{b}", "")
        )
        assert execute(*tagged.split()) == execute(*plain.split())
    assert execute("EDGE.REMOVE", edge_type, "{c}1", "{}2") == 1
    for vertex in ("{a}", "{a1", "a}1", "1{a}", "{a}{b}1", "{a}-1", f"{{a}}{2**64}"):
        with pytest.raises(redis.ResponseError, match="source must be an integer") as error:
            execute("EDGE.ADD", edge_type, vertex, 2)
        assert f"got '{vertex}'" in str(error.value)


def test_every_command_has_help_that_matches_its_key_position(shared_cluster):
    execute = connect_without_parsers(shared_cluster.nodes[0]).execute_command
    reply = execute("COMMAND", "DOCS")
    documents = dict(zip(reply[::2], reply[1::2], strict=True))
    key_names = {}
    for name, arity, _, first_key, last_key, *_ in execute("COMMAND"):
        _, summary, _, _, _, arguments = documents[name]
        assert summary.endswith("."), name
        assert len(arguments) >= min(abs(arity) - 1, 1), name
        assert first_key == last_key < abs(arity) + (name == "edge.merge"), name
        if first_key:
            key_names[name] = arguments[first_key - 1][1]
        elif name.startswith(("edge.", "kv.")):
            assert abs(arity) == 1, f"a cluster client cannot route {name}"
    assert [key_names[name] for name in ("edge.add", "edge.page", "edge.merge", "kv.put")] == [
        "source",
        "vertex",
        "vertex",
        "key",
    ]
    assert execute("COMMAND", "DOCS", "missing", "KV.GET") == ["kv.get", documents["kv.get"]]


def test_redis_cli_shows_the_help(shared_cluster):
    terminal, client_terminal = pty.openpty()
    command = ["redis-cli", "-h", HOST, "-p", str(shared_cluster.nodes[0].port)]
    environment = os.environ | {"TERM": "dumb", "REDISCLI_HISTFILE": "/dev/null"}
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), client_terminal)
    with subprocess.Popen(command, env=environment, **streams) as process:
        os.write(terminal, b"help edge.degree\nquit\n")
        assert process.wait(timeout=30) == 0
    output = b""
    while select.select([terminal], [], [], 0)[0]:
        output += os.read(terminal, 4096)
    os.close(terminal)
    os.close(client_terminal)
    assert b"type OUT|IN vertex [SINCE ms] [UNTIL ms]" in output
    assert b"Counts the links of a list." in output


def test_redis_cli_needs_no_redirection_in_cluster_mode(shared_cluster, edge_type):
    for target, node in enumerate(shared_cluster.nodes):
        command = ("redis-cli", "-c", "-p", node.port, "EDGE.ADD", edge_type, "{a}1", target)
        assert run_program(*command).stdout == "1\n"


def test_closing_notice_follows_the_replies_of_all_executed_writes(cluster):
    node, other, _ = cluster.nodes
    commands = (encode_command("EDGE.ADD", "like", source, 1) for source in itertools.count())
    reply_count = 0
    with RawClient(node) as client, RawClient(node) as idle_client:
        for connection in (client, idle_client):
            assert connection.execute_command("CLIENT", "CAPA", "other", "closing") == b"+OK\r\n"
        client.socket.sendall(b"".join(itertools.islice(commands, 100)))
        while (reply := client.read_reply()) == b":1\r\n":
            reply_count += 1
            if reply_count == 1000:
                node.process.terminate()
            client.socket.sendall(next(commands))
        assert reply.startswith(b"-CLOSING ")
        assert [idle_client.read_reply(), idle_client.read_reply()] == [reply, b""]
    assert node.process.wait(timeout=30) == 0
    assert other.connect().execute_command("EDGE.DEGREE", "like", "IN", 1) == reply_count
