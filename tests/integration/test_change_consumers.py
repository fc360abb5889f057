"""Consumers of the change stream that start at its oldest record, or after a kill."""

import json
import subprocess
from pathlib import Path

import pytest
import redis
from change_stream import Consumer, open_consumer, read_stream_info
from harness import Cluster, wait_until


def test_oldest_cursor_outlasts_the_next_expiry(cluster: Cluster) -> None:
    client = cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    probe = open_consumer(client)
    client.execute_command("EDGE.ADD", "follow", 1, 2)
    [change] = probe.read_until_now(client)
    cursor = open_consumer(client, "FROM", "OLDEST").cursor
    client.execute_command("CHANGES.RETAIN", 5)
    wait_until(
        lambda: read_stream_info(client)["oldest_time"] > change.commit_time,
        "the change has passed the retention",
    )
    assert Consumer(cursor).read_page(client) == [change]
    assert open_consumer(client, "FROM", "OLDEST").read_page(client) == []

    wait_until(lambda: read_stream_info(client)["retained_bytes"] == 0, "the change is dropped")
    with pytest.raises(redis.ResponseError, match=r"^EXPIRED "):
        Consumer(cursor).read_page(client)


@pytest.mark.parametrize("old_output", ["", "{}\n", '{"operation":"add","ty'])
def test_subcommand_appends_its_first_record_on_a_new_line(
    shared_cluster: Cluster, edge_type: str, tmp_path: Path, old_output: str
) -> None:
    client = shared_cluster.connect()
    client.execute_command("CHANGES.RETAIN", 3600)
    client.execute_command("EDGE.ADD", edge_type, 1, 2)
    output_path = tmp_path / "changes.jsonl"
    output_path.write_text(old_output)
    options = ("--cursor-file", tmp_path / "cursor", "--type", edge_type)
    with output_path.open("a") as output:
        command = shared_cluster.build_command("changes", *options)
        subprocess.run(command, stdout=output, check=True, timeout=60)
    *old_lines, new_line = output_path.read_text().splitlines()
    assert old_lines == old_output.splitlines()
    assert json.loads(new_line)["target"] == "2"


def test_subcommand_reports_a_stopped_stream(cluster: Cluster, tmp_path: Path) -> None:
    arguments = ("changes", "--cursor-file", tmp_path / "cursor")
    cluster.connect().execute_command("CHANGES.RETAIN", 3600)
    cluster.run(*arguments)
    cluster.connect().execute_command("CHANGES.RETAIN", 0)
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1
    assert "EXPIRED" in result.stderr
