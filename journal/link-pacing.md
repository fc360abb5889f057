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
  interval, that queueing delay becomes the interval. The estimate falls by half of each difference and
  rises by a sixteenth, so one stall does not slow the link.
- Only while a batch waits, iterations last 0.2 ms.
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
