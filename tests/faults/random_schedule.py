"""The rounds of a seeded fault schedule."""

from fault_types import (
    CLUSTER_FAULTS,
    MINORITY_FAULTS,
    TRANSIENT_FAULTS,
    kill_nodes,
    shift_clocks,
)

# (node_count, replica_count)
CLUSTER_SHAPES = ((3, 3), (4, 3), (5, 3), (3, 3), (6, 5))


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
