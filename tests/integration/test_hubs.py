"""Lists that split into sub-partitions on real processes."""

import pytest
from harness import execute_pipeline, scan_list, wait_until

HUB = 2**64 - 1
LINK_COUNT = 12_000
SPLIT_LINK_COUNT = 2000


@pytest.mark.parametrize("direction", ["OUT", "IN"])
def test_every_edge_command_is_exact_on_a_split_list(start_cluster, direction):
    cluster = start_cluster(
        server_arguments=["--split-link-count", SPLIT_LINK_COUNT, "--merge-link-count", 500]
    )
    client = cluster.connect(decode_responses=True)

    def build_edge(neighbor):
        return ("follow", HUB, neighbor) if direction == "OUT" else ("follow", neighbor, HUB)

    def query_hub(command, *arguments):
        return client.execute_command(command, "follow", direction, HUB, *arguments)

    def add_edges(neighbors):
        commands = [
            ("EDGE.ADD", *build_edge(neighbor), "TIME", neighbor // 7, "PROPS", f"p{neighbor}")
            for neighbor in neighbors
        ]
        assert execute_pipeline(client, commands) == [1] * len(neighbors)

    def continue_scan(cursor):
        return list(map(int, scan_list(client, direction, HUB, "LIMIT", 700, cursor=cursor)))

    add_edges(range(1500))
    open_cursor, _ = query_hub("EDGE.PAGE")
    add_edges(range(1500, LINK_COUNT))
    wait_until(
        lambda: max(part[1] for part in query_hub("EDGE.LOCATE")) <= SPLIT_LINK_COUNT,
        "every sub-partition to be below the split threshold",
    )

    expected = list(reversed(range(LINK_COUNT)))
    assert continue_scan(open_cursor) == expected[-1400:]
    assert scan_list(client, direction, HUB, "WITHTIMES", "WITHPROPS", "LIMIT", 900) == [
        [str(neighbor), neighbor // 7, f"p{neighbor}"] for neighbor in expected
    ]
    parts = [continue_scan(cursor) for cursor in query_hub("EDGE.CURSORS", 8)]
    assert len(parts) == 8
    assert [neighbor for part in parts for neighbor in part] == expected
    assert query_hub("EDGE.DEGREE") == LINK_COUNT
    assert query_hub("EDGE.EXISTS", 0, LINK_COUNT, LINK_COUNT - 1) == [1, 0, 1]
    assert client.execute_command("EDGE.GET", *build_edge(70)) == [10, "p70"]

    removals = [("EDGE.REMOVE", *build_edge(neighbor)) for neighbor in expected[:-1000]]
    assert execute_pipeline(client, removals) == [1] * len(removals)
    assert list(map(int, scan_list(client, direction, HUB))) == expected[-1000:]
    wait_until(lambda: query_hub("EDGE.DEGREE") == 1000, "the degree to follow the removals", 10)
    assert cluster.run("verify").returncode == 0
