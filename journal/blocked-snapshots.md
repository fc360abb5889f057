# An obsolete replica blocked a snapshot for good

An independent test of replication found this.

## Symptom

Shards stayed unavailable although a majority of their nodes ran. In one case a node had missed the commit of a
merge and two later splits. In the other it had missed a split whose left half had no majority.

## Cause

A snapshot waits until no other local replica overlaps it. Only a confirmed leader's answer let the collector remove
that replica, and the leader needed the snapshot, or had no majority at all.

## Fix

The offered descriptor is applied state, so it proves a committed split or merge by itself. If no leader answers
within 2 s, an older replica that has not logged that change gives way:

| Its start key | Result |
|---|---|
| Lies in the newer shard | Its shard no longer exists. It becomes a remnant. |
| Precedes the newer shard | Its keys become a remnant. It stays a voter, refuses candidates with older logs than it had, and awaits a snapshot. |

A replica that has logged the split which created the offered shard commits that entry instead.

## Test and cost

`RecoveryTest.ReplicaThatMissedASplitDoesNotBlockTheRightHalf`. A replica that gives way needs a snapshot where
the log might have sufficed.

By reading, the wait for a leader remains if the replica is quarantined, or if it or its left neighbor has logged
another split or merge whose commit is unknown. That has not been reproduced.
