# Giving the cache all unused memory

## Problem

Release 0.1 divided `--memory-mib` so that every part could reach its limit at once. They almost never
do. A node of 384 MiB had a cache of 150 MiB, and in the deployment benchmark four such nodes were
resident in 857 of their 1,536 MiB, while 0.56 keys were loaded for each operation.

## Options

| Option | Assessment |
|---|---|
| A larger fixed share | It exceeds the limit when clients or a compaction take theirs. Not built. |
| Each part reports its use to a shared account | It misses RocksDB, thread stacks and the allocator, and every new buffer must remember to report. Not built. |
| **Measure the resident memory, and give the cache the rest** | It covers everything, and needs a reserve for the time between two measurements. |

Each reactor reads `/proc/self/statm`, the more often the less memory is free: every 4 to 250 ms. The
target is the limit less a reserve. Slightly above it, the allocator's free pages are released and the
cache shrinks in short steps. Beyond half of the reserve, the reactor shrinks its cache before it does
anything else, which also stops its own allocations.

The page cache is not measured, because tables, change files and the log use direct I/O.

## What failed

The figures are single runs of the deployment benchmark at a quarter of its size, with 384 MiB.

| Version | Result | Cause and change |
|---|---|---|
| Cut the capacity by the excess at each measurement | The capacity fell from 260 to 122 MiB for an excess of 8 | The cache had not yet returned what it had evicted, so the same excess was subtracted again and again. Cuts now start from the memory that the cache still holds. |
| One arena of slabs | An import reached **393 MiB**, although the cache was cut to 144 | A checkpoint reads dirty entries in place, and they lay in nearly every slab, so none could be freed for seconds. Clean entries beyond half of the capacity now have a read-only arena. A write copies an entry out of it. |
| Shrink that arena by the eviction policy, then compact it | The peak was 377 MiB, but one cache fell from 278 to 71 MiB | Compaction needed several steps, and each deepened the cut. An urgent cut now evicts the last slabs whole: arbitrary values, but only as many as necessary. |
| **The same, and a full cache grows by one reserve in 30 s** | Peak 377 MiB; caches of 229 to 274 MiB | The slow growth leaves room for the next checkpoint's buffers. It was not measured separately. |

For one commit, the patched copy of a frozen entry was allocated in the read-only arena, where an
urgent cut could evict it before its checkpoint had committed. It was found by reading, and
`KeepsPatchedFrozenValueWhileShrinking` covers it.

A heap profile during warming showed that its own readahead and row buffers took 46 to 55 MiB, just when
the cache needed them. Concurrent scans now end once the cache is nearly full.

## Limits

The control is by feedback, so it is no proof. A thread that writes more than the reserve between two
measurements exceeds the limit, and so can all the other parts at their limits together with a cache full
of unsaved changes.
