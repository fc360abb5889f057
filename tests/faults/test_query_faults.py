"""List queries on split lists, during writes, shard changes and seeded faults."""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
from cold_edges import EDGE_TYPE
from edge_files import import_edges
from edge_model import REFUSAL_PREFIXES, EdgeModel, run_writer
from harness import wait_until
from query_model import HUBS, QueryChecker, generate_hub_edges
from random_schedule import get_run_options, inject_rounds, restart_repeatedly
from shard_churn import churn_shards

HUB_LISTS = [(EDGE_TYPE, direction, hub) for hub in HUBS for direction in ("OUT", "IN")]


def execute_with_retries(run, command: tuple):
    """Repeats `command` on random nodes while they are down or refuse it."""

    def attempt_command() -> list:
        node = random.choice(run.nodes)
        try:
            with suppress(redis.ConnectionError, redis.TimeoutError), node.connect() as client:
                return [client.execute_command(*command)]
        except redis.ResponseError as error:
            if not str(error).startswith(REFUSAL_PREFIXES):
                raise
        return []

    return wait_until(attempt_command, f"{command[0]} succeeds", timeout_seconds=180)[0]


def check_queries(checker: QueryChecker, stop_event: threading.Event) -> Counter:
    totals = Counter()
    while not stop_event.is_set():
        for check_query in checker.checks:
            check_query()
            totals[f"queries: {check_query.__name__}"] += 1
    return totals


def test_queries_under_faults(start_run, seed):
    generator = random.Random(seed)
    edges = generate_hub_edges(generator, 12_000)
    model = EdgeModel(EDGE_TYPE, generator.sample(list(edges), 300))
    constant_edges = {edge: edges[edge] for edge in edges.keys() - set(model.edges)}
    stop_event = threading.Event()

    def send_batch(client: redis.Redis) -> None:
        batch = model.select_settled_edges(generator.sample(model.edges, 10))
        model.write_edges(client, {edge: generator.choice((edges[edge], None)) for edge in batch})

    with start_run(**get_run_options(seed)) as run:

        def execute(*command):
            return execute_with_retries(run, command)

        import_edges(run.cluster, EDGE_TYPE, constant_edges)
        checkers = [
            QueryChecker(execute, EDGE_TYPE, constant_edges, edges, generator.getrandbits(32))
            for _ in range(4)
        ]
        with (
            run_writer(run, model, send_batch),
            churn_shards(run, HUB_LISTS),
            ThreadPoolExecutor() as executor,
        ):
            futures = [executor.submit(check_queries, checker, stop_event) for checker in checkers]
            try:
                inject_rounds(run, 4)
                restart_repeatedly(run)
                run.wait_for_recovery()
            finally:
                stop_event.set()
            for future in futures:
                run.totals.update(future.result())
        assert run.totals["queries: check_merge"] > len(checkers)
