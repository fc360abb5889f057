"""The races of conditional writes on split lists, during shard changes and seeded faults."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from conditional_races import EDGE_TYPE, GUARDED_HUB, LIMITED_HUB, Races
from random_schedule import get_run_options, inject_rounds, restart_repeatedly
from recorded_run import RecordedRun, start_unloaded_run
from shard_churn import churn_shards


@contextmanager
def run_races(run: RecordedRun) -> Iterator[None]:
    races = Races(run.cluster, run.random.getrandbits(32), has_faults=True)
    stop_event = threading.Event()

    def run_batches() -> None:
        while not stop_event.is_set() or races.totals["block rounds"] < 1000:
            races.run_batches()

    hubs = [(EDGE_TYPE, "OUT", hub) for hub in (GUARDED_HUB, LIMITED_HUB)]
    with churn_shards(run, hubs), ThreadPoolExecutor() as executor:
        future = executor.submit(run_batches)
        try:
            yield
            run.wait_for_recovery()
        finally:
            stop_event.set()
        future.result()
    races.check_coverage()
    run.totals.update(races.totals)


@pytest.mark.quick
def test_conditional_races_while_nodes_restart(
    tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    with start_unloaded_run(tmp_path) as run:
        with run_races(run):
            restart_repeatedly(run)
        run.cluster.run("verify")
    request.node.user_properties += run.totals.items()


def test_conditional_races_under_faults(start_run: Callable, seed: int) -> None:
    with start_run(**get_run_options(seed)) as run, run_races(run):
        inject_rounds(run, 4)
        restart_repeatedly(run)
