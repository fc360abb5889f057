"""Everything that a backup holds, read from a cluster."""

from typing import NamedTuple

from edge_files import export_edges
from harness import Cluster


class Contents(NamedTuple):
    edges_by_type: dict[str, dict[tuple[int, int], tuple[int, bytes]]]
    key_values: dict[bytes, bytes]


def read_cluster_contents(cluster: Cluster) -> Contents:
    client = cluster.connect()
    edge_types = [name.decode() for name in client.execute_command("EDGE.TYPES")]
    key_values: dict[bytes, bytes] = {}
    start_key = b""
    while rows := client.execute_command("KV.SCAN", start_key, "", 5000):
        key_values.update(zip(rows[::2], rows[1::2], strict=True))
        start_key = rows[-2] + b"\0"
    return Contents({name: export_edges(cluster, name) for name in edge_types}, key_values)
