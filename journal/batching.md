# Batching by feedback

**This design is not in the product yet.** It is `experiments/feedback-batching.patch`. With it, simulator
seed 122 failed a pipeline check across a forced shard recovery, and the fault suite has not run on it.

Figures are single 4 s runs of the standard workload without a compiler profile, unless several are
listed: `benchmarks/run_benchmark.py --scale 0.02 --duration 4 --rate R`. They were taken on a
prototype whose window had no request bound.

## Problem

At 100,000 operations/s, six nodes used 12.7 of 18 cores. On three nodes at that rate per core, `send`
took half of the reactors' time, including the wake-up of its receiver. The send pacer did nothing on
loopback, and on a long link it delayed batches whether or not they queued.

## The reactor's window

| Three nodes of 2 cores, 33,000 operations/s | CPU per operation, µs | p50, ms | p99, ms |
|---|--:|--:|--:|
| Before | 110 | 1.3 | 4.9 |
| Edge-triggered epoll in place of Asio, and the new `rpc/` | 102 | 1.3 | 5.0 |
| And a window of up to 300 µs | 71 | 2.8 | 7.0 |
| 500 µs | 57 | 3.7 | 8.5 |
| 750 µs | 55 | 5.3 | 11.7 |

| Six nodes of 3 cores, 100,000 operations/s, 1 to 5% steal time | Cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| Before | 12.7 | 1.9 | 9.1 |
| 500 µs | 7.0 | 5.4 | 14.0 |
| **750 µs** | 5.9 | 6.8 | 13.7 |
| 600 µs, and one link per peer | 5.3 | 7.7 | 14.9 |

The guess that a busy reactor's iterations exceed the window anyway was wrong. At 83,000 operations/s
per core, 500 µs cut the CPU from 10.3 to 7.9 µs, but raised p99 from 18 to 27 ms. So the window is also
limited to the time in which 12 requests pass.

A window slows clients that await each reply (`threading-model.md`). It opens only if a fifth of the
client reads do not follow a reply on their connection. One open-loop client can still open it for all.

## Pacing a link

Frames echo a timestamp. A link sends once per queueing delay, which is the round trip beyond its
minimum. A bound on unacknowledged batches was not built, because it would also delay a long, empty link.

| Three tunneled machines of 8 cores, scale 0.01; probe reads, p50 / p99 in ms | 20,000/s | 150,000/s |
|---|--:|--:|
| The old pacer | 9.5 / 20 | 20 / 49 |
| No pacing | 11 / 33 | 50 / 119 |
| **By queueing delay** | 9.9 / 24 | 21 / 41 |
| Three times that interval | 11 / 23 | 22 / 36 |
| By queueing delay, and one link per peer | 5.4 / 12 | 13 / 32 |
| The same with a window of 500 µs (15% steal time at 150,000) | 14 / 38 | 20 / 36 |

One machine may have had other load. One link per peer looks best here, but its saturation rate was not
measured, so aggregation still starts above 8 peers. The last row suggests that the window costs much
latency on such a network.

On loopback at 83,000 per core, p50 was 4.8, 4.9 and 4.7 ms with this pacing and 4.9, 4.5 and 5.1 without.

## Backpressure

A full send queue used to reset the peer. Now a leader postpones the reads of a congested destination,
and large replies take the bulk connection. Pausing the link's input instead would deadlock two nodes
that are congested toward each other.

## After merging

The gain did not reproduce: `run_network.py --mode server-cpu` on three nodes of two cores took 107 µs per
operation. The window apparently stayed closed, perhaps because of the greater number of connections.
