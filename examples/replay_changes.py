"""Replays another store's change log, in order. See "Live migration" in docs/import-export.md.

python3 examples/replay_changes.py --type follow < changes.csv

Each line is `add,SOURCE,TARGET,TIME_MS` or `remove,SOURCE,TARGET`. An add of an existing edge sets
its time and keeps its properties.
"""

import argparse
import csv
import os
import stat
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import hivegraph

BATCH_SIZE = 1000
READ_SIZE_BYTES = 1 << 20
SETTLEMENT_SECONDS = 10
RETRYABLE_CODES = ("UNAVAILABLE", "OVERLOADED", "INDETERMINATE", "FULL")

Command = tuple[str | bytes | int, ...]


class Edge(NamedTuple):
    edge_type: str
    source: int
    target: int

    def get_properties_key(self) -> str:
        """Returns the key that holds the properties while the edge's time is replaced."""
        return f"replay_changes:{self.edge_type}:{self.source}:{self.target}"


class Change(NamedTuple):
    """A removal if `has_removal`, followed by an add unless `time_ms` is None."""

    edge: Edge
    has_removal: bool
    time_ms: int | None


def parse_change(edge_type: str, line_number: int, line: bytes) -> Change:
    with suppress(ValueError, csv.Error):
        match next(csv.reader([line.decode("utf-8-sig")])):
            case ["add", source, target, time_ms]:
                return Change(Edge(edge_type, int(source), int(target)), False, int(time_ms))
            case ["remove", source, target]:
                return Change(Edge(edge_type, int(source), int(target)), True, None)
    raise SystemExit(f"line {line_number}: expected an add or a remove, got {line[:200]!r}")


def read_batches(edge_type: str) -> Iterator[list[Change]]:
    """Yields the changes that have arrived, without waiting for a full batch."""
    line_count = 0
    incomplete_line = b""
    # A pipe can end inside a line, if its producer is killed.
    terminator = b"\n" if stat.S_ISREG(os.fstat(sys.stdin.fileno()).st_mode) else b""
    while data := os.read(sys.stdin.fileno(), READ_SIZE_BYTES) or (incomplete_line and terminator):
        *lines, incomplete_line = (incomplete_line + data).split(b"\n")
        rows = enumerate(lines, start=line_count + 1)
        changes = [parse_change(edge_type, number, line) for number, line in rows if line.strip()]
        line_count += len(lines)
        for start in range(0, len(changes), BATCH_SIZE):
            yield changes[start : start + BATCH_SIZE]
    if incomplete_line.strip():
        raise SystemExit(f"line {line_count + 1}: has no line feed, so it could be truncated")


def combine_changes(changes: list[Change]) -> list[Change]:
    """Returns one change for each edge, because the writes of an edge run serially."""
    removed_edges = {change.edge for change in changes if change.has_removal}
    last_times = {change.edge: change.time_ms for change in changes}
    return [Change(edge, edge in removed_edges, time_ms) for edge, time_ms in last_times.items()]


def execute_commands(client: hivegraph.Client, commands: list[Command]) -> list[Any]:
    replies = client.execute_pipeline(commands)
    for command, reply in zip(commands, replies, strict=True):
        if isinstance(reply, hivegraph.Error):
            raise hivegraph.Error(reply.code, f"{reply.message}, in {command[:4]}")
    return replies


def apply_changes(client: hivegraph.Client, changes: list[Change]) -> None:
    """Applies changes of distinct edges. It can be interrupted at any point and repeated.

    EDGE.ADD keeps the time of an existing edge, so an edge with another time is added anew. Its
    properties are stored under a key from before its removal until after its add.
    """
    writes: list[Command] = []
    reads: list[Command] = []
    for edge, has_removal, time_ms in changes:
        if has_removal:
            writes.append(("EDGE.REMOVE", *edge))
        if time_ms is not None:
            writes.append(("EDGE.ADD", *edge, "TIME", time_ms))
        reads += [("EDGE.GET", *edge), ("KV.GET", edge.get_properties_key())]
    replies = iter(execute_commands(client, writes + reads)[len(writes) :])

    key_writes: list[Command] = []
    corrections: list[Command] = []
    key_deletions: list[Command] = []
    for edge, has_removal, time_ms in changes:
        stored_edge, saved_properties = next(replies), next(replies)
        if time_ms is not None:
            stored_time_ms, properties = stored_edge
            if stored_time_ms != time_ms:
                corrections.append(("EDGE.REMOVE", *edge))
                if properties:
                    saved_properties = properties
                    key_writes.append(("KV.PUT", edge.get_properties_key(), properties))
            if saved_properties and not has_removal:
                properties = properties or saved_properties
            if [time_ms, properties] != stored_edge:
                corrections.append(("EDGE.ADD", *edge, "TIME", time_ms, "PROPS", properties))
        if saved_properties:
            key_deletions.append(("KV.DELETE", edge.get_properties_key()))
    for commands in (key_writes, corrections, key_deletions):
        execute_commands(client, commands)


def apply_batch(client: hivegraph.Client, changes: list[Change]) -> None:
    """Leaves each edge in the state of its last change, and repeats what fails."""
    pending_parts = [combine_changes(changes)]
    while pending_parts:
        part = pending_parts.pop()
        try:
            apply_changes(client, part)
        except hivegraph.Error as error:
            if error.code not in RETRYABLE_CODES:
                raise
            print(f"repeating a batch in {SETTLEMENT_SECONDS} s: {error}", file=sys.stderr)
            # No write of the failed attempt may take effect after the next attempt.
            time.sleep(SETTLEMENT_SECONDS)
            # The part may have been too large for one deadline.
            pending_parts += [half for half in (part[1::2], part[::2]) if half]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--type", required=True)
    parser.add_argument("--address", default="127.0.0.1:7400", help="HOST:PORT[,...]")
    arguments = parser.parse_args()
    client = hivegraph.Client(arguments.address)
    # Until the pending writes of a killed replay have expired.
    time.sleep(hivegraph.WRITE_TIMEOUT_SECONDS)
    change_count = 0
    for batch in read_batches(arguments.type):
        apply_batch(client, batch)
        change_count += len(batch)
        print(f"applied {change_count} changes", flush=True)


if __name__ == "__main__":
    main()
