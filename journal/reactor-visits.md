# Reactor visits on one machine

## Problem

A write visits a reactor about 13 times, and the cached main number had fallen below that of release 0.1.

## Measurement

A quiet machine of 32 AMD EPYC vCPUs, six nodes of three cores, 10M cached edges, no compiler profile, runs of
2.5 s, and three alternating rounds. Steal time was up to 3.2% for `36f6e7a` and 1.7% for the candidate. The
candidate had per-link pacing, overlapping syncs, the first version of tracing and the late input described
below. It ran more steps on each cluster, so its later ones may have met more background work.

| | `36f6e7a` | Candidate |
|---|---|---|
| Closed loop, thousands per core | 102, 90, 99 | 93, 91, 95 |
| Worst p99 at 90,000 per core, ms | 9.2, 14.8, 20.2 | 14.2, 16.9, 13.1 |
| At 110,000 | 24.6, 21.0, 22.0 | 20.5, 26.1, 29.2 |
| At 130,000 | 54, 50, 59 | Overloaded |
| Pooled clients at saturation, thousands per core | 39.5, 36.6, 36.9 | 34.1, 34.2, 35.0 |
| Unloaded page p50, ms | 0.48, 0.53, 0.52 | 0.48, 0.56, 0.49 |
| Unloaded add p50, ms | 1.68, 1.89, 1.82 | 1.95, 1.97, 1.85 |
| Three nodes of one core in zones, at half of their own saturation: thousands of operations/s | 339, 310, 333 | 276, 272, 268 |
| Their worst p99, ms | 20.0, 24.1, 19.5 | 20.7, 24.1, 22.5 |

**So the targets of 110,000 per core and of 15 ms in zones are missed, and the candidate was slower than
`36f6e7a` with pooled clients and near saturation.** The shares of tracing and pacing in that loss were not separated.

One cause was then found by reading: the pacer counted a frame's wait for a busy receiver as a queue in the
network, so a saturated link could wait 16 ms for nothing. It now subtracts that wait, and limits the interval
to 20 minimum round trips, which on loopback is a fraction of an iteration. **That correction has not been
measured on a quiet machine or on separate ones.** On a busy one, three nodes of one core then served pools at
42, 42 and 50 thousand per core, against 51, 48 and 57 for `36f6e7a`, which alone had the compiler profile.

## Where a typical write's time goes, at 110,000 per core

| Stage, ms | Three runs |
|---|---|
| Two hops and their replies | 2.8, 3.8, 3.3 |
| The leaders' two log syncs | 2.2, 2.7, 2.4 |
| Replication beyond those | 2.5, 3.3, 2.9 |
| Behind earlier replies | 2.4, 3.5, 3.1 |
| Queue, socket and send | 1.4, 1.7, 1.6 |
| At the driver | 12.7, 15.5, 14.4 |

Reactors computed for 79 to 86% of the time, sent for 12 to 16% and were idle for 2 to 5%. Both versions
saturate near 130,000, so this rate is about 85% of saturation, where iterations grow steeply. What stands in
the way is the CPU time of an operation, about 8 µs at saturation.

## What did not help

| Attempt | Result |
|---|---|
| Polling up to three more times before each flush (`experiments/late-input.patch`). Queueing theory promises half of the wait for each visit, with the same sends. | p50 at 110,000 per core: 12.7, 15.5 and 14.3 ms with it, and 14.2, 16.0 and 13.7 without. No gain in p99, with pooled clients or in the emulation. |
| A minimum iteration of 0.2 ms, at 30,000 per core | 32 to 27 µs for each operation, and 0.4 to 1.0 ms more at the median. Cores still look 80% busy, and clients that await each reply would slow down. |
| A minimum iteration of 0.3 ms, at 110,000 | p99 of 47, 88 and 215 ms |
| Reno instead of BBR between zones | p99 of 25.1, 22.0 and 21.3 ms, against 20.7, 24.1 and 22.5 |

## Not built

Forwarding between reactors is about two of the 13 visits. Removing it needs a link for each pair of reactors,
which cost 24% more CPU time for each message (`threading-model.md`). Asio's `epoll_ctl` before each read takes
1.6% of the samples with pipelined clients and 3.3% with pooled ones, and its timer 1.4%. At light load a page on
a large cluster still needs its request, its reply, a probe and a report, each in its own packet.
