# Cache misses: direct I/O, lookups without RocksDB, and Linux AIO

## Problem

Release 0.1 read its tables through the page cache, which is outside `--memory-mib`. With that cache
evicted, a miss took two passes through RocksDB's `MultiGet`, on a thread that shared a core with its
reactor. Every finished batch then visited all replicas and repeated all blocked reads. After a restart,
a scan of the whole store rebuilt the filter of keys, and until it ended every absent list cost a load.

## Method and limits

Unless stated, `benchmarks/run_deployment.py --size 0.25 --cores-per-node 1 --mode saturation`, built
without the compiler profile, on a virtual machine with 8 cores and one virtio disk with ext4. Runs lasted
12 to 25 s and began 20 to 30 s after a restart. Identical runs differed by up to 45%. Other work landed
between the tables, so compare only within one.

A stand-alone program read random blocks of 3.5 KB with AIO, in four processes, twice:

| Alignment | Buffers | Batch | Reads/s of one process | µs of submission for each |
|--:|---|--:|--:|--:|
| **4,096** | **Small pages** | 8 | 15,900, 15,500 | 10.0, 11.3 |
| 4,096 | Small pages | 32 | 18,900, 17,100 | 8.9, 9.5 |
| 4,096 | Huge page | 8 | 17,700, 17,200 | 8.7, 10.6 |
| 512 | Small pages | 8 | 13,900, 13,000 | 9.1, 11.0 |

So a miss costs at least 9 µs, and the disk serves about 70,000 a second. Eight cores at 60,000
operations/s can afford 0.14 reads for each operation.

## Options

| Option | Result |
|---|---|
| Direct I/O below RocksDB's lookups, on threads | Built as commit 01d3682. It meets the memory limit, but each block is a sleep. |
| RocksDB on the reactor: one pass finds the block, and another follows its read | Not built. [One pass](storage-engine.md) costs about 10 µs, and can open a table. |
| Filters of our own in the table properties | Not built. RocksDB keeps properties in memory, so they could not be bounded. |
| **Parse RocksDB's index, filter and data blocks** | Chosen. It needs no new format, and old tables work. |

The price is a dependency on table format 5, and on one hash function that no installed header declares.
A lookup never judges damage: any failure hands the key to a RocksDB iterator, which
[does](table-damage.md). Tests compare lookups with a model through compactions and range deletions.

The tables' filters replace the filter of all keys, so a restart reads about 1.5% of the store instead of
all of it. A full compaction writes 10 bits for each key. Newer tables get 16, because their false
positives add up.

## Each change's gain

Three alternating runs of each row. The variants after the first table were temporary one-line switches.

| `--size 0.125`, 0.6 loads for each operation | Operations/s per core |
|---|--:|
| Direct I/O, RocksDB on threads (f9b79fd) | 2,763, 5,831, 498; the first and last had failed requests |
| **Own lookups with AIO, and no scan at the start** (4c2aafc) | 18,288, 15,079, 12,572 |

| With the new cache policy, 0.07 loads for each operation | Operations/s per core |
|---|--:|
| **Chosen** | 43,862, 47,594, 43,894 |
| The same lookups on threads | 36,527, 42,400, 39,097 |
| Each batch resumes every replica | 37,062, 51,288, 40,765 |

AIO gains 12 to 20% even at that miss rate. Resuming only the waiters is within the noise at 70 replicas
for each reactor. It stays because the alternative grows with the replicas and the blocked reads.

Counters in a temporary build showed 1.06 to 1.10 reads for each miss; 5% of the values had patches. In a
profile at 0.3 loads for each operation, `io_submit` took 12% of a node's CPU, and searching and verifying
blocks 5%.

The engine's share of the memory first bounded the indexes and filters. With `--half-memory` they needed
15 MB and got 12. They may now borrow a quarter of the cache's initial capacity. Other commits lie between
these two versions, so the bytes show this change better than the rate does.

| `--half-memory` | KB read for each load, compactions included | Operations/s per core |
|---|--:|--:|
| Fixed share (09eaf5d) | 19.6, 18.6, 25.1 | 12,825, 12,820, 10,767 |
| **Borrowing** (81f5a00) | 11.5, 11.4, 12.1 | 18,886, 17,828, 15,547 |

At the 0.37 loads for each operation of these short runs, this disk alone would limit eight cores to
about 22,000 operations/s each.

| `--mode hub-scan`, beside 25,000 operations/s per core | M links/s, 1 cursor | 16 cursors | Others' p99, ms |
|---|--:|--:|--:|
| **Chosen** | 0.96, 1.05, 1.33 | 16.6, 7.8, 7.9 | 56, 57, 45 |
| Without loading the next page | 0.51, 0.62, 0.62 | 3.9, 6.0, 6.0 | 56, 38, 34 |
| Without merging adjacent reads | 0.77, 0.22, 0.51 | 6.3, 3.0, 3.0 | 73, 2,261, 213 |

One cursor now reads a page of 10,000 links in about the median latency of any request, which was 9 to
12 ms there. The target of 5M links/s therefore needs a median of 2 ms. Fetching the next page on the
entry node would avoid that, but the page could miss a write that was acknowledged before its request.

## What failed

- Reads aligned to 512 bytes move half as much, but were 15% slower.
- Buffers in a huge page gain 10% of the disk's rate, but cost each reactor 2 MiB. They were left out.
- Cases that seemed rare went to the iterator. It reads a block of every run, so 0.3% of the misses took
  5% of the CPU. They were patches at the end of a block, and a lookup now follows them itself.
- A range deletion first counted as a possible match. Every replica starts with one, so an import
  loaded each new list.
- The blocking lookup briefly returned a view of a freed buffer. The model test found it.
