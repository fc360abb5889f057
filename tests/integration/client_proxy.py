"""A TCP proxy for a client port, which injects a fault at a chosen request or reply."""

import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from harness import HOST

LISTEN_BACKLOG = 64
# Receives the next bytes of a connection, and may block. False drops them and closes it.
DataFilter = Callable[[bytes], bool]


def hide_nodes(reply: bytes) -> bool:
    """Drops the list of nodes, so that a subcommand sends everything through its proxy."""
    return b'"nodes"' not in reply


def forward_stream(source: socket.socket, target: socket.socket, data_filter: DataFilter) -> None:
    with suppress(OSError):
        while (data := source.recv(1 << 20)) and data_filter(data):
            target.sendall(data)
    for endpoint in (source, target):
        with suppress(OSError):
            endpoint.shutdown(socket.SHUT_RDWR)


@contextmanager
def start_proxy(
    node_port: int,
    filter_request: DataFilter = lambda _: True,
    filter_reply: DataFilter = lambda _: True,
) -> Iterator[int]:
    """Yields the port of the proxy. `filter_request` receives no bytes for a new connection."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection((HOST, node_port)) as node:
                arguments = (node, self.request, filter_reply)
                reply_thread = threading.Thread(target=forward_stream, args=arguments)
                reply_thread.start()
                forward_stream(self.request, node, filter_request)
                reply_thread.join()

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads = True
        request_queue_size = LISTEN_BACKLOG

        def verify_request(self, *_: object) -> bool:
            return filter_request(b"")

    with Server((HOST, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()
