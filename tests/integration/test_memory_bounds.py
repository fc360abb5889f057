"""Resident memory stays within --memory-mib for any sizes of keys and values."""

from collections.abc import Callable

import pytest
from harness import Cluster, execute_pipeline
from test_memory import MEMORY_MIB, read_memory_mib

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("value_size_bytes", [5000, 16_000, 100_000, 1_000_000])
def test_values_of_new_keys_are_evicted(
    start_cluster: Callable[..., Cluster], value_size_bytes: int
) -> None:
    [node] = start_cluster(1, replica_count=1, memory_mib=MEMORY_MIB).nodes
    client = node.connect()
    value = bytes(value_size_bytes)
    for batch_index in range(2 * MEMORY_MIB):
        keys = [f"{batch_index}/{index}" for index in range(2**20 // value_size_bytes)]
        execute_pipeline(client, [("KV.PUT", key, value) for key in keys])
    assert client.execute_command("KV.GET", "0/0") == value
    assert read_memory_mib(node, "VmHWM") <= MEMORY_MIB
