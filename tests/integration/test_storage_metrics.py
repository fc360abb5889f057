"""What an operator sees of the storage engine: its metrics, and the refusal of a removed option."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import REPOSITORY_ROOT, Cluster, execute_pipeline, run_hivegraph, wait_until
from http_client import fetch_path
from store_files import SLICE_DIRECTORY, list_data_files, wait_until_stored

VALUES = {f"key{index:04}": f"value{index:04}".encode() * 100 for index in range(1000)}
VALUE_BYTES = sum(map(len, VALUES.values()))


def test_metrics_follow_values_from_deltas_to_a_base(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1, replica_count=1, server_arguments=["--checkpoint-interval-ms=100"])
    [node] = cluster.nodes
    client = node.connect()
    execute_pipeline(client, [("KV.PUT", *row) for row in VALUES.items()])
    wait_until_stored(node, VALUES["key0999"], ".deltas")
    metrics = client.info()
    delta_file_bytes = sum(path.stat().st_size for path in list_data_files(node))
    assert VALUE_BYTES < metrics["delta_bytes"] <= delta_file_bytes
    assert metrics["engine_committed_bytes_total"] == delta_file_bytes
    assert metrics["engine_compacted_bytes_total"] == metrics["base_bytes"] == 0
    assert metrics["checkpoints_total"] > 0

    base_bytes = wait_until_stored(node, VALUES["key0999"], ".base").stat().st_size
    metrics = client.info()
    assert VALUE_BYTES < metrics["base_bytes"] <= base_bytes
    assert metrics["engine_compacted_bytes_total"] >= base_bytes
    assert metrics["rewrites_total"] > 0
    assert metrics["rewrite_backlog_percent"] == metrics["engine_overloaded"] == 0
    slice_directory = node.data_directory / SLICE_DIRECTORY
    wait_until(
        lambda: (
            client.info()["engine_disk_bytes"]
            == sum(
                path.stat().st_size for path in slice_directory.glob("*") if path.suffix != ".tmp"
            )
        ),
        "engine_disk_bytes is the size of the directory",
    )

    node.restart()
    cluster.wait_until_healthy()
    assert execute_pipeline(client, [("KV.GET", key) for key in VALUES]) == list(VALUES.values())
    metrics = client.info()
    assert metrics["cache_loads_total"] + metrics["cache_preloads_total"] > VALUE_BYTES / 2**14
    assert metrics["cache_hits_total"] >= len(VALUES)
    assert VALUE_BYTES < metrics["cache_bytes"] <= metrics["engine_memory_bytes"]


def test_documented_metrics_exist(shared_cluster: Cluster) -> None:
    document = (REPOSITORY_ROOT / "docs/monitoring.md").read_text()
    section = document.partition("\n## Metrics\n")[2].partition("\n## ")[0]
    first_cells = re.findall(r"^\| (`[^|]*)\|", section, re.MULTILINE)
    documented_names = set(re.findall(r"`(\w+)", " ".join(first_cells)))
    text = fetch_path(shared_cluster.nodes[0], "/metrics")[1]
    assert "cache_loads_total" in documented_names
    assert documented_names <= set(re.findall(r"# TYPE hivegraph_(\w+)", text))


@pytest.mark.parametrize(
    ("arguments", "config_text", "expected_location"),
    [
        (["--engine=pages"], "", "--engine"),
        (["--engine", "rocksdb"], "", "--engine"),
        (["--engine"], "", "--engine"),
        ([], 'threads = 1\nengine = "rocksdb"\n', "node.toml:2"),
    ],
)
def test_engine_option_names_its_upgrade_step(
    tmp_path: Path, arguments: list[str], config_text: str, expected_location: str
) -> None:
    config_path = tmp_path / "node.toml"
    config_path.write_text(config_text)
    # The invalid address ends a server that accepts the option.
    options = (f"--data-dir={tmp_path / 'data'}", f"--config={config_path}", "--listen=invalid")
    result = run_hivegraph("server", *options, *arguments, check=False)
    assert result.returncode != 0
    assert expected_location in result.stderr
    assert "Remove the option" in result.stderr
    assert not (tmp_path / "data").exists()
    assert "--engine" not in run_hivegraph("server", "--help").stdout
