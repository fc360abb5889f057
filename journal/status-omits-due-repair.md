# `status` did not show that a repair is due

A review of [the loss records](writes-before-repair.md) found it. After a restore or recovery, `status` reported a healthy
cluster while `EDGE.LOSSES` listed unrepaired ranges, because it read no loss records.

**Fix.** [Every shard learns of a loss](repair-after-losses-in-turn.md), so `status` asks the first shard of the graph and prints a line if
it has an unrepaired one. It skips the query with `--json` or `--wait-healthy`, and while a shard is unavailable. After a repair that was interrupted while it
ended the losses, the first shard can be repaired before the others.

**Test.** `test_status_reports_an_unrepaired_loss`. The cost is one read for each `status`, which the metrics count.
