"""Undoes the unsynced writes of a killed node, from the journals of undo_journal.h."""

import random
import struct
from pathlib import Path

BLOCK_SIZE_BYTES = 4096
RECORD_HEADER = struct.Struct("qqq")


def read_records(journal_path: Path) -> list[tuple[int, int, bytes]]:
    """Returns the offset, the previous file size and the replaced bytes of each write."""
    records = []
    with journal_path.open("rb") as journal:
        while len(header := journal.read(RECORD_HEADER.size)) == RECORD_HEADER.size:
            offset, file_size, replaced_size = RECORD_HEADER.unpack(header)
            # The write of an incomplete record never started.
            if len(replaced_bytes := journal.read(replaced_size)) == replaced_size:
                records.append((offset, file_size, replaced_bytes))
    return records


def undo_file_writes(path: Path, journal_path: Path, generator: random.Random | None) -> bool:
    """Returns whether the file changed."""
    written = path.read_bytes()
    content = bytearray(written)
    for offset, file_size, replaced_bytes in reversed(read_records(journal_path)):
        content[offset : offset + len(replaced_bytes)] = replaced_bytes
        del content[file_size:]
    if generator:
        content = content.ljust(len(written), b"\0")
        for offset in range(0, len(written), BLOCK_SIZE_BYTES):
            if generator.random() < 0.5:
                block = slice(offset, offset + BLOCK_SIZE_BYTES)
                content[block] = written[block]
    path.write_bytes(content)
    return content != written


def undo_unsynced_writes(node, generator: random.Random | None) -> int:
    """Returns the number of changed files. With a `generator`, half of the blocks survive."""
    changed_count = 0
    for path in sorted(node.data_directory.rglob("*")):
        journal_path = node.undo_directory / str(path.stat().st_ino)
        if path.is_file() and journal_path.exists():
            changed_count += undo_file_writes(path, journal_path, generator)
    for journal_path in node.undo_directory.iterdir():
        journal_path.unlink()
    return changed_count
