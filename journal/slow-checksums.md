# `verify` failed beside a slow replica

The fault suite found this on an overloaded machine. In `test_faults_with_data_beyond_the_cache` with seed 13, `verify` ended
after 129 s with "a replica of shard 12 did not report its checksum". All nodes were running.

## Cause

The leader could not tell a slow replica from one that applies nothing.

- It waited 20 s for the checksums. A retry then logged another checksum entry, whose scan queued behind the first, and ignored the
  first one's result. So a checksum that always took over 20 s was never compared. Checksums are background work: with 14 busy
  loops on that test's four CPUs, the slowest took 9.3 s.
- A lagging replica failed an attempt at once, so 50 attempts allowed it about 10 s to catch up. Each still made the other replicas
  scan the shard.

The [retry limit of 60 s](verify-frozen-node.md#two-more-timeouts) left about four attempts of the first kind instead of 50.
The logs do not show which kind ended that run.

## Fix

The leader logs no checksum entry while a replica lags. Every 2 s it asks each awaited replica for its progress: applied entries,
received chunks of transfers, a running replay or a running checksum. If all of them have made progress after 20 s, it answers
`Aborted`, and the retry waits for the same entry. Such attempts do not count toward the 60 s.

The query and its reply are appended fields of a checksum report with index 0, which older releases ignore. Their replicas
therefore show no progress, and keep the 20 s.

## Tests

`ReplicaComparisonTest.WaitsForSlowChecksum` and `WaitsForSlowCatchUp` fail without the fix.
`StopsRetryingIfALiveReplicaAppliesNoEntry`, `ProgressOfOneReplicaDoesNotExtendTheWaitForABlockedOne` and
`StopsWaitingForAChecksumThatNeverCompletes` bound the wait.

## Cost

A running checksum counts as progress even if its read hangs, and so does a replica that never overtakes the writes. `verify` then
fails after 11 minutes, and 1 s more for each MiB of the shard. Beside a live replica that lags without progress, it fails after
80 s instead of 10 s. A shard rarely splits or moves while its checksums are awaited.
