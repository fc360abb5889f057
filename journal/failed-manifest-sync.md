# A failed manifest sync destroyed the store

Found by an independent test of storage.

## Symptom

One `fdatasync` of `MANIFEST` returned `EIO`, and the node exited. The next start found a table missing and
retired the store. With that fault on all three nodes no key was readable, and `shard recover` found no replica.

## Cause

The record is in the file when its sync fails, so the next start reads it. RocksDB takes the edit for failed and
deletes its new tables. The guarded environment stopped appends after a failed *read*, but noticed no failed write,
and the file manager deleted through the default file system. After `ENOSPC` in a compaction's record the node kept
running.

RocksDB 7.8.3's `ProcessManifestWrites` shows a second case. If a rollover writes its new manifest but cannot
replace `CURRENT`, RocksDB advances its manifest number anyway, so the manifest that `CURRENT` names counts as obsolete.

## Fix

Any failure to create, write or sync a manifest or the next `CURRENT`, to rename it, or to sync the directory
sets the error latch. With the latch set, the environment refuses deletions and renames, and the file manager now
uses that environment. Every later read or commit fails, which stops the node.

A start also drops the manifest's last record if that record is unacknowledged, lacks a table, and the state before
it is complete. That opens a store which an older build left behind, unless that build has already started on it again.

The page engine replaces its manifest atomically, and keeps the extents of both versions after a failure. By reading,
it had one gap: the kernel reports a lost write to one sync only, so another reactor's commit could succeed
afterwards and name the lost pages. A failed sync of its file now fails all later commits. No test reaches that gap.

## Tests

`FailedManifestUpdateTest` fails each such call of an open, a compaction and a commit in turn, with `EIO` and
`ENOSPC`, and with a rollover at every record. `test_failed_sync_of_checkpoint_loses_nothing` fails the syncs of
a real node with either engine. `KeepsCommittedRowsAfterCrashAtAnyStepOfRollover` opens a copy of the files from before
each of those calls, and found no further loss.

## Cost

`ENOSPC` in a compaction's manifest record now stops the node, as one in a checkpoint does. No format changed.
