# Lost, rebuilt and added nodes under load

## Problem

A lost machine should cost only its own share, and its recovery less than the fault. None of these events had been measured on the
slice store, and the benchmark lost one node of three or four instead of a node or a domain of six.

## Baseline

`8b0d120`, one run of each event on an otherwise idle machine of 32 AMD EPYC vCPUs with one disk. Six nodes of two cores in three
domains held 80M edges in 512 MiB each, at 35,000 operations/s per core. No answer was wrong, and no node answered with an error.
Steal time was at most 0.22%. `inf` is the second of the kill, in which over 1% of the requests were on closed connections.

| Event | Worst p99 of each second, ms |
|---|---|
| None | 12.5 over 15 s |
| A domain is down from 5 to 35 s | 19 10 11 13 13 inf 332 53 34 42 36 38 27 53 42 25 35 41 44 32 40 48 31 24 36 24 29 32 29 27 28 26 31 24 22 **55 164 124 96 71 160** 47 30 17 17 25 26 18 18 14 12 13 |
| A node is down from 5 to 17 s | 17 10 11 11 12 inf 40 25 37 38 31 30 27 33 34 26 21 28 46 54 20 20 18 14 15 20 18 17 13 13 12 14 |
| A node is wiped at 5 s, and starts at 10 s | 20 10 11 10 12 inf 59 31 26 41 26 29 30 38 32 30 29 37 30 35 44 29 26 26 28 22 33 31 49 27 25 23 30 30 35; unfinished after 30 s, so under 45 MB/s |
| Cold start; it served after 4.0 s | 32 13 10 11 13 12 17 12 16 13 12 10 11 11 13 11 11 |
| Three nodes join at 5 s, and leave from 35 to 65 s | 31 while growing and 33 while shrinking, much of it in `log` |

With a domain down, the survivors loaded 0.12 pages per operation for as long as it lasted. With one node down they loaded 0.05.

The local runs below have six nodes of one core and 32M edges on tmpfs, beside compilers. They have 260 MiB each, which leaves about as
much cache for each edge as the full size has. Each figure is one run.

## Disjoint triples

**One node of six cost almost as much as two.** During its rebuild, a profile of a survivor had no thread that read a snapshot. With
three equal domains, the initial layout divided the nodes into triples that shared no hashed shard, at any cluster size. The two
other nodes of a triple took all leaders of a lost one, half as many again each, and were the only senders of its rebuild.

Followers are now shifted within their domains, by one of up to three distances. A node has 4 peers among 6 nodes, and 10 among 24.
Two nodes in different domains are thus more likely to share a shard, but hold less in common. Clusters that exist keep their triples.

| One node is wiped | Operations/s per core | MiB per node | Storage | Loads/s while it is down | Rebuild, MB/s |
|---|--:|--:|---|--:|--:|
| Triples | 25,000; 30,000 | 205 | Disk | 16,000; 21,000 | 34; 36 |
| Shifted | 35,000 | 260 | tmpfs | 100 | 101 |

These rows differ in more than the layout, so they do not isolate its gain. It doubles the senders, and halves what each survivor takes.

## Cold leaders on a slow disk

Separate machines had served 17,700 reads a second at 3.9 ms. To model them, a variant of `benchmarks/slow_reads.cc` gave every node's
reactor 2,500 reads a second, 1 ms of latency and 83 MB/s. A domain was killed at 12,500 operations/s per core, the user's rate.

The misses filled the disk's queue with 300 loads, or 120 ms. Each read of an opening or of the prefetch waited behind them, and the
prefetch read no page until every slice was open. Reading the new leaders' pages sequentially takes only 0.6 s.

| Variant | Error replies | Seconds with a p99 over 20 ms |
|---|--:|--:|
| Before | 93,500 | 6 |
| Two prefetch workers, busy slices first and unpaced, and at most 32 loads meanwhile | 97,100 | 6 |
| The same with at most 8 loads | 900 | 3 |
| A window that shrinks while loads take over 16 ms, and the prefetch waits for openings | 131,900 | 6 |
| **Four loads for 2 s after the disk has shown saturation, and queued loads take prefetched pages** | 1,500; 12,600 | 2; 4 |

The window settled at 40 loads, which still took half of the disk. A fixed limit would harm a fast disk: for the user's 40B edges, the
prefetch takes about 10 s and itself delays loads by about 8 ms, so 8 loads would serve a quarter of the misses that the disk could.
Saturation is therefore a load that took 40 ms behind at least 64 others. That case was reasoned, not measured. Those others must also
have ended in at least 10 different milliseconds, because a stall of the reactor would otherwise count.

Reading 64 KiB around each miss was rejected for the same reason: at 40B edges it would need 2 GB/s.

## A transfer that never ended

The rate limit and the processor share applied to a whole transfer, so faster writes kept a replica lagging for good. Now as many bytes as the
shard has logged since the transfer began are not paced, on either side, and the lag falls at the paced rate. In the unit test, a replica
catches up beside writes at ten times the limit. The first version charged the last, partly filled block, and slept for long enough that the
next one was due.

## Smaller changes

| Change | Gain by itself |
|---|---|
| Installations within 100 ms and removals within 1 s share a paced checkpoint. Each used to start an unpaced one. | None on tmpfs at 18,000 per core: growing and shrinking had a p99 of 14.5 ms before and 15.0 after. |
| A repair's snapshots are guaranteed 7% of a core instead of 3% | None where the senders had spare time: 101 MB/s before, and 69 with 9%, whose last replicas started late. |

Snapshots from followers are still not built. After the loss of a domain every survivor leads and sends, and after that of a node all its peers do.
