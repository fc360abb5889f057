"""The deployment benchmark on shared machines, whose processors other guests take at random."""

import math
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment_cluster import Cluster
from deployment_driver import Driver
from deployment_events import run_under_load
from deployment_report import Measurement

# Pauses are log-normal: the median is 8 ms, and 1% exceed 130 ms.
MEDIAN_PAUSE_SECONDS = 0.008
PAUSE_SIGMA = 1.2
MAX_PAUSE_SECONDS = 0.4
USUAL_STOLEN_SHARE = 0.15
# The nodes take turns in losing this share.
WORST_STOLEN_SHARE = 0.5
TURN_SECONDS = 8


def steal_cpu_time(cluster: Cluster, node_index: int, start_time: float, seconds: float) -> None:
    process_id = cluster.read_process_id(node_index)
    generator = random.Random(node_index)
    mean_pause_seconds = MEDIAN_PAUSE_SECONDS * math.exp(PAUSE_SIGMA**2 / 2)
    while (elapsed_seconds := time.time() - start_time) < seconds:
        is_worst = elapsed_seconds // TURN_SECONDS % cluster.layout.node_count == node_index
        share = WORST_STOLEN_SHARE if is_worst else USUAL_STOLEN_SHARE
        pause_seconds = MEDIAN_PAUSE_SECONDS * generator.lognormvariate(0, PAUSE_SIGMA)
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(min(pause_seconds, MAX_PAUSE_SECONDS))
        os.kill(process_id, signal.SIGCONT)
        time.sleep(generator.expovariate(share / (1 - share) / mean_pause_seconds))


def measure_steal(driver: Driver, cluster: Cluster) -> Measurement:
    """Pauses every node at random for `--duration`."""
    seconds = driver.options.duration
    node_count = cluster.layout.node_count
    with run_under_load(driver, cluster, seconds) as run, ThreadPoolExecutor(node_count) as pool:
        start_time = time.time()
        futures = [
            pool.submit(steal_cpu_time, cluster, index, start_time, seconds)
            for index in range(node_count)
        ]
        for future in futures:
            future.result()
    figures = run.compute_figures()
    figures["slow_node_count"] = figures.pop("false_slow_node_count")
    figures["failed_percent"] = figures.pop("failed_percent")  # The main figure is last.
    return Measurement(run.report, figures)
