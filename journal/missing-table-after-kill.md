# A missing table cost the whole store after a kill during a compaction

Found by an independent test of storage.

## Symptom

The node was killed during a compaction, and one older table was deleted. The start retired the store as "older
than its tables", and `shard recover` could not open it.

## Cause

A missing table together with an unlisted one counted as proof of a lost compaction record. Every interrupted
compaction leaves an unlisted table.

## Fix

With `ENGINE_SEQUENCE`, the two cases need no distinction. A manifest that reaches its number lacks no commit, so
its tables that exist are right, and a missing one is a damaged range. If a compaction's record really is lost, the
unlisted tables are the only local copy of those rows. They move to `engine/unlisted/` with a copy of the manifest,
until a start finds no damage. The old rule remains for a store without that file.

Recording the manifest's size after each compaction would tell the cases apart. It was not built: it needs a new
format and a sync for each compaction, and would only turn the loss of a range into the loss of a store.

## Tests

`ConfinesMissingTableToItsRangeAfterInterruptedCompaction` is new. `KeepsCompactionOutputsThatManifestHasLost`
required the whole engine to be refused. It still does without the sequence file; with it, every affected key must
fail with `DataLoss`, and the outputs must stay on disk until the range is replaced.

## Cost

The unlisted tables take disk space until the first start after the repair.
