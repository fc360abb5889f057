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
