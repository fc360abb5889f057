"""The purge subcommand during seeded faults."""

from cold_edges import EDGE_TYPE
from edge_files import HUB_ID, export_edges, generate_edges, import_edges
from fault_types import delay_disks
from harness import start_program, wait_until
from random_schedule import (
    get_run_options,
    inject_minority_fault,
    kill_majority,
    restart_repeatedly,
)
from shard_churn import churn_shards

# Each purge takes about a third of the hub's edges, whose times have 1 to 40 bits.
MIN_TIMES_MS = (2**26, 2**12, 0)


def read_hub_degree(run) -> int | None:
    degrees = [
        run.nodes[0].try_command("EDGE.DEGREE", EDGE_TYPE, direction, HUB_ID)
        for direction in ("OUT", "IN")
    ]
    return None if None in degrees else sum(degrees)


def purge_through_faults(run, inject_faults, since_ms: int, initial_degree: int) -> None:
    wait_until(lambda: read_hub_degree(run) == initial_degree, "the hub's degree is current")
    options = ("--type", EDGE_TYPE, "--since", since_ms, "--connections=1")
    with start_program(*run.cluster.build_command("purge", HUB_ID, *options)) as process:
        with delay_disks(run, run.nodes, delay_seconds=0.2):
            wait_until(
                lambda: read_hub_degree(run) not in (None, initial_degree),
                "the purge has removed edges",
            )
            assert process.poll() is None, "the purge ended before the fault"
            inject_faults(run)
        run.wait_for_recovery()
        assert process.wait(timeout=180) == 0


def test_purge_under_faults(start_run, seed):
    edges = generate_edges(60_000, seed)
    with start_run(**get_run_options(seed), server_options={"split-link-count": 4096}) as run:
        import_edges(run.cluster, EDGE_TYPE, edges)
        rounds = run.random.sample([inject_minority_fault, kill_majority, restart_repeatedly], 3)
        for inject_faults, since_ms in zip(rounds, MIN_TIMES_MS, strict=True):
            with churn_shards(run):
                purge_through_faults(
                    run, inject_faults, since_ms, sum(HUB_ID in edge for edge in edges)
                )
            edges = {
                edge: state
                for edge, state in edges.items()
                if HUB_ID not in edge or state[0] < since_ms
            }
            assert export_edges(run.cluster, EDGE_TYPE) == edges
        run.wait_for_recovery()
        assert run.cluster.run_json("verify")["findings"] == []
