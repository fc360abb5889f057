"""Keys that have one writer, and the values that each can have had in an interval of time."""

import math
import random
import time
from dataclasses import dataclass

import redis
from edge_model import REFUSAL_PREFIXES, SETTLEMENT_SECONDS, execute_without_raising

BATCH_SIZE = 20


@dataclass
class Version:
    value: bytes | None
    earliest_start_time: float
    latest_end_time: float = math.inf


class KeyHistory:
    def __init__(self, keys: list[bytes]):
        self.keys = keys
        self._versions = {key: [Version(None, -math.inf)] for key in keys}
        self._settlement_times = dict.fromkeys(keys, 0.0)

    def send_batch(self, client: redis.Redis) -> None:
        send_time = time.monotonic()
        writes = {
            key: None if random.random() < 0.25 else random.randbytes(16)
            for key in random.sample(self.keys, BATCH_SIZE)
            if self._settlement_times[key] < send_time
        }
        pipeline = client.pipeline(transaction=False)
        for key, value in writes.items():
            pipeline.execute_command(*(("KV.PUT", key, value) if value else ("KV.DELETE", key)))
        replies = execute_without_raising(pipeline)
        reply_time = time.monotonic()
        for (key, value), reply in zip(writes.items(), replies, strict=True):
            if str(reply).startswith(REFUSAL_PREFIXES):
                continue
            if isinstance(reply, redis.RedisError):
                self._settlement_times[key] = reply_time + SETTLEMENT_SECONDS
            else:
                for version in self._versions[key]:
                    version.latest_end_time = min(version.latest_end_time, reply_time)
            self._versions[key].append(Version(value, send_time))

    def get_possible_values(self, key: bytes, start_time: float, end_time: float) -> set:
        return {
            version.value
            for version in self._versions[key]
            if version.earliest_start_time < end_time and version.latest_end_time > start_time
        }
