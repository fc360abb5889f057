# The slice store and cheaper Raft groups against `36f6e7a`

## Problem

The slice store replaced RocksDB to double the deployment benchmark's saturation rate, and to reach 70,000 operations/s
per core at a p99 under 20 ms. **Saturation rose 1.56 times by the medians. The latency target was missed at every rate tried.**

| Figure | Required | `74d39d9` | Met |
|---|---|---|---|
| Saturation, relative to `36f6e7a` | 2 | 1.56; 1.62, 1.33 and 1.58 by pairs | No |
| Loads per operation | Under 0.02 | 0.0003 | Yes |
| Saturation with half of the memory, relative | 1.2 | 1.95 | Yes |
| Saturation with properties, relative | 1.2 | No baseline | Unknown |
| Bytes written per write and replica | 700 | 661 to 689 at saturation; 800 to 832 at the fixed rates | At saturation |
| Peak disk ratio | 1.4 | 1.31; 1.57 in the import with properties | Without properties |
| p99 at 70,000 per core, ms | 20 | 39 | No |

## Method

`docs/performance-deployment.md` has the commands. The machine was an otherwise idle 32-vCPU AMD EPYC virtual machine. Both versions were
release builds without the compiler profile, under the new version's scripts and driver. Each store was loaded once, side by
side with the others. The versions then ran alternately three times. The largest graph was **half of the full size**.
No request failed and no answer was wrong. Steal time was 0.12% in the run at 50,000, and otherwise under 0.03%.

## All runs

| Size 0.5 | `74d39d9` | `36f6e7a` |
|---|---|---|
| Saturation per core | 94,144; 83,507; 90,950 | 58,173; 62,693; 57,406 |
| CPU µs per operation | 10.3; 11.6; 10.7 | 16.8; 15.2; 16.2 |
| Loads per operation | 0.0003 in each | 0.066; 0.051; 0.059 |
| Bytes written per write and replica | 661; 689; 686 | 988; 956; 1,011 |
| Disk ratio in the run | 1.27; 1.31; 1.31 | 1.76; 1.77; 1.90 |
| Rewritten, relative to the data | 0.64; 0.59; 0.64 | 0.30; 0.24; 0.35 |
| Half memory: saturation per core | 45,319; 47,086; 44,156 | 25,293; 19,584; 23,201 |
| Half memory: CPU µs | 17.1; 16.6; 18.2 | 33.4; 43.4; 35.4 |
| Half memory: loads | 0.32; 0.33; 0.33 | 0.34; 0.36; 0.35 |
| Import: edges/s; disk ratio | 181,000; 1.26 | 133,000; 1.57 |

With properties at size 0.125, `74d39d9` saturated at 20,694, 17,145 and 18,770 per core, with 31.5, 39.0 and 36.7 µs, 0.39, 0.43
and 0.45 loads, and 2,287, 2,536 and 2,788 bytes per write and replica. The p99 was 827, 746 and 492 ms. It imported 112,000 edges/s.
The load of `36f6e7a` with properties exceeded its timeout of 420 s, so there is no ratio.

### The engine alone

An earlier comparison used the same method on another machine of that kind, before manifests were streamed and before the
changes to Raft groups. The machines differ, so the two comparisons do not isolate the gain of those changes.

| Size 0.5 | `d29e743` | `36f6e7a` |
|---|---|---|
| Saturation per core | 86,367; 77,697; 87,906 | 63,224; 58,569; 38,182 (2.3% steal time, 556 failures) |
| CPU µs per operation | 10.9; 12.2; 10.6 | 15.5; 16.0; 24.9 |
| Loads per operation | 0.0004 | 0.05 to 0.06 |
| Bytes written per write and replica | 868; 963; 1,009 | 1,047; 1,049; 899 |
| Half memory: saturation per core | 39,024; 30,121 (4.6% steal time); 35,953 | 21,000; 21,600; 14,100 (1.3% steal time) |
| Import, edges/s, side by side | 292,000 | 206,000 |

With half of the memory, that comparison had 0.31 to 0.33 loads per operation. The page cache of the slice store was
faster than the old cache of lists even then, which is why single lists are not cached.

## Where the time goes

One run of 30 s at each rate, directly after the saturation run on the same processes. Cells are mean ms of the typical
request and of the slowest 1%. Stages under 0.05 ms in every column are omitted.

| Stage | 70,000: reads | Writes | 60,000: reads | Writes | 50,000: reads | Writes |
|---|---|---|---|---|---|---|
| `socket` | 1.11 / 2.70 | 1.12 / 2.63 | 1.02 / 2.39 | 1.00 / 2.27 | 1.06 / 2.87 | 1.07 / 2.80 |
| `ordering` | 0.03 / 0.24 | 0.02 / 0.20 | 0.01 / 0.08 | 0.01 / 0.25 | 0.01 / 0.21 | 0.01 / 0.20 |
| `hop` | 2.16 / 4.53 | 2.11 / 3.73 | 1.67 / 3.51 | 1.61 / 3.24 | 1.75 / 4.44 | 1.76 / 3.92 |
| `second_hop` | | 1.56 / 3.84 | | 1.21 / 2.88 | | 1.33 / 4.02 |
| `queue` | 0.20 / 0.30 | 0.74 / 1.22 | 0.17 / 0.28 | 0.62 / 0.92 | 0.18 / 0.33 | 0.61 / 1.08 |
| `confirmation` | 0.38 / 0.53 | | 0.31 / 0.53 | | 0.33 / 0.61 | |
| `log` | | 2.79 / 3.25 | | 2.72 / 3.46 | | 2.90 / 3.51 |
| `replication` | | 2.13 / 2.94 | | 1.56 / 2.50 | | 1.69 / 3.00 |
| `stall` | 0 / 2.33 | 0.01 / 4.93 | 0 / 1.08 | 0 / 3.00 | 0 / 2.32 | 0 / 5.40 |
| `earlier_replies` | 8.49 / 34.94 | 2.51 / 24.12 | 6.41 / 22.21 | 1.53 / 11.54 | 6.62 / 30.44 | 1.57 / 18.22 |
| `send` | 0.17 / 0.59 | 0.17 / 0.57 | 0.13 / 0.37 | 0.13 / 0.36 | 0.14 / 0.39 | 0.14 / 0.37 |
| Sum | 12.54 / 46.16 | 13.17 / 47.46 | 9.73 / 30.45 | 10.40 / 30.44 | 10.10 / 41.62 | 11.08 / 42.56 |
| At the driver | 12.91 / 47.91 | 13.55 / 48.52 | 10.08 / 31.00 | 10.82 / 31.66 | 10.51 / 42.64 | 11.38 / 43.68 |

The worst p99 was 38.9, 26.9 and 35.8 ms, and 29, 27 and 27 of the 30 seconds missed 20 ms. The load is steady, so there are no
phases. The four nodes' slowest 1% differed by at most 3 ms, so no single node causes the tail.

| % of reactor time, mean of the nodes | Computing | Sending | Disk | Background | Idle | Preempted | Other threads |
|---|--:|--:|--:|--:|--:|--:|--:|
| Saturation | 78 to 79 | 12 to 13 | 0 | 6 | 3 | 13 | 13 |
| 70,000 per core, at 13.9 µs | 74 | 18 | 0 | 5 | 3 | 12 | 12 |
| 60,000 and 50,000, at 16.2 and 19.4 µs | 72 | 20 | 0 | 5 | 3 | 11 | 11 |
| Half memory | 49 to 55 | 6 to 7 | 32 to 40 | 2 | 2 to 3 | 24 to 28 | 7 to 8 |
| Properties | 38 to 42 | 5 to 6 | 22 to 25 | 3 to 4 | 24 to 31 | 20 to 22 | 12 to 18 |

| | Measured | Limit, from `where-the-time-goes.md` | How the limit was counted |
|---|---|---|---|
| CPU per operation at saturation | 10.3 to 11.6 µs | About 5 µs | An estimate for full batches and resident lists |
| Typical read | 10 to 13 ms | 0.03 to 0.16 ms | Four hops of 8 to 39 µs |
| Typical write | 11 to 14 ms | 0.45 to 0.75 ms | Nine hops, and two syncs of 0.19 ms |

## What stands in the way

1. **Latency did not fall with the rate.** At 55% of saturation the reactors were still 97% busy, and a hop took 1.8 ms. The cause was
   not isolated. Candidates are the length of a reactor's iteration, the pacing of client reads, and work left by the preceding
   saturation. Repeat the runs after a pause, at lower rates, and without that pacing.
2. **Reads wait behind writes on their connections.** `earlier_replies` is two thirds of a typical read and three quarters of a slow one.
3. **Stalls** add 3 to 5 ms to the slowest writes. Other threads preempt the reactors for 11 to 13% of the time.
4. **CPU time is twice the limit.** Loads no longer matter at full memory: computing takes 78% and sending 12%.
5. **With properties the reactors are idle for a quarter of the time at saturation**, with a p99 of 0.5 to 0.8 s. That was not examined.

No 10-minute run was made, because no rate had passed in 30 s.
