"""The public client: groups commands by node, and decides which of them may be sent again."""

import os
import struct
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, Self

import redis

from hivegraph.commands import Argument, Command, Request, create_request
from hivegraph.connection import Connection, is_closing_notice, is_node_failure
from hivegraph.errors import Error, ErrorCode, convert_error_reply
from hivegraph.topology import Address, Node, Settings, Topology

FAILOVER_TIMEOUT_SECONDS = 5  # No further attempt of a command starts after this time.
RECONNECT_DELAY_SECONDS = 0.1
# A longer pipeline goes out in parts, so that its last writes do not wait past their deadline.
MAX_BATCH_SIZE = 1000

Direction = Literal["OUT", "IN"]
Edge = tuple[str, int, int]  # Type, source and target.


class Page(NamedTuple):
    next_cursor: str  # "0" after the last page.
    neighbors: list[int]


@dataclass
class Attempt:
    """The requests that one round of a pipeline sends to one node."""

    node: Node
    requests: list[Request]
    connection: Connection | None = None  # Set while its replies are outstanding.
    may_have_executed: bool = False
    failure: redis.RedisError | None = None


def parse_address(text: str) -> Address:
    host, _, port = text.strip().rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"an address must be HOST:PORT, got {text!r}")
    return host.strip("[]"), int(port)


def format_options(**values: Argument | None) -> list[Argument]:
    return [part for item in values.items() if item[1] is not None for part in (item[0], item[1])]


class Client:
    """A blocking client that threads can share, and that a forked process can keep using.

    addresses: client ports of any nodes as HOST:PORT, in a sequence or separated by commas.
    tls: turns TLS on. It holds redis-py's options, such as `ssl_ca_certs`.
    routing: if false, only `addresses` are used, one at a time.
    cluster_id: nodes of other clusters count as unreachable. The default is the first ID seen.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7400",
        *,
        username: str | None = None,
        password: str | None = None,
        tls: Mapping[str, Any] | None = None,
        name: str | None = None,
        routing: bool = True,
        cluster_id: str | None = None,
    ) -> None:
        texts = addresses.split(",") if isinstance(addresses, str) else addresses
        if not texts:
            raise ValueError("addresses must not be empty")
        login_options = {"username": username, "password": password, "client_name": name}
        parsed_addresses = [parse_address(text) for text in texts]
        self._topology = Topology(
            Settings(parsed_addresses, tls, login_options, routing, cluster_id)
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections. A later command opens new ones."""
        self._get_topology().close()

    def execute(self, *command: Argument) -> Any:
        """Returns the reply, whose strings are bytes, or raises Error."""
        [result] = self.execute_pipeline([command])
        if isinstance(result, Error):
            raise result
        return result

    def execute_pipeline(self, commands: Iterable[Command]) -> list[Any]:
        """Returns the reply or the Error of each command.

        Commands on the same source, list vertex or key run in order, and others in any order.
        """
        requests = [create_request(command) for command in commands]
        topology = self._get_topology()
        for start in range(0, len(requests), MAX_BATCH_SIZE):
            execute_batch(topology, requests[start : start + MAX_BATCH_SIZE])
        return [request.result for request in requests]

    def add_edge(
        self,
        edge_type: str,
        source: int,
        target: int,
        *,
        time_ms: int | None = None,
        properties: bytes | str | None = None,
        nx: bool = False,
        xx: bool = False,
        max_degree: int | None = None,
        if_edges: Iterable[Edge] = (),
        unless_edges: Iterable[Edge] = (),
    ) -> bool:
        """Returns whether the edge is new. A false condition raises Error with REJECTED."""
        options = format_options(TIME=time_ms, PROPS=properties, MAXDEGREE=max_degree)
        options += [keyword for keyword, is_set in (("NX", nx), ("XX", xx)) if is_set]
        for keyword, guards in (("IF", if_edges), ("UNLESS", unless_edges)):
            for guard_type, guard_source, guard_target in guards:
                options += [keyword, guard_type, guard_source, guard_target]
        return bool(self.execute("EDGE.ADD", edge_type, source, target, *options))

    def remove_edge(
        self, edge_type: str, source: int, target: int, *, if_time_ms: int | None = None
    ) -> bool:
        """Returns whether the edge existed. A false condition raises Error with REJECTED."""
        options = format_options(IFTIME=if_time_ms)
        return bool(self.execute("EDGE.REMOVE", edge_type, source, target, *options))

    def get_degree(
        self,
        edge_type: str,
        direction: Direction,
        vertex: int,
        *,
        since_ms: int | None = None,
        until_ms: int | None = None,
    ) -> int:
        options = format_options(SINCE=since_ms, UNTIL=until_ms)
        return int(self.execute("EDGE.DEGREE", edge_type, direction, vertex, *options))

    def read_page(
        self,
        edge_type: str,
        direction: Direction,
        vertex: int,
        *,
        limit: int | None = None,
        cursor: str | None = None,
        since_ms: int | None = None,
        until_ms: int | None = None,
        is_ascending: bool = False,
    ) -> Page:
        options = format_options(LIMIT=limit, CURSOR=cursor, SINCE=since_ms, UNTIL=until_ms)
        options += ["PACKED", "ASC"] if is_ascending else ["PACKED"]
        next_cursor, packed = self.execute("EDGE.PAGE", edge_type, direction, vertex, *options)
        return Page(next_cursor.decode(), list(struct.unpack(f"<{len(packed) // 8}Q", packed)))

    def _get_topology(self) -> Topology:
        if self._topology.process_id != os.getpid():
            self._topology = Topology(self._topology.settings)
        return self._topology


def execute_batch(topology: Topology, requests: list[Request]) -> None:
    """Gives every request a result. The requests of a slot stay together and in order."""
    deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
    while requests:
        topology.refresh_if_due()
        # Another thread can change a slot's node meanwhile, so each slot is looked up once.
        nodes = {slot: topology.select_node(slot) for slot in {item.slot for item in requests}}
        attempts = {node: Attempt(node, []) for node in nodes.values()}
        for request in requests:
            attempts[nodes[request.slot]].requests.append(request)
        try:
            for attempt in attempts.values():
                send_requests(topology, attempt)
            for attempt in attempts.values():
                receive_replies(topology, attempt)
        finally:
            # After an interrupt, the next command would otherwise get an outstanding reply.
            for attempt in attempts.values():
                if attempt.connection:
                    attempt.connection.close()
        requests = []
        for attempt in attempts.values():
            if attempt.failure:
                topology.record_failure(attempt.node)
                # A client that has never connected probably has wrong settings.
                has_candidate = topology.has_connected or topology.has_usable_node()
                may_retry = has_candidate and time.monotonic() < deadline
                requests += fail_requests(attempt, attempt.failure, may_retry)
        if requests and not topology.has_usable_node():
            time.sleep(RECONNECT_DELAY_SECONDS)


def send_requests(topology: Topology, attempt: Attempt) -> None:
    try:
        attempt.connection = topology.acquire_connection(attempt.node)
        data = attempt.connection.encode_requests(attempt.requests)
        attempt.may_have_executed = True
        attempt.connection.transport.send_packed_command(data)
    except redis.RedisError as error:
        attempt.failure = error


def receive_replies(topology: Topology, attempt: Attempt) -> None:
    """Leaves the unanswered requests in `attempt`."""
    connection, requests = attempt.connection, attempt.requests
    if attempt.failure or not connection:
        return
    reply_count, attempt.failure = connection.receive_replies(requests)
    attempt.requests = requests[reply_count:]
    if attempt.failure:
        attempt.may_have_executed = not is_closing_notice(attempt.failure)
        return
    attempt.connection = None
    attempt.node.idle_connections.append(connection)
    if any(is_node_failure(request.result) for request in requests):
        topology.record_failure(attempt.node)


def fail_requests(attempt: Attempt, failure: redis.RedisError, may_retry: bool) -> list[Request]:
    """Returns the unanswered requests that are safe to send again, and fails the others."""
    reply_code = convert_error_reply(failure).code
    is_denied = reply_code in (ErrorCode.NOAUTH, ErrorCode.WRONGPASS)
    retries = []
    for request in attempt.requests:
        if attempt.may_have_executed and not request.is_read:
            request.result = Error(ErrorCode.INDETERMINATE, f"{attempt.node}: {failure}")
        elif may_retry:
            retries.append(request)
        else:
            code = reply_code if is_denied else ErrorCode.UNAVAILABLE
            request.result = Error(code, f"{attempt.node}: {failure}")
    return retries
