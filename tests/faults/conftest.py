"""Options, the fixture that starts a recorded run, and the totals of all runs."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster
from recorded_run import record_run


def pytest_addoption(parser):
    parser.addoption("--seed", type=int, default=1, help="first seed of test_random_faults")
    parser.addoption("--seed-count", type=int, default=25, help="number of seeds")
    parser.addoption("--race-rounds", type=int, default=0, help="of test_many_conditional_races")


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        options = metafunc.config.option
        metafunc.parametrize("seed", range(options.seed, options.seed + options.seed_count))


def pytest_terminal_summary(terminalreporter):
    totals = Counter()
    for report in terminalreporter.getreports("passed"):
        totals.update(dict(report.user_properties))
    for name, total in sorted(totals.items()):
        terminalreporter.write_line(f"{total:14,} {name.replace('_', ' ')}")


@pytest.fixture
def start_run(tmp_path, request):
    """Like record_run, whose block ends with the check of the history."""

    @contextmanager
    def start_counted_run(**options):
        with record_run(tmp_path, **options) as run:
            yield run
        request.node.user_properties += run.totals.items()

    return start_counted_run


@pytest.fixture
def create_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """A function that creates this test's Cluster, without a recorder and without starting it."""
    with ExitStack() as cleanup:

        def create_closing_cluster(node_count: int, **options: Any) -> Cluster:
            return cleanup.enter_context(closing(Cluster(tmp_path, node_count, **options)))

        yield create_closing_cluster
