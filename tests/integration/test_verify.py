"""The verify subcommand. A fake node provides each specific kind of inconsistency."""

import collections
import itertools
import json
import socketserver
import struct
import tempfile
import threading

import pytest
from churn import run_churn
from edge_files import HUB_ID, export_edges, generate_edges, import_edges
from harness import HOST, reserve_port, run_hivegraph, wait_until

INDEX, FORWARD, REVERSE = range(3)
COPY_WEIGHTS = {INDEX: -1, FORWARD: 3, REVERSE: -2}


class FakeGraph:
    """The commands that verify uses, over copies of the edges that a test can change separately."""

    def __init__(self):
        edges = [(source, 1, 100) for source in range(2, 50)]
        self.links = {
            "OUT": set(edges),
            "IN": {(target, source, time_ms) for source, target, time_ms in edges},
        }
        self.index = {(source, target): time_ms for source, target, time_ms in edges}
        self.degree_errors = {}
        self.divergent_shards = []
        self.integrity = [b"intact"] * 3
        self.repairs = []
        self.max_page_limit = 2**18
        self.lock = threading.Lock()

    def get_list(self, direction, vertex):
        return [link[1:] for link in self.links[direction] if link[0] == vertex]

    def repair_edge(self, source, target, time_ms, action=None):
        if action == "ADD" or (action is None and (target, source, time_ms) in self.links["IN"]):
            self.index.setdefault((source, target), time_ms)
        if action == "REMOVE" and self.index.get((source, target)) == time_ms:
            del self.index[source, target]
        update_links = set.add if self.index.get((source, target)) == time_ms else set.discard
        update_links(self.links["OUT"], (source, target, time_ms))
        update_links(self.links["IN"], (target, source, time_ms))

    def list_copies(self) -> list[tuple[int, ...]]:
        """Returns (vertex, kind, source, target, time_ms) for each stored row."""
        return [
            *((edge[0], INDEX, *edge, time_ms) for edge, time_ms in self.index.items()),
            *((link[0], FORWARD, *link) for link in self.links["OUT"]),
            *((link[0], REVERSE, link[1], link[0], link[2]) for link in self.links["IN"]),
        ]

    def build_digest(
        self, index: int, count: int, owner_index: int, owner_count: int, *copies_option: str
    ) -> list[bytes]:
        """All edges are in the first bucket, and the leader confirms no degree."""
        rows = [row for row in self.list_copies() if row[0] % count == index]
        copies = [row[1:] for row in rows if row[2] % owner_count == owner_index]
        if copies_option:
            packed = b"".join(struct.pack("<HBQQQ", 0, *copy) for copy in copies)
            return [b"0", b"", b"", b"", packed, b""]
        total = sum(COPY_WEIGHTS[kind] * hash(tuple(edge)) for kind, *edge in copies)
        link_counts = collections.Counter(
            (kind - FORWARD, vertex)
            for vertex, kind, *_ in rows
            if kind != INDEX and vertex % owner_count == owner_index
        )
        parts = (struct.pack("<HBQQ", 0, *key, size) for key, size in link_counts.items())
        sums = struct.pack("<1024Q", total % 2**64, *[0] * 1023)
        return [b"0", sums, b"", b"".join(parts), b"", b""]

    def execute_command(self, command):
        match command:
            case ["PING"]:
                return b"PONG"
            case ["TIME"]:
                return [b"1800000000", b"0"]
            case [*write, "DEADLINE", _]:
                return self.execute_command(write)
            case ["INFO", *_]:
                return b"# Server\r\ncluster_id:1\r\nreactor_count:1\r\n"
            case ["CLIENT", "SETNAME", _] | ["CHANGES.MARKPURGE", *_]:
                return b"OK"
            case ["ADMIN.STATUS"]:
                return b'{"nodes": []}'
            case ["ADMIN.CHECKSUM"]:
                result = {"shard_count": 1, "divergent_shards": self.divergent_shards}
                return json.dumps(result).encode()
            case ["EDGE.LOSSES", 0]:
                return [b"0", []]
            case ["EDGE.INTEGRITY", *_]:
                return self.integrity
            case ["EDGE.TYPES", "WITHIDS"]:
                return [b"follow", 0]
            case ["EDGE.TYPES"]:
                return [b"follow"]
            case ["EDGE.DIGEST", _, "LIMIT", limit, *_] if limit > self.max_page_limit:
                return "UNAVAILABLE the deadline passed"
            case ["EDGE.DIGEST", 0, "LIMIT", _, "PARTITION", index, count, "OWNER", *options]:
                return self.build_digest(index, count, *options)
            case ["EDGE.PAGE", _, direction, vertex, *_, "ALLLINKS"]:
                return encode_page(self.get_list(direction, vertex))
            case ["EDGE.PAGE", _, direction, vertex, *_]:
                newest_times = dict(sorted(self.get_list(direction, vertex)))
                return encode_page(newest_times.items())
            case ["EDGE.DEGREE", _, direction, vertex]:
                return len(self.get_list(direction, vertex)) + self.degree_errors.get(vertex, 0)
            case ["EDGE.HASLINK", _, direction, *link]:
                return int(tuple(link) in self.links[direction])
            case ["EDGE.GET", _, *edge]:
                return [self.index[tuple(edge)], b""] if tuple(edge) in self.index else None
            case ["EDGE.REPAIR", _, *edge]:
                self.repairs.append(tuple(edge[:3]))
                self.repair_edge(*edge)
                return b"OK"
            case ["EDGE.CURSORS", *_]:
                return [b"0"]
            case ["EDGE.REMOVE", _, *edge] if tuple(edge) not in self.index:
                return 0
            case ["EDGE.REMOVE", _, source, target]:
                time_ms = self.index.pop((source, target))
                self.links["OUT"].discard((source, target, time_ms))
                self.links["IN"].discard((target, source, time_ms))
                return 1
        raise AssertionError(f"unexpected command {command}")


def encode_page(links):
    return [b"0", b"".join(struct.pack("<QQ", *link) for link in links)]


def encode_reply(value):
    if isinstance(value, bytes):
        return b"$%d\r\n%s\r\n" % (len(value), value)
    if isinstance(value, str):
        return f"-{value}\r\n".encode()
    if isinstance(value, list):
        return b"*%d\r\n" % len(value) + b"".join(map(encode_reply, value))
    return b"$-1\r\n" if value is None else b":%d\r\n" % value


class FakeConnection(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def read_argument(self) -> str:
        size_bytes = int(self.rfile.readline()[1:])
        return self.rfile.read(size_bytes + 2)[:-2].decode("latin-1")

    def handle(self):
        while header := self.rfile.readline():
            words = [self.read_argument() for _ in range(int(header[1:]))]
            command = [int(word) if word.isdigit() else word for word in words]
            with self.server.graph.lock:
                reply = self.server.graph.execute_command(command)
            self.wfile.write(encode_reply(reply))


class FakeNode(socketserver.ThreadingTCPServer):
    allow_reuse_address = True


def run_on_fake_node(graph, *arguments):
    with reserve_port() as port, FakeNode((HOST, port), FakeConnection) as server:
        server.graph = graph
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        with tempfile.TemporaryDirectory() as directory:
            address = f"--address={HOST}:{port}"
            result = run_hivegraph(*arguments, address, check=False, cwd=directory)
        server.shutdown()
    return result


def run_verify(graph, *options):
    result = run_on_fake_node(graph, "verify", "--json", *options)
    return result.returncode, json.loads(result.stdout)["findings"]


def test_finds_nothing_under_concurrent_writes(cluster):
    import_edges(cluster, "follow", generate_edges(5000))
    churned_edges = [(source, target) for source in range(1, 9) for target in (1, 2, HUB_ID)]
    with run_churn(cluster, "follow", churned_edges):
        for _ in range(5):
            assert cluster.run_json("verify", "--repair")["findings"] == []
    summary = cluster.run_json("verify")
    assert summary["forward_link_count"] == summary["reverse_link_count"] >= 5000
    assert summary["changing_list_count"] == 0
    assert summary["checksum_error"] == ""


def test_repair_restores_edges_from_surviving_direction(start_cluster):
    cluster = start_cluster(5)
    shards = json.loads(cluster.connect().execute_command("ADMIN.SHARDS"))
    graph_shard = next(shard for shard in shards if shard["start"].startswith(b"g".hex()))
    lagging_node, *lost_nodes = (
        node for node in cluster.nodes if node.address in graph_shard["replicas"]
    )
    edges = generate_edges(1000)
    lagging_node.kill()
    import_edges(cluster, "follow", edges)
    result = cluster.run("verify", "--json", check=False)
    summary = json.loads(result.stdout)
    assert "did not report" in summary["checksum_error"]
    assert (result.returncode, summary["findings"]) == (1, [])
    for node in lost_nodes:
        node.delete_data()
    lagging_node.start()
    wait_until(
        lambda: (
            cluster.recover_shards(check=False).returncode == 0
            and cluster.run_json("status", check=False)["unavailable_shard_count"] == 0
        ),
        "every shard is recovered",
    )
    for node in lost_nodes:
        node.start()
    cluster.wait_until_healthy()

    assert cluster.run_json("verify", check=False)["finding_count"] > 0
    cluster.run("verify", "--repair", "--keep")
    assert cluster.run_json("verify")["findings"] == []
    for edge, (time_ms, _) in export_edges(cluster, "follow").items():
        assert time_ms == edges[edge][0]


def test_finds_nothing_in_consistent_graph():
    assert run_verify(FakeGraph()) == (0, [])


def test_scan_shortens_pages_that_time_out():
    graph = FakeGraph()
    graph.max_page_limit = 10
    assert run_verify(graph) == (0, [])


@pytest.mark.parametrize("repair", [False, True])
def test_reports_each_inconsistent_edge_once(repair):
    graph = FakeGraph()
    graph.links["IN"] ^= {(1, 2, 100), (1, 6, 99)}
    graph.links["OUT"] -= {(3, 1, 100), (5, 1, 100)}
    del graph.index[4, 1], graph.index[5, 1]
    exit_status, findings = run_verify(graph, *["--repair", "--keep"] * repair)
    assert sorted(finding.removeprefix("follow ") for finding in findings) == [
        "2 -> 1 at time 100: forward link present, reverse link missing, index entry has time 100",
        "3 -> 1 at time 100: forward link missing, reverse link present, index entry has time 100",
        "4 -> 1 at time 100: forward link present, reverse link present, index entry missing",
        "5 -> 1 at time 100: forward link missing, reverse link present, index entry missing",
        "6 -> 1 at time 99: forward link missing, reverse link present, index entry has time 100",
    ]
    expected_repairs = [(2, 1, 100), (3, 1, 100), (4, 1, 100), (5, 1, 100), (6, 1, 99)]
    assert (exit_status, sorted(graph.repairs)) == ((0, expected_repairs) if repair else (1, []))


def test_partitions_together_report_each_finding_once() -> None:
    graph = FakeGraph()
    graph.links["IN"] ^= {(1, 2, 100), (1, 3, 100), (1, 7, 99)}
    graph.degree_errors[1] = 1
    graph.divergent_shards = [{"id": 7}]
    findings = [run_verify(graph, f"--partition={index}/3")[1] for index in range(3)]
    assert all(findings)
    assert sorted(itertools.chain(*findings)) == sorted(run_verify(graph)[1])


def test_repair_lists_every_edge_whose_properties_are_lost():
    graph = FakeGraph()
    lost_sources = range(1000, 1150)
    graph.links["IN"] |= {(1, source, 100) for source in lost_sources}
    graph.links["OUT"].remove((2, 1, 100))
    result = run_on_fake_node(graph, "verify", "--repair", "--keep")
    assert result.returncode == 0
    assert "Repaired 151 edges\nRestored 150 edges without their properties" in result.stdout
    assert sorted(line for line in result.stderr.splitlines() if "properties" in line) == [
        f"restoring without properties: follow {source} -> 1 at time 100" for source in lost_sources
    ]


def test_repair_fails_if_edge_stays_inconsistent():
    graph = FakeGraph()
    graph.repair_edge = lambda *_: None
    graph.links["OUT"].remove((2, 1, 100))
    result = run_on_fake_node(graph, "verify", "--repair", "--keep")
    assert result.returncode == 1
    assert "1 inconsistencies remain" in result.stderr


@pytest.mark.parametrize("option", [None, "--keep", "--drop"])
@pytest.mark.parametrize("copies", [c for c in itertools.product([0, 1], repeat=3) if any(c)])
@pytest.mark.parametrize(
    "integrity",
    ["intact intact intact", "lost lost intact", "intact intact lost", "lost intact lost",
     "lost lost lost", "unknown unknown intact", "intact intact unknown"],
)  # fmt: skip
def test_repair_follows_the_intact_copies_or_else_the_option(integrity, copies, option):
    graph = FakeGraph()
    graph.integrity = integrity.encode().split()

    def list_copies():
        return (
            (2, 7) in graph.index,
            (2, 7, 5) in graph.links["OUT"],
            (7, 2, 5) in graph.links["IN"],
        )

    graph.index |= {(2, 7): 5} if copies[0] else {}
    graph.links["OUT"] |= {(2, 7, 5)} if copies[1] else set()
    graph.links["IN"] |= {(7, 2, 5)} if copies[2] else set()
    result = run_on_fake_node(graph, "verify", "--repair", *filter(None, [option]))

    intact = {copy for copy, name in zip(copies, graph.integrity, strict=True) if name == b"intact"}
    if all(copies):
        assert (result.returncode, graph.repairs) == (0, [])
    elif len(intact) == 1 and "unknown" not in integrity:
        assert (result.returncode, list_copies()) == (0, (*intact,) * 3)
    elif option:
        assert (result.returncode, list_copies()) == (0, (option == "--keep",) * 3)
    else:
        assert (result.returncode, graph.repairs) == (1, [])
        assert "--keep to restore them, or with --drop" in result.stderr


def test_repair_changes_nothing_without_its_undo_file(tmp_path):
    graph = FakeGraph()
    graph.links["OUT"].remove((2, 1, 100))
    (tmp_path / "existing").write_text("kept")
    for path in (tmp_path / "missing/undo.tsv", tmp_path / "existing"):
        result = run_on_fake_node(graph, "verify", "--repair", "--drop", "--undo-file", path)
        assert (result.returncode != 0, graph.repairs) == (True, [])
        assert str(path) in result.stderr
    assert (tmp_path / "existing").read_text() == "kept"


def test_each_change_is_in_the_undo_file_before_it_is_sent(tmp_path):
    graph = FakeGraph()
    graph.links["IN"] -= {(1, source, 100) for source in range(2, 40)}
    path, unrecorded_sources = tmp_path / "undo.tsv", []

    def repair_edge(source, *arguments):
        if not path.exists() or f"removed\tfollow\t{source}\t1\t100\t" not in path.read_text():
            unrecorded_sources.append(source)
        FakeGraph.repair_edge(graph, source, *arguments)

    graph.repair_edge = repair_edge
    result = run_on_fake_node(graph, "verify", "--repair", "--drop", "--undo-file", path)
    assert (result.returncode, len(graph.repairs), unrecorded_sources) == (0, 38, [])
    assert result.stderr.count("removing: follow") == 38


def test_purge_fails_if_link_has_no_index_entry():
    graph = FakeGraph()
    graph.links["IN"].add((77, 78, 100))
    result = run_on_fake_node(graph, "purge", 77)
    assert result.returncode == 1
    assert "follow IN 77: a link remains" in result.stderr


@pytest.mark.parametrize(("source", "link_times"), [(78, [100]), (78, [100, 200]), (77, [100])])
def test_purge_fails_if_link_has_another_time_than_its_index_entry(source, link_times):
    graph = FakeGraph()
    graph.index[source, 77] = 200
    graph.links["IN"] |= {(77, source, time_ms) for time_ms in link_times}
    result = run_on_fake_node(graph, "purge", 77)
    assert result.returncode == 1
    assert "follow IN 77: a link remains" in result.stderr


def test_reports_index_entry_without_links():
    graph = FakeGraph()
    graph.index[2, 7] = 100
    state = "forward link missing, reverse link missing, index entry has time 100"
    assert run_verify(graph) == (1, [f"follow 2 -> 7 at time 100: {state}"])


def test_index_scan_returns_each_entry_of_short_and_split_lists(start_cluster):
    cluster = start_cluster(
        3, server_arguments=["--split-link-count=1000", "--merge-link-count=100"]
    )
    client = cluster.connect()
    client.execute_command("EDGE.CREATETYPE", "follow")
    for source, target_count in [(1, 150), (2, 5000)]:
        expected_entries = [(2**64 - 1, 1)] + [(n, n % 7) for n in reversed(range(target_count))]
        triples = b"".join(struct.pack("<3Q", source, *entry) for entry in expected_entries)
        client.execute_command("EDGE.ADDMANY", "follow", triples)
        if source == 2:
            wait_until(
                lambda: len(client.execute_command("EDGE.LOCATE", "follow", "OUT", 2)) > 4,
                "the list is split",
            )
        cursor, entries = None, []
        while cursor != b"0":
            cursor, packed = client.execute_command("EDGE.INDEX", "follow", source, cursor or 0, 70)
            entries += struct.iter_unpack("<QQ", packed)
        assert entries == expected_entries


def test_reports_wrong_degree_and_divergent_replicas():
    graph = FakeGraph()
    graph.degree_errors[1] = 1
    graph.divergent_shards = [{"id": 7}]
    assert run_verify(graph, "--repair") == (
        1,
        [
            "shard 7: replica checksums differ",
            "follow IN 1: degree is 49, but the list has 48 links",
        ],
    )
