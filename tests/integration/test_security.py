"""Users, roles, the peer secret and TLS."""

import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY_PATH, HOST, create_tls_options, run_hivegraph, start_program, wait_until
from http_client import fetch_path
from raw_client import RawClient


@pytest.fixture
def users_path(tmp_path):
    """A users file with one user for each role, named after it, with the password ROLE-secret."""
    path = tmp_path / "users"
    for role in ("read", "write", "admin"):
        (tmp_path / role).write_text(f"{role}-secret\n")
        files = (f"--users-file={path}", f"--password-file={tmp_path / role}")
        run_hivegraph("user", "add", role, "--role", role, *files)
    return path


@pytest.fixture
def secured_node(start_cluster, tmp_path, users_path):
    secret_path = tmp_path / "secret"
    secret_path.write_text("the shared secret")
    cluster = start_cluster(
        1,
        replica_count=1,
        server_arguments=["--users-file", users_path, "--peer-secret-file", secret_path],
        client_arguments=["--user=admin", "--password-file", tmp_path / "admin"],
    )
    return cluster.nodes[0]


def reload_node(node, expected_message):
    previous_count = node.read_log().count(expected_message)
    node.process.send_signal(signal.SIGHUP)
    wait_until(
        lambda: not node.is_running() or node.read_log().count(expected_message) > previous_count,
        f"{node.name} logs '{expected_message}'",
    )
    assert node.is_running()


def test_roles_limit_commands_and_http(secured_node):
    node = secured_node
    steps = [
        ("EDGE.DEGREE follow IN 1", b"-NOAUTH"),
        ("HELLO 3", b"-NOAUTH"),
        ("AUTH read write-secret", b"-WRONGPASS"),
        ("AUTH nobody read-secret", b"-WRONGPASS"),
        ("INFO", b"-NOAUTH"),
        ("AUTH read read-secret", b"+OK"),
        ("EDGE.DEGREE follow IN 1", b":0"),
        ("EDGE.ADD follow 1 2", b"-NOPERM"),
        ("HELLO 3 AUTH write write-secret", b"%7"),
        ("EDGE.ADD follow 1 2", b":1"),
        ("AUTH admin wrong", b"-WRONGPASS"),
        ("ADMIN.SPLIT 1", b"-NOPERM"),
    ]
    with RawClient(node) as client:
        client.socket.sendall("".join(f"{command}\r\n" for command, _ in steps).encode())
        for command, expected_prefix in steps:
            assert client.read_reply().startswith(expected_prefix), command
    for path in ("/", "/metrics", "/api/overview"):
        credentials = ("", "read:wrong", "read:read-secret")
        assert [fetch_path(node, path, value)[0] for value in credentials] == [401, 401, 200]
    assert fetch_path(node, "/readyz")[0] == 200
    assert "-secret" not in node.read_log()


def test_concurrent_user_additions_are_all_stored(tmp_path):
    (tmp_path / "password").write_text("secret")
    files = (f"--users-file={tmp_path / 'users'}", f"--password-file={tmp_path / 'password'}")
    names = [f"user{index}" for index in range(8)]

    def add_user(name):
        run_hivegraph("user", "add", name, "--role=read", *files)

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(add_user, names))
    lines = (tmp_path / "users").read_text().splitlines()
    assert [line.split(":")[0] for line in lines] == names


def test_node_with_another_peer_secret_does_not_join(start_cluster, tmp_path):
    secret_path = tmp_path / "secret"
    secret_path.write_text("the first shared secret")
    cluster = start_cluster(server_arguments=["--peer-secret-file", secret_path])
    secret_path.write_text("the second shared secret")
    outsider = cluster.add_node()
    outsider.start()
    time.sleep(2)
    assert outsider.connect().info()["cluster_id"] == 0
    assert len(cluster.run_json("status")["nodes"]) == 3


def test_tls_covers_clients_peers_and_http(start_cluster, tmp_path):
    cluster = start_cluster(**create_tls_options(tmp_path))
    first, second, _ = cluster.nodes
    value = bytes(range(256)) * 4096
    first.connect().execute_command("KV.PUT", "key", value)
    assert second.connect().execute_command("KV.GET", "key") == value
    assert cluster.run_json("backup", tmp_path / "backup")["key_count"] == 1
    untrusted = run_hivegraph("status", "--tls", "--address", first.address, check=False)
    assert "certificate verify failed" in untrusted.stderr
    wrong_host = run_hivegraph(
        "status", *cluster.client_arguments, f"--address=localhost:{first.port}", check=False
    )
    assert "certificate verify failed" in wrong_host.stderr
    tls_context = ssl.create_default_context(cafile=cluster.redis_options["ssl_ca_certs"])
    assert fetch_path(first, "/metrics", tls_context=tls_context)[0] == 200
    with RawClient(first) as client:
        assert b"PONG" not in client.execute_command("PING")


def test_sighup_applies_new_users_to_logins_and_open_connections(secured_node, users_path):
    with RawClient(secured_node) as reader, RawClient(secured_node) as writer:
        assert reader.execute_command("AUTH", "read", "read-secret") == b"+OK\r\n"
        assert writer.execute_command("AUTH", "write", "write-secret") == b"+OK\r\n"
        users = users_path.read_text()
        users_path.write_text("")
        reload_node(secured_node, "keeping the previous users")
        assert writer.execute_command("EDGE.ADD", "follow", 1, 2) == b":1\r\n"

        users_path.write_text(users.replace("read:read", "new:read").replace(":write:", ":read:"))
        reload_node(secured_node, "reloaded the users")
        assert writer.execute_command("EDGE.ADD", "follow", 1, 2).startswith(b"-NOPERM")
        assert reader.execute_command("KV.GET", "key").startswith(b"-NOAUTH")
        assert reader.execute_command("AUTH", "read", "read-secret").startswith(b"-WRONGPASS")
        assert reader.execute_command("AUTH", "new", "read-secret") == b"+OK\r\n"


def test_sighup_replaces_the_certificate_unless_it_is_unusable(start_cluster, tmp_path):
    [node] = start_cluster(1, replica_count=1, **create_tls_options(tmp_path)).nodes
    client = node.connect()
    client_id = client.client_id()
    create_tls_options(tmp_path)
    reload_node(node, "reloaded the certificates")
    (tmp_path / "node.key").write_text("truncated")
    reload_node(node, "keeping the previous certificates")

    context = ssl.create_default_context(cafile=tmp_path / "node.crt")
    with context.wrap_socket(
        socket.create_connection((HOST, node.port)), server_hostname=HOST
    ) as stream:
        expected_expiry = ssl.cert_time_to_seconds(stream.getpeercert()["notAfter"])
    info = client.info()
    assert info["tls_certificate_expiry_timestamp_seconds"] == expected_expiry
    assert info["reload_failures_total"] == 1
    assert client.client_id() == client_id


def test_node_and_client_send_the_server_name_and_node_logs_a_mismatch(start_cluster, tmp_path):
    cluster = start_cluster(1, start=False, **create_tls_options(tmp_path))
    [node] = cluster.nodes
    server_names = []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "node.crt", tmp_path / "node.key")
    context.sni_callback = lambda stream, name, context: server_names.append(name)
    with context.wrap_socket(socket.create_server((HOST, 0)), server_side=True) as listener:
        listener.settimeout(30)
        address = f"localhost:{listener.getsockname()[1]}"
        command = (BINARY_PATH, "status", "--address", address, *cluster.client_arguments)
        with start_program(*command), pytest.raises((ssl.SSLError, ConnectionError)):
            listener.accept()
        node.extra_arguments = [f"--join={address}"]
        node.start()
        with pytest.raises((ssl.SSLError, ConnectionError)):
            listener.accept()
    assert server_names == ["localhost", "localhost"]
    wait_until(lambda: "hostname mismatch" in node.read_log(), "the node logs the mismatch")
