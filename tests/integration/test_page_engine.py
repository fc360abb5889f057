"""The experimental page engine, and the choice of the engine."""

from edge_files import HUB_ID, export_edges, import_edges
from harness import wait_until


def test_stores_keep_their_engine_and_edges_after_a_kill(start_cluster):
    cluster = start_cluster(start=False, server_arguments=["--checkpoint-interval-ms=200"])
    engines = ["pages", "pages", "rocksdb"]
    for node, engine in zip(cluster.nodes, engines, strict=True):
        node.extra_arguments = [f"--engine={engine}"]
    cluster.start()
    cluster.initialize()
    expected_edges = {(source, HUB_ID): (source, b"p" * 500) for source in range(1000, 6000)}
    import_edges(cluster, "follow", expected_edges)
    page_path = cluster.nodes[0].data_directory / "store/engine/pages"
    wait_until(lambda: page_path.stat().st_size > 1_000_000, "the page file holds edges")

    for node, engine in zip(cluster.nodes, engines, strict=True):
        node.kill()
        node.extra_arguments = ["--engine=rocksdb" if engine == "pages" else "--engine=pages"]
    cluster.start()
    cluster.wait_until_healthy()

    assert export_edges(cluster, "follow") == expected_edges
    assert cluster.run_json("verify")["findings"] == []
    for node, engine in zip(cluster.nodes, engines, strict=True):
        assert (node.data_directory / "store/engine/pages").exists() == (engine == "pages")
        assert (node.data_directory / "store/engine/CURRENT").exists() == (engine == "rocksdb")
        assert not list(node.data_directory.glob("retired-*"))
