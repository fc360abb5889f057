# The arrival time of a backlog was wrong in both directions

An independent test of the fix for [late pipeline writes](late-pipeline-writes.md) found three bugs.

## Recent writes were refused

A client that kept 10,000 adds with properties outstanding got only `UNAVAILABLE` from 4.8 s on, although
no reply took over 0.6 s. So did consecutive batches of 60 MB. Their input exceeded what the node reads ahead,
so the connection was never idle for long enough, and its arrival time stayed at the start of the load.

A full socket looks the same for such a client as for an old queue. A larger buffer would only move the
limit, and was not tried. After 500 ms of backpressure, a write now starts a **probe**: the node keeps executing
but withholds the replies. A client that waits for replies falls silent, which proves that nothing is queued,
and the arrival time advances. The probe also ends at that write's deadline, at 64 MiB of replies, when the
backpressure ends, or when their memory is needed.

## A slowly draining queue got new timeouts

A backlog of 6 MB in HAProxy applied a write 17 s late if it drained at 2.5 MB/s, or if the proxy paused for
1.2 s. Any 1 s of waiting for input ended the backpressure.

After long backpressure, only waits between commands now count, each up to 250 ms, and waits inside a
command count against them: a queue is cut at arbitrary bytes. A stream that never pauses between commands
recovers after 30 s of waiting. No rule can be complete, because a proxy that stops between two commands sends
the same bytes at the same times as a client that was idle.

## Administrative changes never expired

`EDGE.CREATETYPE` and `ADMIN.DECOMMISSION` ran after 15 s behind a stalled pipeline, because only commands
that load can refuse checked their deadline. Now every write does before it starts.

## Regressions of these fixes

A second independent test found three. Each has a `WriteExpiryTest` that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| A bounded pipeline of reads and writes lost all writes after 5 s. | Every probe ended at 1 MiB of replies, before the client stopped sending. | The limit is the reply memory, up to 64 MiB. |
| After a pause of 0.6 s, a client with a constant rate got no reply for 4.3 s. | The probe continued after the backpressure had ended. | It ends with the backpressure. |
| After a pause of 1.3 s, a block-buffered stream was refused for 26 s. | All its waits were inside commands, so only the 30 s limit applied. | Backpressure below 2 s ends after an equal total wait. |

The third fix has a cost: a slowly draining queue can get new timeouts after up to 2 s of backpressure, instead of 1 s.
A drain limit proportional to any backpressure was rejected, because it would do so for an expired queue too.

Two limits remain, and the first has an expected-failure test:

- A pipeline whose outstanding replies exceed the reply memory still has its writes refused after 5 s.
- A client that sends regardless of replies still gets none until the backpressure ends, up to 2 s after a stall.

The first cannot be removed within bounded memory: while the socket stays full, recent writes and an old queue are the
same input, and the 10 s require refusing both. That also holds for outstanding writes that leave no time for a probe.

The 30 s limit has [since been removed](interrupted-backlogs.md).

## Tests and cost

`WriteExpiryTest` has a test for each. A client with such a backlog gets its replies in bursts, and idles for
about a twentieth of the time. A pipeline of administrative changes must start them all within 5 s.

One case improved but still had refusals. With 5,000 outstanding adds on each of 16 connections to a saturated
cluster on four CPUs, 3 to 8% got `UNAVAILABLE` in four runs. Before writes expired, none did, and the slowest
reply took 2.2 s. Starting probes after 500 ms instead of 1 s did not help. The cause was
[unequal windows](unequal-windows.md).
