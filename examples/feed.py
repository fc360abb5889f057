"""Builds an account's feed: the newest items that the accounts it follows have liked.

python3 examples/feed.py --address 127.0.0.1:7400 42
"""

import argparse
import heapq
from typing import NamedTuple

import hivegraph

FOLLOWEE_PAGE_SIZE = 10_000  # The maximum vertex count of EDGE.MERGE.


class FeedItem(NamedTuple):
    """The fields are in the sort order of EDGE.MERGE."""

    time_ms: int
    item_id: int
    account_id: int


def read_likes(client: hivegraph.Client, accounts: list[int], item_count: int) -> set[FeedItem]:
    """Returns the newest `item_count` likes among those of all `accounts`."""
    if not accounts:
        return set()
    _, likes = client.execute(
        "EDGE.MERGE", "like", "OUT", len(accounts), *accounts, "LIMIT", item_count
    )
    return {FeedItem(time_ms, int(item_id), int(account)) for account, item_id, time_ms in likes}


def build_feed(client: hivegraph.Client, account_id: int, item_count: int) -> list[FeedItem]:
    """Takes two round trips for each page of followed accounts."""
    feed: list[FeedItem] = []
    cursor = "0"
    while True:
        cursor, followees = client.read_page(
            "follow", "OUT", account_id, limit=FOLLOWEE_PAGE_SIZE, cursor=cursor
        )
        feed = heapq.nlargest(item_count, read_likes(client, followees, item_count).union(feed))
        if cursor == "0":
            return feed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account_id", type=int)
    parser.add_argument("--item-count", type=int, default=20)
    parser.add_argument("--address", default="127.0.0.1:7400", help="HOST:PORT[,...]")
    arguments = parser.parse_args()
    client = hivegraph.Client(arguments.address)
    for item in build_feed(client, arguments.account_id, arguments.item_count):
        print(f"{item.time_ms}: account {item.account_id} liked item {item.item_id}")


if __name__ == "__main__":
    main()
