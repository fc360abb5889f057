"""Finds and damages the files of a node's slice store. docs/slice-store.md describes them."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from harness import Node, execute_pipeline, wait_until

SLICE_DIRECTORY = "store/slices"
DATA_SUFFIXES = (".deltas", ".base")
# The deltas of one slice beyond which it is rewritten, whatever the memory.
MAX_SLICE_DELTA_MIB = 4


def list_data_files(node: Node, suffixes: Iterable[str] = DATA_SUFFIXES) -> list[Path]:
    """Returns the oldest first."""
    directory = node.data_directory / SLICE_DIRECTORY
    return sorted(path for suffix in suffixes for path in directory.glob(f"*{suffix}"))


def list_manifests(node: Node) -> list[Path]:
    """Returns their first copies."""
    paths = (node.data_directory / SLICE_DIRECTORY).glob("manifest-*")
    return sorted(path for path in paths if not path.suffix)


def list_copies(path: Path) -> list[Path]:
    """Returns both files of a manifest or of the layout."""
    return [path, path.with_suffix(".copy")]


def get_layout_path(node: Node) -> Path:
    return node.data_directory / SLICE_DIRECTORY / "layout"


def find_data_files(
    node: Node, content: bytes, suffixes: Iterable[str] = DATA_SUFFIXES
) -> list[Path]:
    """Returns the files that hold `content`. The node may be running."""
    paths = []
    for path in list_data_files(node, suffixes):
        with suppress(FileNotFoundError):
            if content in path.read_bytes():
                paths.append(path)
    return paths


def overwrite_bytes(path: Path, offset: int, size_bytes: int = 16) -> None:
    """Inverts the bytes in place, so the file keeps its inode and its size."""
    with path.open("r+b") as file:
        file.seek(offset)
        content = file.read(size_bytes)
        assert len(content) == size_bytes, f"{path} ends before offset {offset + size_bytes}"
        file.seek(offset)
        file.write(bytes(byte ^ 0xFF for byte in content))


def overwrite_content(paths: Iterable[Path], content: bytes) -> None:
    """Damages the first occurrence of `content` in each of `paths`, which must not be empty."""
    offsets = {path: path.read_bytes().index(content) for path in paths}
    assert offsets, f"no file holds {content[:32]!r}"
    for path, offset in offsets.items():
        overwrite_bytes(path, offset, min(len(content), 16))


def rewrite_values(node: Node) -> None:
    """Overwrites one KV value until the replicas of its slice fold their deltas into a base."""
    with node.connect() as client:
        for _ in range(MAX_SLICE_DELTA_MIB + 1):
            client.execute_command("KV.PUT", "padding", bytes(2**20))


def rewrite_properties(node: Node, source: int) -> None:
    """Does the same for the slice with the properties of `source`, with an edge that it removes."""
    edge = ("follow", source, 2**63)
    update_count = (MAX_SLICE_DELTA_MIB + 1) * 2**20 // 1000
    commands = [("EDGE.ADD", *edge, "PROPS", f"{index:1000}") for index in range(update_count)]
    with node.connect() as client:
        for start in range(0, update_count, 200):
            execute_pipeline(client, commands[start : start + 200])
        client.execute_command("EDGE.REMOVE", *edge)


def wait_until_saved(node: Node, content: bytes = b"", suffix: str = ".deltas") -> None:
    """Waits until the node has saved all that it applied, and a file with `suffix` has `content`.

    The node must have a short --checkpoint-interval-ms.
    """

    def is_saved() -> bool:
        metrics = client.info()
        is_settled = not (metrics["unsaved_delta_bytes"] or metrics["engine_busy"])
        return is_settled and bool(find_data_files(node, content, [suffix]))

    with node.connect() as client:
        wait_until(is_saved, f"a {suffix} file holds {content[:32]!r}")


def wait_until_stored(node: Node, content: bytes, suffix: str) -> Path:
    """Waits until exactly one file holds `content`, and the node has saved all that it applied.

    For the `suffix` ".base", `content` must be in a KV value. The function then overwrites another
    key until their slice is rewritten. The node must have a short --checkpoint-interval-ms.
    """
    if suffix == ".base":
        rewrite_values(node)
    with node.connect() as client:

        def find_only_file() -> Path | None:
            metrics = client.info()
            paths = find_data_files(node, content)
            is_settled = not (metrics["unsaved_delta_bytes"] or metrics["engine_busy"])
            return paths[0] if is_settled and [path.suffix for path in paths] == [suffix] else None

        path = wait_until(find_only_file, f"only one {suffix} file holds {content[:32]!r}")
    assert path is not None
    return path
