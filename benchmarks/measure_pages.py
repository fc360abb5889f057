"""The Python side of run_clients.py, which describes its argument and its output."""

import json
import random
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import hivegraph


def read_pages(client: hivegraph.Client, run: Any, seconds: float) -> list[float]:
    """Each page of a pipeline has the latency of the whole pipeline."""
    latencies_ms: list[float] = []
    end_time = time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        if run["is_pipelined"]:
            vertices = random.choices(range(run["vertex_count"]), k=run["concurrency"])
            commands = [("EDGE.PAGE", "follow", "OUT", vertex, "PACKED") for vertex in vertices]
            replies = client.execute_pipeline(commands)
            pages = [list(struct.unpack(f"<{len(data) // 8}Q", data)) for _, data in replies]
        else:
            pages = [client.read_page("follow", "OUT", random.randrange(run["vertex_count"]))[1]]
        assert {len(page) for page in pages} == {run["degree"]}
        latencies_ms += [(time.monotonic() - start_time) * 1000] * len(pages)
    return latencies_ms


def measure_latencies(client: hivegraph.Client, run: Any, seconds: float) -> list[float]:
    thread_count = 1 if run["is_pipelined"] else run["concurrency"]
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(read_pages, client, run, seconds) for _ in range(thread_count)]
    return [latency for future in futures for latency in future.result()]


def main() -> None:
    run = json.loads(sys.argv[1])
    with hivegraph.Client(run["addresses"], routing=run["routing"]) as client:
        measure_latencies(client, run, 1)
        print("measuring", flush=True)
        latencies_ms = measure_latencies(client, run, run["seconds"])
        print("finished", flush=True)
        print(json.dumps(latencies_ms))


if __name__ == "__main__":
    main()
