"""Decodes SLOWLOG and the metrics."""

from dataclasses import dataclass
from typing import Any

from harness import Node
from http_client import fetch_path


@dataclass(frozen=True)
class SlowRequest:
    id: int
    unix_seconds: int
    duration_us: int
    arguments: list[str]
    client_address: str
    client_name: str
    stage_us: dict[str, int]
    node: str

    @property
    def longest_stage(self) -> str:
        return max(self.stage_us, key=self.stage_us.__getitem__)


def read_slow_log(node: Node, count: int = -1, **options: Any) -> list[SlowRequest]:
    """`options` go to the client. Checks that the stages of each entry sum to its duration."""
    with node.connect(decode_responses=True, **options) as client:
        # In separate arguments, redis-py leaves the reply as it is.
        entries = client.execute_command("SLOWLOG", "GET", count)
    requests = []
    for *fields, (*stages, label, address) in entries:
        assert label == "node"
        request = SlowRequest(*fields, dict(zip(stages[::2], stages[1::2], strict=True)), address)
        assert sum(request.stage_us.values()) == request.duration_us
        requests.append(request)
    return requests


def read_metrics(node: Node) -> dict[str, float]:
    lines = fetch_path(node, "/metrics")[1].splitlines()
    samples = (line.split() for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}
