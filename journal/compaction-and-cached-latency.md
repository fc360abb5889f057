# Compaction and the latency of a cached graph

## Problem

After the work on data beyond memory, the main number was 19,000 to 27,000 per core against 54,000 to
70,000 for release 0.1, in three alternating runs on a quiet machine. With only the data-loss fixes
(8fd2840, no compiler profile) it had been 86,600 (36,000 to 104,000) against 83,800 (72,900 to 90,400).

## Diagnosis

The first guess was the cache sweep of size measurements. Shortening its steps left 13,800 and 72,900.

Each row below is one run of 15 s at 1.6M operations/s right after the load, on six nodes with one disk.

| Variant | Write p99 of each second, ms | Compaction, cores | Disk flushes/s |
|---|---|--:|--:|
| Release 0.1 | 5 to 12 | 0 | 5,900 to 7,700 |
| c22dcd9 | 14 to 51 | 0.8 to 1.1 | 3,100 to 4,600 |
| Background threads not pinned | 9 to 48 | 0.4 to 1.2 | 2,600 to 6,300 |
| That, and an iteration target of 200 µs | 9 to 36 | 0.8 to 1.2 | 3,300 to 5,100 |
| Not pinned, spare time at most 3% | 7 to 21 | 0.3 to 1.1 | 2,100 to 6,700 |
| That, and only the minimum guarantee | 7 to 25, mostly under 12 | 0.3 | 5,200 to 7,300 |

Release 0.1 does not compact in that interval at all, and pays with 3 to 6 times the disk space. A store
of 0.6 GB now reached its limit of garbage during the load, and the band from no backlog to a full one was
about one checkpoint wide.

## What was tried

| Change | Result |
|---|---|
| The allowed garbage grows by the engine's memory. Kept; it adds little where the data exceeds the memory. | 50,900 and 76,600, on the machine where 0.1 had 122,400. Short steps reach 0.1's rate, and the confirmations still fail. |
| That, and no spare time for compactions (c0dc264). Reverted. | 66,200 and 36,000 against 86,600 and 102,900. No clear gain. |

**The regression remains.** The scheduler divides CPU time and sees the disk only through the log's
latency, which limits spare time but not guarantees. A share of disk bandwidth has not been tried. Purges
of freed pages also coincided with several of the slow seconds.
