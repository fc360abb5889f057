"""A checked load of random writes to many `like` edges.

The recorder's lists are too busy to be evicted, and too small to cause a rewrite.
"""

import random
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from edge_files import export_edges
from edge_model import EdgeModel, run_writer

EDGE_TYPE = "like"
VERTEX_COUNT = 8000
EDGES = [
    (source, (source + offset) % VERTEX_COUNT)
    for source in range(VERTEX_COUNT)
    for offset in range(5)
]
BATCH_SIZE = 200


@contextmanager
def write_cold_edges(
    run,
    edges: Sequence[tuple] = EDGES,
    property_sizes: Sequence[int] = range(1, 10_001),
    constant_edges: dict | None = None,
) -> Iterator[None]:
    """Writes `edges` before and during the block, and then checks them and `constant_edges`.

    The default edges and properties exceed the smallest cache.
    """
    generator = random.Random(run.random.random())
    model = EdgeModel(EDGE_TYPE, edges)

    def draw_state() -> tuple | None:
        if generator.random() < 0.3:
            return None
        size_bytes = generator.choice(property_sizes)
        return generator.getrandbits(40), generator.randbytes(size_bytes)

    def send_batch(client) -> None:
        batch = model.select_settled_edges(generator.sample(edges, BATCH_SIZE))
        model.write_edges(client, {edge: draw_state() for edge in batch})

    with run_writer(run, model, send_batch):
        yield
    model.wait_until_settled()
    model.check_edges(export_edges(run.cluster, EDGE_TYPE), constant_edges or {})
    run.totals["acknowledged_cold_writes"] = model.acknowledged_count
