"""Checks the promises of conditional writes in random executions of the protocol's model."""

import os
from collections.abc import Callable, Iterator

import pytest
from edge_protocol_model import Cluster, Defect, Edge, Outcome, ViolationError, Write

SEED_COUNT = int(os.environ.get("HIVEGRAPH_MODEL_SEEDS", "500"))
MAX_DEFECT_SEED_COUNT = 20_000
LIST_NAMES = ["follow", "other"]
FOLLOW = Edge("follow", 0)
OTHER = Edge("other", 0)

Scenario = Callable[[Cluster], None]


def require(condition: bool, description: str) -> None:
    if not condition:
        raise ViolationError(description)


def race_guard_with_removal(cluster: Cluster, is_required: bool) -> None:
    if is_required:
        cluster.insert_edge(OTHER)
    removal_index = 0

    def invalidate_guard() -> Iterator[Write]:
        nonlocal removal_index
        yield Write(OTHER, is_add=not is_required)
        yield Write(FOLLOW, is_add=False)
        removal_index = len(cluster.history) - 1

    follow = Write(FOLLOW, guards=((OTHER, is_required),))
    cluster.execute_clients([invalidate_guard(), iter([follow] * 2), iter([follow])])
    require(all(FOLLOW not in state for state in cluster.history[removal_index:]), "guard violated")


def race_block(cluster: Cluster) -> None:
    race_guard_with_removal(cluster, is_required=False)


def race_cancelled_request(cluster: Cluster) -> None:
    race_guard_with_removal(cluster, is_required=True)


def race_mutual_guards(cluster: Cluster) -> None:
    pairs = [(FOLLOW, OTHER), (OTHER, FOLLOW)]
    cluster.execute_clients([iter([Write(own, guards=((peer, False),))]) for own, peer in pairs])
    require(len(cluster.reverse_links) == 1, "mutual guards need one winner")


def race_limit(cluster: Cluster) -> None:
    """An add whose guard fails holds a part of the limit for a while."""
    limit = cluster.random.randint(1, 3)
    writes = [Write(Edge("follow", target), max_degree=limit) for target in range(3)]
    writes.append(Write(Edge("follow", 3), max_degree=limit, guards=((OTHER, True),)))
    cluster.execute_clients([iter([write]) for write in writes])
    require(len(cluster.reverse_links) <= limit, "limit exceeded")
    require(len(cluster.reverse_links) == limit, "limit not reached")


def race_limit_with_removals(cluster: Cluster) -> None:
    cluster.insert_edge(FOLLOW)
    edges = [Edge("follow", target) for target in range(4)]
    cluster.execute_clients(
        [iter([Write(edge, max_degree=2), Write(edge, is_add=False)]) for edge in edges]
    )
    require(all(len(state) <= 2 for state in cluster.history), "limit exceeded")


def race_conditions_of_one_edge(cluster: Cluster) -> None:
    cluster.insert_edge(FOLLOW)
    cluster.execute_clients(
        [
            iter([Write(FOLLOW, properties="updated", mode="XX", time=9)] * 2),
            iter([Write(FOLLOW, is_add=False), Write(FOLLOW, time=2, mode="NX", properties="new")]),
            iter([Write(FOLLOW, is_add=False, mode="IFTIME")] * 2),
        ]
    )
    require(cluster.reverse_links == {FOLLOW: 2}, "wrong edge remains")


def check_rejections(cluster: Cluster) -> None:
    """A rejected condition was false at some time during its call."""
    for call in cluster.calls:
        if call.outcome is not Outcome.REJECTED:
            continue
        write, states = call.write, cluster.history[call.start_index : call.end_index]
        seen_edges = {edge for state in states for edge in state if edge != write.edge}
        is_justified = write.max_degree is not None and len(seen_edges) >= write.max_degree
        for state in states:
            is_justified |= any((edge in state) != required for edge, required in write.guards)
            is_justified |= write.mode == "XX" and write.edge not in state
            is_justified |= write.mode == "IFTIME" and state.get(write.edge) != write.time
        require(is_justified, "spurious rejection")


def find_violation(scenario: Scenario, defect: Defect, seed: int) -> str | None:
    cluster = Cluster(seed, defect, LIST_NAMES)
    try:
        scenario(cluster)
        check_rejections(cluster)
    except ViolationError as error:
        return str(error)
    return None


@pytest.mark.parametrize(
    "scenario",
    [
        race_block,
        race_cancelled_request,
        race_mutual_guards,
        race_limit,
        race_limit_with_removals,
        race_conditions_of_one_edge,
    ],
)
def test_protocol_keeps_its_promises(scenario: Scenario) -> None:
    for seed in range(SEED_COUNT):
        assert find_violation(scenario, Defect.NONE, seed) is None, f"seed {seed}"


@pytest.mark.parametrize(
    ("defect", "scenario", "expected_violation"),
    [
        (Defect.NO_REVERSE_FENCE, race_block, "copies differ"),
        (Defect.NO_FORWARD_FENCE, race_limit, "copies differ"),
        (Defect.COMMIT_INHERITED_INTENT, race_block, "guard violated"),
        (Defect.PREPARE_BEFORE_CHECK, race_block, "guard violated"),
        (Defect.CHECK_BEFORE_INTENT, race_block, "guard violated"),
        (Defect.IGNORE_UNDECIDED_GUARD, race_block, "guard violated"),
        (Defect.IGNORE_LATER_GUARD, race_mutual_guards, "mutual guards need one winner"),
        (Defect.WAIT_FOR_EVERY_GUARD, race_mutual_guards, "no progress"),
        (Defect.IGNORE_UNDECIDED_LINKS, race_limit, "limit exceeded"),
        (Defect.COUNT_LATER_LINKS, race_limit, "no progress"),
        (Defect.COUNT_BELOW_WATERMARK, race_limit, "limit exceeded"),
        (Defect.UNRECORDED_REJECTION, race_conditions_of_one_edge, "reply contradicts the effect"),
    ],
)
def test_model_finds_defect(defect: Defect, scenario: Scenario, expected_violation: str) -> None:
    seeds = range(MAX_DEFECT_SEED_COUNT)
    assert any(find_violation(scenario, defect, seed) == expected_violation for seed in seeds)
