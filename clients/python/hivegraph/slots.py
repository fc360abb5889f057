"""The slot of a vertex or key, which selects the node that a command goes to."""

import binascii
import functools
import itertools
import string

SLOT_COUNT = 1 << 14
MAX_VERTEX = (1 << 64) - 1


def compute_vertex_slot(vertex: int) -> int:
    """Returns the top 14 bits of SplitMix64's finalizer, whose last step cannot change them."""
    value = (vertex ^ vertex >> 30) * 0xBF58476D1CE4E5B9 & MAX_VERTEX
    return ((value ^ value >> 27) * 0x94D049BB133111EB & MAX_VERTEX) >> 50


def compute_key_slot(key: bytes) -> int:
    return binascii.crc_hqx(key, 0) % SLOT_COUNT


@functools.cache
def create_slot_tags() -> dict[int, str]:
    tags = map("".join, itertools.product(string.ascii_letters + string.digits, repeat=3))
    return {compute_key_slot(tag.encode()): tag for tag in tags}


def tag_vertex(vertex: int) -> str:
    """Returns `{tag}vertex`, which a stock Redis Cluster client sends to the vertex's leader."""
    if not 0 <= vertex <= MAX_VERTEX:
        raise ValueError(f"vertex must be in [0, {MAX_VERTEX}], got {vertex}")
    return f"{{{create_slot_tags()[compute_vertex_slot(vertex)]}}}{vertex}"
