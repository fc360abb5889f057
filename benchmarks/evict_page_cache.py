#!/usr/bin/env python3
"""Evicts a cluster's table files from the page cache repeatedly, until it is interrupted."""

import argparse
import os
import time
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.2


def evict_table_files(directory: Path) -> None:
    for path in directory.rglob("*.sst"):
        # A compaction can remove the file at any time.
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the nodes' data directories")
    directory = parser.parse_args().directory
    if not directory.is_dir():
        parser.error(f"directory {directory} does not exist")
    with suppress(KeyboardInterrupt):
        while True:
            evict_table_files(directory)
            time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
