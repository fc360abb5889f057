# The last figures with RocksDB

The manual had these figures until the slice store replaced RocksDB; `engine-gate.md` has the later ones. Unless a section
says otherwise, they are of the deployment benchmark. [Performance](../docs/performance.md) describes machines A and B.
No checked answer was wrong in any run.

## Saturation

These are three alternating runs of earlier builds on machine A, with 40M edges and 384 MiB per node:

```sh
benchmarks/run_deployment.py --size 0.25 --seed 8317 --mode saturation --warmup 20 --duration 40 \
  --data-dir quarter
```

Release 0.1 also had `--split-defaults 0.1 --evict --load-memory-mib 5000`. It slowed after each restart,
so the gain is 2.3 times in the first pair and 4.1 times by the medians.

| Figure | Commit `c22dcd9` | Release 0.1 |
|---|---|---|
| Operations/s per core | 40,000; 46,600; 46,000 | 17,100; 11,300; 9,300 |
| CPU µs per operation | 19 to 22 | 52 to 94 |
| Cache loads per operation | 0.14 to 0.21 | 0.50 to 0.56 |
| Peer bytes per operation | 399 | 819 to 910 |
| Bytes written per edge write and replica | 696 to 779 | 1,585 to 1,992 |
| Peak disk use, relative to 32 bytes per edge and replica | 2.0 to 2.3 | 6.1 |
| Peak memory, relative to the limit | 0.91 to 0.94 | 0.74 to 0.87 |
| Replicas per reactor | 150 | 553 |
| Import, edges/s | 268,000 with 384 MiB | 335,000 with 5,000 MiB |

## Latency at full size

No run kept the p99 under 20 ms in every minute.

```sh
benchmarks/run_deployment.py --mode rate --rate-per-core 25000 --warmup 60 --duration 600
```

This is one run of commit `c0dc264` on machine B, with 160M edges. Compilers shared the driver's CPUs
during part of it. No request failed.

| Figure | Result |
|---|---|
| Worst p99 of each minute, ms | 16, 10, 12, 15, 16, 14, 29, 13, 23, 19 |
| p50 | 3.2 ms |
| Compacted, relative to the data | 1.2 |
| Peak disk use; peak memory | 1.74; 0.96 |
| Bytes written per edge write and replica | 965 |

On earlier commits, the import ran at 264,000 edges/s and a saturated minute served 54,700 per core. Two
runs at 35,000 per core, beside heavy other load, were overloaded for 40 and 80 s and failed requests.

## A slow disk, noisy clients and overload

Three alternating runs with `--size 0.125 --rate-per-core 15000`, on an otherwise idle machine like A and without the compiler
profile. Steal time was at most 0.6%. The modes ran in the table's order on the same processes: `noisy-clients` with
`--duration 2`, `slow-reads` with `--fault-duration 20 --duration 1`, and `overload` with `--duration 3`.

| Figure; bold ones miss 20 ms | Commit `bbd1c9a` | Commit `36f6e7a` |
|---|---|---|
| Others' p99 beside a scan with properties, ms | 8.3, 9.9, 10.0 | **74, 60, 55** |
| Beside pipelines of 1,000 adds | 11.9, 13.8, 19.97 | **22.3**, 17.9, 18.9 |
| Beside a purge | **49, 39, 51** | **123, 81, 67** |
| Beside backups | **38, 37, 34** | **32, 24, 24** |
| Slow reads on one of four nodes: failed requests, % | 12, 15, 12 | 76, 77, 77 |
| Seconds until `status` names the node | 5, 4, 5 | Never |
| p99 after 15 s, ms | 14.0, 16.1, 17.9 | **Failures** |
| Goodput when 45,000 per core are offered, thousands per core | 23.2, 24.0, 22.0 | 29.9, 30.4, 31.3 |
| p99 from 3 s after that overload, ms | 7.1, 7.9, 19.5 | 6.1, 5.9, 6.1 |

The lower goodput is unexplained. It can come from the leaders that had just left the slow node.

## Faults, scans and shard count

Commit `9654063` without the compiler profile ran once on each of three 8-vCPU machines, with under 1% steal
time. The modes ran in the table's order on one data directory. Faults occur at 25,000 operations/s per core.
That is near these machines' capacity: warm-ups saturated at 28,000 to 82,000 per core.

```sh
benchmarks/run_deployment.py --size 0.25 --cores-per-node 1 --warmup 15 --data-dir quarter \
  --mode MODE --duration SECONDS
```

| Mode | Figure | Runs; bold ones miss | Target |
|---|---|---|--:|
| `cold-start`, 45 s | p99 after 30 s, ms | 13, **23**, 9.6 | 20 |
| | `OVERLOADED` replies, all in the first 8 s | 82,000; 110,000; 12,000 | |
| `saturation --half-memory`, 20 s | Operations/s per core, with no latency limit | **23,000; 20,100**; 35,300 | 30,000 within 20 ms |
| `absent-node`, 45 s | Seconds to catch up; no snapshot | 8.8, 8.4, 4.5 | 120 |
| | p99 meanwhile, ms | **287, failures, 21** | 20 |
| `rebuild`, 60 s | MB/s | **19, 37, 44** | 50 |
| | p99 meanwhile, ms | **Failures, 324, 176** | 20 |

In the two runs with failures, saturated nodes took themselves for [slow nodes](../docs/placement.md#slow-nodes) and
transferred their leaders. That `absent-node` run refused 5.2M requests in 86 s, and that `rebuild` run 0.6M.

These are few runs of earlier commits, on the same kind of machine:

| Mode | Result | Target | Runs |
|---|---|---|---|
| `absent-domain`, 10,000 per core at size 0.1 | No snapshot; 45 s, p99 246 ms | 20 ms at 25,000 | [Catch-up](catch-up.md) |
| `hub-scan` | 1.5M links/s on one cursor and 18M on 16; others' p99 17 ms | 5M | One, of `44a3991` |

Three cached nodes of one core served 67, 88, 91 and 65% as much with 498 shards as with 6, in two runs each
of `9654063` and `cba872c`. The target is 80%. Release 0.1 served 43% in one run.

## Main number

On commit `c0dc264` it is **below that of release 0.1**. Steps of 2 s reach the same rate with the same CPU
time, but runs of 15 s miss the latency limit. That commit stored its data in RocksDB.

```sh
benchmarks/run_benchmark.py --seed 81 --duration 15 -- --step-duration 2
```

Alternating runs on machine A, with 40M cached edges. No answer was wrong. The host was overloaded
during the first pair. The measured commit gave compactions less time than a later one, which had
51,000 and 77,000 in two runs of 10 s on machine B, beside 122,000 for release 0.1.

| Version | Operations/s per core | Load, edges/s |
|---|---|---|
| Commit `c0dc264` | 4,800; 66,200; 36,000 | 1.47M; 1.27M |
| Release 0.1 | 600; 86,600; 102,900 | 1.73M; 2.02M |

Durable Valkey reached a median of 49,300 on the same machine, in
[other runs](release-0.1-figures.md#peers).
