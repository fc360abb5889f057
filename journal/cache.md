# Cache: table, memory and eviction

## Problem

Each request looks up one to three of several million small values. A random memory access is
expensive in this guest: an unprefetched lookup and copy took about 1 µs. The cache must also stay
within its memory budget, freeze its dirty values for a checkpoint, and never stall the reactor.

## Design

- A 12-byte slot holds 32 hash bits, the entry's address, its length in cache lines and the eviction
  state. The entry is a 16-byte header, the key and the value. A lookup is two dependent accesses, and
  a read never writes to an entry, so the checkpoint thread reads entries without a lock.
- The table is one array of 4,096-slot segments that grows by linear hashing, so a resize moves one
  segment and a lookup reads no directory.
- Entries are numbered as they become dirty, and a checkpoint moves two boundaries in that order.

## Measurements

`storage_benchmark --benchmark_filter='find|sort'`: 3M values of 100 to 400 bytes, uniformly random
keys, CPU ns for each key. The first three columns ran at the same time, once each, at a load average
of 22 on 32 vCPUs. The last is from an earlier run, in which plain jemalloc gave 1,052, 249, 1,551, 392
and 332.

| Operation | jemalloc | **Slabs in huge pages** | Slabs, and the table in huge pages too | jemalloc with `thp:always` |
|---|--:|--:|--:|--:|
| Find and copy | 1,067 | 691 | 730 | 661 |
| The same, prefetched in groups of 32 | 195 | 146 | 162 | 144 |
| Find and append 14 bytes | 1,505 | 1,318 | 1,061 | 1,227 |
| The same, prefetched | 401 | 406 | 324 | 448 |
| Sort and read a checkpoint of 300,000 keys | 336 | 189 | 167 | 217 |

Prefetching gains 3 to 5 times, and huge pages about a third on reads.

## Stalls in a real node

A miss of the L2 cache costs 170 to 260 ns in this guest, and the first access to a huge page up to
7 ms. A profile of an import showed stalls that the benchmark above had hidden, because there the
table's directory and the slabs' metadata stay in the processor's cache.

Three nodes of one thread ran `generate --load --scale 0.1`, the old and the new version at the same
time, once each, at a load average above 50. Server CPU fell from 81.5 s to 55.9 s. The changes were
made together, so each one's gain is read from its threads or from its functions' shares of a profile.

| Change | Measure | Before | After |
|---|---|--:|--:|
| A Bloom filter of the engine's keys answers lookups of new lists | Loads on each node | 686,666 | 0 |
| | CPU of the load threads, prefaulting excluded | 10.7 s | 0 |
| | `KeyFilter::may_contain`, which is not prefetched | | 1.5% |
| No directory, table in huge pages, up to 32 prefetched lines instead of 8 | `Cache::prefetch` | 5.2% | 4.0% |
| A load thread faults pages in ahead of use | Clearing of huge pages on reactors | 1.5% | On load threads |
| A stack of recently freed cells for each size class | `allocate_cell` under the standard workload | 0.9% | 0.6% |

`Cache::find` stayed at 13%: its misses were on keys that the caller had not prefetched. It fell to 5%
of the reactor when the graph layer prefetched them.

Equal segments need even removals. A CLOCK hand that sweeps one segment after another would leave the
segments ahead of it twice as full as the mean, so the hand visits 8 slots of each segment in turn.

`thp:always` for the rest of the process gained nothing on the standard workload (15.27 µs against
15.19 µs for each operation) and 4% on an import, and took 60 MiB more.

## Fragmentation

The first version allocated entries from jemalloc and counted its size classes exactly. That was not
enough. `--benchmark_filter=grow` grows 3M values from empty through a 256 MiB cache, as an import
does. The values leave the small size classes sparse, and those pages can never be returned.

| Allocator | Peak resident MiB |
|---|--:|
| jemalloc | 428 |
| jemalloc, `dirty_decay_ms:1000` | 421 |
| jemalloc, `thp:always` | 435 |
| **Compacting slabs** (five runs) | 282 to 290 |

The cache can move an entry, because only its slot and the dirty list point to it. It therefore has
its own slabs, and evacuates one whenever a sixteenth of the capacity is unused. This costs about a
tenth more CPU in that benchmark (1.4 to 1.6 µs for each write, against 1.3 to 1.4). It also puts
exactly the cache in huge pages, so the process needs no `thp` setting. A cache under 4 MiB, as in the
simulator, uses the general allocator, which lets AddressSanitizer see dangling views.

## Eviction

[cache-policy.md](cache-policy.md) has since replaced this policy, the entry header and the growth of the table.

Loaded values pass through a probation queue with a ghost table, as in S3-FIFO, and a CLOCK hand
sweeps the table for the rest. Only this policy was built. In a unit test, a scan of 12 times the
capacity evicts none of the reused values.

Protecting a loaded value for a fixed time would fail on a slow disk: an operation that needs two
dependent loads loses the first while it awaits the second. Protection is counted in load batches
instead, and each retry renews it.

## The memory limit at 128 MiB

Peak resident MiB of the largest of three nodes, one run each.

| Version | Threads | Load | Peak |
|---|--:|---|--:|
| Unbounded write outcomes | 1 | `generate --load --scale 0.1` | 178 |
| Bounded outcomes, a smaller cache, freed pages purged at once | 1 | The same | 108 |
| Saved states in 16 parts, because a compaction holds a block of each input | 2 | `--scale 0.04` | 103 |
| Purging after 128 ms, and 6 MiB more to divide | 2 | The same | 106 |
| The same | 3 | `import` of 2.9M rows | 134 |
| **Bulk writes wait for intents; purging after 64 ms; 4 to 5 MiB less to divide** | 3, 4 | `import` of 2.1M rows, then an overload | 112, 113 |

Purging at once was costly: the delay cut the reactors' page faults from 1.18M to 0.43M, and the
purging thread's CPU from 6.9 s to 1.2 s. `import` keeps more writes in flight than `generate`, and a
heap profile found 18 MB of intents.

## Defects found

- A value that was loaded small and then grew stayed in probation at its old size, where neither the
  queue nor the hand evicted it. A write now ends probation.
- A maintenance step's budget grew with the allocations since the previous step, so the first eviction
  after a long fill took 65 ms. It now counts the current iteration only. With 256 allocating writes in
  each iteration, a step takes 0.6 ms at p99.9 and 1.8 ms at most, which is above the 0.3 ms aimed for.
