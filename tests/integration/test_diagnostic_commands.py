"""SLOWLOG, CLIENT LIST, CLIENT KILL, `status --top` and the metrics of traces."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest
import redis
from diagnostics import read_metrics, read_slow_log
from harness import HOST, Cluster, Node, execute_pipeline, wait_until
from raw_client import RawClient
from test_security import secured_node, users_path  # noqa: F401


@pytest.fixture
def logging_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A cluster in which most pipelined writes count as slow."""
    return start_cluster(server_arguments=["--slow-request-ms=1"])


def send_until_slow(node: Node, client: redis.Redis, *command: object) -> None:
    def is_logged() -> bool:
        execute_pipeline(client, [command] * 100)
        return any(entry.arguments[0] == command[0] for entry in read_slow_log(node))

    wait_until(is_logged, f"{command[0]} is in the slow log")


def test_slow_log_has_the_fields_of_redis_and_no_private_argument(logging_cluster: Cluster) -> None:
    node = logging_cluster.nodes[0]
    client = node.connect(client_name="writer")
    send_until_slow(node, client, "EDGE.ADD", "follow", 41, 42, "PROPS", "private")
    [entry] = read_slow_log(node, 1)
    assert entry.arguments == ["EDGE.ADD", "follow", "41", "42"]
    assert (entry.client_name, entry.client_address.partition(":")[0]) == ("writer", HOST)
    assert abs(entry.unix_seconds - time.time()) < 600
    assert entry.node in [member.address for member in logging_cluster.nodes]
    assert client.slowlog_get(1)[0]["command"] == b"EDGE.ADD follow 41 42"

    send_until_slow(node, client, "KV.PUT", "private", "private")
    assert read_slow_log(node, 1)[0].arguments == ["KV.PUT"]


def test_slow_log_is_bounded_ordered_and_reset_on_all_reactors(logging_cluster: Cluster) -> None:
    node = logging_cluster.nodes[0]
    clients = [node.connect() for _ in range(4)]
    for client in clients:
        execute_pipeline(client, [("KV.PUT", "key", "value")] * 300)
    ids = [entry.id for entry in read_slow_log(node)]
    assert ids == list(range(ids[0], ids[0] - 128, -1))
    assert clients[0].slowlog_len() == 128
    assert len(clients[0].slowlog_get()) == 10
    assert read_slow_log(node, 0) == []
    clients[0].slowlog_reset()
    assert clients[1].slowlog_len() == 0


@pytest.mark.parametrize(
    "command",
    [
        "SLOWLOG FLUSH",
        "SLOWLOG GET many",
        "SLOWLOG GET -2",
        "SLOWLOG LEN 1",
        "SLOWLOG RESET 1",
        "CLIENT LIST ID",
        "CLIENT LIST TYPE replica",
        "CLIENT KILL",
        "CLIENT KILL ID",
        "CLIENT KILL ID 0",
        "CLIENT KILL ID 1 ID 2",
        "CLIENT KILL USER default LADDR x",
    ],
)
def test_invalid_command_is_rejected_and_closes_nothing(
    shared_cluster: Cluster, command: str
) -> None:
    node = shared_cluster.nodes[0]
    with RawClient(node) as bystander, RawClient(node) as client:
        assert client.execute_command(*command.split()).startswith(b"-ERR")
        assert bystander.execute_command("PING") == b"+PONG\r\n"


def test_client_list_reports_cost_and_kill_closes_only_the_named_connection(
    shared_cluster: Cluster,
) -> None:
    node = shared_cluster.nodes[0]
    operator = node.connect(decode_responses=True)
    with RawClient(node) as target, RawClient(node) as bystander:
        target.execute_command("CLIENT", "SETNAME", "a b\nid=0")
        target_id = int(target.execute_command("CLIENT", "ID")[1:])
        for vertex in range(7):
            target.execute_command("EDGE.DEGREE", "follow", "IN", vertex)
        bystander.execute_command("PING")
        rows = {int(row["id"]): row for row in operator.client_list()}
        expected_fields = {
            "addr": f"{HOST}:{target.socket.getsockname()[1]}",
            "name": "a%20b%0Aid=0",
            "user": "default",
            "cmd": "edge.degree",
            "cost": "7",
        }
        assert rows[target_id].items() >= expected_fields.items()
        assert int(rows[target_id]["idle"]) <= int(rows[target_id]["age"])
        assert operator.client_kill_filter(_id=target_id) == 1
        assert target.read_reply() == b""
        assert bystander.execute_command("PING") == b"+PONG\r\n"
    assert operator.client_kill_filter(_id=target_id) == 0
    assert operator.client_list(client_id=[str(target_id)]) == []
    assert operator.client_kill_filter(_id=operator.client_id()) == 0


def test_kill_by_name_closes_a_pool_with_pending_requests(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    operator = node.connect()
    with RawClient(node) as first, RawClient(node) as second:
        for other in cluster.nodes[1:]:
            other.pause()
        for client in (first, second):
            client.execute_command("CLIENT", "SETNAME", "pool")
            client.socket.sendall(b"KV.PUT key value\r\n")
        wait_until(
            lambda: [row["cmd"] for row in operator.client_list()].count("kv.put") == 2,
            "both writes have started",
        )
        assert operator.execute_command("CLIENT", "KILL", "NAME", "pool") == 2
        assert first.read_reply() == second.read_reply() == b""
    for other in cluster.nodes[1:]:
        other.resume()
    wait_until(lambda: operator.info()["connected_clients"] == 1, "the connections are released")


def test_other_users_connections_need_the_admin_role(secured_node: Node) -> None:  # noqa: F811
    clients = {
        role: secured_node.connect(username=role, password=f"{role}-secret", client_name=f"{role}r")
        for role in ("read", "write", "admin")
    }
    ids = {role: client.client_id() for role, client in clients.items()}
    clients["write"].execute_command("KV.PUT", "key", "value")
    assert [row["user"] for row in clients["read"].client_list()] == ["read"]
    assert {row["user"] for row in clients["admin"].client_list()} == set(clients)
    assert b"writer" not in clients["read"].execute_command("ADMIN.TOP")
    assert b"writer" in clients["admin"].execute_command("ADMIN.TOP")
    for command in (("CLIENT", "KILL", "ID", ids["write"]), ("SLOWLOG", "RESET")):
        with pytest.raises(redis.exceptions.NoPermissionError):
            clients["read"].execute_command(*command)
    assert clients["read"].client_kill_filter(user="write") == 0
    assert clients["admin"].client_kill_filter(_id=ids["write"]) == 1


def test_top_ranks_by_cost_and_not_by_count(cluster: Cluster, tmp_path: Path) -> None:
    edges = tmp_path / "edges.csv"
    edges.write_text("".join(f"{source},7\n" for source in range(100, 10_100)))
    cluster.run("import", edges, "--type=like")
    frequent = cluster.nodes[1].connect(client_name="frequent")
    expensive = cluster.nodes[2].connect(client_name="expensive\x1b")
    execute_pipeline(frequent, [("EDGE.DEGREE", "follow", "IN", 8)] * 1000)
    for _ in range(50):
        expensive.execute_command("EDGE.PAGE", "like", "IN", 7, "LIMIT", 10_000)
    top = cluster.run_json("status", "--top")["top"]
    names = [client["name"] for client in top["clients"]]
    assert names.index("expensive\x1b") < names.index("frequent")
    client = top["clients"][names.index("expensive\x1b")]
    assert (client["node"], client["id"]) == (cluster.nodes[2].address, expensive.client_id())
    commands = [row["command"] for row in top["commands"]]
    assert commands.index("EDGE.PAGE") < commands.index("EDGE.DEGREE")
    assert [(row["type"], row["vertex"]) for row in top["lists"]] == [
        ("like", "7"),
        ("follow", "8"),
    ]
    text = cluster.run("status", "--top").stdout
    assert f"'expensive\\x1b' {HOST}" in text


def test_metrics_have_stages_reactor_states_and_a_bound_at_20_ms(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    start_time = time.monotonic()
    before = read_metrics(node)
    client = node.connect()
    for source in range(2000):
        client.execute_command("EDGE.ADD", "follow", source, source + 1)
    after = read_metrics(node)
    seconds = time.monotonic() - start_time

    def get_increases(prefix: str) -> dict[str, float]:
        return {
            name.split('"')[1]: value - before.get(name, 0)
            for name, value in after.items()
            if name.startswith(f"hivegraph_{prefix}{{")
        }

    [sample_count] = set(get_increases("stage_duration_seconds_count").values())
    assert sample_count == pytest.approx(2000, rel=0.2)
    stage_seconds = get_increases("stage_duration_seconds_sum")
    assert all(stage_seconds[stage] > 0 for stage in ("hop", "log", "replication"))
    request_seconds = get_increases("request_duration_seconds_sum")["write"]
    assert sum(stage_seconds.values()) == pytest.approx(request_seconds, rel=0.3)
    assert get_increases("request_duration_seconds_count") == {"read": 0, "write": 2000}
    states = get_increases("reactor_seconds_total")
    assert list(states) == ["computing", "sending", "disk", "background", "idle"]
    assert min(states["computing"], states["sending"], states["idle"]) > 0
    assert sum(states.values()) <= cluster.thread_count * seconds
    for name in after:
        if name.endswith('le="+Inf"}'):
            assert name.replace("+Inf", "0.02") in after
