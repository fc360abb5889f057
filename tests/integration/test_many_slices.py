"""A node with more slices than it may keep files open."""

import json
import resource
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, execute_pipeline, wait_until
from store_files import list_data_files

OPEN_FILE_LIMIT = 1024
MAX_OPEN_BASE_COUNT = OPEN_FILE_LIMIT // 16
SHARD_COUNT = 128
VALUES = {f"{index:04}": b"%04d" % index * 8192 for index in range(4 * SHARD_COUNT)}


def limit_open_files() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))


def halve_key_shards(cluster: Cluster, half_key_count: int) -> None:
    client = cluster.connect()
    shards = json.loads(client.execute_command("ADMIN.SHARDS"))
    shard_ids = [shard["id"] for shard in shards if shard["start"].startswith(b"k".hex())]
    split_keys = list(VALUES)[half_key_count :: 2 * half_key_count]
    commands = [
        ("ADMIN.SPLIT", shard, f"k{key}") for shard, key in zip(shard_ids, split_keys, strict=True)
    ]
    with ThreadPoolExecutor(len(commands)) as executor:
        list(executor.map(lambda command: client.execute_command(*command), commands))


def test_limit_of_open_files_evicts_no_slice(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1, start=False, server_arguments=["--balancing=false"])
    node = cluster.nodes[0]
    node.process_options["preexec_fn"] = limit_open_files
    cluster.start()
    cluster.initialize(replica_count=1)
    client = node.connect()
    for key, value in VALUES.items():
        client.execute_command("KV.PUT", key, value)
    for level in range(1, SHARD_COUNT.bit_length()):
        halve_key_shards(cluster, len(VALUES) >> level)
    wait_until(
        lambda: len(list_data_files(node, [".base"])) > 1.5 * MAX_OPEN_BASE_COUNT,
        "the halves have bases of their own",
    )
    node.restart()
    cluster.wait_until_healthy()

    client = node.connect()
    assert execute_pipeline(client, [("KV.GET", key) for key in VALUES]) == list(VALUES.values())
    assert client.info()["slice_evictions_total"] == 0
    descriptors = Path(f"/proc/{node.process.pid}/fd").iterdir()
    open_base_count = sum(path.resolve().suffix == ".base" for path in descriptors)
    assert open_base_count < 1.25 * MAX_OPEN_BASE_COUNT  # A rewrite or a read can add a few.
