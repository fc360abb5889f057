"""Seeded sequences of faults, alone and combined, while shards split, merge and move."""

from collections import Counter

from cold_edges import write_cold_edges
from fault_types import (
    CLUSTER_FAULTS,
    MINORITY_FAULTS,
    TRANSIENT_FAULTS,
    kill_nodes,
    shift_clocks,
)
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
