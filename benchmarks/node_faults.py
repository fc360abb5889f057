"""Slows the disk reads or the processors of one running node, without privileges."""

import multiprocessing
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.synchronize import Event
from pathlib import Path

CONTROL_FILE_NAME = "slow_reads.control"
DISK_MODEL = struct.Struct("=3q")  # DiskModel in slow_reads.cc.
THROTTLE_PERIOD_SECONDS = 0.008


def build_slow_read_library(directory: Path) -> dict[str, str]:
    """Returns the environment variables that a node needs for slow_down_reads()."""
    library_path = directory / "slow_reads.so"
    source_path = Path(__file__).with_name("slow_reads.cc")
    flags = ["-std=c++20", "-O2", "-shared", "-fPIC"]
    subprocess.run(["clang++-19", *flags, source_path, "-o", library_path], check=True)
    control_path = directory / CONTROL_FILE_NAME
    control_path.write_bytes(bytes(DISK_MODEL.size))
    return {"LD_PRELOAD": str(library_path), "SLOW_READS_CONTROL": str(control_path)}


@contextmanager
def slow_down_reads(
    directory: Path, process_id: int, latency_ms: float, reads_per_second: float
) -> Iterator[None]:
    """During the block, direct reads take `latency_ms` longer and queue above the given rate."""
    model = DISK_MODEL.pack(process_id, round(latency_ms * 1e6), round(1e9 / reads_per_second))
    with (directory / CONTROL_FILE_NAME).open("r+b") as file:
        os.pwrite(file.fileno(), model, 0)
        try:
            yield
        finally:
            os.pwrite(file.fileno(), bytes(DISK_MODEL.size), 0)


def stop_periodically(process_id: int, cpu_share: float, is_finished: Event) -> None:
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while not is_finished.is_set():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep((1 - cpu_share) * THROTTLE_PERIOD_SECONDS)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(cpu_share * THROTTLE_PERIOD_SECONDS)


@contextmanager
def throttle_process(process_id: int, cpu_share: float) -> Iterator[None]:
    """During the block, the process runs for `cpu_share` of each period, as under a CPU quota."""
    # A thread would wait for the interpreter lock, which prolongs stops by several periods.
    context = multiprocessing.get_context("spawn")
    is_finished = context.Event()
    worker = context.Process(target=stop_periodically, args=(process_id, cpu_share, is_finished))
    worker.start()
    try:
        yield
    finally:
        is_finished.set()
        worker.join()
