# `status` does not show that a repair is due

Open. A review of [the loss records](writes-before-repair.md) found it. After a restore or recovery, `status` reports a healthy
cluster while `EDGE.LOSSES` lists unrepaired ranges. Each removal there stores a tombstone until `verify --repair` runs.

`status` does not read the loss records. The shard's leader logs a warning when it records the loss. No fix has been attempted.

`test_status_reports_an_unrepaired_loss` in `tests/integration/test_writes_before_repair.py` is an expected failure.
