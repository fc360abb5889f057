"""Leaves nodes a small share of one CPU, as on an overloaded machine."""

import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from harness import Node


def set_scheduling(thread_id: int, cpus: set[int], niceness: int) -> None:
    os.sched_setaffinity(thread_id, cpus)
    os.setpriority(os.PRIO_PROCESS, thread_id, niceness)


@contextmanager
def starve_nodes(
    nodes: Sequence[Node], busy_process_count: int, nice_increment: int = 0
) -> Iterator[None]:
    """During the block, `nodes` share one CPU with `busy_process_count` endless loops."""
    shared_cpus = {max(os.sched_getaffinity(0))}
    with ExitStack() as cleanup:
        for _ in range(busy_process_count):
            process = cleanup.enter_context(
                subprocess.Popen([sys.executable, "-c", "while True: pass"])
            )
            cleanup.callback(process.kill)
            os.sched_setaffinity(process.pid, shared_cpus)
        for node in nodes:
            for thread_id in map(int, os.listdir(f"/proc/{node.process.pid}/task")):
                cpus = os.sched_getaffinity(thread_id)
                niceness = os.getpriority(os.PRIO_PROCESS, thread_id)
                cleanup.callback(set_scheduling, thread_id, cpus, niceness)
                set_scheduling(thread_id, shared_cpus, niceness + nice_increment)
        yield
