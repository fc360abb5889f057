#!/usr/bin/python3
"""Records each server machine of a cluster, and reports where the time of a run went."""

import argparse
import json
import lzma
import os
import statistics
import time
from base64 import b64encode
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

from deployment import DEFAULT_USER, HOST, REPLY_TIMEOUT_SECONDS, fetch_text
from time_breakdown import (
    decode_profile,
    format_nodes,
    format_stages,
    format_table,
    subtract_profile,
)

SAMPLE_INTERVAL_SECONDS = 2
SAMPLES_PER_PROFILE = 3
SECTOR_BYTES = 512

# Each row's label, the counter whose rate it shows, and that rate's unit.
RATES = (
    ("Server, cores", "process_cpu_seconds_total", 1),
    ("All programs and interrupts, cores", "busy_seconds", 1),
    ("Stolen, cores", "steal_seconds", 1),
    ("Idle, cores", "idle_seconds", 1),
    ("Disk reads/s", "disk_reads", 1),
    ("Disk reads in progress", "disk_read_seconds", 1),
    ("Disk writes, MB/s", "disk_written_bytes", 1e6),
    ("TCP segments sent/s", "tcp_segments", 1),
    ("TCP retransmissions/s", "tcp_retransmissions", 1),
    ("Batches to peers/s", "peer_sent_batches_total", 1),
    ("Sent to peers, MB/s", "peer_sent_bytes_total", 1e6),
    ("Loads/s", "cache_loads_total", 1),
    ("Slice opens/s", "slice_opens_total", 1),
)
EVENTS = ("elections_total", "splits_total", "merges_total", "installed_snapshots_total")
GAUGES = (
    ("Replicas", "replicas", 1),
    ("Leaders", "leaders", 1),
    ("Resident memory, MiB", "process_resident_memory_bytes", 2**20),
    ("Page cache, MiB", "cache_bytes", 2**20),
    ("Store, GB", "used_disk_bytes", 1e9),
)


def read_machine_counters(device: str) -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = ticks
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    disk = [int(field) for field in Path("/sys/class/block", device, "stat").read_text().split()]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    return {
        "busy_seconds": (user + nice + system + interrupt + soft_interrupt) / ticks_per_second,
        "steal_seconds": steal / ticks_per_second,
        "idle_seconds": (idle + io_wait) / ticks_per_second,
        "disk_reads": disk[0],
        "disk_read_seconds": disk[3] / 1000,
        "disk_written_bytes": disk[6] * SECTOR_BYTES,
        "tcp_segments": int(tcp["OutSegs"]),
        "tcp_retransmissions": int(tcp["RetransSegs"]),
    }


def fetch_metrics(http_port: int, password: str) -> dict[str, float]:
    """Omits the histograms."""
    headers = {
        "Authorization": f"Basic {b64encode(f'{DEFAULT_USER}:{password}'.encode()).decode()}"
    }
    request = Request(f"http://{HOST}:{http_port}/metrics", headers=headers)
    with urlopen(request, timeout=REPLY_TIMEOUT_SECONDS) as reply:
        lines = reply.read().decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {
        name.removeprefix("hivegraph_"): float(value)
        for name, value in pairs
        if "_duration_seconds" not in name
    }


def record_samples(options: argparse.Namespace) -> None:
    """A sample lacks the server's values while that is down."""
    password = options.password_file.read_text().strip()
    sample_count = 0
    while True:
        sample: dict[str, Any] = {
            "unix_seconds": time.time(),
            "values": read_machine_counters(options.device),
        }
        with suppress(OSError):
            sample["values"] |= fetch_metrics(options.http_port, password)
            if sample_count % SAMPLES_PER_PROFILE == 0:
                sample["profile"] = fetch_text(options.port, "ADMIN.PROFILE", password=password)
        print(json.dumps(sample), flush=True)
        sample_count += 1
        time.sleep(SAMPLE_INTERVAL_SECONDS - time.time() % SAMPLE_INTERVAL_SECONDS)


def read_samples(path: Path, start_time: float, end_time: float) -> list[Any]:
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as file:
        samples = map(json.loads, file)
        return [sample for sample in samples if start_time <= sample["unix_seconds"] <= end_time]


def compute_increase(samples: Sequence[Any], name: str) -> float:
    """Omits the intervals in which the server restarted."""
    values = [sample["values"][name] for sample in samples if name in sample["values"]]
    return float(sum(max(0, last - first) for first, last in pairwise(values)))


def compute_rate(samples: Sequence[Any], name: str) -> float:
    seconds: float = samples[-1]["unix_seconds"] - samples[0]["unix_seconds"]
    return compute_increase(samples, name) / seconds


def format_distribution(label: str, values: dict[str, float], unit: float) -> list[str]:
    ranked = sorted(value / unit for value in values.values())
    cells = (ranked[0], statistics.median(ranked), ranked[(len(ranked) - 1) * 9 // 10], ranked[-1])
    decimals = 0 if ranked[-1] >= 100 else 2
    highest_name = max(values, key=values.__getitem__)
    return [label, *(f"{cell:,.{decimals}f}" for cell in cells), highest_name]


def format_machines(machines: dict[str, list[Any]]) -> str:
    rows = [["Machines", "least", "median", "90%", "most", "on"]]
    for label, name, unit in RATES:
        rates = {host: compute_rate(samples, name) for host, samples in machines.items()}
        rows.append(format_distribution(label, rates, unit))
    for label, name, unit in GAUGES:
        last = {host: samples[-1]["values"].get(name, 0) for host, samples in machines.items()}
        rows.append(format_distribution(label, last, unit))
    return format_table(rows)


def format_events(machines: dict[str, list[Any]]) -> str:
    totals: Counter[str] = Counter()
    for samples in machines.values():
        names = {name for sample in samples for name in sample["values"]}
        for name in names:
            if name in EVENTS or name.startswith("errors_total"):
                totals[name] += round(compute_increase(samples, name))
        totals["slow_verdicts"] += round(compute_increase(samples, "slow"))
    return ", ".join(f"{name} {count:,}" for name, count in sorted(totals.items()) if count)


def print_report(options: argparse.Namespace) -> None:
    run = json.loads(options.load.read_text())["runs"][-1] if options.load else None
    start_time, end_time = options.interval or (
        run["start_unix_seconds"],
        run["start_unix_seconds"] + run["duration_seconds"],
    )
    machines, profiles = {}, {}
    for path in options.records:
        host = path.name.partition(".")[0]
        machines[host] = read_samples(path, start_time, end_time)
        decoded = [decode_profile(item["profile"]) for item in machines[host] if "profile" in item]
        if decoded and decoded[-1].seconds > decoded[0].seconds:
            profiles[host, options.port] = subtract_profile(decoded[-1], decoded[0])
    print(format_machines(machines), format_events(machines), format_nodes(profiles), sep="\n\n")
    if run:
        print(f"\n{format_stages(list(profiles.values()), run)}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7400, help="client port of each server")
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="print this machine's samples as JSON Lines")
    record.set_defaults(run_command=record_samples)
    record.add_argument("--http-port", type=int, required=True)
    record.add_argument("--password-file", type=Path, required=True, help=f"of {DEFAULT_USER}")
    record.add_argument("--device", required=True, help="block device of the store, such as sda")
    report = commands.add_parser("report", help="print the tables of one run")
    report.set_defaults(run_command=print_report)
    report.add_argument("records", type=Path, nargs="+", help="HOST.jsonl or HOST.jsonl.xz")
    add = report.add_mutually_exclusive_group(required=True).add_argument
    add("--load", type=Path, help="merged JSON report of `hivegraph bench`")
    add("--interval", type=float, nargs=2, metavar=("START", "END"), help="in Unix seconds")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_options()
    arguments.run_command(arguments)
