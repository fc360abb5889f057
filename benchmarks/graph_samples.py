"""Connects to a running cluster, and finds vertices of the generated graph in it."""

from collections import Counter
from pathlib import Path

import redis
from deployment import DEFAULT_USER, REPLY_TIMEOUT_SECONDS


def create_client(
    endpoint: tuple[str, int], password_path: Path | None = None, user: str = DEFAULT_USER
) -> redis.Redis:
    return redis.Redis(
        *endpoint,
        username=user if password_path else None,
        password=password_path.read_text().strip() if password_path else None,
        socket_timeout=REPLY_TIMEOUT_SECONDS,
    )


def sample_vertices(
    client: redis.Redis, partition_count: int, count_per_partition: int
) -> list[int]:
    """Returns accounts from each of `partition_count` parts of the hash space."""
    vertices: list[int] = []
    for index in range(partition_count):
        partition = ("PARTITION", index, partition_count)
        end_index = count_per_partition * (index + 1)
        cursor = None
        while len(vertices) < end_index:
            if cursor == b"0":
                raise SystemExit("--scale gives too few accounts")
            cursor, ids = client.execute_command(
                "EDGE.VERTICES", "like", "OUT", cursor or 0, *partition
            )
            vertices += memoryview(ids).cast("Q")
        del vertices[end_index:]
    return vertices


def find_hub(client: redis.Redis, accounts: list[int]) -> bytes:
    follower_counts: Counter[bytes] = Counter()
    for account in accounts:
        follower_counts.update(client.execute_command("EDGE.PAGE", "follow", "OUT", account)[1])
    return max(
        (vertex for vertex, _ in follower_counts.most_common(100)),
        key=lambda vertex: int(client.execute_command("EDGE.DEGREE", "follow", "IN", vertex)),
    )
