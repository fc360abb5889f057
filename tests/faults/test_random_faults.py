"""Seeded sequences of faults, alone and combined, while shards split, merge and move."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from cold_edges import EDGE_TYPE, write_cold_edges
from edge_files import import_edges
from harness import create_tls_options, wait_until
from purged_hubs import purge_hubs
from random_schedule import (
    get_run_options,
    inject_minority_fault,
    inject_rounds,
    kill_majority,
    restart_repeatedly,
)
from shard_churn import churn_shards

ROUND_COUNT = 10
STORAGE_COUNTERS = (
    "checkpoints_total",
    "rewrites_total",
    "cache_loads_total",
    "cache_preloads_total",
)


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
            # Only a checksum reveals a follower that has lost or misplaced a delta.
            assert run.cluster.run_json("verify")["findings"] == []
        sample_storage_counters(run)


def test_faults_with_data_beyond_the_cache(start_run, seed):
    """Restarts and snapshots meet checkpoints and rewrites, and leaders load evicted pages."""
    options = {"memory_mib": 128, "server_options": {"checkpoint-log-mib": 1 + seed % 3}}
    with start_run(**get_run_options(seed), **options) as run:
        inject_rounds_with_cold_edges(run)
    assert all(run.totals[name] > 0 for name in STORAGE_COUNTERS), run.totals


def test_faults_with_long_replays(start_run, seed):
    """Checkpoints are rare, so a restarted node replays megabytes of log for each shard."""
    server_options = {"checkpoint-log-mib": 32, "checkpoint-interval-ms": 30000}
    with start_run(**get_run_options(seed), server_options=server_options) as run:
        inject_rounds_with_cold_edges(run)


def test_faults_with_tls(start_run, seed, tmp_path):
    """Faults interrupt handshakes and large transfers on the client and peer ports."""
    with start_run(**get_run_options(seed), **create_tls_options(tmp_path)) as run:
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


def wait_for_checkpoints(node, checkpoint_count):
    def read_count():
        return node.try_command("INFO")["checkpoints_total"]

    final_count = read_count() + checkpoint_count
    description = f"{node.name} has written {checkpoint_count} checkpoints"
    wait_until(lambda: read_count() >= final_count, description, timeout_seconds=180)


def test_faults_with_deltas_over_imported_lists(start_run, seed):
    """The deltas of small changes span many checkpoints before a rewrite folds them."""
    server_options = {
        "checkpoint-log-mib": 1,
        "checkpoint-interval-ms": 30000,
        "split-link-count": 8192,  # A split would cause a rewrite.
    }
    with start_run(**get_run_options(seed), server_options=server_options) as run:
        edges = {edge: (run.random.getrandbits(40), b"") for edge in product(range(700), repeat=2)}
        changing_edges = run.random.sample(list(edges), 20000)
        for edge in changing_edges:
            del edges[edge]
        import_edges_under_faults(run, edges)
        with write_cold_edges(run, changing_edges, property_sizes=[0], constant_edges=edges):
            for inject_faults in (restart_repeatedly, inject_minority_fault, kill_majority):
                wait_for_checkpoints(run.nodes[0], 30 * run.cluster.thread_count)
                sample_storage_counters(run)
                inject_faults(run)
                run.wait_for_recovery()
            assert run.cluster.run_json("verify")["findings"] == []
    assert run.totals["rewrites_total"] > 0
