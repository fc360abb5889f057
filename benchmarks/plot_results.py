#!/usr/bin/env python3
"""Draws the figures of docs/ from benchmarks/results. Needs python3-matplotlib."""

import csv
import statistics
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

RESULT_DIRECTORY = Path(__file__).parent / "results"
IMAGE_DIRECTORY = Path(__file__).parent.parent / "docs" / "images"
CORES_PER_MACHINE = 4


def read_rows(name: str) -> list[dict[str, float]]:
    with (RESULT_DIRECTORY / f"{name}.csv").open() as file:
        return [{key: float(value) for key, value in row.items()} for row in csv.DictReader(file)]


def save_figure(figure: Figure, name: str) -> None:
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": name}):
        figure.savefig(IMAGE_DIRECTORY / f"{name}.svg", metadata={"Date": None})


def plot_scaling() -> None:
    cluster_rates: dict[int, dict[float, float]] = {}
    for row in read_rows("scaling"):
        if row["failure_count"] == 0:
            clusters = cluster_rates.setdefault(int(row["machine_count"]), {})
            rate = min(row["completed_rate"], row["offered_rate"]) / 1e6
            clusters[row["cluster_index"]] = max(clusters.get(row["cluster_index"], 0), rate)
    counts = sorted(cluster_rates)
    rates = {count: statistics.median(cluster_rates[count].values()) for count in counts}
    linear_rates = [rates[counts[0]] * count / counts[0] for count in counts]
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    axes.plot(counts, linear_rates, ":", color="gray", label="Linear")
    axes.plot(counts, [0.8 * rate for rate in linear_rates], "--", color="gray", label="80% of it")
    axes.plot(counts, [rates[count] for count in counts], "o-", label="Median of the clusters")
    for count, clusters in cluster_rates.items():
        axes.plot([count] * len(clusters), list(clusters.values()), "_", color="black")
    axes.set(xticks=counts, xlabel=f"Machines of {CORES_PER_MACHINE} cores", ylim=0)
    axes.set(ylabel="Million ops/s", title="Highest rate without a failure (tunneled network)")
    axes.legend()
    save_figure(figure, "scaling")


def plot_latency() -> None:
    rows = read_rows("latency")
    rates = [row["offered_rate"] / 1e6 for row in rows]
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    labels = {"page_p50_ms": "Page p50", "add_p50_ms": "Add p50", "add_p99_ms": "Add p99"}
    for column, label in labels.items():
        axes.plot(rates, [row[column] for row in rows], "o-", label=label)
    axes.axhline(20, color="gray", linestyle=":", label="20 ms")
    axes.set(xlabel="Million ops/s offered", ylabel="Latency, ms", yscale="log")
    axes.set(title="Standard workload on 18 cores (machine B)")
    axes.legend()
    save_figure(figure, "latency")


def plot_timeline(name: str, title: str) -> None:
    rows = read_rows(name)
    seconds = [row["second"] for row in rows]
    figure = Figure(figsize=(7, 4.6), layout="constrained")
    latency_axes, rate_axes = figure.subplots(2, sharex=True, height_ratios=[2, 1])
    labels = {"read_p50_ms": "Read p50", "read_p99_ms": "Read p99", "write_p99_ms": "Write p99"}
    for column, label in labels.items():
        latency_axes.plot(seconds, [row[column] for row in rows], ".-", label=label)
    latency_axes.set(ylim=0, ylabel="Latency, ms (gap: over 1% failed)", title=title)
    for column, label in {"completed_count": "Completed", "failure_count": "Failed"}.items():
        rate_axes.plot(seconds, [row[column] / 1000 for row in rows], label=label)
    rate_axes.set(xlabel="Seconds after the fault", ylabel="Thousand ops/s", ylim=0)
    for axes in (latency_axes, rate_axes):
        axes.axvline(0, color="gray", linestyle=":")
        axes.legend()
    save_figure(figure, name)


if __name__ == "__main__":
    plot_scaling()
    plot_latency()
    plot_timeline("power-loss", "One of 48 machines loses power (tunneled network)")
    plot_timeline("domain-loss", "100 of 1,000 machines lose power (tunneled network)")
