"""One redis-py connection, with the handshake, write deadlines and detection of a frozen node."""

import math
import re
import socket
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import redis

from hivegraph.commands import Request
from hivegraph.errors import Error, ErrorCode, convert_error_reply

WRITE_TIMEOUT_SECONDS = 5  # From sending a write until its DEADLINE.
# A running node can take 5 s to reply, so a shorter silence only causes a probe.
PROBE_DELAY_SECONDS = 0.25
PROBE_TIMEOUT_SECONDS = 1
REPLY_TIMEOUT_SECONDS = 6
MAX_CLOCK_SAMPLE_AGE_SECONDS = 10
SEND_SIZE_BYTES = 1 << 16


class MonitoredSocket:
    """A socket whose operations wait only as long as `is_node_frozen` returns false."""

    def __init__(self, wrapped: socket.socket, is_node_frozen: Callable[[], bool]) -> None:
        self._socket = wrapped
        self._is_node_frozen = is_node_frozen
        self.settimeout(None)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._socket, name)

    def settimeout(self, seconds: float | None) -> None:
        self._socket.settimeout(0 if seconds == 0 else PROBE_DELAY_SECONDS)

    def recv(self, *arguments: Any) -> Any:
        return self._run_operation(self._socket.recv, *arguments)

    def recv_into(self, *arguments: Any) -> Any:
        return self._run_operation(self._socket.recv_into, *arguments)

    def sendall(self, data: bytes) -> None:
        remaining = memoryview(data)
        # The replies that precede the close are still readable, and tell what was executed.
        with suppress(ConnectionError, ssl.SSLEOFError):
            while remaining:
                size_bytes = self._run_operation(self._socket.send, remaining[:SEND_SIZE_BYTES])
                remaining = remaining[size_bytes:]

    def _run_operation(self, operation: Callable[..., Any], *arguments: Any) -> Any:
        deadline = time.monotonic() + REPLY_TIMEOUT_SECONDS
        while True:
            try:
                return operation(*arguments)
            except TimeoutError:
                if time.monotonic() >= deadline or self._is_node_frozen():
                    raise


def create_transport(
    address: tuple[str, int],
    tls: Mapping[str, Any] | None,
    is_node_frozen: Callable[[], bool] | None = None,
    **options: Any,
) -> Any:
    """Returns an unconnected redis-py connection, which by itself never resends a command."""
    transport: Any
    options |= {"host": address[0], "port": address[1], "socket_timeout": PROBE_TIMEOUT_SECONDS}
    if not redis.__version__.startswith("4."):
        options["protocol"] = 2  # The default depends on the release.
    if tls is None:
        transport = redis.Connection(**options)
    else:
        transport = redis.SSLConnection(**options, **{"ssl_check_hostname": True, **tls})
    if is_node_frozen is not None:
        open_socket = transport._connect
        transport._connect = lambda: MonitoredSocket(open_socket(), is_node_frozen)
    return transport


def has_pending_input(transport: Any) -> bool:
    """On an idle connection, any input is a closing notice or the end of the stream."""
    try:
        return bool(transport.can_read())
    except (redis.RedisError, OSError):
        return True


class Connection:
    """Not thread-safe. After a RedisError from any method, the caller must close it."""

    def __init__(self, transport: Any) -> None:
        self.transport = transport
        self._clock_offset_seconds = 0.0  # Never above the node's clock minus time.monotonic().
        self._clock_sample_time = -math.inf
        try:
            self.execute_command("CLIENT", "CAPA", "closing")
            match = re.search(rb"cluster_id:(\d+)", self.execute_command("INFO", "cluster"))
        except BaseException:
            self.close()
            raise
        self.cluster_id = match[1].decode() if match else "0"

    def close(self) -> None:
        self.transport.disconnect()

    def execute_command(self, *arguments: str) -> Any:
        self.transport.send_command(*arguments)
        return self.transport.read_response()

    def encode_requests(self, requests: Sequence[Request]) -> Any:
        """Sends none of `requests`, so they can go to another node if this raises RedisError."""
        option = self._create_deadline() if any(item.accepts_deadline for item in requests) else []
        return self.transport.pack_commands(
            item.arguments + option if item.accepts_deadline else item.arguments
            for item in requests
        )

    def receive_replies(self, requests: Sequence[Request]) -> tuple[int, redis.RedisError | None]:
        """Stores the results. Returns their count, and the failure that prevented the others."""
        for index, request in enumerate(requests):
            try:
                request.result = self.transport.read_response()
            except (redis.ResponseError, redis.AuthenticationError) as error:
                if is_closing_notice(error):
                    return index, error
                request.result = convert_error_reply(error)
                if request.result.code == ErrorCode.UNAVAILABLE:
                    self._clock_sample_time = -math.inf  # The node's clock can have jumped.
            except redis.RedisError as error:
                return index, error
        return len(requests), None

    def _create_deadline(self) -> list[bytes]:
        if time.monotonic() - self._clock_sample_time > MAX_CLOCK_SAMPLE_AGE_SECONDS:
            seconds, microseconds = map(int, self.execute_command("TIME"))
            self._clock_sample_time = time.monotonic()
            self._clock_offset_seconds = seconds + microseconds / 1e6 - self._clock_sample_time
        deadline = time.monotonic() + self._clock_offset_seconds + WRITE_TIMEOUT_SECONDS
        return [b"DEADLINE", b"%d" % (deadline * 1000)]


def is_closing_notice(error: Exception) -> bool:
    """After this reply, the node has executed no unanswered command of the connection."""
    return isinstance(error, redis.ResponseError) and str(error).startswith("CLOSING ")


def is_node_failure(result: object) -> bool:
    """Whether the node that replied `result` may be the one that is cut off from the majority."""
    codes = (ErrorCode.UNAVAILABLE, ErrorCode.INDETERMINATE)
    return isinstance(result, Error) and result.code in codes
