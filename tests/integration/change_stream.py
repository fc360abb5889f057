"""Reads the change stream with a stock client."""

import time
from collections.abc import Sequence
from typing import NamedTuple

import redis


class Change(NamedTuple):
    operation: str
    type: str
    source: bytes
    target: bytes
    time: int
    properties: bytes
    version: int
    commit_time: int
    origin: str
    previous_properties: bytes


def parse_change(record: Sequence) -> Change:
    operation, edge_type, *fields, version, commit_time, origin, previous = record
    names = operation.decode(), edge_type.decode()
    return Change(*names, *fields, int(version), commit_time, origin.decode(), previous)


def get_unix_time_ms() -> int:
    return time.time_ns() // 1_000_000


class Consumer:
    """Follows one cursor, and checks the resolved time of each reply."""

    def __init__(self, cursor: bytes):
        self.cursor = cursor
        self.resolved_time_ms = 0

    def read_page(self, client: redis.Redis, *options: object) -> list[Change]:
        cursor, records, resolved_time_ms = client.execute_command(
            "CHANGES.READ", self.cursor, *options
        )
        changes = [parse_change(record) for record in records]
        assert all(change.commit_time > self.resolved_time_ms for change in changes)
        assert resolved_time_ms >= self.resolved_time_ms
        self.cursor, self.resolved_time_ms = cursor, resolved_time_ms
        return changes

    def read_until_now(self, client: redis.Redis, *options: object) -> list[Change]:
        """Returns at least the changes that were acknowledged before the call."""
        end_time_ms = get_unix_time_ms()
        changes = []
        while self.resolved_time_ms < end_time_ms:
            assert get_unix_time_ms() < end_time_ms + 60_000, "the resolved time does not advance"
            changes += self.read_page(client, "BLOCK", 50, *options)
        return changes


def open_consumers(client: redis.Redis, count: int, *options: object) -> list[Consumer]:
    cursors = client.execute_command("CHANGES.CURSORS", count, *options)
    return [Consumer(cursor) for cursor in cursors]


def open_consumer(client: redis.Redis, *options: object) -> Consumer:
    [consumer] = open_consumers(client, 1, *options)
    return consumer


def read_stream_info(client: redis.Redis) -> dict[str, int]:
    reply = client.execute_command("CHANGES.INFO")
    return {name.decode(): value for name, value in zip(reply[::2], reply[1::2], strict=True)}
