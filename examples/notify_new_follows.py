"""Queues one notification for each new follow, exactly once, through crashes of any process.

python3 examples/notify_new_follows.py --outbox outbox.db

The cluster needs a retention (`CHANGES.RETAIN 86400`) that outlasts any downtime of this program.
Each page's notifications and the next cursor are saved in one SQLite transaction.
"""

import argparse
import sqlite3
import sys
import time

import hivegraph

SCHEMA = """
CREATE TABLE IF NOT EXISTS notifications (account_id TEXT, follower_id TEXT, commit_time INTEGER);
CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, cursor BLOB);
"""
RETRYABLE_CODES = ("UNAVAILABLE", "OVERLOADED", "INDETERMINATE")


def load_cursor(client: hivegraph.Client, outbox: sqlite3.Connection) -> bytes:
    while not (row := outbox.execute("SELECT cursor FROM checkpoint").fetchone()):
        with outbox:
            cursors = client.execute("CHANGES.CURSORS", 1)
            outbox.execute("INSERT OR IGNORE INTO checkpoint VALUES (1, ?)", cursors)
    return bytes(row[0])


def notify_page(client: hivegraph.Client, outbox: sqlite3.Connection) -> int:
    """Returns the number of new notifications."""
    cursor = load_cursor(client, outbox)
    next_cursor, records, _ = client.execute("CHANGES.READ", cursor, "TYPE", "follow", "BLOCK", 500)
    rows = [
        (target.decode(), source.decode(), commit_time)
        for operation, _, source, target, _, _, _, commit_time, *_ in records
        if operation == b"add"
    ]
    with outbox:
        # The comparison drops this page if another process has queued it meanwhile.
        query = "UPDATE checkpoint SET cursor = ? WHERE cursor = ?"
        if outbox.execute(query, (next_cursor, cursor)).rowcount == 0:
            return 0
        outbox.executemany("INSERT INTO notifications VALUES (?, ?, ?)", rows)
    return len(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outbox", required=True, help="SQLite file")
    parser.add_argument("--address", default="127.0.0.1:7400", help="HOST:PORT[,...]")
    arguments = parser.parse_args()
    outbox = sqlite3.connect(arguments.outbox)
    outbox.executescript(SCHEMA)
    client = hivegraph.Client(arguments.address)
    while True:
        try:
            print(f"queued {notify_page(client, outbox)} notifications", flush=True)
        except hivegraph.Error as error:
            if error.code not in RETRYABLE_CODES:
                raise
            print(f"retrying: {error}", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main()
