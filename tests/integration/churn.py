"""Background writes for tests of online operations."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


@contextmanager
def run_churn(cluster, edge_type, edges):
    """Adds and removes `edges` until the block ends.

    Adds reuse two times, so an edge often returns to a state that a reader has seen before.
    """
    stop_event = threading.Event()
    generator = random.Random(1)
    pipeline = cluster.connect().pipeline(transaction=False)

    def write_batch():
        for edge in generator.choices(edges, k=50):
            if time_ms := generator.choice([0, 0, 1, 2]):
                pipeline.execute_command("EDGE.ADD", edge_type, *edge, "TIME", time_ms)
            else:
                pipeline.execute_command("EDGE.REMOVE", edge_type, *edge)
        pipeline.execute()

    def write_until_stopped():
        while not stop_event.is_set():
            write_batch()

    write_batch()
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        writer.result()
