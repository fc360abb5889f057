"""SIGTERM ends a node with status 0 at any time."""

import fcntl
import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness import Cluster, wait_until


def has_open_file(process: subprocess.Popen[bytes], path: Path) -> bool:
    links = Path(f"/proc/{process.pid}/fd").iterdir()
    try:
        return any(link.readlink() == path for link in links)
    except FileNotFoundError:
        return False


def test_sigterm_ends_a_node_that_is_still_starting(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.kill()
    directory = node.data_directory.resolve()
    lock_descriptor = os.open(directory, os.O_RDONLY)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    node.process = subprocess.Popen(node.build_command())
    wait_until(lambda: has_open_file(node.process, directory), "the node waits for its lock")
    node.process.send_signal(signal.SIGTERM)
    os.close(lock_descriptor)
    assert node.process.wait(timeout=60) == 0


def test_sigterm_ends_a_node_that_finds_its_store_outdated(cluster: Cluster) -> None:
    node, *peers = cluster.nodes
    node.stop()
    outdated_directory = node.data_directory
    node.data_directory = shutil.copytree(outdated_directory, cluster.directory / "copy")
    node.start()
    cluster.wait_until_healthy()
    node.connect().execute_command("KV.PUT", "key", "value")
    node.delete_data()
    node.data_directory = outdated_directory
    node.extra_arguments = ["--shutdown-delay-ms=5000"]
    for peer in peers:
        peer.pause()
    node.start()
    node.process.send_signal(signal.SIGTERM)
    wait_until(lambda: "shutting down in 5000 ms" in node.read_log(), "the node shuts down")
    for peer in peers:
        peer.resume()
    assert node.process.wait(timeout=30) == 0
