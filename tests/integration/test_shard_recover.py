"""What `shard recover` does before it gives up any write."""

from edge_files import export_edges, import_edges
from harness import Cluster

EDGES = {(source, source + 1000): (5, b"") for source in range(300)}


def stop_majority_after_writes(cluster: Cluster) -> None:
    """Leaves only the first node running, which lacks EDGES."""
    cluster.wait_until_healthy()
    cluster.nodes[0].stop()
    import_edges(cluster, "follow", EDGES)
    for node in cluster.nodes[1:]:
        node.stop()
    cluster.nodes[0].start()


def expect_no_loss(cluster: Cluster) -> None:
    for node in cluster.nodes[1:]:
        node.start()
    cluster.wait_until_healthy()
    assert export_edges(cluster, "follow") == EDGES
    assert cluster.connect().execute_command("EDGE.ADD", "follow", 1, 2) == 1


def test_recovery_is_refused_until_every_missing_node_is_named(cluster: Cluster) -> None:
    stop_majority_after_writes(cluster)
    addresses = sorted(node.address for node in cluster.nodes[1:])
    for named, missing in [([], addresses), (["typo"], addresses), (addresses[:1], addresses[1:])]:
        names = [f"--lost-node={name}" for name in named]
        result = cluster.run("shard", "recover", "--accept-data-loss", *names, check=False)
        assert result.returncode == 1
        assert "may only be restarting" in result.stderr
        assert result.stderr.rstrip().endswith(f"--lost-node {','.join(missing)}")
    expect_no_loss(cluster)


def test_dry_run_lists_sources_and_missing_nodes_and_changes_nothing(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    assert "usable majority" in cluster.run("shard", "recover", "--dry-run").stdout
    stop_majority_after_writes(cluster)
    addresses = sorted(node.address for node in cluster.nodes[1:])
    names = f"--lost-node={','.join(addresses)}"
    preview = cluster.run_json("shard", "recover", "--dry-run", "--accept-data-loss", names)
    assert preview["missing_nodes"] == addresses
    assert {(entry["source"], entry["store"]) for entry in preview["ranges"]} == {
        (cluster.nodes[0].address, "current")
    }
    assert names.replace("=", " ") in cluster.run("shard", "recover", "--dry-run").stdout
    expect_no_loss(cluster)


def test_recovery_rebuilds_the_ranges_of_the_dry_run(cluster: Cluster) -> None:
    node_ids = {node["address"]: node["id"] for node in cluster.run_json("status")["nodes"]}
    stop_majority_after_writes(cluster)
    ranges = cluster.run_json("shard", "recover", "--dry-run")["ranges"]
    names = f"--lost-node={node_ids[cluster.nodes[1].address]},{cluster.nodes[2].peer_address}"
    shards = cluster.run_json("shard", "recover", "--accept-data-loss", names)
    assert ranges
    assert [(shard["start"], shard["end"]) for shard in shards] == [
        (entry["start"], entry["end"]) for entry in ranges
    ]


def test_recovery_needs_a_confirmation(shared_cluster: Cluster) -> None:
    result = shared_cluster.run("shard", "recover", check=False)
    assert result.returncode != 0
    assert "--accept-data-loss or --dry-run is required" in result.stderr
