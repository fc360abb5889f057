"""Summarizes an account's followers for a viewer, without scanning them.

python3 examples/account_summary.py --viewer-id 42 --since-ms 1800000000000 1
"""

import argparse

import redis
from connection import connect_client

SAMPLE_SIZE = 3


def find_known_followers(client: redis.Redis, viewer_id: int, account_id: int) -> list[str]:
    """Returns up to SAMPLE_SIZE followers of the account that the viewer follows."""
    lists = ("follow", "OUT", viewer_id, "follow", "IN", account_id)
    followers: list[str] = []
    cursor = "0"
    while True:
        # A page can be short or empty before the end of the scan.
        cursor, page = client.execute_command(
            "EDGE.INTERSECT", *lists, "LIMIT", SAMPLE_SIZE - len(followers), "CURSOR", cursor
        )
        followers += page
        if cursor == "0" or len(followers) == SAMPLE_SIZE:
            return followers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account_id", type=int)
    parser.add_argument("--viewer-id", required=True, type=int)
    parser.add_argument("--since-ms", required=True, type=int, help="start of the recent period")
    parser.add_argument("--url", default="redis://127.0.0.1:7400")
    arguments = parser.parse_args()
    client = connect_client(arguments.url)
    followers = ("follow", "IN", arguments.account_id)
    recent_count = client.execute_command("EDGE.DEGREE", *followers, "SINCE", arguments.since_ms)
    _, oldest = client.execute_command("EDGE.PAGE", *followers, "ASC", "LIMIT", SAMPLE_SIZE)
    print("Recent followers:", recent_count)
    print("First followers:", *oldest)
    print("Followed by:", *find_known_followers(client, arguments.viewer_id, arguments.account_id))


if __name__ == "__main__":
    main()
