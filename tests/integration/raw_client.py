"""A minimal client that exposes the exact bytes of each reply."""

import socket

from harness import HOST, Node


def encode_command(*arguments: object) -> bytes:
    encoded = [value if isinstance(value, bytes) else str(value).encode() for value in arguments]
    return b"*%d\r\n" % len(encoded) + b"".join(
        b"$%d\r\n%s\r\n" % (len(value), value) for value in encoded
    )


class RawClient:
    def __init__(self, node: Node):
        self.socket = socket.create_connection((HOST, node.port), timeout=30)
        self.reader = self.socket.makefile("rb")

    def __enter__(self) -> "RawClient":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.reader.close()
        self.socket.close()

    def execute_command(self, *arguments: object) -> bytes:
        self.socket.sendall(encode_command(*arguments))
        return self.read_reply()

    def read_reply(self) -> bytes:
        """Returns one whole reply, or no bytes if the node closed the connection."""
        try:
            line = self.reader.readline()
        except ConnectionResetError:
            return b""
        if line.startswith(b"$") and line != b"$-1\r\n":
            return line + self.reader.read(int(line[1:]) + 2)
        if line.startswith((b"*", b"%")):
            element_count = int(line[1:]) * (2 if line.startswith(b"%") else 1)
            return line + b"".join(self.read_reply() for _ in range(element_count))
        return line
