# No recovery beside nearly full leaders

The fault suite found this. With seeds 3, 13 and 24, `test_faults_with_data_beyond_the_cache` was sometimes not healthy after
90 s. Two nodes moved in and out of their disk reserves, and kept logging that a lagging replica will need a snapshot.

## Cause

Those seeds did not fail on demand. The same workload showed the same symptoms with 10 ms added to each write and sync of one node.

- Nothing made a transfer faster than its shard's writes. Three transfers that never ended took all slots of their reactor,
  and the queued ones lost their logs.
- A running transfer kept the entries that it had sent, so the leader's log grew to 700 MiB and its shards answered `FULL`.
- `FULL` was the only backpressure, and each compaction ended it. It began 11 times in 30 s.

## Fix

Under disk pressure, `TransferThrottle` limits what a reactor's leaders apply for a lagging node to half of the retained log
that the node acknowledges. The sender also discards the acknowledged entries.

A limit for each shard was tried first. The shards without a running transfer still saturated the receiver.

`SlowCatchUpTest` has three deterministic tests, which failed before. In each of these runs, the slow node was erased and
killed in turn, up to four times:

| Delay | Before | After |
|---|---|---|
| 7 ms | No first recovery in 90 s; a disk was full 16 times | Recoveries in 14, 37, 38 and 53 s; no full disk |
| 10 ms | No first recovery in 90 s; a disk was full 11 times | A recovery in 17 s, then none in 90 s; no full disk |

## Cost and limits

Writes beside a low disk are slower during a catch-up, by up to 500 ms for each entry. That bound keeps requests within their
deadlines, but a load that fills a shard's queue twice a second can still outrun a transfer, until `FULL`.

With 10 ms, the slow node could not follow the
writes even without a fault: 4 of 20 samples were healthy. Its transfers ended, but other replicas lagged meanwhile. Only
limiting all writes to the slowest replica would prevent that. Whether the original failures had such a node is unknown.
