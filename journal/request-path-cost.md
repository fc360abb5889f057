# The combined cost of tracing, pacing, blind apply and admission

## Problem

Each of these changes was measured alone, mostly on a busy machine. One early comparison had cached saturation 17%
and pooled clients 10% below `36f6e7a`. The aim was to be no slower in either.

**Pooled clients are now level. Cached saturation is still 8% lower, and saturation beyond memory 4 to 16%.**

## Method

Two otherwise idle 32-vCPU AMD EPYC virtual machines, one for each comparison. The versions ran alternately three times,
without the compiler profile, under the same driver and with seed 6113. Cells list all runs in order. No answer was wrong.

- **Cached and pooled:** six nodes of two cores, 10M edges in `/dev/shm`, loaded anew for each run. Closed loops of 64
  connections with 256 operations each alternated with ones of 6,000 unpipelined connections. The pooled driver used 6.6 to 6.9
  of its 7 CPUs in the first comparison, so it may limit both versions.
- **Deployment:** four nodes of two cores on the disk, loaded once for each version and restarted for each run. It ran beside
  the cached cluster, on other CPUs.

## First comparison: `a550aef`

Cached and pooled steps lasted 6 s. The deployment had `--size 0.2 --warmup 15 --duration 20`.

| | `36f6e7a` | `a550aef` |
|---|---|---|
| Cached, thousands per core; two steps a run | 99, 79; 110, 126; 152, 143 | 79, 101; 137, 124; 129, 126 |
| CPU µs per operation | 9.9, 11.8; 9.0, 7.9; 6.6, 7.0 | 12.0, 9.8; 7.3, 8.1; 7.7, 7.9 |
| Pooled, thousands per core | 25.8, 24.2; 30.0, 34.8; 35.6, 33.8 | 26.0, 26.8; 33.2, 37.0; 33.5, 37.7 |
| Highest steal time of those steps, % | 15.6; 0.9; 0 | 11.8; 0; 0 |
| Deployment, thousands per core | 34.0; 32.4; 35.5 | 26.3; 28.5; 29.0 |
| CPU µs per operation | 25.8; 28.3; 24.7 | 32.4; 29.9; 31.6 |
| Loads per operation | 0.14; 0.15; 0.19 | 0.17; 0.18; 0.19 |
| Compacted during the run, relative to the data | 0.002; 0.016; 0.085 | 0.19; 0.14; 0.16 |
| Bytes written per write and replica | 642; 673; 715 | 860; 823; 848 |
| Steal time, % | 8.3; 0.3; 0 | 4.3; 0; 0 |
| Import, edges/s | 191,000 | 173,000 |

The new store compacted through all three runs and the old one hardly did. That may explain much of the 16%. Whether
the new code compacts more over a long run was not measured. Peer bytes per cached operation rose by 6%.

## Profiles and changes

`perf record -e cpu-clock` on three nodes of one core, on a busy machine without hardware counters. Figures are shares of
single profiles. The new functions of tracing and of the row interface are each under 0.7% of a cached profile, except for the
conversion of pages. The other rise is in cache misses of writes: `probe_slots` from 2.2 to 4.0%, and `find_link` from 0.5 to 1.2%.

| Change | Before | After | Kept |
|---|--:|--:|---|
| Request the filter partitions of all tables before probing one; deployment workload | 8.8% | 2.9% | Yes. `36f6e7a` had the same cost. The two profiles are of different stores. |
| Convert pages between links and suffixes word by word | 2.2% | 1.4% | Yes |
| Request a whole block before its binary search; `find_link` and `read_links` | 2.1% | 1.7% | Yes, but near the noise |
| Queue and prefetch writes on a reactor with few replicas too | | | No. The observer and the intent table fell by 1.6 points, and `Cache::prefetch` rose by 1.8. |

## Second comparison: with the changes of `bbd1c9a`

Cached and pooled steps lasted 4 s. The deployment had `--size 0.125`. Steal time was up to 1.6% in the first run of `36f6e7a`,
0.6% in the last overload of the new version, and otherwise at most 0.2%.

| | `36f6e7a` | New |
|---|---|---|
| Cached, thousands per core | 113, 121; 130, 129; 131, 135 | 124, 117; 116, 120; 116, 126 |
| CPU µs per operation | 8.8, 8.3; 7.7, 7.7; 7.6, 7.4 | 8.0, 8.5; 8.6, 8.3; 8.6, 7.9 |
| Pooled, thousands per core | 29.0; 32.0; 33.5 | 31.6; 31.8; 32.8 |
| Deployment, for 15 s after a warm-up of 10 s; thousands per core | 25.4; 22.3; 20.1 | 24.5; 20.5; 21.4 |
| CPU µs per operation | 33.1; 37.1; 41.7 | 33.6; 42.5; 38.1 |
| Loads per operation | 0.30; 0.32; 0.34 | 0.31; 0.32; 0.34 |
| Compacted during the run | 0.03; 0.08; 0.05 | 0.24; 0.05; 0.03 |

The size and the machine differ from the first comparison, so the two do not isolate the gain of the changes.

Shortened modes followed on the same processes, in this order, at 15,000 operations/s per core:

| | `36f6e7a` | New |
|---|---|---|
| `rate`, 6 s: worst p99, ms | 11.1; 11.7; 20.0 | 11.4; 17.4; 9.6 |
| `noisy-clients`, 2 s each: others' p99 alone, ms | 9.2; 6.5; 6.7 | 8.2; 8.3; 7.7 |
| Beside a scan | 10.4; 8.6; 8.1 | 8.8; 10.5; 13.4 |
| Beside a scan with properties | 74; 60; 55 | 8.3; 9.9; 10.0 |
| Beside pipelined adds | 22.3; 17.9; 18.9 | 11.9; 13.8; 20.0 |
| Beside a purge | 123; 81; 67 | 49; 39; 51 |
| Beside backups | 32; 24; 24 | 38; 37; 34 |
| Pages a second of the scan with properties | 15; 16.5; 19 | 7; 4.5; 4 |
| Thousands of pipelined adds a second | 58; 69; 64 | 36; 23; 24 |
| `slow-reads`, for 20 s: failed from its start, % | 76; 77; 77 | 12; 15; 12 |
| Goodput of the whole 26 s, thousands per core | 5.7; 5.5; 5.6 | 13.5; 13.2; 13.6 |
| Seconds until `status` names the node | Never | 5; 4; 5 |
| p99 after 15 s, ms | Failures | 14.0; 16.1; 17.9 |
| `overload`: saturation for 3 s, thousands per core | 34.0; 33.7; 33.8 | 23.1; 22.5; 20.3 |
| At 1.5 times that, for 3 s: goodput, thousands per core | 23.4; 25.4; 25.4 | 22.2; 17.8; 19.3 |
| Failed, %; p99 of successes, ms | 54, 307; 51, 252; 50, 250 | 37, 274; 48, 532; 36, 487 |
| At 3 times: goodput | 32.8; 27.2; 31.6 | 23.9; 23.2; 20.7 |
| Failed, %; p99 of successes, ms | 68, 219; 73, 365; 69, 219 | 65, 279; 66, 262; 67, 287 |
| At 45,000 per core: goodput, % of 15,000 | 199; 203; 209 | 154; 160; 147 |
| p99 from 3 s after that, ms | 6.1; 5.9; 6.1 | 7.1; 7.9; 19.5 |

**Under overload the new version served a quarter less, and its saturation just before was a third lower.** Running `overload`
right after `slow-reads` was a mistake: only the new version moves leaders away from a slow node, so it probably ran with uneven
leaders and colder caches. That was not checked. A real loss with warm caches would look the same, and the first comparison
points that way too. Repeat `saturation` and `overload` alone, after a long warm-up.

## Where the time goes

The new version's `rate` run with the median p99. It is **not full size**: 20M edges, and 192 MiB for each node.

```text
Mean ms               reads    reads       reads      writes   writes      writes
                 fastest 1%  typical  slowest 1%  fastest 1%  typical  slowest 1%
socket                 0.07     0.18        0.49        0.09     0.17        0.53
ordering                  -        -        0.04           -        -           -
routing                   -        -           -           -        -        0.07
hop                    0.16     0.66        1.21        0.21     0.54        1.55
second_hop                -        -           -        0.16     0.41        1.30
queue                  0.03     0.05        0.07        0.07     0.18        0.48
confirmation           0.06     0.12        0.17           -        -           -
log                       -        -           -        1.37     1.97        5.35
replication               -        -           -        0.34     0.72        1.93
load                      -     0.14        0.40        0.02     0.18        1.07
apply                     -        -           -           -        -        0.05
stall                     -        -        0.03           -        -        0.05
earlier_replies           -     1.06        9.14        0.01     0.07        0.97
send                   0.03     0.08        0.25        0.04     0.08        0.26
Sum                    0.35     2.30       11.80        2.31     4.31       13.62
At the driver          0.52     2.51       12.22        2.51     4.54       14.33
Explained, %             69       92          97          92       95          95

% of reactor time  computing  sending  disk  background  idle  preempted  other threads  typical ms  slowest 1% ms           mostly
node 1                    62       26     8           0     4         11             12        2.61          11.42  earlier_replies
node 3                    60       26     8           0     5          7              9        2.61          11.61  earlier_replies
node 2                    65       23    10           0     3         13             14        2.84          12.67  earlier_replies
node 0                    65       23     8           0     3         18             19        2.87          13.05  earlier_replies
```

The other two runs had typical reads of 4.7 and 2.7 ms, and typical writes of 7.0 and 4.8 ms. The limits of
`where-the-time-goes.md` apply: 0.03 to 0.16 ms for a read, 0.45 to 0.75 ms for a write, and about 5 µs of CPU. As there, a slow read
waits behind a write, and a write mostly for its two syncs. The slowest node is the one whose other threads preempt its reactors most.

## What stands in the way

- Tracing costs 4 to 6% of cached saturation (`request-tracing.md`), spread over many functions.
- The adapter reads a write's list once to observe and again to store, and converts each page twice. It goes with the cache.
- With pooled clients, 55% of the samples are the reactors' kernel time.

## Release builds

At `--size 0.125`, `786c0d4` saturated at 27.0, 22.5 and 27.0 thousand operations/s per core, against 30.0, 26.6 and 26.2 for `36f6e7a`.
At three times that load it served 27.3, 26.6 and 28.3, against 31.4, 31.7 and 31.3. So the lower goodput did not come only from moved leaders.
