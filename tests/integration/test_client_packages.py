"""The commands, routing and installation of the packages under clients/."""

import binascii
import json
import os
import re
import shutil
import struct
import sys
import time

import hivegraph
import pytest
import redis
from client_proxy import start_proxy
from harness import (
    HOST,
    REPOSITORY_ROOT,
    create_tls_options,
    run_hivegraph,
    run_program,
    wait_until,
)
from hivegraph.commands import READ_KEY_INDEXES, WRITE_LAYOUTS
from package_driver import (
    LANGUAGES,
    NODE_PACKAGE_DIRECTORY,
    build_node_command,
    get_error_code,
    start_driver,
)
from test_cluster_commands import SLOT_COUNT, connect_without_parsers, hash_vertex

HUB_ID = 2**64 - 1
for_each_language = pytest.mark.parametrize("language", LANGUAGES)


def count_commands_by_node(cluster, run_commands):
    """Returns how many commands each node processed during `run_commands`, by its address."""
    clients = {node.address: node.connect() for node in cluster.nodes}
    counts = {name: client.info()["total_commands_processed"] for name, client in clients.items()}
    run_commands()
    return {
        name: clients[name].info()["total_commands_processed"] - counts[name] for name in counts
    }


def find_vertex_of_each_node(cluster):
    execute = connect_without_parsers(cluster.nodes[0]).execute_command
    vertices = range(HUB_ID - 200, HUB_ID)
    return {execute("EDGE.LOCATE", "follow", "OUT", vertex)[0][2]: vertex for vertex in vertices}


@for_each_language
def test_commands_keep_ids_above_2_to_the_63(shared_cluster, edge_type, language):
    hub, ids = str(HUB_ID), [str(2**63 + index) for index in range(2500)]
    with start_driver(language, shared_cluster.nodes[0].address, name="tested") as driver:
        additions = [("EDGE.ADD", edge_type, id, hub, "TIME", time) for time, id in enumerate(ids)]
        assert driver.execute_pipeline(additions) == [1] * len(ids)
        assert driver.execute("EDGE.PAGE", edge_type, "IN", hub, "ASC", "LIMIT", 9999) == ["0", ids]
        *replies, invalid_id, unknown, incomplete = driver.execute_pipeline(
            [
                ("edge.add", edge_type, ids[1], hub, "PROPS", "näh"),
                ("EDGE.GET", edge_type, f"{{tag}}{ids[1]}", hub),
                ("EDGE.REMOVE", edge_type, ids[0], hub),
                ("EDGE.GET", edge_type, ids[0], hub),
                ("CLIENT", "GETNAME"),
                ("EDGE.ADD", edge_type, "-1", hub),
                ("SET", "key", "value"),
                ("KV.CAS", "key"),
            ]
        )
        assert replies == [0, [1, "näh"], 1, None, "tested"]
        assert re.fullmatch("ERR source must be .*'-1'", invalid_id["message"])
        assert {get_error_code(result) for result in (unknown, incomplete)} == {"ERR"}


@for_each_language
def test_commands_go_to_the_leader_of_their_vertex(start_cluster, language):
    cluster = start_cluster(server_arguments=["--balancing=false"])
    cluster.wait_until_healthy()
    vertices = find_vertex_of_each_node(cluster)
    assert len(vertices) == 3
    entry_address = cluster.nodes[0].address
    for routing in (True, False):
        with start_driver(language, entry_address, routing=routing) as driver:
            assert driver.execute("PING") == "PONG"
            for leader, vertex in vertices.items():
                commands = [("EDGE.PAGE", "follow", "OUT", str(vertex))] * 100
                commands += [
                    ("EDGE.REMOVE", "follow", str(vertex), target) for target in range(100)
                ]
                counts = count_commands_by_node(
                    cluster, lambda c=commands: driver.execute_pipeline(c)
                )
                assert counts[leader if routing else entry_address] >= len(commands)


@for_each_language
def test_every_write_has_a_deadline_from_the_clock_of_the_node(shared_cluster, edge_type, language):
    writes = [
        ("EDGE.ADD", edge_type, 1, 2),
        ("EDGE.REMOVE", edge_type, 1, 2),
        ("EDGE.ADDMANY", edge_type, ""),
        ("KV.PUT", edge_type, "a"),
        ("KV.CAS", edge_type, "a", "b"),
        ("KV.DELETE", edge_type),
    ]
    requests = []
    with (
        start_proxy(shared_cluster.nodes[0].port, lambda data: not requests.append(data)) as port,
        start_driver(language, f"{HOST}:{port}", routing=False) as driver,
    ):
        assert driver.execute_pipeline(writes) == [1, 1, 0, "OK", 1, 1]
        max_deadline_ms = (time.time() + hivegraph.WRITE_TIMEOUT_SECONDS) * 1000
        deadlines = re.findall(rb"DEADLINE\r\n\$\d+\r\n(\d+)", b"".join(requests))
        assert len(deadlines) == len(writes)
        assert max(map(int, deadlines)) <= max_deadline_ms
        assert get_error_code(driver.execute(*writes[0], "DEADLINE", 1)) == "UNAVAILABLE"


def test_command_tables_agree_with_the_server(shared_cluster):
    execute = connect_without_parsers(shared_cluster.nodes[0]).execute_command
    javascript = (NODE_PACKAGE_DIRECTORY / "src/commands.js").read_text()
    reply = execute("COMMAND", "DOCS")
    documents = dict(zip(reply[::2], reply[1::2], strict=True))
    for lower_case_name, arity, [flag], key_index, *_ in execute("COMMAND"):
        name = lower_case_name.upper()
        assert (name in WRITE_LAYOUTS) == ("DEADLINE" in str(documents[lower_case_name])), name
        if name in WRITE_LAYOUTS:
            assert WRITE_LAYOUTS[name] in [(key_index, abs(arity)), (0, abs(arity))], name
            assert f'["{name}", {list(WRITE_LAYOUTS[name])}]' in javascript
        if name in READ_KEY_INDEXES:
            assert (flag, READ_KEY_INDEXES[name] or key_index) == ("readonly", key_index), name


def check_tags(tagged_vertices):
    for vertex, text in zip((0, 42, HUB_ID), tagged_vertices, strict=True):
        tag, digits = re.fullmatch(r"\{(\w{3})\}(\d+)", text).groups()
        slot = binascii.crc_hqx(tag.encode(), 0) % SLOT_COUNT
        assert (slot, int(digits)) == (hash_vertex(vertex) >> 50, vertex)


def test_node_interface(shared_cluster, edge_type):
    arguments = ("test/check_interface.js", shared_cluster.nodes[0].address, edge_type)
    check_tags(json.loads(run_program(*build_node_command(*arguments)).stdout))


def test_python_interface(shared_cluster, edge_type):
    check_tags(map(hivegraph.tag_vertex, (0, 42, HUB_ID)))
    assert len(hivegraph.slots.create_slot_tags()) == SLOT_COUNT
    followers = [2**63 + index for index in range(25)]
    with hivegraph.Client(shared_cluster.get_addresses()) as client:
        for time_ms, follower in enumerate(followers):
            assert client.add_edge(edge_type, follower, HUB_ID, time_ms=time_ms)
        first = client.read_page(edge_type, "IN", HUB_ID, limit=20, is_ascending=True)
        second = client.read_page(edge_type, "IN", HUB_ID, cursor=first.next_cursor)
        assert (first.neighbors + second.neighbors, second.next_cursor) == (followers, "0")
        window = {"since_ms": 3, "until_ms": 4}
        assert client.read_page(edge_type, "IN", HUB_ID, **window).neighbors == followers[4:2:-1]
        assert client.get_degree(edge_type, "IN", HUB_ID, **window) == 2
        _, packed = client.execute("EDGE.PAGE", edge_type, "IN", HUB_ID, "LIMIT", 1, "PACKED")
        assert packed == struct.pack("<Q", followers[-1])
        assert not client.add_edge(edge_type, followers[1], HUB_ID, properties=b"\xff")
        assert client.execute("EDGE.GET", edge_type, followers[1], HUB_ID) == [1, b"\xff"]
        assert [client.remove_edge(edge_type, followers[1], HUB_ID) for _ in "12"] == [True, False]
        with pytest.raises(hivegraph.Error, match="ERR MULTI"):
            client.execute("MULTI")
        with pytest.raises(TypeError, match=r"got 1\.5"):
            client.execute("EDGE.ADD", edge_type, 1.5, 2)
    with pytest.raises(ValueError, match="HOST:PORT, got 'db1'"):
        hivegraph.Client("db1")


def test_forked_python_process_uses_its_own_connections(shared_cluster):
    with hivegraph.Client(shared_cluster.nodes[0].address, routing=False) as client:
        parent_id = client.execute("CLIENT", "ID")
        if (process_id := os.fork()) == 0:
            try:
                os._exit(client.execute("CLIENT", "ID") == parent_id)
            finally:
                os._exit(2)
        assert os.waitpid(process_id, 0)[1] == 0
        assert client.execute("CLIENT", "ID") == parent_id


@for_each_language
def test_untrusted_certificate_and_closed_port_are_reported(start_cluster, tmp_path, language):
    [node] = start_cluster(1, replica_count=1, **create_tls_options(tmp_path)).nodes
    with start_driver(language, node.address, tls={}) as driver:
        assert re.match("UNAVAILABLE .*self.signed", driver.execute("PING")["message"])
    node.kill()
    with start_driver(language, node.address) as driver:
        assert re.match("UNAVAILABLE .*refused", driver.execute("PING")["message"], re.IGNORECASE)
        node.cluster.server_arguments = []
        node.start()
        wait_until(lambda: driver.execute("PING") == "PONG", "the client connects")


def test_reader_discovers_a_secured_cluster(start_cluster, tmp_path):
    users_path, secret_path = tmp_path / "users", tmp_path / "secret"
    secret_path.write_text("the shared secret")
    login = ("--password-file", secret_path)
    for name, role in (("operator", "admin"), ("reader", "read")):
        run_hivegraph("user", "add", name, "--role", role, "--users-file", users_path, *login)
    options = create_tls_options(tmp_path)
    options["server_arguments"] += ["--users-file", users_path, "--peer-secret-file", secret_path]
    options["client_arguments"] += ["--user=operator", *login]
    cluster = start_cluster(**options)
    cluster.wait_until_healthy()
    node, certificate = cluster.nodes[0], tmp_path / "node.crt"
    reader = {"username": "reader", "password": secret_path.read_text()}
    reads = [("EDGE.DEGREE", "follow", "OUT", vertex) for vertex in range(50)]
    stock_client = redis.RedisCluster(HOST, node.port, **reader, **options["redis_options"])
    assert len(stock_client.get_nodes()) == 3
    assert [stock_client.execute_command(*command) for command in reads] == [0] * len(reads)
    with (
        start_driver(
            "python", node.address, tls={"ssl_ca_certs": str(certificate)}, **reader
        ) as first,
        start_driver("node", node.address, tls={"ca": certificate.read_text()}, **reader) as second,
    ):
        for driver in (first, second):
            assert get_error_code(driver.execute("EDGE.ADD", "follow", 1, 2)) == "NOPERM"
        node.kill()
        for driver in (first, second):
            assert driver.execute_pipeline(reads) == [0] * len(reads)


@pytest.mark.release_only
def test_python_package_installs_from_the_checkout(tmp_path):
    source = shutil.copytree(REPOSITORY_ROOT / "clients/python", tmp_path / "source")
    options = ("--no-index", "--no-deps", "--no-build-isolation", "--target", tmp_path / "site")
    run_program(sys.executable, "-m", "pip", "install", *options, source)
    assert (tmp_path / "site/hivegraph/py.typed").exists()
    program = "import hivegraph; print(hivegraph.tag_vertex(42))"
    assert run_program(sys.executable, "-c", program, cwd=tmp_path / "site").stdout.endswith(
        "}42\n"
    )


@pytest.mark.release_only
def test_node_package_installs_from_the_checkout(tmp_path):
    (tmp_path / "package.json").write_text("{}")
    options = ("--install-links", "--prefer-offline", "--no-audit", "--no-fund")
    run_program("npm", "install", *options, NODE_PACKAGE_DIRECTORY, cwd=tmp_path)
    assert (tmp_path / "node_modules/hivegraph/types.d.ts").exists()
    program = "import { tagVertex } from 'hivegraph'; console.log(tagVertex(42));"
    result = run_program("node", "--input-type=module", "--eval", program, cwd=tmp_path)
    assert result.stdout.endswith("}42\n")
