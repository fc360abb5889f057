"""Replays another store's change log, in order. See "Live migration" in docs/import-export.md.

python3 examples/replay_changes.py --type follow < changes.csv

Each line is `add,SOURCE,TARGET,TIME_MS` or `remove,SOURCE,TARGET`. An add of an existing edge sets
its time and keeps its properties.
"""

import argparse
import csv
import itertools
import sys
import time
from typing import Any

import redis
from connection import SETTINGS

BATCH_SIZE = 1000
DEADLINE_SECONDS = 5
SETTLEMENT_SECONDS = 10
RETRYABLE_PREFIXES = ("UNAVAILABLE", "OVERLOADED", "INDETERMINATE")

Command = list[str | bytes]


def build_command(edge_type: str, line_number: int, fields: list[str]) -> Command:
    match fields:
        case ["add", source, target, time_ms]:
            return ["EDGE.ADD", edge_type, source, target, "TIME", time_ms]
        case ["remove", source, target]:
            return ["EDGE.REMOVE", edge_type, source, target]
    raise SystemExit(f"line {line_number}: expected an add or a remove, got {fields}")


def execute_batch(client: redis.Redis, commands: list[Command]) -> list[Any]:
    """Returns the replies. Repeats the whole batch after a failure.

    Repeating only a failed add would put it after a later removal of the same edge.
    """
    while True:
        deadline_ms = int((time.time() + DEADLINE_SECONDS) * 1000)
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            deadline = [] if command[0] == "EDGE.GET" else ["DEADLINE", deadline_ms]
            pipeline.execute_command(*command, *deadline)
        try:
            return pipeline.execute()
        except redis.AuthenticationError:
            raise
        except redis.RedisError as error:
            is_retryable = any(prefix in str(error) for prefix in RETRYABLE_PREFIXES)
            if isinstance(error, redis.ResponseError) and not is_retryable:
                raise
            print(f"repeating a batch in {SETTLEMENT_SECONDS} s: {error}", file=sys.stderr)
            # No write of the failed attempt may take effect after the next attempt.
            time.sleep(SETTLEMENT_SECONDS)


def apply_batch(client: redis.Redis, changes: list[Command]) -> None:
    """Leaves each edge in the state of its last change.

    EDGE.ADD keeps the time of an existing edge, so an edge with another time is added anew.
    """
    last_changes = {tuple(change[1:4]): change for change in changes}
    adds = [change for change in last_changes.values() if change[0] == "EDGE.ADD"]
    reads: list[Command] = [["EDGE.GET", *add[1:4]] for add in adds]
    stored_edges = execute_batch(client, changes + reads)[len(changes) :]
    corrections: list[Command] = []
    for add, (time_ms, properties) in zip(adds, stored_edges, strict=True):
        if int(time_ms) != int(add[-1]):
            corrections += [["EDGE.REMOVE", *add[1:4]], [*add, "PROPS", properties]]
    execute_batch(client, corrections)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--type", required=True)
    parser.add_argument("--url", default="redis://127.0.0.1:7400")
    arguments = parser.parse_args()
    client = redis.Redis.from_url(arguments.url, **SETTINGS)
    rows = enumerate(csv.reader(sys.stdin), start=1)
    commands = (build_command(arguments.type, number, fields) for number, fields in rows if fields)
    change_count = 0
    while batch := list(itertools.islice(commands, BATCH_SIZE)):
        apply_batch(client, batch)
        change_count += len(batch)
        print(f"applied {change_count} changes", flush=True)


if __name__ == "__main__":
    main()
