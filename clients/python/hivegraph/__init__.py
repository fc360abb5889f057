"""A Hivegraph client with routing, failover and write deadlines. See docs/clients.md."""

from hivegraph.client import Client, Direction, Edge, Page
from hivegraph.commands import Argument, Command
from hivegraph.connection import WRITE_TIMEOUT_SECONDS
from hivegraph.errors import Error, ErrorCode
from hivegraph.slots import tag_vertex

__all__ = [
    "WRITE_TIMEOUT_SECONDS",
    "Argument",
    "Client",
    "Command",
    "Direction",
    "Edge",
    "Error",
    "ErrorCode",
    "Page",
    "tag_vertex",
]
