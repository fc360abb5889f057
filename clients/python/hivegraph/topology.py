"""The known nodes, their idle connections, and the node of each slot. Thread-safe."""

import math
import os
import random
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import redis

from hivegraph.connection import (
    PROBE_DELAY_SECONDS,
    Connection,
    create_transport,
    has_pending_input,
    is_closing_notice,
)
from hivegraph.slots import SLOT_COUNT

REFRESH_INTERVAL_SECONDS = 5
FAILURE_REFRESH_INTERVAL_SECONDS = 0.5

Address = tuple[str, int]


@dataclass
class Settings:
    addresses: Sequence[Address]
    tls: Mapping[str, Any] | None
    login_options: Mapping[str, str | None]
    routing: bool
    cluster_id: str | None


class Node:
    def __init__(self, address: Address, settings: Settings) -> None:
        self.address = address
        self.idle_connections: list[Connection] = []
        self.failure_time: float | None = None  # Set while commands avoid this node.
        self.has_connected = False
        self._probe = create_transport(address, settings.tls)
        self._probe_lock = threading.Lock()
        self._probe_end_time = -math.inf
        self._has_probe_timed_out = False

    def __str__(self) -> str:
        return f"{self.address[0]}:{self.address[1]}"

    def is_frozen(self) -> bool:
        """Sends PING on another connection, or shares the result of a concurrent call.

        Only a timeout counts: a node that shuts down refuses connections while it still replies.
        """
        with self._probe_lock:
            if time.monotonic() - self._probe_end_time >= PROBE_DELAY_SECONDS:
                self._has_probe_timed_out = False
                try:
                    self._probe.send_command("PING")
                    self._probe.read_response()
                except redis.RedisError as error:
                    # redis-py reports the timeout of a TLS handshake in either way.
                    is_timeout = isinstance(error, redis.TimeoutError) or "timed out" in str(error)
                    self._has_probe_timed_out = is_timeout
                self._probe_end_time = time.monotonic()
            return self._has_probe_timed_out

    def pop_idle_connection(self) -> Connection | None:
        try:
            return self.idle_connections.pop()
        except IndexError:
            return None

    def close(self) -> None:
        while connection := self.pop_idle_connection():
            connection.close()
        with self._probe_lock:
            self._probe.disconnect()


class Topology:
    """Belongs to the process that created it, because a fork shares sockets and copies locks."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.process_id = os.getpid()
        self.has_connected = False
        # Both are replaced and never changed, so reading them takes no lock.
        self._nodes = {address: Node(address, settings) for address in settings.addresses}
        self._slot_nodes: list[Node | None] = [None] * SLOT_COUNT
        self._default_node = random.choice(list(self._nodes.values()))
        self._cluster_id_lock = threading.Lock()
        self._refresh_lock = threading.Lock()  # Held while a refresh runs.
        self._refresh_time = -math.inf

    def select_node(self, slot: int | None) -> Node:
        node = None if slot is None else self._slot_nodes[slot]
        return node if node and node.failure_time is None else self._default_node

    def has_usable_node(self) -> bool:
        return self._default_node.failure_time is None

    def record_failure(self, node: Node) -> None:
        node.failure_time = time.monotonic()
        refresh_time = node.failure_time + FAILURE_REFRESH_INTERVAL_SECONDS
        self._refresh_time = min(self._refresh_time, refresh_time)
        self._update_default_node()

    def acquire_connection(self, node: Node) -> Connection:
        """The caller closes it or appends it to `node.idle_connections`. Raises RedisError."""
        while connection := node.pop_idle_connection():
            if not has_pending_input(connection.transport):
                return connection
            connection.close()
        settings = self.settings
        connection = Connection(
            create_transport(node.address, settings.tls, node.is_frozen, **settings.login_options)
        )
        with self._cluster_id_lock:
            if settings.cluster_id is None and connection.cluster_id != "0":
                settings.cluster_id = connection.cluster_id
        if connection.cluster_id != settings.cluster_id:
            connection.close()
            raise redis.ConnectionError(
                f"the node is not in cluster {settings.cluster_id}"
                if settings.cluster_id
                else "the node has not joined a cluster"
            )
        node.has_connected = True
        if not self.has_connected:
            with self._refresh_lock:
                # The only known node can fail before the first background refresh.
                if settings.routing and not self.has_connected:
                    self._load_slots(connection)
                self._refresh_time = time.monotonic() + FAILURE_REFRESH_INTERVAL_SECONDS
                self.has_connected = True
        return connection

    def refresh_if_due(self) -> None:
        """Refreshes in a short-lived thread, so that no command waits for a node that it avoids."""
        is_due = self.has_connected and time.monotonic() >= self._refresh_time
        if is_due and self._refresh_lock.acquire(blocking=False):
            threading.Thread(target=self._refresh, name="hivegraph-refresh", daemon=True).start()

    def close(self) -> None:
        with self._refresh_lock:
            for node in self._nodes.values():
                node.close()

    def _update_default_node(self) -> None:
        """Prefers a node that has worked before, and otherwise the one with the oldest failure."""
        node = self._default_node
        if node.failure_time is not None or node.address not in self._nodes:
            self._default_node = min(
                self._nodes.values(),
                key=lambda node: (node.failure_time or 0, not node.has_connected, random.random()),
            )

    def _refresh(self) -> None:
        try:
            nodes = list(self._nodes.values())
            sources = [node for node in nodes if node.has_connected and node.failure_time is None]
            if self.settings.routing and sources:
                self._check_node(random.choice(sources), self._load_slots)
            failed_nodes = [node for node in self._nodes.values() if node.failure_time is not None]
            for node in failed_nodes:
                self._check_node(node, lambda connection: connection.execute_command("PING"))
            self._refresh_time = time.monotonic() + (
                FAILURE_REFRESH_INTERVAL_SECONDS if failed_nodes else REFRESH_INTERVAL_SECONDS
            )
        finally:
            self._refresh_lock.release()

    def _check_node(self, node: Node, send_request: Callable[[Connection], object]) -> None:
        connection = None
        try:
            connection = self.acquire_connection(node)
            send_request(connection)
        except redis.RedisError:
            if connection:
                connection.close()
            self.record_failure(node)
        else:
            node.idle_connections.append(connection)
            node.failure_time = None
            self._update_default_node()

    def _load_slots(self, connection: Connection) -> None:
        try:
            # With thousands of ranges, this reply is a sixth of that of CLUSTER SLOTS.
            shards = connection.execute_command("CLUSTER", "SHARDS")
        except redis.ResponseError as error:
            if is_closing_notice(error):
                raise
            return  # An isolated node refuses, and the previous slots remain the best hints.
        nodes = {address: self._nodes[address] for address in self.settings.addresses}
        slot_nodes: list[Node | None] = [None] * SLOT_COUNT
        for _, bounds, _, [fields] in shards:
            member = dict(zip(fields[::2], fields[1::2], strict=True))
            address = (member[b"endpoint"].decode(), member[b"port"])
            node = nodes[address] = self._nodes.get(address) or Node(address, self.settings)
            for first_slot, last_slot in zip(bounds[::2], bounds[1::2], strict=True):
                slot_nodes[first_slot : last_slot + 1] = [node] * (last_slot + 1 - first_slot)
        for address in self._nodes.keys() - nodes.keys():
            self._nodes[address].close()
        self._nodes, self._slot_nodes = nodes, slot_nodes
        self._update_default_node()
