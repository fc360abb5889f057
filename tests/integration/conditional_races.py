"""Races of conditional writes through different nodes, in batches of independent rounds."""

import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import redis
from harness import Cluster, Node, execute_pipeline, wait_until
from test_cluster_commands import hash_vertex

EDGE_TYPE = "member"
GUARD_TYPE = "like"
# Their lists are split. The second has only limited adds.
GUARDED_HUB, LIMITED_HUB = 77, 78
HUB_SIZE = 1024
SERVER_ARGUMENTS = ("--split-link-count=512", "--merge-link-count=256")
FREE_LINK_COUNT = 3
CONTENDER_COUNT = 9
ID_BIT_COUNT = 62
FAULT_PREFIXES = ("UNAVAILABLE", "OVERLOADED", "FULL", "INDETERMINATE")

Command = tuple[object, ...]
Result = int | str  # The reply, "REJECTED", or "FAILED" after a fault.


def split_hub(cluster: Cluster, vertex: int) -> None:
    """Fills an OUT list, and divides both its index and its links among shards."""
    client = cluster.connect()
    targets = range(0, 2**ID_BIT_COUNT, 2**ID_BIT_COUNT // HUB_SIZE)
    execute_pipeline(client, [("EDGE.ADD", EDGE_TYPE, vertex, target) for target in targets])
    types = client.execute_command("EDGE.TYPES", "WITHIDS")
    type_id = int(types[types.index(EDGE_TYPE.encode()) + 1])
    index_start = b"g" + hash_vertex(vertex).to_bytes(8) + type_id.to_bytes(2) + b"\0"
    middle_key = index_start + (targets[HUB_SIZE // 2] ^ (2**112 - 1)).to_bytes(14)

    def split_index() -> bool:
        shards = cluster.run_json("shard", "list")
        bounds = [shard["start"] for shard in shards if shard["start"] > index_start.hex()]
        if min(bounds, default="").startswith(index_start.hex()):
            return True
        for shard in shards:
            if shard["start"] < middle_key.hex() < shard["end"]:
                with suppress(redis.ResponseError):  # The shard can be splitting by itself.
                    client.execute_command("ADMIN.SPLIT", shard["id"], middle_key)
        return False

    wait_until(split_index, "the index is divided")
    locate = partial(client.execute_command, "EDGE.LOCATE", EDGE_TYPE, "OUT", vertex)
    wait_until(lambda: len(locate()) > 1, "the links are divided")


class Races:
    """A third of the guarded rounds, and one limited round of each batch, are on a split list."""

    def __init__(self, cluster: Cluster, seed: int, *, has_faults: bool = False) -> None:
        self.nodes: Sequence[Node] = [node for node in cluster.nodes if node.is_running()]
        self.random = random.Random(seed)
        self.has_faults = has_faults
        self.totals: Counter[str] = Counter()
        self.clients = [node.connect(socket_timeout=7) for node in self.nodes]
        for hub in (GUARDED_HUB, LIMITED_HUB):
            split_hub(cluster, hub)

    def run_batches(self) -> None:
        """Runs one batch of each race."""
        self.random.shuffle(self.clients)
        round_count = self.random.choice([1, 4, 20, 100])
        self.race_guard("block", round_count, must_exist=False)
        self.race_guard("cancellation", round_count, must_exist=True)
        self.race_update(round_count)
        self.race_limit(round_count)

    def send_commands(self, client_index: int, commands: Sequence[Command]) -> list[Result]:
        pipeline = self.clients[client_index % len(self.clients)].pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            return [self.convert_reply(reply) for reply in pipeline.execute(raise_on_error=False)]
        except (redis.ConnectionError, redis.TimeoutError):
            if not self.has_faults:
                raise
            return ["FAILED"] * len(commands)

    def convert_reply(self, reply: int | list[int] | Exception) -> Result:
        if not isinstance(reply, Exception):
            return reply[0] if isinstance(reply, list) else reply
        if str(reply).startswith("REJECTED"):
            return "REJECTED"
        assert self.has_faults, reply
        assert str(reply).startswith(FAULT_PREFIXES), reply
        return "FAILED"

    def send_until_answered(self, client_index: int, commands: Sequence[Command]) -> list[Result]:
        results: dict[int, Result] = {}

        def send_remaining() -> bool:
            nonlocal client_index
            indexes = [index for index in range(len(commands)) if index not in results]
            replies = self.send_commands(client_index, [commands[index] for index in indexes])
            results.update(
                item for item in zip(indexes, replies, strict=True) if item[1] != "FAILED"
            )
            client_index += 1
            return len(results) == len(commands)

        wait_until(send_remaining, "every command is answered", timeout_seconds=180)
        return [results[index] for index in range(len(commands))]

    def run_concurrently(self, *calls: Callable[[], list[Result]]) -> list[list[Result]]:
        def call_later(call: Callable[[], list[Result]], delay_seconds: float) -> list[Result]:
            time.sleep(delay_seconds)
            return call()

        max_delay_seconds = self.random.choice([0, 0.001, 0.004])
        delays = [self.random.uniform(0, max_delay_seconds) for _ in calls]
        with ThreadPoolExecutor(len(calls)) as executor:
            return list(executor.map(call_later, calls, delays))

    def draw_vertex(self) -> int:
        return self.random.getrandbits(ID_BIT_COUNT)

    def draw_edges(self, edge_count: int) -> list[tuple[int, int]]:
        sources = [GUARDED_HUB if self.random.random() < 1 / 3 else 0 for _ in range(edge_count)]
        return [(source or self.draw_vertex(), self.draw_vertex()) for source in sources]

    def count_results(self, name: str, round_count: int, results: Sequence[Result]) -> None:
        self.totals[f"{name} rounds"] += round_count
        self.totals.update(f"{name} replies: {result}" for result in results)

    def check_absence(self, name: str, edges: Sequence[tuple[int, int]]) -> None:
        reads = [("EDGE.EXISTS", EDGE_TYPE, "OUT", *edge) for edge in edges]
        reads += [("EDGE.DEGREE", EDGE_TYPE, "IN", target) for _, target in edges]
        results = self.send_until_answered(2, reads)
        remaining = [read for read, result in zip(reads, results, strict=True) if result != 0]
        assert not remaining, f"edges outlived their {name}"

    def race_guard(self, name: str, round_count: int, *, must_exist: bool) -> None:
        edges = self.draw_edges(round_count)
        guards = [(GUARD_TYPE, target, source) for source, target in edges]
        if must_exist:
            self.send_until_answered(1, [("EDGE.ADD", *guard) for guard in guards])

        def invalidate_guards() -> list[Result]:
            change = "EDGE.REMOVE" if must_exist else "EDGE.ADD"
            self.send_until_answered(1, [(change, *guard) for guard in guards])
            return self.send_until_answered(2, [("EDGE.REMOVE", EDGE_TYPE, *e) for e in edges])

        keyword = "IF" if must_exist else "UNLESS"
        additions = [
            ("EDGE.ADD", EDGE_TYPE, *edge, keyword, *guard)
            for edge, guard in zip(edges, guards, strict=True)
        ]
        results, _ = self.run_concurrently(
            partial(self.send_commands, 0, additions), invalidate_guards
        )
        self.check_absence(name, edges)
        self.count_results(name, round_count, results)

    def race_update(self, round_count: int) -> None:
        edges = self.draw_edges(round_count)
        self.send_until_answered(2, [("EDGE.ADD", EDGE_TYPE, *edge) for edge in edges])
        updates = [("EDGE.ADD", EDGE_TYPE, *edge, "PROPS", "muted", "XX") for edge in edges]
        removals = [("EDGE.REMOVE", EDGE_TYPE, *edge) for edge in edges]
        results, _ = self.run_concurrently(
            partial(self.send_commands, 0, updates), partial(self.send_until_answered, 1, removals)
        )
        assert 1 not in results
        self.check_absence("removal", edges)
        self.count_results("update", round_count, results)

    def race_limit(self, round_count: int) -> None:
        limits = {self.draw_vertex(): FREE_LINK_COUNT for _ in range(round_count - 1)}
        limits[LIMITED_HUB] = HUB_SIZE + FREE_LINK_COUNT
        pipelines = [
            [
                ("EDGE.ADD", EDGE_TYPE, source, self.draw_vertex(), "MAXDEGREE", limit)
                for source, limit in limits.items()
            ]
            for _ in range(CONTENDER_COUNT)
        ]
        calls = [partial(self.send_commands, *item) for item in enumerate(pipelines)]
        rounds = list(zip(*self.run_concurrently(*calls), strict=True))
        reads = [("EDGE.DEGREE", EDGE_TYPE, "OUT", source, "SINCE", 0) for source in limits]
        degrees = self.send_until_answered(0, reads)
        for (source, limit), results, degree in zip(limits.items(), rounds, degrees, strict=True):
            description = f"list {source} has {degree} links after {results} with the limit {limit}"
            assert results.count(1) <= FREE_LINK_COUNT, description
            assert degree == limit if "REJECTED" in results else int(degree) <= limit, description
            assert self.has_faults or results.count(1) == FREE_LINK_COUNT, description
            self.count_results("limit", 1, results)
        self.send_until_answered(0, [("EDGE.REMOVE", *pipeline[-1][1:4]) for pipeline in pipelines])

    def check_coverage(self) -> None:
        """Each race must have ended in both ways."""
        for name, reply in {"block": 1, "cancellation": 1, "update": 0, "limit": 1}.items():
            assert self.totals[f"{name} replies: {reply}"] > 0, name
            assert self.totals[f"{name} replies: REJECTED"] > 0, name
