#!/usr/bin/python3
"""Measures the round trip R of bare TCP beside a load, and expresses latencies in it."""

import argparse
import json
import math
import random
import socket
import socketserver
import statistics
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import redis
from deployment import DEFAULT_USER, REPLY_TIMEOUT_SECONDS
from deployment_report import Figures, decode_latency, format_figures
from graph_samples import create_client, sample_vertices
from timeline import sleep_until

MESSAGE = bytes(64)
PAGE_COMMAND = ("EDGE.PAGE", "follow", "OUT")
MEAN_INTERVAL_SECONDS = 0.002
Endpoint = tuple[str, int]
Samples = dict[str, list[float]]  # Milliseconds, by the name of the figure.


class EchoHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        while message := self.request.recv(len(MESSAGE)):
            self.request.sendall(message)


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN


def time_echo_ms(connection: socket.socket) -> float:
    start_time = time.perf_counter()
    connection.sendall(MESSAGE)
    if (reply := connection.recv(len(MESSAGE))) != MESSAGE:
        raise ConnectionError(f"expected an echo of {len(MESSAGE)} zero bytes, got {reply!r}")
    return 1000 * (time.perf_counter() - start_time)


def time_page_ms(connection: Any, vertex: int) -> float:
    """Excludes the time that redis-py takes to encode the command and to parse the reply.

    An error reply counts as infinite latency.
    """
    command = connection.pack_command(*PAGE_COMMAND, vertex)
    start_time = time.perf_counter()
    connection.send_packed_command(command)
    connection.can_read(REPLY_TIMEOUT_SECONDS)
    latency_ms = 1000 * (time.perf_counter() - start_time)
    try:
        connection.read_response()
    except redis.ResponseError:
        return math.inf
    return latency_ms


def choose_cached_vertices(client: redis.Redis) -> list[int]:
    vertices = sample_vertices(client, partition_count=32, count_per_partition=2)
    for vertex in vertices:
        client.execute_command(*PAGE_COMMAND, vertex)
    return vertices


def collect_samples(
    echo_endpoints: Sequence[Endpoint],
    client: redis.Redis,
    vertices: Sequence[int],
    start_time: float,
    duration_seconds: float,
) -> Samples:
    """Alternates echoes and pages from the Unix time `start_time` on, one request at a time."""
    samples: Samples = {"round_trip": [], "own_page": []}
    with ExitStack() as cleanup:
        page_connection = client.connection_pool.get_connection("EDGE.PAGE")
        cleanup.callback(client.connection_pool.release, page_connection)
        connections = [
            cleanup.enter_context(socket.create_connection(endpoint, REPLY_TIMEOUT_SECONDS))
            for endpoint in echo_endpoints
        ]
        if 0 < start_time < time.time():
            raise SystemExit(f"--start-time {start_time} passed before the probe was ready")
        sleep_until(start_time)
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            # Random intervals keep the probe out of phase with the servers' batches.
            time.sleep(random.expovariate(1 / MEAN_INTERVAL_SECONDS))
            samples["round_trip"].append(time_echo_ms(random.choice(connections)))
            time.sleep(random.expovariate(1 / MEAN_INTERVAL_SECONDS))
            samples["own_page"].append(time_page_ms(page_connection, random.choice(vertices)))
    return samples


def compute_probe_figures(probes: Sequence[Samples], run: Any = None) -> Figures:
    """Merges the samples of `probes`. `run` is from the report of the load beside them."""
    figures = {}
    for name in probes[0]:
        latencies_ms = sorted(latency for samples in probes for latency in samples[name])
        figures[f"{name}_p50_ms"] = statistics.median(latencies_ms)
        figures[f"{name}_p99_ms"] = latencies_ms[len(latencies_ms) * 99 // 100]
    medians_ms = {"own_page": figures["own_page_p50_ms"]}
    for name in ("page_out", "add", "remove") if run else ():
        medians_ms[name] = decode_latency(run["classes"][name]["p50_ms"])
    for name, median_ms in medians_ms.items():
        figures[f"{name}_p50_ms"] = median_ms
        figures[f"{name}_p50_round_trips"] = median_ms / figures["round_trip_p50_ms"]
    return figures


def parse_endpoint(text: str) -> Endpoint:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("echo", help="answer the probes of other machines").add_argument
    add("listen", type=parse_endpoint, help="HOST:PORT")
    add = commands.add_parser("measure", help="print samples as JSON").add_argument
    add("--echo", type=parse_endpoint, nargs="+", required=True, help="of the other machines")
    add("--address", type=parse_endpoint, required=True, help="HOST:PORT that serves the pages")
    add("--user", default=DEFAULT_USER)
    add("--password-file", type=Path)
    add("--vertices", type=int, nargs="+", help="whose lists are read (default: a sample)")
    add("--start-time", type=float, default=0, help="Unix time in seconds (default: at once)")
    add("--duration", type=float, default=20, help="seconds (default 20)")
    add = commands.add_parser("report", help="merge samples and print the figures").add_argument
    add("samples", type=Path, nargs="+", help="outputs of measure")
    add("--load", type=Path, help="JSON report of `hivegraph bench`")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.command == "echo":
        EchoServer(options.listen, EchoHandler).serve_forever()
    elif options.command == "measure":
        client = create_client(options.address, options.password_file, options.user)
        vertices = options.vertices or choose_cached_vertices(client)
        samples = collect_samples(
            options.echo, client, vertices, options.start_time, options.duration
        )
        print(json.dumps(samples))
    else:
        probes = [json.loads(path.read_text()) for path in options.samples]
        run = json.loads(options.load.read_text())["runs"][-1] if options.load else None
        print(format_figures(compute_probe_figures(probes, run)))


if __name__ == "__main__":
    main()
