# `verify --repair` deletes adds that a decommissioned node of an earlier release lost

Open. An independent test of upgrades found this gap in [presumed losses](repair-deleted-adds.md). A cluster with two releases was
restored, and its node of the earlier release was then decommissioned instead of upgraded. The repair deleted 161 of 305 reverse
links that were the last copies of adds, and exited with status 0. It deleted none if that node was upgraded in place.

## Cause

Only this release marks the replicas of a copied store. The earlier release's snapshots carry neither that mark nor a loss term,
so the source's shard seems intact beside the target's shard, which has recorded a loss.

## Rejected fixes

The remaining nodes have the same state as if the target's shard had lost removals, where deleting the links is correct.
Restoring the links, or presuming a loss for every snapshot from an earlier release, would undo those removals. Neither was
implemented.

## Test

`LateLossRecordTest.RepairRestoresAddThatADecommissionedNodeHasLost` is an expected failure. It models the resulting state, because
the test suite has no binary of the earlier release.
