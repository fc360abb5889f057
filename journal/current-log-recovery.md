# `shard recover` ignored the log files of running stores

An independent test of recovery found this.

## Symptom

One replica had a bad block, one lagged and one was lost. The recovery took that block's keys from the lagging
replica and exited with 0. Their later writes were gone, although the damaged node's log files held them.

## Cause

A current store offered only the entries in its memory, and only those of the replicas that overlapped a lost range.

## Fix

The survey pools every intact entry of each node's log segments, released or not, and of the logs that its surveyed replicas
retain for lagging members. It omits a shard whose local history has given way to another.

The log recycles segments during that read, and opening a missing file creates it. A mutex now keeps the reader from leaving
an empty segment, which the log would later recycle.

Two leads from reading were real, and have the same fix:

- A replica from before a split could not reach a lost right half, because the left half was healthy and offered no entries.
- A node that restarted between two attempts lost the entries of the replicas that the first had removed. The pool is now
  [on disk](recovery-memory.md).

## Tests and cost

`test_log_of_damaged_replica_continues_a_lagging_one`, `CheckpointedLogRecoveryTest`,
`RetainedLogOfADamagedReplicaContinuesALaggingOne` and `EntriesOfARemovedReplicaOutlastARestartBetweenAttempts`.

Every running node reads its whole log in each attempt, and copies it once. That time is unmeasured. A recycled segment is
gone, and a restart deletes the retained logs, so a replica that lags by more still loses those writes.
