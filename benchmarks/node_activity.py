"""Records what the nodes of a cluster did in each second of a run."""

import math
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from deployment import fetch_info, fetch_text
from deployment_cluster import Cluster
from resource_monitor import read_process_counters, repeat_in_background
from time_breakdown import (
    RANKS,
    NodeProfile,
    compute_mean_ms,
    decode_profile,
    merge_bands,
    subtract_profile,
)

POLL_INTERVAL_SECONDS = 0.02
COUNTERS_BY_COLUMN = {
    "loads": "cache_loads_total",
    "preloads": "cache_preloads_total",
    "elections": "elections_total",
    "snapshots": "installed_snapshots_total",
}
ACTIVITY_HEADER = "".join(f"{name:>10}" for name in ("cores", *COUNTERS_BY_COLUMN)) + (
    f"  {'stages of the slowest writes, ms':<44}"
)
PRINTED_STAGE_COUNT = 3


class NodeSample(NamedTuple):
    counters: dict[str, float]
    profile: NodeProfile


def sample_node(port: int) -> tuple[int, NodeSample]:
    """Returns the node's process ID, and its totals since that process started."""
    info = fetch_info(port)
    process_id = int(info["process_id"])
    counters = {name: float(value) for name, value in info.items() if name.endswith("_total")}
    profile = decode_profile(fetch_text(port, "ADMIN.PROFILE"))
    return process_id, NodeSample(counters | read_process_counters(process_id), profile)


@dataclass
class ActivityRecorder:
    # By the second at whose start they were taken, and then by process ID.
    samples: dict[int, dict[int, NodeSample]] = field(default_factory=dict)

    @contextmanager
    def record_seconds(self, cluster: Cluster, start_time: float) -> Iterator[None]:
        """Samples the nodes that answer, at each whole second after `start_time`."""

        def sample_if_due() -> None:
            second = math.floor(time.time() - start_time)
            if second < 0 or second in self.samples:
                return
            samples = self.samples[second] = {}
            for port in cluster.ports:
                with suppress(OSError, KeyError):
                    process_id, sample = sample_node(port)
                    samples[process_id] = sample

        with repeat_in_background(sample_if_due, POLL_INTERVAL_SECONDS):
            yield

    def format_second(self, second: int) -> str:
        """Returns the columns of ACTIVITY_HEADER, summed over the nodes."""
        before, after = self.samples.get(second, {}), self.samples.get(second + 1, {})
        increases: Counter[str] = Counter()
        bands = []
        for process_id in before.keys() & after.keys():
            increases.update(after[process_id].counters)
            increases.subtract(before[process_id].counters)
            profile = subtract_profile(after[process_id].profile, before[process_id].profile)
            bands.append(profile.bands["writes"])
        means = compute_mean_ms(merge_bands(bands), RANKS["slowest 1%"])
        stages = sorted(means, key=means.__getitem__, reverse=True)[:PRINTED_STAGE_COUNT]
        return (
            f"{increases['cpu_seconds']:>10.1f}"
            + "".join(f"{increases[name]:>10.0f}" for name in COUNTERS_BY_COLUMN.values())
            + f"  {', '.join(f'{stage} {means[stage]:.0f}' for stage in stages):<44}"
        )
