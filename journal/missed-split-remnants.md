# A missed split deleted the last copy of the other half

An independent test of recovery found this. The simulator had met it, and tolerated it.

## Symptom

A node was down during a split. The right half then lost its other two replicas. When the node returned, the
left half's snapshot deleted its keys of both halves, and `shard recover` found no copy of the right one.

## Cause

Four paths deleted a replica's whole range on evidence about its start key only: a snapshot of the replica, a
snapshot of a shard that had absorbed it, the collector, and the notice of its removal.

## Fix

Each of them keeps the rest of the range as a remnant, in the same atomic batch. A remnant has epoch 0, as
the unused parts of a recovery always had, and records its source's epoch and log position for the ranking. It
includes the entries that the replica had logged but not applied. The collector follows a range through all of
its current shards, and keeps what has no leader or still has a member on this node.

Refusing the snapshot instead could deadlock, because the left half may need this node for its majority.

## Tests and cost

`RecoveryTest.SnapshotOfTheLeftHalfKeepsTheLastCopyOfTheRightHalf` and
`RemovalFromTheLeftHalfKeepsTheLastCopyOfTheRightHalf`. The simulator now fails if a recovery finds no copy.
The keys stay in the engine, so nothing is copied, but their space is freed later. Installing such a snapshot
first applies the old log. In one run of an independent test, catching up after 449 missed splits took 16.9 s instead of 2.0 s. `ShardState` has one more field.
