# The deployment benchmark

## Problem

The main number is measured on a cached graph in 38 shards, with no split list. A cluster of 24
machines with 40B edges has 41 bytes of memory per edge, and with release 0.1 about 650 replicas on
each reactor. `benchmarks/run_deployment.py` measures that case;
[docs/benchmarking.md](../docs/benchmarking.md#the-deployment-benchmark) defines it.

## Decisions

- **Hubs.** The driver computes any list on demand from a permutation of edge ends, which avoids
  duplicates only while the largest degrees of the two sides multiply to half the edge count. A hub
  of 6M followers would limit an account to 9 hubs, below the required mean of 14.7. The 16 largest
  hubs therefore have an edge set each.
- **Saturation** is one closed loop of 16,384 operations. The existing search for saturation takes
  many 3 s steps, each shorter than a compaction.
- **Split limits** are proportional to a reactor's data, so that smaller sizes keep the replicas per
  reactor: 550 for 0.1 at size 0.25 on four reactors. `split-size-mib` is an integer, so size 0.125
  has 431 and size 0.1 has 607. Release 0.1 cannot disable the rise of its link limit, and the
  script divides the limit by the expected rise.
- **The page cache is reported, not limited.** Without `--evict`, 0.1 used 7.3 times its memory.

## Baselines

Virtual machines of 8 AMD EPYC CPUs, 32 GiB and 24 GB of free disk: four CPUs for the servers, and
four for the driver. Data was loaded with 4 to 6 GB for each node, and the servers were then
restarted. Unless stated, a run has `--evict`, a warm-up of 30 s and a duration of 60 s. No checked
answer was wrong. Release 0.1 ran on the machine of MariaDB at size 0.125, and Kvrocks on another.

**The full size was not measured.** Release 0.1 took up to 22 GB for size 0.25. At that size MariaDB
filled the disk at 99% of its load, after 10 minutes. Kvrocks loaded in 16 minutes, and filled the
disk in its first runs. The common size is therefore 0.125.

| Release 0.1, size 0.25 | Result |
|---|---|
| Saturation per core | 17,974, 21,516, 20,351, at 44 to 49 µs and 0.49 cache loads per operation. The first run had 221 failures. |
| The same without `--evict` | 21,105 |
| With half of the memory | 10,491; and 351 with 112,404 failures, in a run with 17% steal time and a full compaction |
| Search, with a 60 s confirmation | 6,121 per core; and 240 directly after the collapsed run above |
| Bytes written per write and replica, in the first three runs | 1,593, 1,099, 1,201 |
| Import at 384 MiB | 92,609 edges/s, with a disk ratio of 3.8 |
| Import at 5,000 MiB | 173,024 and 203,761 edges/s, with disk ratios of 5.7 and 5.3 |

The scenarios ran once each, at 25,000 per core and without `--evict`. That rate is about all that
0.1 can serve, so their latencies are mostly queueing.

| Scenario | Result |
|---|---|
| Cold start | Serving after 1.2 s; p99 3.5 s after 30 s, and still over 20 ms after 90 s |
| A node away for 50 s | 471 snapshots; recovered 119 s after its start, with p99 5.7 s |
| Rebuild | Unfinished after 130 s, with 299 snapshots installed of about 550 |
| Scan of 1.5M links | 1.35M links/s on one cursor, then 9.6M/s on 16; the others' p99 22 ms |

| Size 0.125 | Saturation per core | CPU µs per operation | Memory ratio | Load, edges/s |
|---|---|--:|--:|--:|
| Release 0.1 | 8,486 (during a full compaction), 17,952, 16,237 | 54 to 106 | 0.8 to 0.9 | 240,447 |
| MariaDB 10.11 | 2,404, 2,123, 2,333 | 311 to 354 | 1.35 | 58,290 |
| Kvrocks 2.14 | 519, 724, 780 | 1,271 to 1,843 | 1.7 to 1.8 | 52,039 |
| Kvrocks without `--evict` | 1,652 | 585 | 12.7 | |

MariaDB used three of its four cores, and read and wrote 55 KB per operation. Kvrocks had four
shards, four driver threads and `--peer-batch-interval-us 64000`, and steal time of up to 8%. On
1.6M edges, four shards beat two, and 64 ms beat 8 ms (5,170 against 2,179 per core, in single runs
of which the second followed a load).

## What failed

- **Kvrocks's figure is probably too low.** It was first run with write buffers of 2 MiB, to fit its
  twelve processes into the memory. It served 4,253 per core for 15 s, then fell to 582 to 1,019
  while writing up to 67 KB per write and replica. The table's runs have the default 64 MiB again,
  but on the same files, and still wrote 26 to 35 KB. A later run with 16 MiB served 1,455.
  The cause was not profiled. After a new load with the default buffers, three consecutive 30 s runs
  served 7,843, 2,355 and 1,389 per core, with memory ratios of 1.3 to 1.8. Comparisons use 7,843.
- Measuring a peer directly after its load measures its compactions. The script now waits until the
  servers are idle. The MariaDB runs precede that change, but follow a clean restart.
- A closed loop against dead nodes failed 11M operations a second, and used up the edges that it
  could remove. It now waits for the next tick after a failure.

## The driver

With a 100 µs tick, nearly every operation is a packet of its own. The driver took 1.9 cores at
100,000 operations/s, 3.0 at 240,000 and 3.2 at 480,000, and sent the offered rate in each case.
