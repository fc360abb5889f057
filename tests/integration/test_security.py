"""Users, roles, the peer secret and TLS."""

import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import create_tls_options, run_hivegraph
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


def test_roles_limit_commands_and_http(start_cluster, tmp_path, users_path):
    secret_path = tmp_path / "secret"
    secret_path.write_text("the shared secret")
    cluster = start_cluster(
        1,
        replica_count=1,
        server_arguments=["--users-file", users_path, "--peer-secret-file", secret_path],
        client_arguments=["--user=admin", "--password-file", tmp_path / "admin"],
    )
    [node] = cluster.nodes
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
