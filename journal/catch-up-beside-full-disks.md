# No recovery beside nearly full leaders

The fault suite found this. With seeds 3, 13 and 24, `test_faults_with_data_beyond_the_cache` was sometimes not healthy after
90 s. Two nodes moved in and out of their disk reserves, and kept logging that a lagging replica will need a snapshot.

## Cause

Those seeds did not fail on demand. The same workload showed the same symptoms with 10 ms added to each write and sync of one node.

- Nothing made a transfer faster than its shard's writes. Three transfers that never ended took all slots of their reactor,
  and the queued ones lost their logs.
- A running transfer kept the entries that it had sent, so the leader's log grew to 700 MiB and its shards answered `FULL`.
- `FULL` was the only backpressure, and each compaction ended it. It began 11 times in 30 s.

## Partial fix

Under disk pressure, a transfer now discards the entries that its receiver has acknowledged. Another absent member may then need
a snapshot. The test is `SlowCatchUpTest.ReleasesTransferredEntriesWhenLeaderDiskIsNearlyFull`.

## Open: a receiver that is slower than the writes

Pacing [no longer keeps a transfer behind the writes](faults-at-load.md#a-transfer-that-never-ended), but a slow disk or link
can. `KnownIssueSlowReceiverTakesTheLeaderIntoItsDiskReserve` is the expected failure. Whether the original failures had such a transfer is unknown.

Commit 2272ee6 limited what a reactor's leaders apply to half of the log that the lagging node acknowledges, with a delay of at
most 500 ms for each entry. A limit for each shard had not sufficed, because the shards without a running transfer saturated the
receiver. In each of these runs, the slow node was erased and killed in turn, up to four times:

| Delay | Without either change | With both |
|---|---|---|
| 7 ms | No first recovery in 90 s; a disk was full 16 times | Recoveries in 14, 37, 38 and 53 s; no full disk |
| 10 ms | No first recovery in 90 s; a disk was full 11 times | A recovery in 17 s, then none in 90 s; no full disk |

That throttle was removed again. An independent test showed that four or five dependent writes then exceeded their 5 s on the
healthy nodes, with seven disk reserves free, while a batched load was not slowed at all.
`RunningOrStalledTransferDelaysNoWrite` guards against that. Delaying only the admission of large writes has not been tried.
