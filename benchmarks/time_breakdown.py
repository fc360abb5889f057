"""Prints where the time of a run's requests and machines went, from the servers' traces."""

import json
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

from deployment import Deployment, fetch_text
from resource_monitor import repeat_in_background

POLL_INTERVAL_SECONDS = 0.5
KINDS = ("reads", "writes")
# The requests of each column, as an interval of their ranks by duration.
RANKS = {"fastest 1%": (0.0, 0.01), "typical": (0.45, 0.55), "slowest 1%": (0.99, 1.0)}

Endpoint = tuple[str, int]
# For each band of similar durations, its request count and the sums of its stages, in microseconds.
Bands = dict[int, Counter[str]]


@dataclass(frozen=True)
class NodeProfile:
    """The increase of one node's ADMIN.PROFILE."""

    stages: list[str]
    bands: dict[str, Bands]  # By kind.
    seconds: Counter[str]  # Of each reactor state, and of CPU time.


def decode_profile(text: str) -> NodeProfile:
    reply = json.loads(text)
    bands = {
        kind: {
            band["band"]: Counter(
                dict(zip(reply["stages"], band["stage_us"], strict=True), count=band["count"])
            )
            for band in reply[kind]
        }
        for kind in KINDS
    }
    cpu_seconds = {name: reply[f"{name}_seconds"] for name in ("reactor_cpu", "process_cpu")}
    return NodeProfile(reply["stages"], bands, Counter(reply["reactor_seconds"] | cpu_seconds))


def subtract_profile(after: NodeProfile, before: NodeProfile) -> NodeProfile:
    bands = {
        kind: {
            index: band - before.bands[kind].get(index, Counter())
            for index, band in after.bands[kind].items()
        }
        for kind in KINDS
    }
    return NodeProfile(after.stages, bands, after.seconds - before.seconds)


def merge_bands(parts: Iterable[Bands]) -> Bands:
    total: Bands = {}
    for bands in parts:
        for index, band in bands.items():
            total.setdefault(index, Counter()).update(band)
    return total


def get_band_width_us(band_index: int) -> int:
    """The server has four bands for each doubling of the duration, from 32 us."""
    return 8 << (band_index // 4)


def compute_mean_ms(
    bands: Bands, ranks: tuple[float, float], get_width_us: Callable[[int], int] = get_band_width_us
) -> dict[str, float]:
    """Returns each stage's mean over the requests whose ranks, from 0 to 1, lie in `ranks`."""
    total_count = sum(band["count"] for band in bands.values())
    low, high = (rank * total_count for rank in ranks)
    means: dict[str, float] = {}
    first_rank = 0
    for index, band in sorted(bands.items()):
        count, total_us = band["count"], band.total() - band["count"]
        start, end = max(low - first_rank, 0), min(high - first_rank, count)
        first_rank += count
        if end > start and total_us > 0:
            # Assumes that the durations are spread evenly over the band.
            offset_us = ((start + end) / 2 / count - 0.5) * get_width_us(index)
            weight = (end - start) / (high - low) / 1000 * (1 / count + offset_us / total_us)
            for stage in band.keys() - {"count"}:
                means[stage] = means.get(stage, 0) + weight * band[stage]
    return means


def get_driver_bands(run: Any, kind: str) -> Bands:
    return merge_bands(
        {
            latency_us: Counter(count=count, total=count * latency_us)
            for latency_us, count in second[kind]["buckets_us"]
        }
        for second in run["timeline"]
    )


def format_table(rows: Sequence[Sequence[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(
        "  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]) for row in rows
    )


def format_stages(profiles: Sequence[NodeProfile], run: Any) -> str:
    stages = profiles[0].stages
    columns = [["Mean ms", "", *stages, "Sum", "At the driver", "Explained, %"]]
    for kind in KINDS:
        bands = merge_bands(profile.bands[kind] for profile in profiles)
        driver_bands = get_driver_bands(run, kind)
        for name, ranks in RANKS.items():
            means = compute_mean_ms(bands, ranks)
            driver_ms = compute_mean_ms(driver_bands, ranks, lambda _: 0).get("total")
            if means and driver_ms:
                total_ms = sum(means.values())
                values = [*(means.get(stage, 0) for stage in stages), total_ms, driver_ms]
                cells = [f"{value:.2f}" if value >= 0.005 else "-" for value in values]
                columns.append([kind, name, *cells, f"{100 * total_ms / driver_ms:.0f}"])
    return format_table(list(zip(*columns, strict=True)))


def format_nodes(profiles: dict[Endpoint, NodeProfile]) -> str:
    """Lists the nodes from the one whose clients had the shortest tail to that of the longest."""
    states = ("computing", "sending", "disk", "background", "idle")
    rows = []
    for (host, port), profile in profiles.items():
        seconds = profile.seconds
        elapsed_seconds = sum(seconds[state] for state in states)
        shares = [
            *(seconds[state] for state in states),
            max(0, elapsed_seconds - seconds["idle"] - seconds["reactor_cpu"]),
            max(0, seconds["process_cpu"] - seconds["reactor_cpu"]),
        ]
        bands = merge_bands(profile.bands.values())
        typical, slowest = (compute_mean_ms(bands, RANKS[name]) for name in list(RANKS)[1:])
        cells = [
            f"{host}:{port}",
            *(f"{100 * share / elapsed_seconds:.0f}" for share in shares),
            *(f"{sum(means.values()):.2f}" for means in (typical, slowest)),
            max(slowest, key=slowest.__getitem__, default="-"),
        ]
        rows.append((sum(slowest.values()), cells))
    header = ["% of reactor time", *states, "preempted", "other threads"]
    header += ["typical ms", "slowest 1% ms", "mostly"]
    return format_table([header, *(cells for _, cells in sorted(rows))])


class ProfileRecorder:
    """Polls the nodes, because only the driver's report says when its measured run began."""

    def __init__(self, deployment: Deployment) -> None:
        path = deployment.password_path
        self._password = path.read_text().strip() if path else None
        self._samples: dict[Endpoint, list[tuple[float, str]]] = {
            endpoint: [] for endpoint in deployment.endpoints
        }
        self.poll_nodes()
        # Another store, or an earlier release, has no such command.
        self._samples = {key: samples for key, samples in self._samples.items() if samples}

    def poll_nodes(self) -> None:
        for (host, port), samples in self._samples.items():
            with suppress(OSError, ValueError):
                text = fetch_text(port, "ADMIN.PROFILE", host, self._password)
                # The node's time, because an emulation slows its clock and the driver's.
                samples.append((json.loads(text)["unix_seconds"], text))

    def get_profiles(self, start_time: float, end_time: float) -> dict[Endpoint, NodeProfile]:
        """Omits the nodes that were down throughout, or that have restarted."""

        def find_nearest(samples: list[tuple[float, str]], unix_time: float) -> NodeProfile:
            return decode_profile(min(samples, key=lambda sample: abs(sample[0] - unix_time))[1])

        profiles = {}
        for endpoint, samples in self._samples.items():
            before, after = find_nearest(samples, start_time), find_nearest(samples, end_time)
            if after.seconds > before.seconds:
                profiles[endpoint] = subtract_profile(after, before)
        return profiles

    def print_breakdown(self, run: Any) -> None:
        """`run` is from the driver's JSON report."""
        start_time = run.get("start_unix_seconds", 0)
        if profiles := self.get_profiles(start_time, start_time + run["duration_seconds"]):
            print(f"Where the time went in {run['duration_seconds']:.0f} s")
            print(format_stages(list(profiles.values()), run))
            print(format_nodes(profiles), flush=True)


@contextmanager
def record_profiles(deployment: Deployment) -> Iterator[ProfileRecorder]:
    recorder = ProfileRecorder(deployment)
    with repeat_in_background(recorder.poll_nodes, POLL_INTERVAL_SECONDS):
        yield recorder
    recorder.poll_nodes()
