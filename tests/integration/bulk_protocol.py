"""A client of the BULK commands that builds its batches from the documented format."""

import struct
from collections.abc import Iterable
from typing import Any

import redis
from harness import wait_until

MASK = 2**64 - 1
FORWARD, REVERSE, PROPERTIES = range(3)

# The source, the target, the time and the properties.
Edge = tuple[int, int, int, bytes]


def hash_vertex(vertex: int) -> int:
    vertex = (vertex ^ vertex >> 30) * 0xBF58476D1CE4E5B9 & MASK
    vertex = (vertex ^ vertex >> 27) * 0x94D049BB133111EB & MASK
    return vertex ^ vertex >> 31


def format_group(kind: int, vertex: int, neighbor: int, time_ms: int) -> bytes:
    suffix = struct.pack(">QQ", ~time_ms & MASK, ~neighbor & MASK)[2:]
    return struct.pack("<QBB", hash_vertex(vertex), kind, 1) + suffix


def format_rows(edges: Iterable[Edge]) -> bytes:
    groups = []
    for source, target, time_ms, properties in edges:
        groups.append(format_group(FORWARD, source, target, time_ms))
        groups.append(format_group(REVERSE, target, source, time_ms))
        if properties:
            groups.append(format_group(PROPERTIES, source, target, time_ms))
            groups.append(struct.pack("<I", len(properties)) + properties)
    return b"".join(groups)


def wait_for_state(client: redis.Redis, state: str, edge_type: str = "follow") -> list[Any]:
    def fetch_status() -> list[Any] | None:
        try:
            status = client.execute_command("BULK.STATUS", edge_type)
        except redis.ResponseError:
            return None
        return status if status[0] == state.encode() else None

    return wait_until(fetch_status, f"the bulk load is in state {state}")


def start_loading(client: redis.Redis, partition_count: int = 1) -> int:
    client.execute_command("BULK.BEGIN", "follow", "test", 0, partition_count)
    return wait_for_state(client, "loading")[2]


def load_edges(client: redis.Redis, token: int, edges: list[Edge]) -> None:
    for start in range(0, len(edges), 5000):
        client.execute_command("BULK.ROWS", "follow", token, format_rows(edges[start:][:5000]))
