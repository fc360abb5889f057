"""Seeded sequences of faults, alone and combined, while shards split, merge and move."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from cold_edges import EDGE_TYPE, write_cold_edges
from edge_files import import_edges
from fault_types import (
    CLUSTER_FAULTS,
    MINORITY_FAULTS,
    TRANSIENT_FAULTS,
    kill_nodes,
    shift_clocks,
)
from harness import wait_until
from purged_hubs import purge_hubs
from shard_churn import churn_shards

ROUND_COUNT = 10
# (node_count, replica_count)
CLUSTER_SHAPES = ((3, 3), (4, 3), (5, 3), (3, 3), (6, 5))
STORAGE_COUNTERS = ("partial_checkpoints_total", "cache_patches_total", "cache_preloads_total")


def hold_fault(run):
    """Waits for less than a failover, for more, or for longer than a write takes to settle."""
    run.sleep_between(*run.random.choice([(0.1, 1), (1, 4), (1, 4), (1, 4), (5, 12)]))


def inject_minority_fault(run):
    with run.random.choice(MINORITY_FAULTS)(run, run.choose_minority()):
        hold_fault(run)


def inject_combined_faults(run):
    first_nodes = run.choose_minority()
    second_nodes = run.random.sample(run.get_other_nodes(first_nodes), run.minority_size)
    with run.random.choice(TRANSIENT_FAULTS)(run, first_nodes):
        run.sleep_between(0, 2)
        with run.random.choice(MINORITY_FAULTS)(run, second_nodes):
            hold_fault(run)
        run.start_stopped_nodes()
        run.sleep_between(0, 2)


def inject_cluster_fault(run):
    with run.random.choice(CLUSTER_FAULTS)(run, run.nodes):
        hold_fault(run)


def kill_majority(run):
    survivors = run.choose_minority()
    with (
        kill_nodes(run, run.get_other_nodes(survivors)),
        run.expect_state("no_majority", survivors),
    ):
        hold_fault(run)


def restart_repeatedly(run):
    """Kills nodes during their recovery, with wall clocks that differ at each start."""
    for _ in range(3):
        nodes = run.random.sample(run.nodes, run.random.randint(1, len(run.nodes)))
        with kill_nodes(run, nodes), shift_clocks(run, nodes):
            run.start_stopped_nodes()
            run.sleep_between(0, 1.5)


ROUND_WEIGHTS = {
    inject_minority_fault: 8,
    inject_combined_faults: 7,
    inject_cluster_fault: 3,
    kill_majority: 1,
    restart_repeatedly: 1,
}


def get_run_options(seed):
    node_count, replica_count = CLUSTER_SHAPES[seed % len(CLUSTER_SHAPES)]
    return {"seed": seed, "node_count": node_count, "replica_count": replica_count}


def inject_rounds(run, round_count):
    rounds = run.random.choices(list(ROUND_WEIGHTS), ROUND_WEIGHTS.values(), k=round_count)
    for inject_faults in rounds:
        inject_faults(run)
        run.wait_for_recovery()
        run.sleep_between(1, 4)


def test_random_faults(start_run, seed):
    with start_run(**get_run_options(seed)) as run, churn_shards(run):
        inject_rounds(run, ROUND_COUNT)


def sample_storage_counters(run):
    """A restart resets a counter, so the totals keep the highest value of any node."""
    for node in run.nodes:
        metrics = node.try_command("INFO") or {}
        run.totals |= Counter({name: metrics.get(name, 0) for name in STORAGE_COUNTERS})


def inject_rounds_with_cold_edges(run):
    with write_cold_edges(run):
        for _ in range(2):
            sample_storage_counters(run)
            with churn_shards(run):
                inject_rounds(run, ROUND_COUNT // 2)
                sample_storage_counters(run)
                restart_repeatedly(run)
            run.wait_for_recovery()
            # Only a checksum reveals a follower that has applied a patch incorrectly.
            assert run.cluster.run_json("verify")["findings"] == []
        sample_storage_counters(run)


def test_faults_with_data_beyond_the_cache(start_run, seed):
    """Restarts and snapshots meet partial checkpoints, and followers patch evicted lists."""
    options = {"memory_mib": 128, "server_options": {"checkpoint-log-mib": 1 + seed % 3}}
    with start_run(**get_run_options(seed), **options) as run:
        inject_rounds_with_cold_edges(run)
    assert all(run.totals[name] > 0 for name in STORAGE_COUNTERS), run.totals


def test_faults_with_long_replays(start_run, seed):
    """Checkpoints are rare, so a restarted node warms its cache and defers its followers."""
    server_options = {"checkpoint-log-mib": 32, "checkpoint-interval-ms": 30000}
    with start_run(**get_run_options(seed), server_options=server_options) as run:
        inject_rounds_with_cold_edges(run)


def test_faults_with_purged_hubs(start_run, seed):
    """Links are added to sub-partitions that pages skip, while their leaders change."""
    with start_run(**get_run_options(seed)) as run, purge_hubs(run):
        inject_rounds(run, ROUND_COUNT // 2)
        with churn_shards(run):
            inject_rounds(run, ROUND_COUNT // 2)
    assert run.totals["checked_pages_of_purged_hubs"] > 0


def import_edges_under_faults(run, edges):
    with ThreadPoolExecutor() as executor:
        future = executor.submit(import_edges, run.cluster, EDGE_TYPE, edges)
        wait_until(
            lambda: future.done() or run.nodes[0].try_command("EDGE.DEGREE", EDGE_TYPE, "IN", 0),
            "the import has started",
        )
        kill_majority(run)
        run.wait_for_recovery()
        future.result()


def wait_for_partial_checkpoints(node, checkpoint_count):
    def read_count():
        return node.try_command("INFO")["partial_checkpoints_total"]

    final_count = read_count() + checkpoint_count
    description = f"{node.name} has written {checkpoint_count} partial checkpoints"
    wait_until(lambda: read_count() >= final_count, description, timeout_seconds=180)


def test_faults_with_postponed_write_backs(start_run, seed):
    """Small changes keep large values dirty for more than a cycle of 16 partial checkpoints."""
    server_options = {
        "checkpoint-log-mib": 1,
        "checkpoint-interval-ms": 30000,
        "split-link-count": 8192,  # A split would force a full checkpoint.
    }
    with start_run(**get_run_options(seed), server_options=server_options) as run:
        edges = {edge: (run.random.getrandbits(40), b"") for edge in product(range(700), repeat=2)}
        changing_edges = run.random.sample(list(edges), 20000)
        for edge in changing_edges:
            del edges[edge]
        import_edges_under_faults(run, edges)
        with write_cold_edges(run, changing_edges, property_sizes=[0], constant_edges=edges):
            for inject_faults in (restart_repeatedly, inject_minority_fault, kill_majority):
                wait_for_partial_checkpoints(run.nodes[0], 30 * run.cluster.thread_count)
                inject_faults(run)
                run.wait_for_recovery()
            assert run.cluster.run_json("verify")["findings"] == []
