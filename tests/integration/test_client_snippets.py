"""The Python, Node.js and Go snippets of docs/clients.md, with only their addresses replaced."""

import os
import sys
from pathlib import Path

from client_proxy import start_proxy
from document_snippets import read_snippet
from harness import HOST, create_tls_options, run_hivegraph, run_program
from test_node_clients import build_node_command


def build_go_client(directory: Path, port: int) -> Path:
    """Builds a program that sends its arguments as one command, and prints the reply."""
    snippet = read_snippet("clients.md", "go-redis 5", "go", {"7400": port})
    (directory / "snippet.go").write_text(f"package main\n{snippet}")
    (directory / "main.go").write_text((Path(__file__).parent / "go_client/main.go").read_text())
    settings = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "CGO_ENABLED": "0"}
    environment = os.environ | settings | {"GOCACHE": str(directory / "cache")}
    sources = ("main.go", "snippet.go")
    run_program("/usr/bin/go", "build", "-o", "client", *sources, cwd=directory, env=environment)
    return directory / "client"


def test_first_snippets_add_and_read_edges(start_cluster):
    address = {"7400": start_cluster(1, replica_count=1).nodes[0].port}
    program = read_snippet("clients.md", "Python", "python", address) + "print(cursor, *followers)"
    assert run_program(sys.executable, "-c", program).stdout == "0 42\n"
    program = read_snippet("clients.md", "Node.js", "js", address)
    program += "console.log(cursor, ...followers); await connection.close();"
    for library in ("ioredis", "node-redis"):
        assert run_program(*build_node_command(library, program)).stdout == f"0 {2**64 - 1} 42\n"


def test_secured_snippets_log_in_over_tls(start_cluster, tmp_path):
    users_path, secret_path = tmp_path / "users", tmp_path / "secret"
    password = "the shared secret"
    secret_path.write_text(password)
    login = ["--password-file", secret_path]
    run_hivegraph("user", "add", "operator", "--role=admin", "--users-file", users_path, *login)
    options = create_tls_options(tmp_path)
    options["server_arguments"] += ["--users-file", users_path, "--peer-secret-file", secret_path]
    options["client_arguments"] += ["--user=operator", *login]
    [node] = start_cluster(1, replica_count=1, **options).nodes
    address = {"7400": node.port, "db1": HOST, "ca.crt": tmp_path / "node.crt"}

    program = f"const password = '{password}';\n"
    program += read_snippet("clients.md", "Secured clusters", "js", address)
    program += "console.log(await connection.sendCommand('KV.GET', 'key')); connection.close();"
    for library in ("ioredis", "node-redis"):
        assert run_program(*build_node_command(library, program)).stdout == "null\n"

    program = read_snippet("clients.md", "Python", "python").partition("client =")[0]
    program += f"password = '{password}'\n"
    program += read_snippet("clients.md", "Secured clusters", "python", address)
    program += "print(client.execute_command('KV.GET', 'key'))"
    assert run_program(sys.executable, "-c", program).stdout == "None\n"


def test_go_snippet_sends_each_write_once_and_detects_a_frozen_node(start_cluster, tmp_path):
    [node] = start_cluster(1, replica_count=1).nodes
    dropped_replies: set[bytes] = set()
    with start_proxy(node.port, filter_reply=lambda data: data not in dropped_replies) as port:
        program = build_go_client(tmp_path, port)
        assert run_program(program, "EDGE.ADD", "follow", 1, 2).stdout == "1\n"
        assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, 2) == [1]

        dropped_replies.add(b":1\r\n")  # A resent write would get 0.
        result = run_program(program, "EDGE.ADD", "follow", 1, 3, check=False)
        assert (result.returncode, result.stdout) == (1, "")
        assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, 3) == [1]

        node.pause()
        node.wait_until_paused()
        assert "timeout" in run_program(program, "PING", check=False).stderr


def test_node_snippets_do_not_resend_a_write_whose_reply_is_lost(start_cluster):
    [node] = start_cluster(1, replica_count=1).nodes
    # A resent write would get 0.
    with start_proxy(node.port, filter_reply=lambda data: data != b":1\r\n") as port:
        for target, library in enumerate(("ioredis", "node-redis")):
            program = f"""
                const connection = createConnection({{ host: '{HOST}', port: {port} }});
                const reply = connection.sendCommand('EDGE.ADD', 'follow', '1', '{target}');
                console.log(await reply.catch(() => 'failed'));
                process.exit();"""
            assert run_program(*build_node_command(library, program)).stdout == "failed\n"
            assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, target) == [1]
