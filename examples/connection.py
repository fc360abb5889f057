"""Connects redis-py with the settings that docs/clients.md explains."""

from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

# The client never resends a command, and raises an error if its node stops answering.
SETTINGS: dict[str, Any] = {
    "retry": Retry(NoBackoff(), 0),
    "socket_timeout": 6,
    "socket_connect_timeout": 2,
}


def connect_client(url: str) -> redis.Redis:
    return redis.Redis.from_url(url, decode_responses=True, **SETTINGS)
