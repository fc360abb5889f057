"""What the client must know about a command: its slot, and whether it can be sent twice."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from hivegraph.errors import Error, ErrorCode
from hivegraph.slots import compute_key_slot, compute_vertex_slot

Argument = str | bytes | int
Command = Sequence[Argument]

# The index of the vertex or key that selects the slot, or 0 for none.
READ_KEY_INDEXES = {
    **dict.fromkeys(["EDGE.PAGE", "EDGE.EXISTS", "EDGE.HASLINK", "EDGE.DEGREE"], 3),
    **dict.fromkeys(["EDGE.CURSORS", "EDGE.INTERSECT", "EDGE.LOCATE"], 3),
    **{"EDGE.GET": 2, "EDGE.INDEX": 2, "EDGE.MERGE": 4, "KV.GET": 1},
    **dict.fromkeys(["EDGE.VERTICES", "EDGE.LISTS", "EDGE.TYPES", "EDGE.ROUTES", "KV.SCAN"], 0),
    **dict.fromkeys(["EDGE.DIGEST", "CHANGES.CURSORS", "CHANGES.READ", "CHANGES.INFO"], 0),
    **dict.fromkeys(["PING", "ECHO", "TIME", "INFO", "CLUSTER", "COMMAND"], 0),
}
# That index, and the length of the command without options. DEADLINE must follow those arguments.
WRITE_LAYOUTS = {
    "EDGE.ADD": (2, 4),
    "EDGE.REMOVE": (2, 4),
    "EDGE.REPAIR": (2, 5),
    "EDGE.ADDMANY": (0, 3),
    "KV.PUT": (1, 3),
    "KV.DELETE": (1, 2),
    "KV.CAS": (1, 4),
}
SESSION_COMMANDS = {"AUTH", "HELLO", "MULTI", "QUIT"}


@dataclass(slots=True)
class Request:
    arguments: list[bytes]
    slot: int | None
    is_read: bool  # False for an unknown command, which is therefore never sent twice.
    accepts_deadline: bool
    result: Any = None  # The reply or an Error.


def encode_argument(argument: Argument) -> bytes:
    if isinstance(argument, str):
        return argument.encode()
    if isinstance(argument, int) and not isinstance(argument, bool):
        return b"%d" % argument
    if isinstance(argument, bytes):
        return argument
    raise TypeError(f"an argument must be str, bytes or int, got {argument!r}")


def compute_slot(name: str, key: bytes) -> int | None:
    if name.startswith("KV."):
        return compute_key_slot(key)  # It only keeps the commands of one key in order.
    digits = key.rpartition(b"}")[2]
    return compute_vertex_slot(int(digits)) if digits.isdigit() else None


def create_request(command: Command) -> Request:
    if not command or isinstance(command, str | bytes):
        raise TypeError(f"a command must be a non-empty sequence of arguments, got {command!r}")
    arguments = [encode_argument(argument) for argument in command]
    name = arguments[0].decode().upper()
    if name in SESSION_COMMANDS:
        raise Error(ErrorCode.ERR, f"{name} would change a connection that other commands use")
    key_index, min_length = WRITE_LAYOUTS.get(name) or (READ_KEY_INDEXES.get(name, 0), 0)
    slot = compute_slot(name, arguments[key_index]) if 0 < key_index < len(arguments) else None
    return Request(arguments, slot, name in READ_KEY_INDEXES, 0 < min_length <= len(arguments))
