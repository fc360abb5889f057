"""`shard recover` replays a log that exceeds the memory of its node."""

import hashlib

from harness import execute_pipeline
from store_files import list_data_files
from test_memory import read_memory_mib
from test_partial_recovery import ClusterFactory, overwrite_files, recover_shards

MEMORY_MIB = 128
VALUE_SIZE_BYTES = 2**14
KEY_COUNT = 2 * MEMORY_MIB * 2**20 // VALUE_SIZE_BYTES
BATCH_SIZE = 64


def create_value(index: int) -> bytes:
    return hashlib.shake_128(str(index).encode()).digest(VALUE_SIZE_BYTES)


def test_replay_of_a_long_log_stays_within_the_memory_limit(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(3, memory_mib=MEMORY_MIB, server_arguments=["--balancing=false"])
    cluster.start()
    cluster.initialize()
    damaged_node, lagging_node, lost_node = cluster.nodes
    cluster.wait_until_healthy()
    lagging_node.stop()
    client = damaged_node.connect()
    batches = [range(start, start + BATCH_SIZE) for start in range(0, KEY_COUNT, BATCH_SIZE)]
    for batch in batches:
        execute_pipeline(
            client, [("KV.PUT", f"{index:06}", create_value(index)) for index in batch]
        )
    cluster.run("verify", check=False)  # Both running replicas have every write afterwards.
    lost_node.kill()
    overwrite_files(list_data_files(damaged_node))
    (lagging_node.data_directory / "store/invalid").write_text("damaged")
    lagging_node.start()

    assert recover_shards(cluster) == 0
    for node in (damaged_node, lagging_node):
        peak_mib = read_memory_mib(node, "VmHWM")
        print(f"{node.name} reached {peak_mib:.0f} MiB")
        assert peak_mib <= MEMORY_MIB
    for batch in batches:
        values = execute_pipeline(client, [("KV.GET", f"{index:06}") for index in batch])
        assert values == [create_value(index) for index in batch]
