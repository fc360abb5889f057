"""Queues one notification for each follower of an account. Run it again to resume after a crash.

python3 examples/notify_followers.py --outbox outbox.db --account-id 1 --post-id 77

Each page's notifications and the next cursor are saved in one SQLite transaction. A cursor holds
no server state, so the job can resume at any later time and on any node.
"""

import argparse
import sqlite3

import hivegraph

SCHEMA = """
CREATE TABLE IF NOT EXISTS notifications (
    post_id TEXT, follower_id TEXT, UNIQUE (post_id, follower_id)
);
CREATE TABLE IF NOT EXISTS checkpoints (post_id TEXT PRIMARY KEY, cursor TEXT, is_done INTEGER);
"""


def notify_followers(
    client: hivegraph.Client,
    outbox: sqlite3.Connection,
    account_id: int,
    post_id: str,
    page_size: int,
) -> None:
    query = "SELECT cursor, is_done FROM checkpoints WHERE post_id = ?"
    cursor, is_done = outbox.execute(query, [post_id]).fetchone() or ("0", False)
    while not is_done:
        cursor, followers = client.read_page(
            "follow", "IN", account_id, limit=page_size, cursor=cursor
        )
        is_done = cursor == "0"
        with outbox:
            rows = [(post_id, str(follower)) for follower in followers]
            outbox.executemany("INSERT OR IGNORE INTO notifications VALUES (?, ?)", rows)
            outbox.execute("REPLACE INTO checkpoints VALUES (?, ?, ?)", (post_id, cursor, is_done))
        print(f"queued {len(followers)} notifications", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outbox", required=True, help="SQLite file")
    parser.add_argument("--account-id", required=True, type=int)
    parser.add_argument("--post-id", required=True)
    parser.add_argument("--page-size", type=int, default=1000)
    parser.add_argument("--address", default="127.0.0.1:7400", help="HOST:PORT[,...]")
    arguments = parser.parse_args()
    outbox = sqlite3.connect(arguments.outbox)
    outbox.executescript(SCHEMA)
    client = hivegraph.Client(arguments.address)
    notify_followers(client, outbox, arguments.account_id, arguments.post_id, arguments.page_size)


if __name__ == "__main__":
    main()
