"""Arguments that name a file or directory, but look like a URL, a remote path or a stream."""

from pathlib import Path

import pytest
from harness import Cluster, run_hivegraph

REMOTE_PATHS = ["s3://bucket/name", "remote:bucket/name", "user@host:name", "host:/name", "~/name"]
DIRECTORY_COMMANDS = [
    ("backup",),
    ("restore",),
    ("server", "--data-dir"),
    ("cluster", "up", "--dir"),
    ("bench", "--output"),
    ("user", "add", "name", "--role=read", "--password-file=/dev/null", "--users-file"),
]
FILE_COMMANDS = [("export", "--type=follow"), ("import", "--type=follow"), ("generate",)]


@pytest.mark.parametrize("command", DIRECTORY_COMMANDS + FILE_COMMANDS, ids=lambda words: words[0])
def test_remote_path_is_refused(command: tuple[str, ...], tmp_path: Path) -> None:
    for path in REMOTE_PATHS + (["-"] if command in DIRECTORY_COMMANDS else []):
        result = run_hivegraph(*command, path, check=False, cwd=tmp_path, timeout_seconds=30)
        assert result.returncode != 0
        assert f"must be a local path, but '{path}'" in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("path", ["2027-01-10T12:30:00", "./s3://bucket", "daily/12:30/full"])
def test_local_path_can_have_a_colon(shared_cluster: Cluster, tmp_path: Path, path: str) -> None:
    shared_cluster.run("backup", path, cwd=tmp_path)
    assert (tmp_path / path / "manifest.json").exists()
