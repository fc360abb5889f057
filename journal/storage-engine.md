# Local engine: ingested files under universal compaction

[cache-misses.md](cache-misses.md) replaces the buffered I/O and the lookups described here.

## Problem

Every write is stored three times, and a RocksDB `Put` costs 4 to 7 µs in Debian's 7.8.3, which has
assertions enabled. The write-back cache already holds, coalesces and sorts the dirty keys, so a
memtable would do that work a second time. Each checkpoint spans the whole key space, so every new
file overlaps every old one.

## Method

`storage_benchmark --benchmark_filter=commit` (build target `storage_benchmark`; variants through
`ROCKSDB_OPTIONS`). It stores 3M keys with values of 100 to 400 bytes, about 800 MB, and then commits
60 batches of 200,000 random keys, with 8,000 random reads after each. The budget is 64 MiB and the
files are in the page cache. Figures are CPU µs for each key.

The machine, a 32-vCPU EPYC guest, had a load average of 15 to 60 from other work. Each variant ran
once, at the same time as the first row of its group. The same settings gave 0.67 to 1.20 µs for a
write in different groups, so **compare within a group only**. The memtable and `Get` rows used a
temporary patch.

| Group | Variant | Write | Flush and compaction | Read | Peak size, GB |
|---|---|--:|--:|--:|--:|
| 1 | Ingestion, universal, 8 KiB blocks, `MultiGet` of 4 | 1.15 | 1.65 | 30.2 | 2.3 |
| 1 | `Get` instead | 1.20 | 1.62 | 31.5 | 2.3 |
| 1 | Sorted `WriteBatch` into the memtable, no WAL, then `Flush` | 1.25 | 2.98 | 27.2 | not sampled alike |
| 2 | Ingestion, universal | 0.67 | 1.18 | 31.0 | 2.2 |
| 2 | Direct I/O | 0.55 | 1.58 | 109.3 | 1.8 |
| 2 | Unpartitioned index and filters | 0.66 | 1.28 | 21.2 | 2.4 |
| 3 | Ingestion, universal (rewrites 0.62 bytes for each committed) | 0.89 | 1.66 | 33.2 | 2.3 |
| 3 | Leveled compaction (rewrites 1.14) | 0.94 | 2.28 | 30.4 | 2.9 |
| 3 | 4 KiB blocks | 0.93 | 1.86 | 33.6 | 2.3 |
| 4 | Ingestion, universal | 0.74 | 1.31 | 32.4 | 2.3 |
| 4 | Level-0 filters and index pinned | 0.73 | 1.31 | 25.6 | 2.3 |
| 4 | Pinned, 32 KiB partitions | 0.72 | 1.42 | 22.4 | 2.4 |
| 5 | Pinned, 16 KiB partitions | 0.94 | 1.60 | 24.1 | 2.5 |
| 5 | 28 runs instead of 16, size amplification 150% instead of 75% | 0.91 | 0.90 | 24.7 | 3.1 |
| 6 | Pinned, 16 KiB partitions (32 batches) | 1.27 | 1.31 | 21.6 | 2.5 |
| 6 | One read in 16 fills the block cache | 1.30 | 1.20 | 19.6 | 2.5 |
| 6 | That, with a delta-encoded index | 1.25 | 1.19 | 20.4 | 2.5 |
| 6 | That, with 4 KiB blocks | 1.32 | 1.15 | 18.8 | 2.6 |

## Decisions

- **Ingestion** costs 2.8 µs against the memtable's 4.2 µs. The gap is smaller than expected, because
  sorted input is the skip list's best case. Ingestion also needs no memory for a second copy of the
  batch, and commits a snapshot of any size atomically.
- **Universal compaction** at 16 runs. The 28-run setting is cheaper, partly because the run ended
  with more work outstanding, but it needs more disk. The price of either is space: under sustained
  overwrites the files reach three times the live data, plus the output of a running full compaction.
- **Buffered I/O.** Allocating page-cache pages was 19% of the benchmark's profile, so direct I/O
  looked attractive. It saved nothing overall and made reads 3.5 times as costly.
- **Whole filters and indexes while they fit**, and partitioned ones for the files beyond that,
  because whole ones thrash once the data is far larger than memory.

A wrong guess: that writes would dominate. On a real node with 600 MB of data and 1 GiB of memory,
overloaded by the standard workload (group 5's settings), checkpoints took 2.4% of the CPU,
compaction 2.7% and **cache loads 39%**. A read costs as much as eight written keys, mostly in memory
latency across up to 16 filters.

## Cheaper reads

The same benchmark, the variants of a group at the same time, once each, at a load average of 30 to 80.

| Group | Variant | Write | Compaction | Read |
|---|---|--:|--:|--:|
| 7 | The last row above | 0.66 | 1.37 | 19.2 |
| 7 | Whole, pinned filters and indexes; `MultiGet` of 32 | 0.64 | 1.22 | 10.5 |
| 7 | **That, with no cached data blocks and 64 KiB of compaction readahead** (chosen) | 0.62 | 1.05 | 9.3 |
| 8 | Chosen | 0.66 | 1.16 | 10.6 |
| 8 | Direct writes for checkpoints and compactions | 0.55 | 1.44 | 33.3 |

What remains is mostly memory latency: the index search, the kernel's page lookup and the copy.

A read that reaches the disk costs far more, in the sleep and the interrupt. CPU µs for each random
read of 4 KiB from an uncached file, in a stand-alone program, two runs:

| Method | CPU µs |
|---|--:|
| `pread`, one after another, as Debian's RocksDB does | 69, 45 |
| **32 `preadv2` calls with `RWF_NOWAIT`, which start the reads, then 32 `pread` calls** | 24, 16 |
| `io_uring`, 32 at a time | 14, 17 |

RocksDB batches reads only within one file, and the keys of a batch are in different files. The engine
therefore runs `MultiGet` once with reads that fail instead of waiting, and again if any failed.
`io_uring` would gain little more, and container runtimes often forbid it.

## Larger than memory

Three nodes of one pinned core and 128 MiB served a graph of scale 0.4, which is 630 to 790 MB on each
node. It was loaded with more memory. Each row is one run of 12 s, at a load average of 35 to 50.
`benchmarks/evict_page_cache.py` emptied the page cache five times a second; no cgroup was used.

| Page cache | Offered/s | Completed/s for each core | CPU µs for each | Worst p99 |
|---|--:|--:|--:|--:|
| Unlimited | 60,000 | 19,950 | 46 | 73 ms |
| Evicted | 20,000 | 6,660 | 132 | 31 ms |
| Evicted | 30,000 | 8,490 and 6,300 | 109 and 124 | Failures |

This is far below the 25,000 aimed for. An operation needs 1.1 loads, because a write loads its lists
on all three replicas, and a load reads 8.6 KB from the disk. At 25,000 operations a second, each core
would need 27,000 disk reads a second, and this machine's one disk delivers about 49,000. A reactor
iteration also yields too few misses to fill a batch. The next step was to apply a write without
loading its list; see [follower-effects.md](follower-effects.md).

## Returning space

Universal compaction runs only after further writes, and it compares file sizes, so it never notices
that a few tombstones cover many large values. An estimate from the mean entry size fails in the same
case. Each file therefore stores a histogram of entry sizes: if K entries were written since the last
full compaction, the garbage is at most the K largest entries, plus the deleted ranges. When writes
fall below 1% of the data in 35 s and that bound exceeds 12%, a full compaction runs. On the node
above, the store fell from 2,626 MiB to 591 MiB, one sorted run, within a minute after the load ended.

The interval was first 15 s. That is shorter than the 30 s between checkpoints, so full compactions
started under load, and before the last checkpoint of an import, which left 44 bytes for each edge.
With 35 s, the data directories held 34.4 bytes for each edge and replica, log included, 110 s after
`generate --load --scale 0.25`.

Under continuing writes the reclaimer first never ran. It now runs if RocksDB has made no full
compaction for 140 s and the bound exceeds 45%.
After `bench churn --edges 3000000 --scale 0.05`, a node's directory held 973 MiB. Beside 12,000
operations/s of the standard workload, sampled every 30 s, it fell to 331 MiB in 90 s and then stayed
at or below 550 MiB. Fully compacted it was 295 MiB. That graph takes 51 bytes for each edge, because
most of its lists have one link.

## RocksDB behavior that the code depends on

- Ingestion ignores the level-0 write stalls, so the engine itself delays commits at three times the
  runs that start a compaction. [partial-checkpoints.md](partial-checkpoints.md) has the later settings.
- A range tombstone does not cover the points of its own file, so one file replaces a range. A model
  test checks this through snapshots, compactions and restarts.
