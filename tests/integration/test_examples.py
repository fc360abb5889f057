"""The Python programs in examples/, including the live migration."""

import random
import sqlite3

from edge_files import HUB_ID, export_edges, import_edges
from harness import REPOSITORY_ROOT, run_program, start_program
from package_driver import build_python_command


def build_example_command(name, node, *arguments):
    path = REPOSITORY_ROOT / "examples" / name
    return build_python_command(path, "--address", node.address, *arguments)


def test_feed_merges_likes_of_followed_accounts(shared_cluster):
    import_edges(shared_cluster, "follow", {(1, 2): (1, b""), (1, 3): (1, b"")})
    like_times = {(2, 20): 10, (2, 21): 30, (3, 30): 20, (3, 31): 40, (4, 40): 50}
    import_edges(shared_cluster, "like", {edge: (time, b"") for edge, time in like_times.items()})
    command = build_example_command("feed.py", shared_cluster.nodes[0], 1, "--item-count", 3)
    assert run_program(*command).stdout.splitlines() == [
        "40: account 3 liked item 31",
        "30: account 2 liked item 21",
        "20: account 3 liked item 30",
    ]


def test_feed_covers_more_than_one_page_of_followees(shared_cluster):
    targets = range(100_000, 112_500)
    import_edges(shared_cluster, "follow", {(9, target): (target, b"") for target in targets})
    import_edges(shared_cluster, "like", {(targets[0], 7): (20, b""), (targets[-1], 8): (10, b"")})
    output = run_program(*build_example_command("feed.py", shared_cluster.nodes[0], 9)).stdout
    assert output == "20: account 100000 liked item 7\n10: account 112499 liked item 8\n"


def test_account_summary_counts_orders_and_intersects_followers(shared_cluster):
    edges = {(source, 500): (source, b"") for source in range(510, 520)}
    import_edges(shared_cluster, "follow", edges | {(501, 515): (1, b""), (501, 600): (1, b"")})
    arguments = (500, "--viewer-id", 501, "--since-ms", 516)
    command = build_example_command("account_summary.py", shared_cluster.nodes[0], *arguments)
    assert run_program(*command).stdout.splitlines() == [
        "Recent followers: 4",
        "First followers: 510 511 512",
        "Followed by: 515",
    ]


def test_notification_job_resumes_on_another_node_after_crash(shared_cluster, tmp_path):
    followers = range(2**63, 2**63 + 20_000)
    import_edges(shared_cluster, "follow", {(source, HUB_ID): (5, b"") for source in followers})
    outbox_path = tmp_path / "outbox.db"
    arguments = ("--outbox", outbox_path, "--account-id", HUB_ID, "--post-id", 77)
    commands = [
        build_example_command("notify_followers.py", node, *arguments)
        for node in shared_cluster.nodes
    ]

    def read_notified_followers():
        rows = sqlite3.connect(outbox_path).execute("SELECT follower_id FROM notifications")
        return sorted(int(follower_id) for (follower_id,) in rows)

    with start_program(*commands[0], "--page-size", 1) as process:
        process.stdout.readline()
        process.kill()
    assert 0 < len(read_notified_followers()) < len(followers)
    for command in commands[1:]:
        run_program(*command)
        assert read_notified_followers() == list(followers)


def test_overlapping_notification_jobs_notify_each_follower_once(shared_cluster, tmp_path):
    followers = range(10_000, 10_200)
    import_edges(shared_cluster, "follow", {(source, 700): (5, b"") for source in followers})
    outbox_path = tmp_path / "outbox.db"
    arguments = ("--outbox", outbox_path, "--account-id", 700, "--post-id", 77)
    command = build_example_command("notify_followers.py", shared_cluster.nodes[0], *arguments)
    run_program(*command)
    # The second job starts from the checkpoint that it would have read beside the first.
    with sqlite3.connect(outbox_path) as outbox:
        outbox.execute("DELETE FROM checkpoints")
    run_program(*command)
    rows = outbox.execute("SELECT follower_id FROM notifications")
    assert sorted(int(follower_id) for (follower_id,) in rows) == list(followers)


class SourceStore:
    """The store that a migration leaves: a set of edges and a log of its changes."""

    def __init__(self):
        self.edges = {}
        self.change_log = []
        self.generator = random.Random(1)

    def apply_random_changes(self, change_count):
        for _ in range(change_count):
            source, target = self.generator.choices(range(40), k=2)
            # A third of the changes to existing edges are adds with a new time.
            if self.generator.randrange(3) > 0 and self.edges.pop((source, target), None):
                self.change_log.append(f"remove,{source},{target}\n")
            else:
                self.edges[source, target] = (len(self.change_log), b"")
                self.change_log.append(f"add,{source},{target},{len(self.change_log)}\n")

    def dump_during_writes(self):
        snapshot = {}
        for source in range(40):
            snapshot |= {edge: value for edge, value in self.edges.items() if edge[0] == source}
            self.apply_random_changes(50)
        return snapshot


def test_live_migration_does_not_restore_removed_edges(cluster):
    store = SourceStore()
    store.apply_random_changes(2000)
    log_position = len(store.change_log)
    snapshot = store.dump_during_writes()
    import_edges(cluster, "follow", snapshot)
    store.apply_random_changes(2000)
    assert snapshot.keys() - store.edges.keys(), "the log must remove edges of the snapshot"

    changes = store.change_log[log_position:]
    command = build_example_command("replay_changes.py", cluster.nodes[0], "--type", "follow")
    run_program(*command, input="".join(changes[:2500]))  # An interrupted first attempt.
    with start_program(*command) as process:
        process.stdin.writelines(changes)
        process.stdin.close()
        process.stdout.readline()
        cluster.nodes[0].restart()
        assert process.wait(timeout=120) == 0

    assert export_edges(cluster, "follow") == store.edges
    cluster.wait_until_healthy()
    assert cluster.run_json("verify")["reverse_link_count"] == len(store.edges)


def test_replay_refuses_a_truncated_last_line(shared_cluster, edge_type):
    edges = {(7, 17): (10, b"")}
    import_edges(shared_cluster, edge_type, {**edges, (7, 1740): (10, b"")})
    node = shared_cluster.nodes[0]
    command = build_example_command("replay_changes.py", node, "--type", edge_type)
    result = run_program(*command, input="remove,7,1740\nremove,7,17", check=False)
    assert export_edges(shared_cluster, edge_type) == edges
    assert result.returncode == 1
    assert "line 2" in result.stderr


def test_replayed_add_sets_time_and_keeps_properties(shared_cluster, edge_type):
    import_edges(shared_cluster, edge_type, {(1, 2): (10, b"\xff"), (3, 4): (10, b"old")})
    node = shared_cluster.nodes[0]
    command = build_example_command("replay_changes.py", node, "--type", edge_type)
    run_program(*command, input="add,1,2,20\nremove,3,4\nadd,3,4,30\nadd,3,4,40\n")
    assert export_edges(shared_cluster, edge_type) == {(1, 2): (20, b"\xff"), (3, 4): (40, b"")}
