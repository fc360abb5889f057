# A long pipeline of reads made a later write fail

An independent test of clients found this. On a healthy cluster, redis-py ran a pipeline of 30,000 reads in 19 s. Six seconds later,
a pipeline of writes on that connection ended in `ConnectionError`, and none was applied.

## Cause

The reads [expired the connection](interrupted-backlogs.md) permanently, because no wait proves that a backlog has ended.

## Fix

A write that a network or proxy holds for long enough is late on any connection, so refusing it only on an expired one protects no promise.
`ArrivalTracker` therefore lets the arrival time advance again after either of these, measured on the monotonic clock:

| Observation | Why it is not a queue |
|---|---|
| One idle period of 10 s | After a partition that [keepalive probes tolerate](retransmitted-writes.md), queued bytes arrive sooner. |
| Consecutive idle periods that total 5 s, each counted up to 1 s and followed by less than 512 bytes | TCP resumes a queue with a full segment. It would have to stall five times, each time between two commands. |

Closing the idle connection instead was rejected by reasoning: a client that only reads and does not reconnect would get an error.

## Tests and cost

`AcceptsAWriteLongAfterAnExpiredBacklogOfReads` and `AcceptsWritesAfterAnExpiredBacklogAndFiveSecondsOfSingleReads` in `WriteExpiryTest` fail
without the fix. The `RefusesAWriteOfAnExpiredBacklogOfReads...` tests cover a stall, a suspension and a slow link.

A proxy that holds a write back in one of those two patterns now makes it late on an expired connection too. An earlier write is still
refused and closes the connection, because a queued one would be the same input.

An independent test confirmed that the original case, a write after 6 s of idleness, still fails.
`AcceptsAWriteSixSecondsAfterAnExpiredBacklogOfReads` is its expected failure.
