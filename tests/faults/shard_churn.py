"""Splits, merges and moves shards and transfers their leadership while faults are injected."""

import random
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

# The hubs of data_set.cc.
HUBS = (("follow", "OUT", 2**64 - 1), ("follow", "IN", 2**64 - 2))


def choose_command(
    generator: random.Random, node, addresses: list[str], hubs: Sequence[tuple]
) -> tuple | None:
    """Returns a random change, half of the time of a shard that holds a part of a hub."""
    shards = node.query_json("ADMIN.SHARDS") or []
    if generator.random() < 0.5:
        parts = node.try_command("EDGE.LOCATE", *generator.choice(hubs)) or []
        shards = [shard for shard in shards if shard["id"] in {int(part[0]) for part in parts}]
    if not shards:
        return None
    shard = generator.choice(shards)
    replica = generator.choice(shard["replicas"] or addresses)
    # More merges than splits, because the hubs also split by themselves.
    commands = [("ADMIN.MERGE", shard["id"])] * 2
    commands += [("ADMIN.SPLIT", shard["id"]), ("ADMIN.TRANSFER", shard["id"], replica)]
    if targets := [address for address in addresses if address not in shard["replicas"]]:
        commands.append(("ADMIN.MOVE", shard["id"], replica, generator.choice(targets)))
    return generator.choice(commands)


@contextmanager
def churn_shards(run, hubs: Sequence[tuple] = HUBS) -> Iterator[None]:
    """Changes shards in the background during the block. A change may fail because of a fault."""
    stop_event = threading.Event()

    def send_commands(generator: random.Random) -> Counter:
        totals = Counter()
        while not stop_event.wait(0.2):
            node = generator.choice(run.nodes)
            command = choose_command(
                generator, node, [member.address for member in run.nodes], hubs
            )
            if command and node.try_command(*command):
                totals[f"completed {command[0]}"] += 1
        return totals

    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(send_commands, random.Random(run.random.random())) for _ in range(2)
        ]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            run.totals.update(future.result())
