"""Open bugs that show only while nodes are short of CPU time."""

import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager

from cpu_starvation import starve_nodes
from harness import Cluster
from known_issues import KnownIssueError, detect_known_issue, expect_known_issue
from recorded_run import RecordedRun
from test_memory import MEMORY_MIB, read_memory_mib
from test_resource_bounds import count_successes

TIMING_PROMISES = {"availability", "reply deadline"}


@expect_known_issue("requests time out or get late replies on an overloaded machine", strict=False)
def test_starved_nodes_reply_in_time(
    start_run: Callable[..., AbstractContextManager[RecordedRun]],
) -> None:
    """A violation of any other promise fails the test."""
    try:
        with (
            start_run() as run,
            run.expect_state("available", run.nodes),
            starve_nodes(run.nodes, busy_process_count=8, nice_increment=39),
        ):
            time.sleep(15)
    except AssertionError as error:
        violated_promises = set(re.findall(r"^violation of (.+?): ", str(error), re.MULTILINE))
        if violated_promises and violated_promises <= TIMING_PROMISES:
            raise KnownIssueError(str(error)) from error
        raise


@expect_known_issue("concurrent large writes take a starved node over its limit", strict=False)
def test_starved_nodes_stay_within_memory_limit(create_cluster: Callable[..., Cluster]) -> None:
    """An excess of over 5% fails the test."""
    cluster = create_cluster(3, thread_count=1, memory_mib=MEMORY_MIB)
    cluster.start()
    cluster.initialize()
    value = bytes(2**20)

    def write_values(index: int) -> int:
        return count_successes(cluster.nodes[index % 3], 1, [("KV.PUT", index, value)])

    with starve_nodes(cluster.nodes, busy_process_count=2), ThreadPoolExecutor(300) as executor:
        assert sum(executor.map(write_values, range(300))) > 0
    peak_mib = max(read_memory_mib(node, "VmHWM") for node in cluster.nodes)
    assert peak_mib <= 1.05 * MEMORY_MIB
    with detect_known_issue():
        assert peak_mib <= MEMORY_MIB
