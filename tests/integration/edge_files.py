"""Generates edge lists and moves them in and out of a cluster.

Edges are a dictionary from (source, target) to (time_ms, properties).
"""

import base64
import csv
import random

EXPORT_HEADER = ["source", "target", "time", "properties"]
HUB_ID = 2**64 - 1


def generate_edges(edge_count, seed=1):
    """A quarter of the edges lead to HUB_ID, a quarter leave it, and a tenth have properties."""
    generator = random.Random(seed)
    vertices = [0, *(generator.getrandbits(64) for _ in range(edge_count // 2))]
    edges = {}
    while len(edges) < edge_count:
        source, target = generator.choices(vertices, k=2)
        edge = generator.choice([(source, HUB_ID), (HUB_ID, target), *[(source, target)] * 2])
        properties = generator.randbytes(20) if generator.random() < 0.1 else b""
        edges[edge] = (generator.getrandbits(generator.randint(1, 40)), properties)
    return edges


def format_edges(edges):
    lines = [",".join(EXPORT_HEADER)]
    for (source, target), (time_ms, properties) in edges.items():
        lines.append(f"{source},{target},{time_ms},{base64.b64encode(properties).decode()}")
    return "\n".join(lines) + "\n"


def import_edges(cluster, edge_type, edges):
    return cluster.run_json("import", "-", "--type", edge_type, input=format_edges(edges))


def export_edges(cluster, edge_type):
    return parse_export(cluster.run("export", "-", "--type", edge_type).stdout)


def parse_export(text):
    header, *rows = csv.reader(text.splitlines())
    assert header == EXPORT_HEADER
    edges = {
        (int(source), int(target)): (int(time_ms), base64.b64decode(properties))
        for source, target, time_ms, properties in rows
    }
    assert len(edges) == len(rows), "the export repeats an edge"
    return edges
