"""Drops packets between the peer ports of local nodes. Client traffic is never affected."""

import ctypes
import functools
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import count

from harness import run_program, wait_until

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
TABLE_NUMBERS = count()


@functools.cache
def enter_private_namespaces() -> None:
    """Moves this process into new network and mount namespaces, which end with it."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | CLONE_NEWNS) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"the fault tests need root: {os.strerror(error_number)}")
    run_program("mount", "--make-rprivate", "/")
    run_program("ip", "link", "set", "lo", "up")


def apply_rules(rules: str) -> None:
    enter_private_namespaces()
    run_program("nft", "--file", "-", input=rules)


def mark_connections(group_id: int) -> None:
    """Gives each connection that a process of `group_id` opens that ID as its conntrack mark."""
    apply_rules(f"""table ip marks {{ chain output {{
        type filter hook output priority 0;
        tcp flags & (syn | ack) == syn meta skgid {group_id} ct mark set {group_id}
    }}; }}""")


def has_dropped_packet(table: str) -> bool:
    return bool(re.search("counter packets [1-9]", run_program("nft", f"list {table}").stdout))


@contextmanager
def drop_packets(
    links: Iterable[tuple], loss_percent: int = 100, min_size_bytes: int = 0
) -> Iterator[None]:
    """Drops a share of the packets of each (sender, receiver) pair of nodes during the block."""
    condition = "" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent}"
    action = f"ip length >= {min_size_bytes} {condition} counter drop"
    rules = "".join(
        f"ct mark {sender.group_id} tcp dport {receiver.peer_port} {action}\n"
        f"ct mark {receiver.group_id} tcp sport {sender.peer_port} {action}\n"
        for sender, receiver in links
    )
    table = f"table ip fault{next(TABLE_NUMBERS)}"
    apply_rules(f"{table} {{ chain input {{ type filter hook input priority 0;\n{rules}}}; }}")
    try:
        yield
        wait_until(lambda: has_dropped_packet(table), "a packet has been dropped")
    finally:
        apply_rules(f"delete {table}")


def get_links_between(left_nodes: Iterable, right_nodes: Iterable) -> list[tuple]:
    """Returns both directions of every link between the two sets of nodes."""
    links = [(left, right) for left in left_nodes for right in right_nodes]
    return links + [(right, left) for left, right in links]
