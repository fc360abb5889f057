"""Runs the load driver with the settings of the deployment benchmark."""

import argparse
from dataclasses import dataclass
from typing import Any

from deployment import Deployment, Layout, run_pinned
from measurement import FOREIGN_DATA_FLAG, run_and_report

MAX_RATE_PER_CORE = 300_000  # Bounds the writes that a closed loop reserves.
MAX_THREAD_COUNT = 12
SEARCH_STEP_SECONDS = 5
SATURATE_FLAG = "--saturate"


def get_graph_arguments(options: argparse.Namespace) -> list[str]:
    arguments = [] if options.mode == "many-shards" else ["--deployment"]
    arguments += [f"--scale={options.size}", f"--seed={options.seed}"]
    if options.ids != "random":
        arguments.append(f"--ids={options.ids}")
    if options.properties:
        arguments.append("--properties")
    return arguments


@dataclass(frozen=True)
class Driver:
    options: argparse.Namespace
    layout: Layout
    deployment: Deployment

    @property
    def core_count(self) -> int:
        return len(self.layout.server_cpus)

    def run_subcommand(self, *arguments: object) -> str:
        return run_pinned(
            self.layout.driver_cpus,
            *self.deployment.driver_command,
            *arguments,
            *get_graph_arguments(self.options),
            f"--address={self.deployment.addresses}",
            FOREIGN_DATA_FLAG,
        )

    def run_workload(self, seconds: float, *arguments: str) -> Any:
        """Prints the driver's report, and returns it as decoded JSON."""
        options = self.options
        rate_per_core = MAX_RATE_PER_CORE if SATURATE_FLAG in arguments else options.rate_per_core
        thread_count = min(len(self.layout.driver_cpus), self.core_count * 3 // 2, MAX_THREAD_COUNT)
        report_path = self.deployment.directory / "report.json"
        settings = {
            "--rate": rate_per_core * self.core_count,
            "--duration": seconds,
            "--step-duration": SEARCH_STEP_SECONDS,
            "--pipeline": options.pipeline,
            "--tick-us": 100,
            "--threads": thread_count,
            "--output": report_path,
        }
        for argument in options.bench_arguments:
            settings.pop(argument.partition("=")[0], None)
        arguments += tuple(f"{name}={value}" for name, value in settings.items())
        arguments = ("bench", *options.bench_arguments, *arguments)
        return run_and_report(self.deployment, report_path, lambda: self.run_subcommand(*arguments))

    def warm_caches(self) -> None:
        if self.options.warmup > 0:
            print("Warm-up", flush=True)
            self.run_workload(self.options.warmup, SATURATE_FLAG)
        print("Measurement", flush=True)
