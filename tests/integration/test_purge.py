"""The options that limit what purge removes."""

from itertools import product

import pytest
from edge_files import export_edges, import_edges

VERTEX = 42
NEIGHBORS = range(100, 1300)
EDGES = {
    edge: (neighbor, b"")
    for neighbor in NEIGHBORS
    for edge in [(VERTEX, neighbor), (neighbor, VERTEX)]
} | {(VERTEX, VERTEX): (500, b""), (1, 2): (500, b"")}


@pytest.mark.parametrize(
    ("options", "is_selected"),
    [
        ([], lambda edge, _: VERTEX in edge),
        (["--direction=in"], lambda edge, _: edge[1] == VERTEX),
        (
            ["--direction=OUT", "--since=0200"],
            lambda edge, time_ms: edge[0] == VERTEX and time_ms >= 200,
        ),
        (
            ["--since=400", "--until=1100"],
            lambda edge, time_ms: VERTEX in edge and 400 <= time_ms <= 1100,
        ),
    ],
)
def test_removes_only_selected_edges(shared_cluster, edge_type, options, is_selected):
    import_edges(shared_cluster, edge_type, EDGES)
    other_type_edges = dict.fromkeys(product([1, VERTEX], repeat=2), (500, b""))
    import_edges(shared_cluster, "like", other_type_edges)
    kept_edges = {edge: value for edge, value in EDGES.items() if not is_selected(edge, value[0])}
    arguments = ("purge", "--type", edge_type, VERTEX, *options)

    preview = shared_cluster.run_json(*arguments, "--dry-run")
    assert (preview["selected_count"], preview["removed_count"]) == (
        len(EDGES) - len(kept_edges),
        0,
    )
    assert export_edges(shared_cluster, edge_type) == EDGES

    summary = shared_cluster.run_json(*arguments)
    assert (summary["lists"], summary["removed_count"]) == (
        preview["lists"],
        preview["selected_count"],
    )
    assert export_edges(shared_cluster, edge_type) == kept_edges
    assert export_edges(shared_cluster, "like") == other_type_edges


def test_prints_counts_by_type_and_direction(shared_cluster):
    for edge in [("follow", 7, 8), ("follow", 7, 9), ("member", 8, 7), ("like", 8, 7)]:
        shared_cluster.connect().execute_command("EDGE.ADD", *edge)
    output = shared_cluster.run("purge", 7, "--type=follow", "--type=member").stdout
    assert output.startswith("follow out: 2 edges\nmember in: 1 edges\nRemoved 3 edges of vertex 7")
    assert shared_cluster.run_json("purge", 7)["lists"] == [
        {"type": "like", "direction": "in", "edge_count": 1}
    ]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--type=folow"], "got 'folow'"),
        (["--type", ""], "got ''"),
        (["--direction=both"], "--direction: must be in or out"),
        (["--since=-1"], "--since: must be Unix milliseconds"),
        (["--since", ""], "--since: must be Unix milliseconds"),
        (["--until=2024-01-01"], "--until: must be Unix milliseconds"),
        (["--since=2", "--until=1"], "--since must be at most --until 1, got 2"),
    ],
)
def test_invalid_option_removes_nothing(shared_cluster, edge_type, options, expected_message):
    client = shared_cluster.connect()
    client.execute_command("EDGE.ADD", edge_type, 5, 6)
    result = shared_cluster.run("purge", 5, *options, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
    assert client.execute_command("EDGE.GET", edge_type, 5, 6)
