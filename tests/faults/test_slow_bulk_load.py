"""A bulk load whose shards answer nothing for longer than the client's retry timeout."""

import subprocess
import time
from pathlib import Path

from harness import Cluster, wait_until

RETRY_TIMEOUT_SECONDS = 60


def test_load_outlasts_the_retry_timeout(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    try:
        cluster.start()
        cluster.initialize()
        client = cluster.connect()
        command = cluster.build_command("generate", "--load", "--bulk", "--scale=0.1")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as loader:
            try:
                wait_until(lambda: client.execute_command("BULK.STATUS", "follow")[5], "planned")
                for node in cluster.nodes[1:]:
                    node.pause()
                time.sleep(RETRY_TIMEOUT_SECONDS + 25)
                assert loader.poll() is None, loader.stderr.read()
                for node in cluster.nodes[1:]:
                    node.resume()
                assert loader.wait(timeout=120) == 0, loader.stderr.read()
            finally:
                loader.kill()
        cluster.run("verify")
    finally:
        cluster.close()
