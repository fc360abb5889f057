"""examples/notify_new_follows.py."""

import sqlite3
from contextlib import closing
from pathlib import Path

from harness import REPOSITORY_ROOT, Cluster, execute_pipeline, start_program, wait_until
from package_driver import build_python_command

FOLLOWS_PER_ROUND = 3000


def test_each_follow_is_notified_once_through_kills(cluster: Cluster, tmp_path: Path) -> None:
    cluster.connect().execute_command("CHANGES.RETAIN", 3600)
    outbox_path = tmp_path / "outbox.db"
    command = build_python_command(
        REPOSITORY_ROOT / "examples/notify_new_follows.py",
        *("--address", cluster.get_addresses(), "--outbox", outbox_path),
    )

    def read_followers() -> list[int]:
        with closing(sqlite3.connect(outbox_path)) as outbox:
            rows = outbox.execute("SELECT follower_id FROM notifications")
            return sorted(int(follower_id) for (follower_id,) in rows)

    expected: list[int] = []
    for index, node in enumerate(cluster.nodes):
        # Two programs overlap, and both are killed while changes remain.
        with start_program(*command) as first, start_program(*command):
            first.stdout.readline()
            sources = range(len(expected), len(expected) + FOLLOWS_PER_ROUND)
            writes = [
                ("EDGE.ADD", edge_type, n, 9) for n in sources for edge_type in ("follow", "like")
            ]
            execute_pipeline(cluster.nodes[index - 1].connect(), writes)
            expected += sources
            node.kill()
        node.start()
        cluster.wait_until_healthy()
    with start_program(*command):
        cluster.connect().execute_command("EDGE.ADD", "follow", len(expected), 9)
        expected.append(len(expected))
        wait_until(lambda: set(read_followers()) == set(expected), "every follow is notified")
    assert read_followers() == expected
