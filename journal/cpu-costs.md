# What an operation costs the processor

## Problem

The deployment benchmark's saturation was 1.56 times that of `36f6e7a`, and had to be twice. An operation took 10.7 µs of CPU
time, and needed at most 8. The profile was flat: no function had over 5%.

## Method

All local figures are from a busy 32-vCPU AMD EPYC (Zen 5) virtual machine without hardware counters, and without the compiler profile.
The cluster had three nodes of one core and 24M edges in tmpfs, under 24 saturating connections. Each reactor then has what it has in
the deployment benchmark: 153 replicas, and 2,048 requests in flight. It has two peers instead of seven, so an operation took only 6 to 7 µs.

- **Time** is from `perf record -e cpu-clock`, by instruction. Record by CPU. With `-p`, each context switch reprograms a timer,
  which made the log's wake-ups look like 5% instead of 2%.
- **Counts** are from Callgrind with a last-level cache of 1 MiB, under a clock slowed 50 times so that batches keep about their size. It counts no
  prefetch and runs no AVX-512. Slices were still opening during the run, and that work is subtracted.
- **Comparisons** run two clusters on the same CPUs, and stop and continue their drivers in turn every 0.15 or 0.4 s for 14 to 20 s.
  Identical programs then differed by up to 1.5%, and separate runs of 2 s by 10%. The idle half's background work raises both costs by about a third, which dilutes a gain.

## Costs at `8b0d120`

For one operation of the mix: 0.83 pages of 20 links, and 0.17 writes.

| Layer | Time, % | Instructions | Lines missed in L2 | Least work |
|---|--:|--:|--:|---|
| Parsing, ordering, admission and routing | 9 | 4,100 | 18 | One parse, one route lookup, and 3 lines of state |
| A page at its leader | 15 | 4,100 | 24 | About 700 instructions and 12 lines |
| Replies at the entry node, with formatting | 9 | 2,000, and 2,500 for formatting without AVX-512 | 26 | 20 conversions, and 9 lines written |
| Collecting replies in order | 3 | 600 | 21 | No copy |
| A write's observation and proposal | 5 | 1,400 | 10 | One page read |
| Apply, on three replicas | 11 | 2,700 | 19 | Six deltas, of which two are indexed |
| Raft's messages, records and scheduling | 11 | 3,500 | 25 | A few hundred instructions for each command, if entries were large |
| Frames and their checksums | 2 | 900 | 12 | One pass at each end |
| Rewrites on the reactor, and the store's threads | 8 | Not counted | | 16 rows copied for each delta |
| Sockets in the kernel, and the log's threads | 17 | Not counted | | About 2 µs at eight reactors |

The rest is spread thin. By these shares a page costs about 3.5 µs and a write 24 µs.

| Count for each operation | |
|---|--:|
| Routed requests; replies; messages of all kinds | 1.17; 1.28; 2.5 |
| Commands; Raft entries; Raft messages | 0.42; 0.14; 0.59 |
| Allocations | 5.6, with the opening of slices |
| Calls of `memcpy()`; of `memcmp()`; of the reactor's clock | 36; 15; 25 |

An entry thus costs its three replicas about 24,000 instructions apart from apply, and holds three commands.

## What the machine charges

| Access | ns |
|---|--:|
| A miss of L2, one after another. The shared L3 did not help, even for 4 MiB. | 165 to 200; 330 among 256 MiB of small pages |
| A line in a burst of prefetches | 10 to 12 |
| 8 lines of a random huge page, prefetched in a burst of 32 pages | 41 to 126 |
| The same, prefetched three operations ahead | 64; 193 with small pages |
| The same after a burst that requests the first line of each page | **25**; 61 with small pages |

An operation touches about 7 KB, so L2 turns over in each iteration, and no shard's state survives to its next visit. About 200 lines
at 10 ns are 2 µs, and the instructions about as much. One miss that overlaps with nothing is 2.5% of an operation.

## Changes

"Interleaved" is the ratio of CPU time per operation in the comparison above. Later controls with identical programs differed by up to 5%, so
small gains are read from their functions' shares of a profile.

| Change | Gain | How it was measured |
|---|---|---|
| [Packed reads and bisected delta lists](packed-reads.md) | 1 to 4% | Interleaved: 0.989, 0.961 |
| [The reactors' heaps in huge pages](reactor-heap.md) | Up to 10% | Interleaved, with other sizes of the region |
| Free pages stay for 8 ms for each MiB of the node, instead of 0.5 ms | 2% | Faults, purges and commits fell from 2.4 to 0.4% of the profile, and faults from 59,600 to 18,900 |
| The next five rows together, with prefetches in a pipeline | 2% | Interleaved: 0.978 |
| The reactor's cached time needs no virtual call | 0.7% | Its function left the profile |
| The router prefetches up to four objects of a callback, at their sizes, and holds a write's step inline | 0.7% | The two stalls of a write's replies left the profile |
| A page's state at the entry node has two cache lines; Raft groups are prefetched 32 at a time, with their log slots | Not separated | |
| Checksums with AVX2 | 0 to 0.3% | 1.1% of the profile before, and 0.8 to 1.0% after. They wait for memory. |
| The split policy samples a quarter as many insertions | Under 0.5% | It had 0.6%, and left the list of callers above 0.5% |
| A burst that requests the first line of each page precedes the pipeline | Up to 1.5% | `find_pages()` and the pipeline fell from 4.9 to 3.4% |
| The same for the state of replies | 0.7% | From 1.6 to 0.9% |
| Lengths of one or two digits are parsed without a loop | 0.3% | From 1.1 to 0.8% |
| Links are formatted in batches without AVX-512 | About 1% on such processors | ns for each link: 12.8 to 9.4, and 27.8 to 13.8 with times. Short IDs without times rose from 6.9 to 9.3. |
| Consecutive varints are read from a local position | Not measured | |
| Slices of small rows collect 1.5 times the deltas | About 0.5%, and 130 bytes for each write | Rewrites and their I/O fell from 5.2 to 4.2%, and reads rose by 0.5, with a ratio of 1.45 |

## Result

An otherwise idle 32-vCPU AMD EPYC virtual machine without AVX-512 ran the deployment benchmark at size 0.5, without the compiler profile. Each version
loaded its own store in bulk, which gave 171 replicas per reactor. They then alternated three times, with a restart, 10 s of warm-up and 20 s of saturation.
No request failed and no answer was wrong. Steal time was 0.8% in the last run of the new version, and otherwise under 0.02%.

| | `a360ed85` | With these changes |
|---|---|---|
| Saturation per core | 90,100; 94,035; 102,403 | 119,714; 111,740; 109,054 |
| CPU µs per operation | 10.7; 10.3; 9.5 | 8.1; 8.7; 8.9 |
| Loads per operation | 0.0003 to 0.0004 | 0.0004 to 0.0007 |
| Bytes written per write and replica | 588; 591; 671 | 474; 462; 513 |
| Disk ratio in the run | 1.27; 1.32; 1.42 | 1.32; 1.37; 1.49 |
| Peak memory, relative to the limit | 0.83 to 0.86 | 0.94 to 0.95 |

**Saturation rose 1.19 times by the medians, and 1.33, 1.19 and 1.06 times by pairs.** `36f6e7a` did not run. With the earlier 1.56, that suggests about 1.85, so
these changes alone miss both the factor of 2 and the 8 µs.

One further run at 70,000 per core wrote 563 bytes per write and replica. Its steal time was 7.6%, so its latency means nothing. The disk ratio rose with each
restart in both versions, to 1.52 in that run, which exceeds the target of 1.4. The cause was not examined. The larger deltas account for about 0.05.

These two comparisons ran on the busy machine, against `8b0d120`, and include other changes of the same period:

| | Before | After |
|---|---|---|
| Saturation with 500 replicas per reactor, relative to 8; 6M edges | 73%, in one run | 82 and 82%, which misses 85% |
| 1,500 pooled connections, CPU µs per operation, interleaved | 32.0; 32.4; 32.1 | 29.0; 30.6; 29.4 |

## What failed

- **A pipeline of prefetches alone stalled as much as the burst had,** 150 ns for each page. A prefetch that misses the TLB blocks retirement, and
  the next one was 1,500 instructions away. The burst had at least overlapped the page walks.
- **Prefetching a request's state when its reply arrives** was too early. The rest of the iteration evicted it again.
- **Removing instructions gained less than their share,** because they had run during misses.
- **Larger Raft entries are no way out at saturation.** The requests in flight fix the latency, and a write's two commits already fill it.
  That is an argument from the stages, and was not tried.
- **Raising `delta_ratio` itself** also raised the budgets of large rows and tiny slices, which two tests bound.

## What stands in the way

| Part | Share of the last profiles | What would remove it |
|---|---|---|
| Sends and receives | 14% with two peers, and 17% with seven | Fewer hops. With seven peers there were 0.115 sends to peers for each operation. |
| Raft's work for each entry | About 11% | Groups that hold several ranges ([cheap-raft-groups.md](cheap-raft-groups.md)) |
| Finding and reading a page | About 13% | Fewer lines: a directory that can be interpolated, and one array for fences, cache slots and deltas |
| Tracing's own functions | 1.7% | Nothing here changed them, and the target of 2% was not measured again. |

Single instructions with over 0.1% of the samples now sum to 9%, down from 15%. The rest has no term that a local change would remove.
