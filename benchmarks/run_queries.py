#!/usr/bin/env python3
"""Times the list queries through redis-py, unloaded and beside the standard workload."""

import argparse
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import redis
from deployment import HOST
from graph_samples import find_hub, sample_vertices
from measurement import assign_cpus, create_parser, run_workload, start_loaded_cluster

Command = tuple[object, ...]
# A type of its own keeps the viewer's edges out of the lists that the workload checks.
VIEWER_LIST = ("viewer", "OUT", 1)
ROUND_COUNT = 3


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--rate", type=float, required=True, help="of the standard workload")
    parser.set_defaults(hub_followers=60_000_000)
    return parser.parse_args()


def prepare_queries(client: redis.Redis) -> dict[str, Command]:
    """Adds the viewer's edges, and returns the commands by their description."""
    accounts = sample_vertices(client, partition_count=70, count_per_partition=100)
    client.execute_command("EDGE.CREATETYPE", VIEWER_LIST[0])
    for account in accounts[::7]:
        client.execute_command("EDGE.ADD", VIEWER_LIST[0], VIEWER_LIST[2], account)
    hub = ("follow", "IN", find_hub(client, accounts[:200]))
    small = ("follow", "OUT", accounts[0])
    newest_ms, oldest_ms = (
        client.execute_command("EDGE.PAGE", *hub, "WITHTIMES", *order)[1][0][1]
        for order in ((), ("ASC",))
    )
    since_ms = (oldest_ms + newest_ms) // 2
    degree = client.execute_command("EDGE.DEGREE", *hub)
    window = ("SINCE", since_ms, "UNTIL", since_ms + (newest_ms - oldest_ms) * 10**6 // degree)
    print(
        f"The hub has {degree} links in {len(client.execute_command('EDGE.LOCATE', *hub))}"
        f" sub-partitions, {client.execute_command('EDGE.DEGREE', *hub, *window)} in the window"
    )
    merge = ("EDGE.MERGE", "follow", "OUT")
    return {
        "newest page, small list": ("EDGE.PAGE", *small),
        "oldest page, small list": ("EDGE.PAGE", *small, "ASC"),
        "newest page, hub": ("EDGE.PAGE", *hub),
        "oldest page, hub": ("EDGE.PAGE", *hub, "ASC"),
        "window count, small list": ("EDGE.DEGREE", *small, *window),
        "window count, hub": ("EDGE.DEGREE", *hub, *window),
        "window count, whole hub": ("EDGE.DEGREE", *hub, "SINCE", 0),
        "16 window cursors, hub": ("EDGE.CURSORS", *hub, 16, *window),
        "newest 20 of 100 lists": (*merge, 100, *accounts[::70], "LIMIT", 20),
        "newest 20 of 7,000 lists": (*merge, len(accounts), *accounts, "LIMIT", 20),
        "newest 10,000 of 7,000 lists": (*merge, len(accounts), *accounts, "LIMIT", 10_000),
        "intersect small list, hub": ("EDGE.INTERSECT", *small, *hub),
        "intersect 1,000, small list": ("EDGE.INTERSECT", *VIEWER_LIST, *small),
        "intersect 1,000, hub": ("EDGE.INTERSECT", *VIEWER_LIST, *hub, "LIMIT", 1000),
    }


def measure_latencies_ms(send_request: Callable[[], object], duration_seconds: float) -> str:
    latencies_ms = []
    end_time = time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < end_time:
        send_request()
        latencies_ms.append((time.monotonic() - start_time) * 1000)
    return f"{statistics.median(latencies_ms):8.2f} {max(latencies_ms):8.2f}"


def send_encoded_command(connection: Any, encoded_command: bytes) -> None:
    connection.send_packed_command([encoded_command])
    connection.read_response()


def time_queries(port: int, queries: dict[str, Command], duration_seconds: float) -> None:
    """The second pair of columns excludes the time that redis-py takes to encode the command."""
    client, connection = redis.Redis(HOST, port), redis.Connection(HOST, port)
    print(f"{'ms':30}   median      max  encoded      max")
    for description, command in queries.items():
        client.execute_command(*command)
        senders = (
            partial(client.execute_command, *command),
            partial(send_encoded_command, connection, b"".join(connection.pack_command(*command))),
        )
        step_seconds = duration_seconds / len(queries) / len(senders)
        columns = [measure_latencies_ms(sender, step_seconds) for sender in senders]
        print(f"{description:30}", *columns, flush=True)


def main() -> None:
    options = parse_options()
    layout = assign_cpus(options)
    with start_loaded_cluster(options, layout) as deployment, ThreadPoolExecutor() as executor:
        queries = prepare_queries(redis.Redis(HOST, options.base_port))
        run_standard_workload = partial(
            run_workload, options, layout, deployment, f"--rate={options.rate}"
        )
        for _ in range(ROUND_COUNT):
            print("The standard workload alone:")
            run_standard_workload()
            print("Queries alone:")
            time_queries(options.base_port, queries, options.duration)
            print("Both:")
            report = executor.submit(run_standard_workload)
            time_queries(options.base_port, queries, options.duration)
            report.result()


if __name__ == "__main__":
    main()
