# Round trips of reads and writes

## Problem

A read took two internal round trips in sequence: to the leader, and from there to a follower. A write took
four. On an emulated network that was nearly all of the latency at light load.

## Reads

The router now observes the vote epoch (`read-protocol.md`) and names it in the request. The leader executes at
once if that is the epoch of a witness, and otherwise starts a read round, which renews the witnesses.

| Entry node | Observation |
|---|---|
| Has a follower | It reads that reactor's epoch from memory. |
| Has the leader | The leader probes, and holds the request. So it does for repeated, bulk and critical reads of other nodes. |
| Has no replica | It names the last known epoch, probes beside the read, and holds the reply. It repeats the read if the epoch differs or the probe is overdue. |

A probe covers a whole node. It carries the sum of the known epochs, and the report lists them only if that changed.

Not built: sending the read through a follower takes 1.5 round trips, and one epoch for a whole node would let
each election end the witnesses of all its reactors.

An exhaustive search (three replicas, two terms, one change of the epoch by a restart, arbitrary delay and
duplication, no membership change, epochs compared directly) found no stale read in 3,907,429 states. Each of six
weakenings gave one: no increment, a repeated epoch after a restart, a cached local epoch, a leader that accepts
any epoch, an earlier report, and a router that ignores the reported epoch.

## Writes

A single edge's commit request carries the entry router's address, which is not logged. The reverse leader
reports `Applied` there too. The index shard still replies, so a broken link needs no timeout. The model of this
variant has 40,464 states and no violation. Certificates were not built.

| Problem | Change | Result |
|---|---|---|
| 2,000 connections on one edge polled, and 8 to 11% of the writes failed in release 0.1 | Busy writes queue on the leader. Those that change nothing go first; in arrival order every second write would need an intent. | 0 of 338,965 failed |
| Each reader of a forward hub sorted all its intents | Readers of one page share the result until the next command or confirmation. Different pages still sort. | 69,000 adds/s beside readers, against 176,000 for a reverse hub |
| Timeouts of 250 and 125 ms discarded slow replies | Prepares and revocations stay in flight. | Writes succeed at round trips of 280 and 140 ms |

The first version only lengthened the timeouts. Four tests failed, because a stall was detected too late and a lost
step was not repeated before its deadline. An overdue step is now sent once more, and the first reply counts.

## Measured

`benchmarks/run_network.py --mode zones --scale 0.03 --nodes 6 --cores-per-node 1 --warmup 2 --duration 4` on an
8-core virtual machine, alternating, with under 0.2% of steal time. The changes were timed together. Clients have
no delay, so their round trip is not counted.

| | Before | After |
|---|---|---|
| Page p50 in round trips, with `--round-trip-ms 10 --rate 2000` (one run) | 2.29 | 1.20 |
| Add p50, likewise | 4.03 | 3.73 |
| Saturation at 1 ms, thousands of operations/s | 427, 429, 423 | 455, 501, 442 |
| At half of each run's saturation: p50 of a page on its own connection, ms | 9.4, 9.6, 9.6 | 5.7, 5.8, 5.7 |
| Add p50, ms | 24, 24, 27 | 22, 32, 23 |
| Worst p99, ms | 34, 35, 48 | 34, 68, 48 |

The latency targets at half capacity are missed in this setup. Most of that latency is not round trips, and its
cause was not investigated.

## Planted defects

| Patch | Failed seeds of 60 |
|---|--:|
| `reuse-epoch-report` | 17 |
| `report-refused-commit` | 9 |
| `accept-any-vote-epoch` | 0 |
| `keep-vote-epoch`, with the link from the successor to the deposed leader blocked | 0 |

With that link blocked the transfer rarely happens before the peer is declared down, probably because the leader
first waits for its successor to warm its cache.
