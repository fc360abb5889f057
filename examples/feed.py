"""Builds an account's feed: the newest items that the accounts it follows have liked.

python3 examples/feed.py --url redis://127.0.0.1:7400 42
"""

import argparse
import heapq
import itertools
from typing import NamedTuple

import redis

MAX_FOLLOWEE_COUNT = 1000


class FeedItem(NamedTuple):
    time_ms: int
    account_id: int
    item_id: int


def build_feed(client: redis.Redis, account_id: int, item_count: int) -> list[FeedItem]:
    """Takes two round trips: one for the followed accounts, and one for all of their likes."""
    _, followees = client.execute_command(
        "EDGE.PAGE", "follow", "OUT", account_id, "LIMIT", MAX_FOLLOWEE_COUNT
    )
    pipeline = client.pipeline(transaction=False)
    for followee in followees:
        pipeline.execute_command(
            "EDGE.PAGE", "like", "OUT", followee, "LIMIT", item_count, "WITHTIMES"
        )
    likes_by_followee = [
        [FeedItem(int(time_ms), int(followee), int(item_id)) for item_id, time_ms in likes]
        for followee, (_, likes) in zip(followees, pipeline.execute(), strict=True)
    ]
    # Every page is already ordered newest first.
    return list(itertools.islice(heapq.merge(*likes_by_followee, reverse=True), item_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account_id", type=int)
    parser.add_argument("--item-count", type=int, default=20)
    parser.add_argument("--url", default="redis://127.0.0.1:7400")
    arguments = parser.parse_args()
    client = redis.Redis.from_url(arguments.url)
    for item in build_feed(client, arguments.account_id, arguments.item_count):
        print(f"{item.time_ms}: account {item.account_id} liked item {item.item_id}")


if __name__ == "__main__":
    main()
