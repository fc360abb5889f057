"""Runs the recorder against a cluster while a test injects faults, then checks the history."""

import json
import random
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from faulty_cluster import TOOL_DIRECTORY, FaultyCluster, FaultyNode
from harness import run_program, start_program, wait_until

HISTORY_TOOL = TOOL_DIRECTORY / "hivegraph_history"
RECOVERY_TIMEOUT_SECONDS = 90
# Small enough that the recorder's hubs split, merge and get relays, and that the log is recycled.
SMALL_THRESHOLDS = {
    "split-link-count": 512,
    "merge-link-count": 256,
    "hot-reads-per-second": 20,
    "relay-fetches-per-second": 50,
    "checkpoint-interval-ms": 3000,
    "checkpoint-log-mib": 8,
    "dead-node-timeout-ms": 15000,
    "slow-request-ms": 5000,  # Keeps the logs readable.
}
# These can leave a history in superseded/, which makes `healthy` false until an operator moves it.
SUPERSEDING_FAULTS = ("old disk", "corrupt disk")


class RecordedRun:
    """The state that faults share. `nodes` are the current members of the cluster."""

    def __init__(self, cluster: FaultyCluster, seed: int, replica_count: int):
        self.cluster = cluster
        self.nodes: list[FaultyNode] = [node for node in cluster.nodes if node.is_running()]
        self.random = random.Random(seed)
        self.minority_size = replica_count // 2
        self.totals = Counter()
        self.intervals = []
        self.recorder: subprocess.Popen[str] | None = None

    def log_event(self, description: str, nodes: Sequence[FaultyNode] = ()) -> None:
        """Prints the wall time of the node logs and the monotonic time of the history."""
        names = " ".join(node.name for node in nodes)
        print(f"{time.strftime('%T')} {time.monotonic():.3f} {description} {names}", flush=True)

    def count_fault(self, name: str, nodes: Sequence[FaultyNode]) -> None:
        self.log_event(name, nodes)
        self.totals.update(["faults", f"faults: {name}"])

    def choose_minority(self) -> list[FaultyNode]:
        """Returns nodes without which every shard keeps its majority."""
        return self.random.sample(self.nodes, self.minority_size)

    def get_other_nodes(self, nodes: Sequence[FaultyNode]) -> list[FaultyNode]:
        return [node for node in self.nodes if node not in nodes]

    def sleep_between(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(self.random.uniform(min_seconds, max_seconds))

    @contextmanager
    def expect_state(self, state: str, nodes: Sequence[FaultyNode]) -> Iterator[None]:
        """Tells the checker the state of `nodes` during the block. See checker/checker.h."""
        start_ns = time.monotonic_ns()
        yield
        interval = {"state": state, "start_ns": start_ns, "end_ns": time.monotonic_ns()}
        self.intervals += [interval | {"node_index": node.index} for node in nodes]

    def start_stopped_nodes(self) -> None:
        for node in self.nodes:
            if not node.is_running():
                node.restart()

    def wait_for_recovery(self) -> None:
        """Starts the stopped processes. The cluster must then become healthy unaided.

        After one of SUPERSEDING_FAULTS, it need only become replicated.
        """
        self.start_stopped_nodes()
        self.log_event("waiting for recovery")
        wait_until(self._is_healthy, "every node reports health", RECOVERY_TIMEOUT_SECONDS)
        self.log_event("recovered")

    def _is_healthy(self) -> bool:
        addresses = {node.address for node in self.nodes}
        can_supersede = any(self.totals[f"faults: {name}"] for name in SUPERSEDING_FAULTS)
        condition = "replicated" if can_supersede else "healthy"
        for node in self.nodes:
            assert node.is_running(), f"{node.name} exited:\n{node.read_log()[-2000:]}"
            status = node.query_json("ADMIN.STATUS")
            if not status or not status[condition]:
                return False
            if addresses - {entry["address"] for entry in status["nodes"] if entry["live"]}:
                return False
        return True

    def stop_recorder(self) -> None:
        """Ends the load. The recorder lets its writes settle and makes its final reads."""
        self.recorder.stdin.close()
        assert self.recorder.wait(timeout=120) == 0

    def check_history(self, history_path: Path) -> None:
        """Deletes the history unless it has a violation."""
        intervals_path = history_path.with_name("intervals.json")
        intervals_path.write_text(json.dumps(self.intervals))
        command = (HISTORY_TOOL, "check", history_path, "--intervals", intervals_path)
        self.totals.update(json.loads(run_program(*command, timeout_seconds=900).stdout))
        assert self.totals["acknowledged_writes"] > 1000
        history_path.unlink()


@contextmanager
def start_unloaded_run(
    directory: Path,
    *,
    seed: int = 1,
    node_count: int = 3,
    spare_node_count: int = 0,
    replica_count: int = 3,
    server_options: dict | None = None,
    **cluster_options,
) -> Iterator[RecordedRun]:
    """Yields a healthy, empty cluster whose spare nodes have not been started."""
    print(f"seed {seed}; node logs and the history are in {directory}")
    total_count = node_count + spare_node_count
    options = SMALL_THRESHOLDS | (server_options or {})
    with closing(FaultyCluster(directory, total_count, options, **cluster_options)) as cluster:
        for node in cluster.nodes[:node_count]:
            node.start()
        cluster.initialize(replica_count)
        run = RecordedRun(cluster, seed, replica_count)
        run.wait_for_recovery()
        yield run


@contextmanager
def record_run(directory: Path, *, seed: int = 1, **options) -> Iterator[RecordedRun]:
    """Like start_unloaded_run, with load. Spare nodes get load once the test starts them."""
    history_path = directory / "history"
    with start_unloaded_run(directory, seed=seed, **options) as run:
        addresses = ",".join(node.address for node in run.cluster.nodes)
        command = (HISTORY_TOOL, "record", history_path, "--seed", seed, "--address", addresses)
        with start_program(*command, *run.cluster.client_arguments) as run.recorder:
            time.sleep(2)
            yield run
            run.wait_for_recovery()
            run.stop_recorder()
    run.check_history(history_path)
