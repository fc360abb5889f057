# Caching what is read when the data exceeds memory

## Problem

In the deployment benchmark, release 0.1's cache needed 0.56 loads for each operation. Hot keys change
five times a second there, so most reads are spread evenly over all lists, and the hit rate is about the
share of the lists that are cached.

By arithmetic, the first pages of the full-size graph are 26.5M lists with 2.9 GB of links. At 80 bytes
of overhead each they take 5.0 GB, and the cluster has 6.4 GB. So one copy barely fits, and only without
followers' copies or the 1.6 GB of old hub blocks. The floor is 0.03 loads for each operation: the
removals of old hub edges. [memory-control.md](memory-control.md) covers the size of the cache.

## Overhead of a list

Calculated bytes. A unit test bounds the sum of the first three rows at 32.

| Part | Before | After | Change |
|---|--:|--:|---|
| Table slot | 20 to 31 | 16 | Linear hashing leaves half of the segments at half of the load. Groups of 4 to 7 segments now grow by one. The table stays sparse until it takes a twelfth of the cache. |
| Entry header | 16 | 8 | The generation is derived from the dirty sequence number, and large sizes have an extension. |
| Rounding | 14 | 6 | Size classes of 8 bytes, and eight for each doubling above 256 |
| Key and list summary | 20 | 20 | Stored formats, so unchanged |

An 8-byte slot would save 5 bytes more, but a resize would have to read every entry. It was not built.

## Eviction

| Option | Assessment |
|---|---|
| S3-FIFO, as in 0.1 | It ignores size, and under even reads it admits a list only at its second miss. |
| Evict with a probability that grows with size | It cannot tell that `OUT` lists are read more than `IN` lists, and it evicts large values that are hot. Not built. |
| Fixed priorities for headers and blocks | Wrong for an import, which reuses old blocks. Not built. |
| **Measure the hits per byte of classes of values** | It needs 7 bits of a slot, and one counter increment for a hit after a pause. |

The idea is that of least hit density (LHD) eviction. A class is a key group, a size, whether the value
was reused, and its age. The hand's visits measure how long values stay in a class, so hits over visits
is a rate. Each revolution evicts the worst 1/32 of the bytes.

Absent keys and values that a follower creates are evicted after their
[probation](cpu-per-operation.md#probation), or when the hand next passes. Not caching an
absent key at all would be unsafe: a filter can change between two lookups of one operation. The hand
also samples keys against the routes, and checks all of them while over 1/32 belong to shards that
another node leads.

Three first attempts failed in unit tests:

- With no hit on any reused value, their measured rate was zero, and a scan evicted 998 of 1,000. Such a
  family now has a default rate.
- Protecting values until every pending load had ended let one slow load protect everything: 28 MB in a
  cache of 1 MiB. A round now ends after as many loads, whichever they are.
- An access within one revolution of a load is no reuse, so the existing scan test lost the 59 keys that
  it had loaded last. It now loads other keys before it reads them again.

## Warming

If the data exceeds the cache, a shard is warmed when its replica becomes the leader, with its list
headers only, and again after a bulk load. Right after an import there were 0.16 loads for each operation,
against 0.06 after a restart. With the second warming there were 0.08, but in a run of half the size
with 256 MiB, so its own gain is not established.

| Version | Result |
|---|---|
| On the executor of size measurements | It warmed under a quarter of the lists in 40 s, probably because it waited behind them |
| Its own thread | 40,000 lists a second, on a sixth of a core |
| Four scans at once | 130,000 to 200,000 a second, on newly imported data |

Warming at first had the scheduler's highest backlog, and sized its steps in bytes. After a failover that
delayed requests more than the misses did. Its backlog now follows the rate of loads, and a step ends by
CPU time. The figures are p99 in ms, with one of four nodes away for 20 s at 10,000 operations/s per
core, one run each.

| | The six seconds after the kill's | From 3 s on | During the node's return |
|---|---|--:|--:|
| Highest backlog, steps in bytes | 158, 162, 152, 141, 93, 80 | 94 | 69 |
| **Backlog by load rate, steps by time** | 22, 15, 69, 21, 16, 12 | 40 | 21 |

That still misses the target of 20 ms. A planned transfer now [warms its target first](leader-warming.md).

## Results

`run_deployment.py --size 0.25 --cores-per-node 1 --mode saturation --warmup 18 --duration 12` after a
restart, on a quiet machine, alternately. Both rows are commit 1b6ab80. The first has
`experiments/static-cache-without-hints.patch`, which keeps the smaller overhead.

| | Operations/s per core | Loads per operation | Resident share of the limit |
|---|--:|--:|--:|
| Fixed capacity, no size, group or leader information | 52,953; 44,750; 37,832 | 0.43; 0.45; 0.44 | 62 to 65% |
| **All of them** | 70,361; 69,860; 61,132 | 0.069; 0.066; 0.067 | 90 to 91% |

Loads per operation with one part disabled, one run each, on a guest whose rates were too noisy to compare:

| | 384 MiB | 192 MiB, still warming |
|---|--:|--:|
| Everything | 0.056 | 0.46 |
| Fixed capacity | 0.23 | |
| No key groups | | 0.52 |
| No key groups and no sizes | 0.20 | 0.62 |

At 192 MiB the cache gets only 100 MiB, because the program and its buffers do not scale down.

With everything cached (3 nodes of one core, 4M edges, 200,000 operations/s, alternately), the server took
14.1, 14.2 and 13.9 µs for each operation before commit 932cfba, and 14.2, 13.7 and 14.1 with it. The cores
were nearly always busy at that rate, so this shows only that there is no large loss.
