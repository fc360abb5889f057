"""The subcommands under failures of nodes, of their input and of their output."""

import gzip
import itertools
import json
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from client_proxy import hide_nodes, start_proxy
from edge_files import export_edges, format_edges, import_edges, parse_export
from harness import (
    BINARY_PATH,
    HOST,
    Cluster,
    create_tls_options,
    execute_pipeline,
    run_hivegraph,
    run_program,
    start_program,
    wait_until,
)
from test_backup import UNFINISHED_RESTORE_KEY

# Enough bytes that the loader asks the cluster for its memory, and far more than a pipe holds.
LARGE_EDGES = {(source, 1): (5, bytes(20_000)) for source in range(700)}


@pytest.mark.parametrize("node_count", [1, 3])
def test_import_outlasts_the_failure_of_its_only_address(start_cluster, node_count):
    cluster = start_cluster(node_count, replica_count=node_count)
    cluster.wait_until_healthy()
    node = cluster.nodes[0]
    edges = LARGE_EDGES if node_count > 1 else dict(list(LARGE_EDGES.items())[:200])
    arguments = ("import", "-", "--type=follow", "--address", node.address)
    with start_program(BINARY_PATH, *arguments) as process:
        text = format_edges(edges)
        process.stdin.write(text[: 3 << 20])  # Returns only after the import has connected.
        node.kill()
        process.stdin.write(text[3 << 20 :])
        process.stdin.close()
        if node_count == 1:
            time.sleep(2)
            node.start()
        assert process.wait(timeout=180) == 0
    assert export_edges(cluster, "follow") == edges


def test_verify_fails_over_from_a_node_that_freezes_during_the_comparison(cluster):
    node = cluster.nodes[0]

    def freeze_at_comparison(data: bytes) -> bool:
        if b"ADMIN.CHECKSUM" in data:
            node.pause()
            node.wait_until_paused()
        return True

    with start_proxy(node.port, freeze_at_comparison) as port:
        result = run_hivegraph("verify", "--json", "--address", f"{HOST}:{port}", check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["checksum_error"] != ""


def test_verify_waits_for_a_slow_comparison(start_cluster):
    [node] = start_cluster(1, replica_count=1).nodes
    comparisons = []

    def delay_comparison(data: bytes) -> bool:
        if b"ADMIN.CHECKSUM" in data:
            comparisons.append(data)
            time.sleep(12)  # Longer than the reply timeout.
        return True

    with start_proxy(node.port, delay_comparison) as port:
        run_hivegraph("verify", "--address", f"{HOST}:{port}")
    assert len(comparisons) == 1


def test_damaged_gzip_on_a_pipe_stores_nothing(shared_cluster, edge_type):
    edges = {(source, 1): (5, bytes(1000)) for source in range(2000)}
    data = gzip.compress(format_edges(edges).encode(), compresslevel=0)
    command = shared_cluster.build_command("import", "-", "--type", edge_type, "--rate", 4000)
    damaged_data = data.replace(b"\n7,1,", b"\n7,9,")
    result = subprocess.run(command, input=damaged_data, capture_output=True, timeout=180)
    assert b"truncated or damaged" in result.stderr
    assert export_edges(shared_cluster, edge_type) == {}
    subprocess.run(command, input=data, check=True, timeout=180)
    assert export_edges(shared_cluster, edge_type) == edges


@pytest.mark.parametrize("arguments", ["status", "status --json", "verify", "shard list"])
def test_unwritable_output_fails_the_subcommand(shared_cluster, arguments):
    command = shared_cluster.build_command(*arguments.split())
    with open("/dev/full", "wb") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, timeout=180)
    assert result.returncode == 1
    assert b"cannot write standard output" in result.stderr


@pytest.mark.parametrize("subcommand", ["export", "backup"])
def test_scan_shortens_pages_that_fail(
    start_cluster: Callable[..., Cluster], tmp_path: Path, subcommand: str
) -> None:
    cluster = start_cluster(1, replica_count=1)
    edges = {(1, target): (target, b"") for target in range(1, 41)}
    import_edges(cluster, "follow", edges)
    dropped_requests = []

    def drop_long_page(data: bytes) -> bool:
        limits = re.findall(rb"EDGE\.PAGE.*?LIMIT\r\n\$\d+\r\n(\d+)", data, re.DOTALL)
        if any(int(limit) > 10 for limit in limits):
            dropped_requests.append(data)
            return False
        return True

    with start_proxy(cluster.nodes[0].port, drop_long_page, hide_nodes) as port:
        address = f"--address={HOST}:{port}"
        if subcommand == "export":
            scanned_edges = parse_export(
                run_hivegraph("export", "-", "--type=follow", address).stdout
            )
        else:
            run_hivegraph("backup", tmp_path / "backup", address)
            restored_cluster = start_cluster(1, replica_count=1)
            restored_cluster.run("restore", tmp_path / "backup")
            scanned_edges = export_edges(restored_cluster, "follow")
    assert dropped_requests
    assert scanned_edges == edges


def test_backup_ends_while_greater_keys_are_appended(start_cluster, tmp_path):
    [node] = start_cluster(1, replica_count=1).nodes
    client = node.connect()
    suffixes = [b"", b"\x00", b"\x00\x00", b"a", b"ab", b"\x80", b"\xff", b"\xff\xff"]
    keys = [bytes([first_byte]) + suffix for first_byte in range(0, 250, 50) for suffix in suffixes]
    for key in keys:  # Each fills a page of the scan.
        client.execute_command("KV.PUT", key, bytes(1 << 20))
    numbers = itertools.count()

    def append_key(data: bytes) -> bool:
        if b"KV.SCAN" in data and (number := next(numbers)) < 1000:
            client.execute_command("KV.PUT", keys[-1] + b"%06d" % number, "")
        return True

    with start_proxy(node.port, append_key, hide_nodes) as port:
        run_hivegraph("backup", tmp_path, "--address", f"{HOST}:{port}")
    assert len(keys) / 4 < next(numbers) < 1000
    content = b"".join(gzip.decompress(path.read_bytes()) for path in tmp_path.glob("keys*.gz"))
    for key in keys:
        assert len(key).to_bytes(4, "little") + key + (1 << 20).to_bytes(4, "little") in content


def test_backup_refuses_the_directory_of_a_running_backup(start_cluster, tmp_path):
    cluster = start_cluster(1, replica_count=1)
    # With many types, a backup enumerates their lists before it creates a file.
    execute_pipeline(cluster.connect(), [("EDGE.CREATETYPE", name) for name in "abcd"])
    request_numbers = itertools.count()
    results = []

    def start_second_backup(data: bytes) -> bool:
        if b"EDGE.LISTS" in data and next(request_numbers) == 0:
            results.append(cluster.run("backup", tmp_path, check=False))
        return True

    with start_proxy(cluster.nodes[0].port, start_second_backup, hide_nodes) as port:
        run_hivegraph("backup", tmp_path, "--address", f"{HOST}:{port}")
    assert "the directory is not empty" in results[0].stderr
    run_hivegraph("restore", tmp_path, "--dry-run")


def test_only_one_of_two_concurrent_restores_starts(start_cluster, tmp_path):
    cluster = start_cluster(1, replica_count=1)
    cluster.run("backup", tmp_path)
    checksum = json.loads((tmp_path / "manifest.json").read_text())["checksum"]

    def record_other_restore(data: bytes) -> bool:
        if b"KV.PUT" in data:
            cluster.connect().execute_command("KV.PUT", UNFINISHED_RESTORE_KEY, checksum)
        return True

    with start_proxy(cluster.nodes[0].port, record_other_restore) as port:
        result = run_hivegraph("restore", tmp_path, "--address", f"{HOST}:{port}", check=False)
    assert "another restore" in result.stderr


def test_restore_whose_claim_is_taken_over_does_not_start_after_a_retry(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(1, replica_count=1)
    cluster.run("backup", tmp_path)
    checksum = json.loads((tmp_path / "manifest.json").read_text())["checksum"]
    request_numbers = itertools.count()

    def record_other_restore(data: bytes) -> bool:
        if b"KV.CAS" not in data or next(request_numbers) > 0:
            return True
        cluster.connect().execute_command("KV.PUT", UNFINISHED_RESTORE_KEY, checksum)
        return False

    with start_proxy(cluster.nodes[0].port, record_other_restore) as port:
        result = run_hivegraph("restore", tmp_path, "--address", f"{HOST}:{port}", check=False)
    assert "another restore" in result.stderr


def test_restore_omits_a_type_index_that_the_cluster_refuses(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    source, target = (start_cluster(1, replica_count=1) for _ in range(2))
    source.connect().execute_command("EDGE.CREATETYPE", "indexed", "INDEX", 20)
    source.connect().execute_command("EDGE.ADD", "indexed", 1, 2, "TIME", 5)
    source.run("backup", tmp_path)

    # The node then answers ERR, as it does to any INDEX below cluster version 5.
    def assign_index_to_other_type(data: bytes) -> bool:
        if b"INDEX" in data:
            target.connect().execute_command("EDGE.CREATETYPE", "other", "INDEX", 20)
        return True

    with start_proxy(target.nodes[0].port, assign_index_to_other_type) as port:
        run_hivegraph("restore", tmp_path, "--address", f"{HOST}:{port}")
    assert export_edges(target, "other") == {}
    assert export_edges(target, "indexed") == {(1, 2): (5, b"")}


def test_backup_fails_over_to_an_address_that_was_down_at_its_start(
    cluster: Cluster, tmp_path: Path
) -> None:
    returning_node = cluster.nodes[2]
    returning_node.stop()

    def fail_from_key_scan(data: bytes) -> bool:
        if b"KV.SCAN" in data and not returning_node.is_running():
            returning_node.start()
            cluster.nodes[1].kill()
            cluster.nodes[0].kill()  # Last, because this starts the failover.
            for node in cluster.nodes[:2]:
                replacement = cluster.add_node()
                cluster.nodes.remove(replacement)
                node.port, node.address = replacement.port, replacement.address
                node.start()
        return not returning_node.is_running()

    with start_proxy(cluster.nodes[0].port, fail_from_key_scan) as port:
        run_hivegraph("backup", tmp_path, "--address", f"{HOST}:{port},{returning_node.address}")
    assert returning_node.is_running()


@pytest.mark.parametrize("loses_reply", [False, True])
def test_restore_does_not_start_after_another_has_finished(start_cluster, tmp_path, loses_reply):
    cluster = start_cluster(1, replica_count=1)
    client = cluster.connect()
    client.execute_command("KV.PUT", "key", "old")
    cluster.run("backup", tmp_path)
    client.execute_command("KV.DELETE", "key")

    events = []

    def finish_other_restore(data: bytes) -> bool:
        if b"KV.PUT" in data and not events:
            cluster.run("restore", tmp_path)
            client.execute_command("KV.PUT", "key", "new")
            events.append("request")
        return True

    def filter_reply(_: bytes) -> bool:
        if events != ["request"]:
            return True
        events.append("reply")
        return not loses_reply

    with start_proxy(cluster.nodes[0].port, finish_other_restore, filter_reply) as port:
        result = run_hivegraph("restore", tmp_path, "--address", f"{HOST}:{port}", check=False)
    assert "the cluster is not empty" in result.stderr
    assert client.execute_command("KV.SCAN", "", "z", 10) == [b"key", b"new"]


def test_export_without_standard_error_writes_only_edges(shared_cluster, edge_type, tmp_path):
    request_numbers = itertools.count()

    def delay_until_progress_report(data: bytes) -> bool:
        if b"EDGE.VERTICES" in data and next(request_numbers) == 0:
            time.sleep(6)
        return True

    path = tmp_path / "edges.csv"
    with start_proxy(shared_cluster.nodes[0].port, delay_until_progress_report, hide_nodes) as port:
        command = (BINARY_PATH, "export", path, "--type", edge_type, "--address", f"{HOST}:{port}")
        run_program("sh", "-c", '"$@" 2>&-', "sh", *command)
    assert next(request_numbers) > 0
    assert path.read_text() == format_edges({})


def test_export_refuses_descriptors_that_it_has_not_inherited(shared_cluster, edge_type):
    for descriptor in range(3, 12):
        arguments = ("export", f"/dev/fd/{descriptor}", "--type", edge_type)
        assert "Bad file descriptor" in shared_cluster.run(*arguments, check=False).stderr


@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/1"])
def test_export_to_a_descriptor_appends_to_its_file(shared_cluster, edge_type, tmp_path, name):
    path = tmp_path / "all.csv"
    path.write_text("earlier content\n")
    with path.open("a") as output:
        command = shared_cluster.build_command("export", name, "--type", edge_type)
        subprocess.run(command, stdout=output, check=True, timeout=180)
    assert path.read_text() == "earlier content\n" + format_edges({})


def test_subcommand_skips_a_node_whose_certificate_is_untrusted(start_cluster, tmp_path_factory):
    untrusted, trusted = (
        start_cluster(1, replica_count=1, **create_tls_options(tmp_path_factory.mktemp("tls")))
        for _ in range(2)
    )
    addresses = f"{untrusted.get_addresses()},{trusted.get_addresses()}"
    result = run_hivegraph("shard", "list", "--address", addresses, *trusted.client_arguments)
    assert trusted.get_addresses() in result.stdout


@contextmanager
def interrupt_import(cluster: Cluster, addresses: str) -> Iterator[None]:
    """Keeps the only node down during an import and the block. The import must then complete."""
    edges = dict(list(LARGE_EDGES.items())[:200])
    arguments = ("import", "-", "--type=follow", "--address", addresses)
    with start_program(BINARY_PATH, *arguments) as process:
        text = format_edges(edges)
        process.stdin.write(text[: 3 << 20])  # Returns only after the import has connected.
        cluster.nodes[0].kill()
        process.stdin.write(text[3 << 20 :])
        process.stdin.close()
        time.sleep(2)
        yield
        cluster.nodes[0].start()
        assert process.wait(timeout=180) == 0
    assert export_edges(cluster, "follow") == edges


def test_import_does_not_fail_over_to_another_cluster(start_cluster):
    cluster, other_cluster = (start_cluster(1, replica_count=1) for _ in range(2))
    with interrupt_import(cluster, f"{cluster.get_addresses()},{other_cluster.get_addresses()}"):
        pass
    assert len(export_edges(other_cluster, "follow")) == 0


def test_import_skips_another_cluster_that_requires_a_password(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, other_cluster = (start_cluster(1, replica_count=1) for _ in range(2))
    users_argument, secret_path = f"--users-file={tmp_path / 'users'}", tmp_path / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text("0123456789" * 4)
    run_hivegraph(
        "user", "add", "operator", "--role=admin", users_argument, "--password-file", secret_path
    )
    [other_node] = other_cluster.nodes
    other_node.extra_arguments = [users_argument, "--peer-secret-file", secret_path]
    other_node.restart()
    with interrupt_import(cluster, f"{cluster.get_addresses()},{other_node.address}"):
        pass


def test_import_waits_while_its_address_belongs_to_another_cluster(start_cluster):
    cluster = start_cluster(1, replica_count=1)
    [node] = cluster.nodes
    with interrupt_import(cluster, node.address):
        data_directory = node.data_directory
        node.data_directory = cluster.directory / "other-cluster"
        node.start()
        cluster.initialize(replica_count=1)
        time.sleep(2)
        assert len(export_edges(cluster, "follow")) == 0
        node.delete_data()
        node.data_directory = data_directory


def test_decommission_keeps_its_node_when_addresses_are_swapped(start_cluster):
    cluster = start_cluster(3, replica_count=1)
    cluster.wait_until_healthy()
    entry_node, removed_node, other_node = cluster.nodes
    request_numbers = itertools.count()

    def list_members() -> dict[str, str]:
        nodes = cluster.run_json("status")["nodes"]
        return {node["failure_domain"]: node["address"] for node in nodes}

    def swap_addresses(data: bytes) -> bool:
        if b"ADMIN.DECOMMISSION" in data and next(request_numbers) == 1:
            removed_node.stop()
            other_node.stop()
            removed_node.port, other_node.port = other_node.port, removed_node.port
            removed_node.address, other_node.address = other_node.address, removed_node.address
            cluster.start()
            wait_until(
                lambda: list_members()[other_node.name] == other_node.address,
                "the new address is registered",
            )
        return True

    with start_proxy(entry_node.port, swap_addresses) as port:
        run_hivegraph("node", "decommission", removed_node.address, "--address", f"{HOST}:{port}")
    assert next(request_numbers) > 1
    assert set(list_members()) == {entry_node.name, other_node.name}


def is_importable(text: str) -> bool:
    arguments = ("import", "-", "--type=follow", "--dry-run")
    return run_hivegraph(*arguments, input=text, check=False).returncode == 0


@pytest.mark.parametrize("annotation", ["北京时间", "seconds since epoch", "localtime"])
def test_import_refuses_a_time_annotation_that_it_does_not_apply(annotation):
    assert is_importable("src,dst,time (UTC)\n1,2,1705314600\n")
    assert not is_importable(f"src,dst,time ({annotation})\n1,2,1705314600\n")


def test_import_accepts_a_column_of_capitalized_words():
    assert is_importable("src,dst,created_at,content\n1,2,2024-01-15 10:30:00,POST\n")


def test_decommission_fails_over_from_a_node_that_stops_replying(start_cluster):
    cluster = start_cluster(2, replica_count=1)
    cluster.wait_until_healthy()
    first, second = cluster.nodes
    finished = threading.Event()

    def block_decommission(data: bytes) -> bool:
        return b"ADMIN.DECOMMISSION" not in data or not finished.wait()

    with start_proxy(first.port, block_decommission) as port:
        addresses = f"{HOST}:{port},{second.address}"
        arguments = ("node", "decommission", first.address, "--address", addresses)
        with start_program(BINARY_PATH, *arguments) as process:
            try:
                assert process.wait(timeout=120) == 0
            finally:
                finished.set()
    wait_until(lambda: first.connect().info()["decommissioned"], "INFO reports the decommission")


def test_status_fails_over_if_its_connection_closes(shared_cluster):
    first, second = shared_cluster.nodes[:2]
    with start_proxy(first.port, lambda data: b"ADMIN.STATUS" not in data) as port:
        result = run_hivegraph("status", "--json", "--address", f"{HOST}:{port},{second.address}")
    assert json.loads(result.stdout)["shard_count"] > 0


def test_wait_for_health_ignores_another_cluster(cluster, shared_cluster):
    shared_cluster.wait_until_healthy()
    first, second, _ = cluster.nodes
    second.kill()
    wait_until(lambda: not cluster.run_json("status")["healthy"], "the cluster is unhealthy")
    query_indexes = itertools.count()

    def fail_after_first_query(data: bytes) -> bool:
        return b"ADMIN.STATUS" not in data or next(query_indexes) == 0

    with start_proxy(first.port, fail_after_first_query) as port:
        addresses = f"{HOST}:{port},{shared_cluster.nodes[0].address}"
        result = run_hivegraph(
            "status", "--wait-healthy", "--timeout", 2, "--address", addresses, check=False
        )
    assert next(query_indexes) > 1
    assert result.returncode == 1


def test_import_raises_the_soft_limit_of_open_files(shared_cluster, edge_type):
    edges = {(source, 1): (5, b"") for source in range(1000)}
    run_program(
        *("prlimit", "--nofile=64:", BINARY_PATH, "import", "-", "--type", edge_type),
        *("--connections", 32, "--address", shared_cluster.get_addresses()),
        input=format_edges(edges),
    )
    assert export_edges(shared_cluster, edge_type) == edges
