# `verify --repair` undid removals that arrived as a restored shard started

An independent test of restores found this regression of [versioned tombstones](repair-deleted-adds.md). In a cluster that had
been repaired before, clients removed edges while a restored node started. The next repair restored 345 of them.

## Cause

The leader asked for a versioned tombstone only if the shard had applied a loss record. Requests that wait for a restored shard
arrive when that record is only proposed. They stored tombstones without a version, which the repair ignores if an earlier repair
has recorded its version in the target's shard.

## Fix

At cluster version 6 the leader sets `uses_add_records` in every `Begin`. Whether the edge lies in an unrepaired range is decided
only when the command applies, for adds as well as removals.

## Test and cost

`LateLossRecordTest.RepairKeepsRemovalThatFollowsProposedRecord`. The leader copies each `Begin` command once more. The time was
not measured.
