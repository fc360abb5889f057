"""The Python, Node.js and Go snippets of docs/clients.md, with only their addresses replaced."""

import os
import time
from functools import partial
from pathlib import Path

import pytest
from client_proxy import start_proxy
from document_snippets import read_snippet
from harness import create_tls_options, run_hivegraph, run_program, start_program, wait_until
from package_driver import LANGUAGES, build_node_command, build_python_command, start_driver
from test_client_packages import count_commands_by_node, find_vertex_of_each_node

PYTHON_READ_LOOP = """
for _ in iter(input, None):
    try:
        print(all(read_page(vertex) for vertex in range(50)) and "read")
    except redis.RedisError:
        print("failed")
"""
NODE_READ_LOOP = """
client.on("error", () => {});
process.stdin.on("data", async () => {
  const pages = Promise.all(Array.from({ length: 50 }, (_, vertex) => readPage(vertex)));
  const timeout = new Promise((resolve) => setTimeout(resolve, 2000, "failed"));
  console.log(await Promise.race([pages.then(() => "read", () => "failed"), timeout]));
});
"""


def run_python(program: str) -> str:
    return run_program(*build_python_command("-c", program)).stdout


def run_javascript(program: str) -> str:
    return run_program(*build_node_command("--input-type=module", "--eval", program)).stdout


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
    address = {"127.0.0.1:7400": start_cluster(1, replica_count=1).nodes[0].address}
    program = read_snippet("clients.md", "Python", "python", address)
    assert (
        run_python(program + "print(page.neighbors, pages)")
        == "[42] [[b'0', [b'1']], [b'0', []]]\n"
    )
    program = read_snippet("clients.md", "Node.js", "js", address)
    assert run_javascript(program + "console.log(page.neighbors.join());") == f"{2**64 - 1},42\n"


@pytest.mark.parametrize("library", ["redis-py", "ioredis", "node-redis"])
def test_cluster_snippets_reach_the_leader(start_cluster, library):
    cluster = start_cluster(server_arguments=["--balancing=false"])
    cluster.wait_until_healthy()
    address = {"7400": cluster.nodes[0].port}
    for leader, vertex in find_vertex_of_each_node(cluster).items():
        if library == "redis-py":
            program = read_snippet("clients.md", library, "python", address)
            program += f"for _ in range(200): assert read_page({vertex}) == [b'0', []]"
        else:
            program = read_snippet("clients.md", library, "js", address)
            program += f"for (let i = 0; i < 200; i++) await readPage({vertex}n); process.exit();"
        run = partial(run_python if library == "redis-py" else run_javascript, program)
        assert count_commands_by_node(cluster, run)[leader] >= 200


@pytest.mark.parametrize("library", ["redis-py", "ioredis", "node-redis"])
def test_cluster_snippets_fail_over_from_their_only_address(cluster, library):
    """The client prints whether it has read all pages, after each line of input."""
    cluster.wait_until_healthy()
    node = cluster.nodes[0]
    if library == "redis-py":
        if run_python("import redis; print(redis.__version__)").startswith("4.3."):
            pytest.skip("redis-py 4.3 raises TypeError from deepcopy when it reloads the slots")
        program = read_snippet("clients.md", library, "python", {"7400": node.port})
        command = build_python_command("-uc", program + PYTHON_READ_LOOP)
    else:
        program = read_snippet("clients.md", library, "js", {"7400": node.port})
        command = build_node_command("--input-type=module", "--eval", program + NODE_READ_LOOP)
    with start_program(*command) as process:

        def reads_all_pages():
            print(file=process.stdin, flush=True)
            return {"read\n": True, "failed\n": False}[process.stdout.readline()]

        assert reads_all_pages()
        node.kill()
        wait_until(reads_all_pages, "the client has left the node", 30)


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
    address = {"db1:7400": node.address, "ca.crt": tmp_path / "node.crt"}

    program = f"import {{ Client }} from 'hivegraph'; const password = '{password}';\n"
    program += read_snippet("clients.md", "Secured clusters", "js", address)
    program += "console.log(await client.execute('KV.DELETE', 'key')); client.close();"
    assert run_javascript(program) == "0\n"

    program = f"import hivegraph; password = '{password}'\n"
    program += read_snippet("clients.md", "Secured clusters", "python", address)
    assert run_python(program + "print(client.execute('KV.DELETE', 'key'))") == "0\n"

    certificate = tmp_path / "node.crt"
    tls_options = {
        "python": {"ssl_ca_certs": str(certificate)},
        "node": {"ca": certificate.read_text()},
    }
    for language in LANGUAGES:
        login = {"username": "operator", "password": "wrong"}
        for options, expected_code in ((login, "WRONGPASS"), ({}, "NOAUTH")):
            with start_driver(
                language, node.address, tls=tls_options[language], **options
            ) as driver:
                assert driver.execute("PING")["error"] == expected_code
    for language in LANGUAGES:
        login = {"username": "operator", "password": password, "tls": tls_options[language]}
        with start_driver(language, node.address, **login) as driver:
            assert driver.execute("KV.DELETE", "key") == 0
            node.pause()
            node.wait_until_paused()
            start_time = time.monotonic()
            assert driver.execute("KV.DELETE", "key")["error"] == "INDETERMINATE"
            assert time.monotonic() - start_time < 2
            node.resume()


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


def test_standalone_snippet_sends_each_write_once_and_detects_a_frozen_node(start_cluster):
    [node] = start_cluster(1, replica_count=1).nodes

    def run_command(*command):
        program = read_snippet("clients.md", "Stock clients", "python", {"7400": port})
        program += f"print(client.execute_command(*{command}))"
        return run_program(*build_python_command("-c", program), check=False)

    # A resent write would get 0.
    with start_proxy(node.port, filter_reply=lambda data: data != b":1\r\n") as port:
        assert "ConnectionError" in run_command("EDGE.ADD", "follow", 1, 2).stderr
        assert run_command("EDGE.EXISTS", "follow", "OUT", 1, 2).stdout == "[1]\n"
        node.pause()
        node.wait_until_paused()
        assert "TimeoutError" in run_command("PING").stderr
