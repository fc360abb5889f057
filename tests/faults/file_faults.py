"""Controls file_fault_main.cc: faults of selected files, and the loss of directory changes."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Literal, NamedTuple

from faulty_cluster import TOOL_DIRECTORY
from harness import Node


class DirectoryChange(NamedTuple):
    event: str  # "create", "rename" to a new name, or "replace".
    path: Path
    old_path: Path | None = None  # The source of a rename, or a link to the replaced file.


class FileFaults:
    """Takes effect at the next start of `node`."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._directory = node.cluster.directory / f"{node.name}.file_faults"
        self._directory.mkdir()
        self._journal_path = self._directory / "journal"
        self._journal_path.touch()
        self.environment = os.environ | {
            "LD_PRELOAD": str(TOOL_DIRECTORY / "libhivegraph_file_fault.so"),
            "HIVEGRAPH_FILE_FAULT_DIRECTORY": str(self._directory),
        }
        node.process_options["env"] = self.environment

    def set_rule(
        self,
        call: Literal["read", "sync", "create", "remove"],
        action: Literal["fail", "kill", "block"],
        path_part: str,
        *,
        skipped_call_count: int = 0,
        offset: int = -1,
    ) -> None:
        """A `$` in `path_part` matches the end of a path. A failing call returns EIO."""
        path = self._directory / "next_rule"
        path.write_text(f"{call} {action} {skipped_call_count} {offset} {path_part}\n")
        path.rename(self._directory / "rule")

    def fail_sector(self, path: Path, offset: int) -> None:
        """Fails reads of this file, also after a rename, but not those of its replacement."""
        # The link keeps the file system from reusing the inode.
        self._node.data_directory.with_suffix(".bad_file").hardlink_to(path)
        self.set_rule("read", "fail", f"${path.stat().st_ino}$", offset=offset)

    def clear_rule(self) -> None:
        (self._directory / "rule").unlink()

    def launch_node(self) -> None:
        """Starts the node without waiting, because the rule can end it before it listens."""
        with self._node.log_path.open("ab") as log_file:
            self._node.process = subprocess.Popen(
                self._node.build_command(), stdout=log_file, stderr=log_file, env=self.environment
            )

    def count_faults(self) -> int:
        return sum(event == "fault" for event, _ in self._read_journal())

    def list_unsynced_changes(self) -> list[DirectoryChange]:
        changes: list[DirectoryChange] = []
        for event, paths in self._read_journal():
            if event == "sync":
                changes = [change for change in changes if change.path.parent != paths[0]]
            elif event != "fault":
                changes.append(DirectoryChange(event, *paths))
        return changes

    def lose_unsynced_changes(self, *, undoes_replacements: bool = False) -> None:
        """Removes the new names, but keeps all deletions, as POSIX allows."""
        for event, path, old_path in reversed(self.list_unsynced_changes()):
            if event == "replace":
                if undoes_replacements:
                    old_path.rename(path)
            elif old_path and path.exists():
                path.rename(old_path)
            elif path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink(missing_ok=True)
        self._journal_path.write_text("")

    def _read_journal(self) -> list[tuple[str, list[Path]]]:
        rows = [line.split("\t") for line in self._journal_path.read_text().split("\n")[:-1]]
        return [(event, [Path(path) for path in paths]) for event, *paths in rows]
