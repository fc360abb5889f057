"""A chosen number of rounds of each race of conditional writes, during seeded faults."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conditional_races import EDGE_TYPE, GUARDED_HUB, LIMITED_HUB, Races
from random_schedule import get_run_options, inject_rounds
from recorded_run import start_unloaded_run
from shard_churn import churn_shards


def test_many_conditional_races(tmp_path: Path, request: pytest.FixtureRequest, seed: int) -> None:
    round_count = request.config.option.race_rounds
    if round_count == 0:
        pytest.skip("needs --race-rounds")
    stop_event = threading.Event()
    with start_unloaded_run(tmp_path, **get_run_options(seed)) as run:
        races = Races(run.cluster, seed, has_faults=True)

        def run_batches() -> None:
            while not stop_event.is_set() and races.totals["limit rounds"] < round_count:
                races.run_batches()

        hubs = [(EDGE_TYPE, "OUT", hub) for hub in (GUARDED_HUB, LIMITED_HUB)]
        with churn_shards(run, hubs), ThreadPoolExecutor() as executor:
            future = executor.submit(run_batches)
            try:
                while not future.done():
                    inject_rounds(run, 1)
                    run.log_event(f"{races.totals['limit rounds']} rounds of each race")
            finally:
                stop_event.set()
            future.result()
        races.check_coverage()
        run.cluster.run("verify")
    request.node.user_properties += (run.totals + races.totals).items()
