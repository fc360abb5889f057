# Writes of a pipeline applied 40 s after its client had gone

Independent tests of client histories found it. A pipeline of dependent adds kept applying for over 40 s
after its client had stopped reading, or had been cut off behind HAProxy. Twelve commands with
`EDGE.MERGE` applied writes 6 s after their arrival.

## Cause

`DeadlineClock` restarted the timeout of waiting commands while replies flowed and TCP heard from the
remote host. A kernel or a proxy acknowledges replies that no client receives. Any wait for an earlier
command counted as a long pipeline. The documents had been weakened to match.

## Fix

A write expires 5 s after the earliest moment at which it can have arrived, and nothing extends that.
Reads are still extended, except in a short pipeline that waits only for its own order.

The hard part is that moment. Input that the node does not read queues in its kernel, in a proxy and in
the client's kernel, and the socket is briefly empty many times while those queues drain. Only the last
option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| The last time at which the socket was empty | Each refill from a proxy gets a new timeout. |
| The last time at which the connection was idle | A multiplexing client is never idle, so one stall would fail its writes for good. |
| The kernel's receive window | It says nothing about a proxy. |
| **Read ahead, and stop the arrival time after real backpressure** | See below. |

A stalled connection reads up to 1 MiB ahead into spare input memory, and records the time of each read.
A client that bounds its outstanding commands therefore sees no backpressure. If at least 16 KiB accumulate
while the node does not read, `ArrivalTracker` stops the arrival time. It resumes when the node has waited for
input for as long as the backpressure lasted, up to 1 s, or has been idle for a twentieth of that, up
to 250 ms. These are judgments about TCP, not proofs: input that a network holds back for longer counts
as delay in the network, which only `DEADLINE` covers. [A later test](backlog-arrival-times.md) refined them.

## Tests

`WriteExpiryTest`, and `test_writes_of_a_client_that_stops_reading_settle`, which fails without the fix.

Each mechanism was disabled once. These tests of `WriteExpiryTest` then failed, among others:

| Disabled | Failing tests |
|---|---|
| The expiry and the checks for pauses | `...QueuedInAProxy...`, `DoesNotExtendTheDeadlines...`, `...WaitsForInputMemory...`, `CountsTheWaitForInputMemory...`, `ClosesAStalledConnection...`, `CountsASuspension...`, `...DrainsOverASlowLink`, `DoesNotStartAnAdministrativeChange...` |
| Probes | `...WritesExceedTheInputBuffer`, `...WithLargeReplies` |
| The end of a probe with its backpressure | `StopsWithholdingReplies...`, `...AfterAShortPause` |
| Reading ahead, and the end of backpressure | `...KeepsManyWritesOutstanding`, `...ConsecutiveBatches...`, `...IsNeverIdleAfterItsBacklog` |

## Cost

Writes that a pipeline cannot start within 5 s are refused. None starts within 100 ms of its deadline,
so only a slower one ends `INDETERMINATE`. `redis-cli --pipe` can no longer load a file that takes longer. After such a backlog,
new writes of that connection can be refused for up to 1 s. The effect on throughput was not measured.
