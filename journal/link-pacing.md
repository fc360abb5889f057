# Pacing each link by itself

## Problem

Reviews of `36f6e7a` found that the main job loses to waiting, not to work:

| Starting figure | Value |
|---|---|
| Emulated 24 nodes of 8 reactors, 2.4M operations/s: add p50 / p99 | 18.2 / 23.3 ms |
| Of a write's 15.1 ms inside that cluster | 4.0 network and syncs, 4.0 pacer, 4.1 hand-overs to sleeping reactors, 1.0 previous sync |
| The same with 198 nodes of one reactor at 23.8M/s, without CPU time | 12.7 / 15.4 ms |
| Links per reactor at 24 nodes | 0 to 7 |
| Three nodes in zones 1 ms apart, at half of saturation: p99 | 19 to 29 ms |
| One machine, in memory, 40,000 per core | A write waits for about 15 iterations; p99 reaches 20 ms at 60% of saturation |
| Cached main number, per core | 38,000 and 73,000; release 0.1 had 77,000 and 88,000 |
| Pooled clients, per core | 34,000 to 51,000 |
| 24 separate machines, cached, 600,000 and 2.4M operations/s: p50 | 97 and 475 ms, at bare round trips of 9 and 15 ms |
| Packets a second of such a machine at 1,000 and 100,000 operations/s | 9,900 and 21,000 |

All links of a reactor shared one budget, so a batch's wait grew with the reactor's link count. A paced
reactor slept for 1 ms between polls, also while its siblings handed it work.

## Design

- Each link has a token bucket of three batches. A link that sends less than once per interval never waits.
- The interval is the link's minimum round trip, at most 1 ms. Raft messages wait a quarter of it.
- Frames echo a timestamp. If the round trip persistently exceeds its minimum by more than the
  interval, that queueing delay becomes the interval. The estimate falls by an eighth of each difference
  and rises by a sixteenth of a bounded one, so one stall does not slow the link. A frame's wait for a busy
  reactor does not count; `reactor-visits.md` has that later correction.
- Only while a batch waits, iterations last an eighth of the interval, from 0.2 to 0.5 ms.
- With aggregation, a peer's reactor is the sum of the two nodes' ranks, which gives 2 or 3 links each.

## Emulated cluster

`benchmarks/run_emulation.py --duration 0.12` on six CPUs of a busy machine, one run each. The variants
ran on one cluster. CPU time is inflated about twofold; compare rows only.

| Variant | Add p50 / p99, ms | Batches per operation | CPU, µs | Host idle |
|---|---|--:|--:|--:|
| `36f6e7a` | 15.9 / 20.7 | 0.42 | 106 | 61% |
| Per link, with each link's own round trip | 9.1 / 11.3 | 0.60 | 138 | 22% |
| And no minimum iteration | 10.2 / 13.6 | 0.70 | 173 | 6% |
| And iterations of 0.1 ms | 9.1 / 11.4 | 0.70 | 160 | 8% |
| And half of the interval | 9.2 / 12.2 | 0.74 | 154 | 10% |
| And no feedback from queueing | 10.4 / 13.2 | 0.62 | 141 | 7% |
| And no burst | 9.9 / 12.5 | 0.50 | 145 | 20% |
| **And at least 0.5 ms within a zone** | 9.1 / 11.1 | 0.37 | 132 | 18% |

Rows with under 15% of the host idle include waits for a real CPU, so their latencies are too high.

Pacing a link strictly by its own round trip was a wrong guess. The seven links within a zone then sent
in every iteration and gained nothing, because a connection's replies wait for its requests to other zones.
A link now uses at least half of its reactor's longest round trip.

Never sleeping at all cost a quarter more CPU time, and shorter iterations did not lower the latency.

With 200 nodes of one reactor at 24M operations/s and no CPU time, three runs of 0.04 s gave 12.8 / 17.4,
12.5 / 16.6 and 12.7 / 16.9 ms, above the target of 15. Batches were 0.38 per operation; the study's prototype
had 0.28 and 15.4 ms at 198 nodes. `36f6e7a` failed most requests there, on a host that was itself saturated.
The forwarding through a proxy doubles the paced hops; a shorter interval for those was not tried.

## Separate machines

The question, written before the run: where packets are expensive, do per-link intervals send so many
more of them that latency rises, and does the feedback from queueing prevent that? Removing the old pacer
was slower there, and one machine has no such cost for each packet. Twelve servers of four cores are the
smallest cluster with aggregation and three links for each reactor, as 24 of eight have.

Twelve tunneled virtual machines, six clients and 10M cached edges. Both versions ran side by side, and the
load alternated between them and the variants in runs of 3.5 s. Only `36f6e7a` had the compiler profile.
**One server lost 2.3 to 2.9 of its four cores to other guests throughout, also after one machine was
replaced, and clients had up to 53% steal time.** The slowest machine sets these latencies, so only large
differences mean anything. No answer was wrong.

| 480,000 operations/s; each cell lists all runs | Add p50, ms | p99, ms | TCP segments/s of the median server |
|---|---|---|--:|
| `36f6e7a` (a third run missed its start) | 108, 91 | 315, 352 | 66,000 to 70,000 |
| Per link; the estimate falls by half | 114, 117, 88 | 373, 418, 389 | 67,000 to 76,000 |
| No feedback from queueing | 143, 139, 120 | 549, 541, 406 | 76,000 to 87,000 |
| The estimate falls by an eighth | 109, 87, 58 | 332, 340, 549 | 66,000 to 71,000 |
| **That, and iterations of 0.5 ms** | 88, 63, 60 | 344, 377, 934 | 67,000 to 72,000 |

At 900,000 operations/s, in one run each, `36f6e7a` had 532 / 1,704 ms and 28,904 failures, the first
per-link variant 109 / 901 ms and 18,432, and the chosen one 123 / 365 ms and none.

In an earlier round of single runs, `36f6e7a` had a p50 of 111 and 63 ms, and the first variant 72. Twice
the queueing delay as the interval gave 135, and no priority for Raft 76. At 60,000 operations/s the
versions had equal latencies (p50 38, 37 and, with the slower fall and 0.7 ms iterations, 39 ms), at 36,000,
47,000 and 34,000 segments a second.

So the feedback is necessary there, and with it the packets stay at the old level. The median probably
improves. A gain in p99 is not established.
