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
much cache for each edge as the full size has. Each figure is one run, or a list of runs.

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
reactor 2,500 reads a second, 1 ms of latency and 83 MB/s. A domain was killed at 12,500 operations/s per core, the target's rate.

The misses filled the disk's queue with 300 loads, or 120 ms. Each read of an opening or of the prefetch waited behind them, and the
prefetch read no page until every slice was open. Reading the new leaders' pages sequentially takes only 0.6 s.

| Variant | Error replies | Seconds with a p99 over 20 ms |
|---|--:|--:|
| Before | 93,500 | 6 |
| Two prefetch workers, busy slices first and unpaced, and at most 32 loads meanwhile | 97,100 | 6 |
| The same with at most 8 loads | 900 | 3 |
| A window that shrinks while loads take over 16 ms, and the prefetch waits for openings | 131,900 | 6 |
| **Four loads for 2 s after the disk has shown saturation, and queued loads take prefetched pages** | 1,500; 12,600; 0 | 2; 4; 3 |

The window settled at 40 loads, which still took half of the disk. A fixed limit would harm a fast disk: for the target's 40B edges, the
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
| A node with a network delay of 100 ms transfers all its leaders at once | A simulated test with a growing delay had three pauses in turn, and a p75 of 104 ms. It now passes, but 5 of 32 other seeds still failed it, against 4 of 24: their evacuation ended only 6.3 s after the delay began. |

Snapshots from followers are still not built. After the loss of a domain every survivor leads and sends, and after that of a node all its peers do.

## At full size

`ca4aed44` with a temporary log of the causes of slow requests, on the machine type of the baseline. The nodes held 160M edges in 1,024 MiB
each, loaded in bulk. That is twice the baseline's size, and other work had landed too, so the two do not isolate these changes.
No answer was wrong, `verify` was clean after the last event, and steal time was at most 0.18%. The seconds before the events had a p99 of 14 to 19 ms.
A control directly after the load had 31 ms, with 0.53% steal time.

| Event | Worst p99 of each second, ms | Result |
|---|---|---|
| A domain is down from 5 to 35 s | 29 12 13 14 13 inf 1196 508 22 29 19 17 19 16 18 16 18 18 18 16 18 19 18 20 20 22 18 18 20 16 20 18 23 22 17 **75 49 42 28 38 44** 22 19 18 17 16 16 17 17 14 12 11 | 19.7 ms while down, at 0.06 loads per operation. Caught up in 4.8 s, at 44 ms. No error reply. |
| A node is wiped at 5 s, and starts at 10 s | 20 12 10 10 12 inf 270 16 12 14 23 19 17 20 24 18 18 20 16 22 20 18 16 22 22 16 17 18 15 16 19 17 24 13 13 14 14 15 | 128 MB/s at 19.2 ms. 127 error replies in the second of its start. |
| A domain is down from 5 to 23 s, and returns by snapshots | 19 11 12 12 12 inf inf inf inf 18 17 18 18 18 25 34 22 21 25 24 34 29 20 25 133 75 40 35 38 44 40 52 50 51 57 47 76 55 47 53 54 55 56 53 52 52 61 65 83 58 50 44 49 53 70 162 104 80 58 51 | 287,000 error replies in the 3 s after the kill. 573 of about 645 snapshots after 37 s, at 96 ms. |
| Three nodes join at 5 s, and leave from 40 s on | 24 16 12 11 12 20 19 17 20 26 70 48 26 23 19 20 25 25 21 27 59 23 20 23 26 22 26 37 27 27 28 28 20 17 26 15 45 15 15 12 15 27 24 31 22 88 24 29 24 19 22 24 25 21 32 25 27 21 20 21 23 30 18 21 24 29 29 20 21 26 26 23 20 19 20 | 5.1 GB moved in 35 s, and back in 38 s, at 31 ms. No error. |

## Three local runs

`b3d240a3` on tmpfs, at 35,000 per core. No answer was wrong, and `verify` was clean after each round. Steal time was at most 0.73%.

| Event | p99, ms | Other |
|---|---|---|
| None | 12.7; 10.6; 8.7 | |
| A node is down for 15 s: from 3 s on | 9.7; 9.5; 8.6 | No error reply |
| A domain is down for 25 s: from 15 s on | 15.4; 17.7; 13.2 | No error reply. The 3 s of catch-up had 31, 27 and 20 ms. |
| A rebuild | 12.3; 10.9; 10.4 | 65, 65 and 57 MB/s, with replicas of 3 MB. 21 error replies in the first run. |
| Cold start: from 15 s on | 8.4; 7.4; 9.5 | It served after 1.0, 0.6 and 0.4 s. |

## Leaders that did not return

Each hub was balanced by itself, so a node with one leader of each of many hubs kept them all, even beside a node with none. On 24 machines,
the nodes led 39 to 125 shards for minutes after some had been slow. A plan now also transfers one leader to a node with 10% fewer in all hubs
together, if that leaves its hub no less even. After a domain's return, the local nodes led 25 to 81 shards in the three runs above, and 56 to
61 in one run with this change. It has not run on separate machines. Replicas are still not balanced across hubs in that way.

## What stands in the way

1. **A kill delays every connection by 1.1 to 1.5 s.** The survivors notice it after 0.1 s, and elect at once. The time is then in `hop`: the new
   leaders index their deltas, prefetch 140,000 pages or more and serve misses, on reactors that also have a backlog. A local profile of such a second
   was flat: indexing deltas took about 7%, and most of the time went to the backlog, which drains only with the survivors' spare capacity.
2. **Four caches barely hold what six did.** The pages that requests read take about 20 bytes per edge. The survivors of a domain are at the
   latency target before any transfer begins. With a short `log-retention-ms`, the abandoned logs also filled the memory for Raft entries,
   and the loads were up to twice as many. Those entries are now released, which only a unit test shows.
3. **Transfers delay log syncs on a shared disk.** `log` is 15 to 25 ms of the slowest writes while replicas move or are replaced, but 4 to 6 ms in a
   rebuild at a similar rate, which deletes no file. The file system has `discard`. A local test of writes against deletions was lost in the noise of other users.
   The scheduler does not stop this: a guarantee yields only to delays above those of the last 2 s, and a node without clients is not paced.
