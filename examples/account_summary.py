"""Summarizes an account's followers for a viewer, without scanning them.

python3 examples/account_summary.py --viewer-id 42 --since-ms 1800000000000 1
"""

import argparse

import hivegraph

SAMPLE_SIZE = 3


def find_known_followers(client: hivegraph.Client, viewer_id: int, account_id: int) -> list[int]:
    """Returns up to SAMPLE_SIZE followers of the account that the viewer follows."""
    lists = ("follow", "OUT", viewer_id, "follow", "IN", account_id)
    followers: list[int] = []
    cursor = b"0"
    while True:
        # A page can be short or empty before the end of the scan.
        cursor, page = client.execute(
            "EDGE.INTERSECT", *lists, "LIMIT", SAMPLE_SIZE - len(followers), "CURSOR", cursor
        )
        followers += map(int, page)
        if cursor == b"0" or len(followers) == SAMPLE_SIZE:
            return followers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account_id", type=int)
    parser.add_argument("--viewer-id", required=True, type=int)
    parser.add_argument("--since-ms", required=True, type=int, help="start of the recent period")
    parser.add_argument("--address", default="127.0.0.1:7400", help="HOST:PORT[,...]")
    arguments = parser.parse_args()
    client = hivegraph.Client(arguments.address)
    account_id = arguments.account_id
    recent_count = client.get_degree("follow", "IN", account_id, since_ms=arguments.since_ms)
    _, oldest = client.read_page("follow", "IN", account_id, limit=SAMPLE_SIZE, is_ascending=True)
    print("Recent followers:", recent_count)
    print("First followers:", *oldest)
    print("Followed by:", *find_known_followers(client, arguments.viewer_id, account_id))


if __name__ == "__main__":
    main()
