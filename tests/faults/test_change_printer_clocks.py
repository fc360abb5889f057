"""`hivegraph changes` must print the acknowledged changes and end, whatever a node's clock says."""

import struct
from pathlib import Path

import pytest
from harness import run_hivegraph
from recorded_run import start_unloaded_run

EDGE_COUNT = 20_000  # Four pages.


@pytest.mark.quick
@pytest.mark.parametrize("offset_seconds", [0, -3600, 3600])
def test_run_ends_after_the_acknowledged_changes(tmp_path: Path, offset_seconds: int) -> None:
    with start_unloaded_run(tmp_path) as run:
        client = run.nodes[0].connect()
        client.execute_command("CHANGES.RETAIN", 3600)
        for start in range(0, EDGE_COUNT, 1000):
            edges = (struct.pack("<3Q", source, source, 1) for source in range(start, start + 1000))
            client.execute_command("EDGE.ADDMANY", "follow", b"".join(edges))
        run.nodes[1].set_clock_offset(offset_seconds)
        options = ("--cursor-file", tmp_path / "cursor", "--address", run.nodes[1].address)
        result = run_hivegraph("changes", *options, timeout_seconds=30)
        assert len(result.stdout.splitlines()) == EDGE_COUNT
