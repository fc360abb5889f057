"""Samples the CPU time, I/O, memory and disk use of a store's processes in the background."""

import math
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

COUNTER_INTERVAL_SECONDS = 0.5
SIZE_INTERVAL_SECONDS = 2
FINCORE_BATCH_SIZE = 2000

# Returns each server process's ID, with the counters that the process itself reports.
CounterReader = Callable[[], dict[int, dict[str, float]]]


@dataclass(frozen=True)
class SizeSample:
    unix_seconds: float
    disk_bytes: int
    resident_bytes: int
    page_cache_bytes: int


def read_process_counters(process_id: int) -> dict[str, float]:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    io = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    return {
        "cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        "read_bytes": int(io["read_bytes"]),
        "write_bytes": int(io["write_bytes"]),
    }


def measure_resident_bytes(process_id: int) -> int:
    with suppress(OSError):
        page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
        return page_count * os.sysconf("SC_PAGE_SIZE")
    return 0


def measure_files(directory: Path) -> tuple[int, int]:
    """Returns the bytes that the files under `directory` take on disk and in the page cache."""
    paths = []
    disk_bytes = page_cache_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            paths.append(Path(parent, name))
            # A server can remove a file at any time. fincore then fails, but lists the others.
            with suppress(FileNotFoundError):
                disk_bytes += 512 * paths[-1].stat().st_blocks
    for index in range(0, len(paths), FINCORE_BATCH_SIZE):
        command = ["fincore", "--bytes", "--noheadings", "--output=RES"]
        command += map(str, paths[index : index + FINCORE_BATCH_SIZE])
        output = subprocess.run(command, capture_output=True, check=False).stdout
        page_cache_bytes += sum(map(int, output.split()))
    return disk_bytes, page_cache_bytes


class ResourceMonitor:
    """Counters are summed over the processes, and keep increasing when a process restarts."""

    def __init__(self, directory: Path, read_counters: CounterReader) -> None:
        self._directory = directory
        self._read_counters = read_counters
        self._counters_by_process: dict[int, dict[str, float]] = {}
        self._process_ids: list[int] = []
        self._totals: list[tuple[float, Counter[str]]] = []
        self._sizes: list[SizeSample] = []

    def sample_counters(self) -> None:
        reported_counters = self._read_counters()
        self._process_ids = list(reported_counters)
        for process_id, counters in reported_counters.items():
            with suppress(OSError):
                latest_counters = self._counters_by_process.setdefault(process_id, {})
                latest_counters.update(counters | read_process_counters(process_id))
        totals: Counter[str] = Counter()
        for counters in self._counters_by_process.values():
            totals.update(counters)
        self._totals.append((time.time(), totals))

    def sample_sizes(self) -> None:
        disk_bytes, page_cache_bytes = measure_files(self._directory)
        resident_bytes = sum(map(measure_resident_bytes, self._process_ids))
        self._sizes.append(SizeSample(time.time(), disk_bytes, resident_bytes, page_cache_bytes))

    def get_increase(self, name: str, start_time: float, end_time: float) -> float:
        """Interpolates linearly between the samples of the counter `name`. NaN if it has none."""
        if name not in self._totals[-1][1]:
            return math.nan
        time.sleep(max(0, end_time + 2 * COUNTER_INTERVAL_SECONDS - time.time()))
        increase = 0.0
        for (first_time, first), (last_time, last) in pairwise(self._totals):
            overlap_seconds = max(0, min(end_time, last_time) - max(start_time, first_time))
            increase += (last[name] - first[name]) * overlap_seconds / (last_time - first_time)
        return increase

    def get_peak_disk_bytes(self) -> int:
        return max(sample.disk_bytes for sample in self._sizes)

    def get_sizes(self, start_time: float, end_time: float) -> list[SizeSample]:
        """Returns the samples of an interval, or the latest one if the interval has none."""
        samples = [size for size in self._sizes if start_time <= size.unix_seconds <= end_time]
        return samples or self._sizes[-1:]


@contextmanager
def repeat_in_background(function: Callable[[], None], interval_seconds: float) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat_function() -> None:
        while not is_stopped.wait(interval_seconds):
            function()

    function()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_function)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


@contextmanager
def monitor_resources(directory: Path, read_counters: CounterReader) -> Iterator[ResourceMonitor]:
    monitor = ResourceMonitor(directory, read_counters)
    with (
        repeat_in_background(monitor.sample_counters, COUNTER_INTERVAL_SECONDS),
        repeat_in_background(monitor.sample_sizes, SIZE_INTERVAL_SECONDS),
    ):
        yield monitor
