# From the baseline to the current main number

## Problem

The first complete cluster had a main number of 14,400 operations/s per core (258,000 on 18 cores),
although it completed 1.05M a second when overloaded. So latency, not CPU, bounded the result.

## Method

Six nodes of three pinned cores, and the driver on 14 other cores of a 32-vCPU AMD EPYC guest. Each
variant loaded a new graph and ran the standard workload at a fixed rate near capacity. Variants
alternated, three times each, and all three results are listed. Latencies are those of `EDGE.ADD`;
reads wait behind the writes of their connection, so their tail is the same.

CPU per operation is useless below saturation. A reactor fills its spare time with smaller batches,
so every variant showed 25 µs at 700,000 operations/s. The median latency at a fixed rate and the
throughput under overload are the usable signals.

## The machine matters as much as the code

The 14,400 came from a guest whose host takes back free memory. A pointer chase there cost 130 to
260 ns for any working set from 4 MiB up (500 ns at 1 GiB without huge pages), and the first touch of a
page cost up to 19 µs. On a guest that keeps its memory, nearly the same commit completed 1.63M a
second on a graph of a tenth of the size. All figures below are from such a guest. Its scheduler tick
was not checked; that of the development guest is 4 ms.

## First screening

Scale 0.1, 1.6M operations/s for 3 s. Each variant after the first two is added to the second. The
host delayed the guest's CPUs during the first round.

| Variant | p50, ms | p99, ms | Kept |
|---|---|---|---|
| Before | 93, 11.8, 10.8 | 410, 133, 166 | |
| Free a Raft entry once every member holds it | 22.8, 10.1, 8.6 | 141, 77, 77 | Yes |
| Pin each reactor to a core | 13.3, 8.8, 8.6 | 88, 45, 32 | Yes |
| No prefetch when an entry is appended | 12.5, 8.2, 5.9 | 89, 17, 10 | While the cache hits |
| Pinning, and time slices of 100 µs (others) and 500 µs (reactors) | 16.3, 9.6, 7.0 | 137, 103, 22 | Yes |
| Pinning, and a minimum iteration of 400 µs | 13.6, 14.3, 11.4 | 45, 118, 47 | No |

- Entries had stayed in memory until their budget was full, so each was freed and reused cold.
- Prefetching at the append repeats every lookup, and the lines are gone again by the apply. It now
  starts when an apply blocks on a load, and goes on while it keeps causing loads.
- Short slices are inconclusive here. They were kept for their p99 at 700,000 operations/s: 8.0 to
  8.5 ms, against 9.0 to 12.5 with pinning alone.
- The minimum iteration cut CPU at 700,000 operations/s from 25 to 16 µs, and raised the p50 from 4.5
  to 8 ms.

On the full graph at 1M operations/s, pinning, slices and conditional prefetching together took the
p99 from 76 and 78 ms to 25 and 27 ms. In the first round both variants stalled for seconds; the cause
was not found.

## Background threads

The per-second p99 still rose with every checkpoint. A profile of three cores, cut into the intervals
in which a core sent nothing, showed 1,329 such intervals in 14 s for compaction and 609 for
checkpoints, of 6 ms on average. A lower priority reduces how often a thread gets the core, but not
how long it keeps it. A write passes through about six reactors, and each connection's replies wait
for its slowest write, so one descheduled reactor delays everybody.

Background loops now sleep for 400 µs after 200 µs of work, while any reactor is awake. Scale 0.4,
1.5M operations/s for 16 s:

| Variant | p50, ms | p99, ms |
|---|---|---|
| Before | 23.0, 11.9, 15.2 | 190, 81, 86 |
| **Pauses** | 8.5, 7.7, 8.6 | 23, 31, 26 |
| Pauses and batched replies | 10.1, 7.3, 8.3 | 24, 24, 21 |
| Both, and a full compaction at 200% amplification instead of 75% | 7.7, 7.9, 7.7 | 67, 20, 33 |
| Both, and reads ignore the pipeline's order (wrong; an upper bound) | 7.4, 8.7, 7.4 | 16, 20, 18 |

The amplification limit is now 150%; its gain is within the noise here, and `storage-engine.md` has
its effect on compaction CPU. The last row shows that reads and writes of one hub that alternate on
a connection cost about a fifth of the p99.

## Replies

A reply walks the router's record, the page operation and the client's request, and all three have
left the processor's cache since they were written. The router now collects an iteration's replies and
prefetches those objects four replies ahead. Scale 0.3:

| Variant | p99 at 1.7M/s, ms | Completed of 2.6M/s offered |
|---|---|---|
| Before | 60, 53, 26 | 2.29M, 2.42M, 2.55M |
| **Batched replies** | 23, 40, 15 | 2.45M, 2.43M, 2.63M |
| And a deep pipeline's replies sent only every 1.5 ms | 24, 113, 18 | 1.79M, 2.00M, 2.54M |
| And that with profile-guided and link-time optimization | 20, 23, 19 | 2.58M, 2.50M, 2.52M |

Sends are a fifth of all CPU, so fewer client sends looked certain to help. They did not, and the
change is in `experiments/postponed-client-flush.patch`.

Profile-guided optimization (`-fprofile-generate`, a 4 s run at scale 0.03, then `-fprofile-use`) also
loaded 2.12M to 2.36M edges/s against 1.92M to 2.03M. It is not in the build: it needs either a
second compilation and a training cluster in every build, or a committed 1.6 MB profile that goes
stale and that must also cover the importer, scans and recovery.

## One budget for all background threads

A node's reactors checkpoint at about the same moment, and the per-second p99 doubles then. Longer
pauses that hold all background threads to a fifth of the node's cores should spread that work
(`experiments/shared-background-budget.patch`). On the development guest, at scale 0.3 and 1.1M
operations/s, the first second after the load improved (p99 29 to 33 ms, from 49 to 58), but the later
ones got worse (mostly 13 to 22 ms, from 10 to 18), and so did the p50 (4.7 to 5.6 ms, from 4.5 to 4.8).
Not kept.

## Stalls of seconds on the full graph

Tuning on small graphs and short runs hid a defect. With all of the above, the search on 40M edges gave
main numbers of 2,394, 13,831 and 57,971, alternating with 21,038, 16,068 and 21,038 for the baseline.
At a fixed 1.2M operations/s for 30 s the p99 was 55, 24 and 1,229 ms, against 180 and 166 ms and one
run with failures for the baseline. Stalls of 1 to 3 s decided the bad runs.

The development guest's file system is mounted with `discard`. In a test without Hivegraph, deleting
1 GiB there stalled a small synced write for 117 ms, while writing 2 GiB cost it only 3 ms. Six nodes
that finish a full compaction together delete about ten times that. Truncating the files in steps of
4 MiB cost 5 ms, and RocksDB's `SstFileManager` now does so, at 192 MiB/s.

With it, three searches on the development guest gave 42,363, 46,197 and 47,085, and no step had a p99
over 58 ms. There is no alternating comparison on one machine, so this cause is probable, not proven.

The six nodes still write 270 MB/s between checkpoints, where the baseline wrote 145, and 800 MB/s
during them. The cause of that rise was not examined.

## Not tried

Asio makes one `epoll_ctl` call for every read, about 2% of CPU.

`reactor-stalls.md` continues this entry.
