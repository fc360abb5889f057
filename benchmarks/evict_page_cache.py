#!/usr/bin/env python3
"""Evicts a cluster's files from the page cache repeatedly, until it is interrupted."""

import argparse
import os
import time
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.2


def evict_files(directory: Path) -> None:
    for parent, _, names in os.walk(directory):
        for name in names:
            # A server can remove the file at any time, and a socket cannot be opened.
            with suppress(OSError), Path(parent, name).open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the nodes' data directories")
    directory = parser.parse_args().directory
    if not directory.is_dir():
        parser.error(f"directory {directory} does not exist")
    with suppress(KeyboardInterrupt):
        while True:
            evict_files(directory)
            time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
