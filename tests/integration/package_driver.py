"""Runs either client package in a process, so that one test covers both.

The process takes the client's options as its argument, and answers each line of JSON with one:

    ["execute", commands]  sends the commands together, and returns their results.
    ["start_load", load]   starts workers that repeat that, with a new number in place of each "#".
    ["stop_load", null]    returns the number, the duration and the results of each repetition.

An error is {"error": code, "message": text}. This file is that process for the Python package, and
clients/node/test/driver.js for the other.
"""

import itertools
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any, NamedTuple

import hivegraph
from harness import REPOSITORY_ROOT, start_program

LANGUAGES = ["python", "node"]
NODE_PACKAGE_DIRECTORY = REPOSITORY_ROOT / "clients/node"


def build_python_command(*arguments: object) -> list[object]:
    """HIVEGRAPH_TEST_REDIS_PY can name a directory with another release of redis-py."""
    directories = [REPOSITORY_ROOT / "clients/python", os.environ.get("HIVEGRAPH_TEST_REDIS_PY")]
    search_path = ":".join(str(directory) for directory in directories if directory)
    return ["env", f"PYTHONPATH={search_path}", sys.executable, *arguments]


def build_node_command(*arguments: object) -> list[object]:
    return ["env", f"--chdir={NODE_PACKAGE_DIRECTORY}", "node", *arguments]


class Round(NamedTuple):
    number: int
    seconds: float
    results: list[Any]


def get_error_code(result: Any) -> str | None:
    return result["error"] if isinstance(result, dict) else None


class Driver:
    def __init__(self, process: subprocess.Popen[str]):
        self.process = process

    def send_operation(self, name: str, argument: object = None) -> None:
        print(json.dumps([name, argument]), file=self.process.stdin, flush=True)

    def read_result(self) -> Any:
        return json.loads(self.process.stdout.readline())

    def execute_pipeline(self, commands: Sequence[Sequence[object]]) -> list[Any]:
        self.send_operation("execute", commands)
        return self.read_result()

    def execute(self, *command: object) -> Any:
        return self.execute_pipeline([command])[0]

    def start_load(
        self, commands: Sequence[Sequence[object]], worker_count: int, pause_seconds: float = 0
    ) -> None:
        load = {"commands": commands, "worker_count": worker_count, "pause_seconds": pause_seconds}
        self.send_operation("start_load", load)
        self.read_result()

    def stop_load(self) -> list[Round]:
        self.send_operation("stop_load")
        return [Round(*fields) for fields in self.read_result()]


@contextmanager
def start_driver(language: str, *addresses: str, **options: object) -> Iterator[Driver]:
    """The process must exit by itself once it has closed its client."""
    argument = json.dumps({"addresses": addresses, **options})
    if language == "python":
        command = build_python_command(__file__, argument)
    else:
        command = build_node_command("test/driver.js", argument)
    with start_program(*command) as process:
        yield Driver(process)
        process.stdin.close()
        assert process.wait(timeout=30) == 0


def format_result(value: object) -> object:
    if isinstance(value, hivegraph.Error):
        return {"error": value.code, "message": str(value)}
    return value.decode()


def start_load(
    client: hivegraph.Client, commands: list[list[Any]], worker_count: int, pause_seconds: float
) -> Callable[[], list[Round]]:
    rounds = []
    numbers = itertools.count()
    stop_event = threading.Event()

    def run_worker() -> None:
        while not stop_event.wait(pause_seconds):
            number, start_time = next(numbers), time.monotonic()
            results = client.execute_pipeline(
                [number if part == "#" else part for part in command] for command in commands
            )
            rounds.append(Round(number, time.monotonic() - start_time, results))

    executor = ThreadPoolExecutor(worker_count)
    workers = [executor.submit(run_worker) for _ in range(worker_count)]

    def stop_load() -> list[Round]:
        stop_event.set()
        for worker in workers:
            worker.result()
        return rounds

    return stop_load


def main() -> None:
    time.time = lambda: 0.0  # Deadlines must not depend on this process's wall clock.
    with hivegraph.Client(**json.loads(sys.argv[1])) as client:
        for name, argument in map(json.loads, sys.stdin):
            if name == "start_load":
                stop_load, result = start_load(client, **argument), None
            else:
                result = stop_load() if name == "stop_load" else client.execute_pipeline(argument)
            print(json.dumps(result, default=format_result), flush=True)


if __name__ == "__main__":
    main()
