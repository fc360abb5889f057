"""A retired store is either complete or absent."""

import shutil
import signal
from collections.abc import Callable

from file_faults import FileFaults
from harness import Cluster


def test_kill_during_removal_leaves_no_partial_store(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_cluster(3, thread_count=1)
    cluster.start()
    cluster.initialize()
    node = cluster.nodes[0]
    node.stop()
    shutil.rmtree(node.data_directory / "store/log")
    faults = FileFaults(node)
    faults.set_rule("remove", "kill", "/identity", skipped_call_count=1)
    faults.launch_node()
    assert node.process.wait(timeout=60) == -signal.SIGKILL
    assert not list(node.data_directory.glob("retired-*"))
    faults.clear_rule()
    node.start()
    cluster.wait_until_healthy()
    assert not (node.data_directory / "store/removed.tmp").exists()
