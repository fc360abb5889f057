"""The change stream's protocol holds in each scenario, and each defect breaks it in one."""

import pytest
from change_stream_model import Defect, Model, Scenario

SCENARIOS = {
    "splits and merges": Scenario(write_count=3, range_change_count=2, has_partial_shipments=True),
    "clocks": Scenario(wall_times=(1, 2), has_intents=True, has_partial_shipments=True),
    "clocks of merges": Scenario(wall_times=(1, 2), range_change_count=2, advance_count=1),
    "blind apply": Scenario(
        written_keys=(0,),
        write_count=3,
        shipment_count=0,
        max_unapplied_count=4,
        advance_count=3,
        starts_recording=False,
        starts_with_cursor=False,
    ),
    "barriers": Scenario(
        shipment_count=1,
        wall_times=(1, 2),
        range_change_count=3,
        has_intents=True,
        starts_recording=False,
        starts_with_cursor=False,
    ),
    "expiry": Scenario(write_count=3, starts_with_cursor=False, has_expiry=True),
    "recovery": Scenario(
        written_keys=(0,),
        write_count=3,
        shipment_count=3,
        starts_with_cursor=False,
        has_recovery=True,
    ),
    "recovery of two shards": Scenario(
        range_change_count=1, starts_with_cursor=False, has_recovery=True
    ),
}

DETECTING_SCENARIOS = {
    Defect.ABORT_IS_RECORDED: "clocks",
    Defect.NO_WATERMARK: "splits and merges",
    Defect.MERGE_KEEPS_LEFT_SEQUENCE: "splits and merges",
    Defect.SHIPMENT_DIVIDES_EQUAL_SEQUENCES: "splits and merges",
    Defect.MERGE_KEEPS_LEFT_CLOCK: "clocks of merges",
    Defect.CLOCK_FOLLOWS_WALL_TIME: "clocks",
    Defect.RESOLVED_TIME_IGNORES_INTENTS: "clocks",
    Defect.RESOLVED_TIME_IGNORES_UNSHIPPED_RECORDS: "clocks",
    Defect.PREVIOUS_VALUE_IS_ONLY_OBSERVED: "blind apply",
    Defect.ADVANCE_OVERLAPS_ADVANCE: "blind apply",
    Defect.OBSERVATION_OVERLAPS_CONFIGURATION: "blind apply",
    Defect.RETAIN_REPLIES_AFTER_ONE_SHARD: "barriers",
    Defect.MERGE_KEEPS_LEFT_RETENTION: "barriers",
    Defect.NOW_IS_A_COMMIT_TIME: "barriers",
    Defect.EXPIRED_CURSOR_SKIPS_AHEAD: "expiry",
    Defect.RECOVERY_KEEPS_LINEAGE: "recovery",
    Defect.RECOVERY_KEEPS_EPOCH: "recovery of two shards",
    Defect.TRIMMED_SEQUENCE_IS_IGNORED: "recovery",
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_protocol_has_no_violation(name: str) -> None:
    violation, state_count = Model(SCENARIOS[name]).find_violation()
    print(f"{name}: {state_count} states")
    assert violation == ""


@pytest.mark.parametrize("defect", [defect for defect in Defect if defect != Defect.NONE])
def test_defect_causes_a_violation(defect: Defect) -> None:
    violation, _ = Model(SCENARIOS[DETECTING_SCENARIOS[defect]], defect).find_violation()
    print(f"{defect.name}: {violation}")
    assert violation != ""
