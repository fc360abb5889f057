"""The number of requests that export, backup and verify make."""

from harness import execute_pipeline


def count_commands(cluster):
    return sum(node.connect().info()["total_commands_processed"] for node in cluster.nodes)


def test_requests_do_not_multiply_with_edge_types(start_cluster, tmp_path):
    cluster = start_cluster()
    client = cluster.connect()
    types = [f"type{index}" for index in range(100)]
    for name in types:
        client.execute_command("EDGE.CREATETYPE", name)
    edges = [(name, source, source + 1) for name in types[::10] for source in range(5)]
    execute_pipeline(client, [("EDGE.ADD", *edge, "TIME", 7) for edge in edges])

    initial_count = count_commands(cluster)
    cluster.run("backup", tmp_path / "backup")
    summary = cluster.run_json("verify")
    assert count_commands(cluster) - initial_count < 1000
    assert summary["forward_link_count"] == summary["reverse_link_count"] == len(edges)

    restored = start_cluster()
    restored.run("restore", tmp_path / "backup")
    reads = [("EDGE.GET", *edge) for edge in edges]
    assert execute_pipeline(restored.connect(), reads) == execute_pipeline(client, reads)


def test_ranges_of_a_long_list_hold_each_edge_once(cluster, tmp_path):
    rows = [f"1,{target},{target // 7 + 10**12}," for target in range(80_000)]
    (tmp_path / "input.csv").write_text("\n".join(["source,target,time,properties", *rows]))
    cluster.run("import", tmp_path / "input.csv", "--type", "follow")
    cluster.run("export", tmp_path / "output.csv", "--type", "follow")
    assert sorted((tmp_path / "output.csv").read_text().splitlines()[1:]) == sorted(rows)
    assert cluster.run_json("backup", tmp_path / "backup")["edge_count"] == len(rows)
