# The figures of release 0.1

[Performance](../docs/performance.md) describes the cluster, and machines A and B.

## Main number

The median is **104,000** operations/s per core in runs of 10 s, against a goal of 100,000. That is 4.9
times the median of the [`baseline`](baseline.md) commit, and 4.2 times its best run.
It [does not hold for 30 minutes](#thirty-minutes).

```sh
benchmarks/compare_peers.py --seed SEED --duration 10 --store hivegraph --store valkey -- --step-duration 2
benchmarks/run_benchmark.py --seed SEED --duration 10 -- --step-duration 2   # on the baseline
```

Commit `6b51b22`, machine A, 40M edges, and seeds that were not used for tuning. In each round the three
ran in turn, and no answer was wrong. Steal time, averaged over each command, was at most 0.3%. The causes
of the two lowest results, Hivegraph's with seed 61 and the baseline's with seed 67, are unknown.

| Seed | Baseline | Hivegraph | Valkey | Hivegraph / Valkey |
|--:|--:|--:|--:|--:|
| 61 | 25,000 | 18,800 | 49,300 | 0.38 |
| 62 | 25,000 | 86,600 | 47,700 | 1.81 |
| 63 | 21,000 | 104,000 | 51,000 | 2.04 |
| 64 | 21,000 | 104,000 | 49,300 | 2.11 |
| 65 | 16,100 | 98,600 | 47,700 | 2.07 |
| 66 | 21,000 | 104,000 | 49,300 | 2.11 |
| 67 | 2,600 | 115,000 | 43,100 | 2.67 |
| Median | 21,000 | **104,000** | 49,300 | **2.07** |

![Latency against the offered rate](../docs/images/latency.svg)

The plot is from machine B at up to 0.4% steal time: one 8 s run of
`hivegraph bench --seed 31 --rate RATE` for each rate, on 40M edges.

## Peers

The target of twice the fastest peer is met by the median, and **in five of the seven rounds**. The fastest
Valkey setup acknowledges no write while a replica is down; `--sync-primary` does.
[Benchmarking](../docs/benchmarking.md#peers) has each peer's settings and the promises that it does not keep.

Machine A, with three copies on the same 18 cores, two of them synced for each acknowledgment. The first
two rows are the medians of those rounds. The others are single runs of this command:

```sh
benchmarks/compare_peers.py --scale 0.1 --seed 7 --duration 5 --store STORE -- --step-duration 1.5
```

| Store | Edges | Operations/s per core within 20 ms | Saturation, operations/s | CPU µs per operation there |
|---|--:|--:|--:|--:|
| Hivegraph | 40M | 104,000 | 2.80M (2.71M to 2.97M) | 6.4 |
| Valkey 9, both replicas sync | 40M | 49,300 | 1.41M (1.19M to 1.54M) | 11.2 |
| Valkey 9, `--sync-primary --shards 9` | 4M | 30,200 | 1.04M | 11.0 |
| Valkey 9, `--sync-primary --shards 30` | 4M | 1,900 | 1.52M | 11.1 |
| Kvrocks 2.14 | 4M | 5,500 | 179,000 | 88 |
| MariaDB 10.11, one shard | 4M | 300; a later 3 s run passed at 3,500 | 101,000 | 168 |

## Thirty minutes

**No run has kept the p99 under 20 ms for 30 minutes.** At 66,700 per core it was 23 ms, and 17 ms over
the first 20 minutes.

```sh
hivegraph cluster up --dir cluster --nodes 6 --threads 3 --pin-cpus --memory-mib 16384
hivegraph generate --load --seed SEED --address ADDRESSES
hivegraph bench --seed SEED --rate RATE --duration 1800 --threads 12 --timeline --address ADDRESSES
```

Machine B, one run each. None of 1.5 billion checked answers was wrong. At the highest rate the workload
about quadruples the graph, and a page holds 46 links on average, twice as many as at the start. The
shards went from 38 to 84, and a node's resident memory reached 3.8 GiB.

| Per core | Commit, seed | Steal time | p50, ms | p99, ms | Write p99 of each 10 minutes | Refused |
|--:|---|--:|--:|--:|---|--:|
| 66,700 | `bd20697`, 44 | 0.5% | 7.2 | 23.3 | 15.7, 17.4, 126 | 0.008% |
| 55,600 | `6b51b22`, 45, profiled | 1.4% | 6.5 | 22.8 | 25.9, 16.0, 25.6 | 0 |
| 44,400 | `6b51b22`, 46 | 8.0% | 7.9 | 154 | 209, 29, 28 | 0 |

The tail follows the steal time more than the rate. The first two runs also had stalls of up to 1.3 s
or refusals late in the run, while the disk stayed fast. One was profiled. The page cache had grown into
memory that the host had taken back, and first accesses to it took over 40% of the time of checkpoints
and compactions. These threads then took up to half of a reactor's core.
[The journal](background-pacing.md#the-late-stalls) has the profile. No 30-minute run was
made on a machine that keeps its memory.

## Where the CPU goes

A profile of one node (`perf record -g`) on machine B at 1.9M operations/s and 25M edges, where an
operation took 9.3 µs and the p99 was 17 ms. The last column estimates the least that this design needs.

| Work | Share | µs per operation | Estimated floor, µs |
|---|--:|--:|---|
| Sockets: sends 32%, reads 7%, `epoll` and wake-ups 5% | 44% | 4.1 | 0.8: two hops, with 32 requests in each exchange of 13 µs |
| Applying writes: two lists on three replicas | 17% | 1.6 | 0.5: two 0.25 µs cache misses a list |
| Parsing, ordering and routing | 7% | 0.6 | 0.3 |
| Formatting replies | 8% | 0.7 | 0.3: 25 IDs at 5 ns, and two copies |
| Peer transport | 6% | 0.5 | 0.2 |
| Raft, and queues on the leader | 4% | 0.4 | 0.2 |
| Executing reads | 4% | 0.4 | 0.15: one prefetched lookup |
| Checkpoints; no compaction ran | 2% | 0.2 | 0.2 |
| Log syncs | 3% | 0.3 | 0.2 |
| Other | 5% | 0.5 | |
| Total | | 9.3 | About 3 |

Sockets are the largest gap. A write crosses about ten hops, so a p99 of 20 ms keeps a reactor
iteration under half a millisecond, and each iteration sends to five peers and several clients however
few requests it has. Without the latency limit batches grow and an operation takes about 6.5 µs. The rest
is mostly cache misses, which cost 170 to 260 ns on these machines.

## Checkpoints and compactions

A [30-minute run](#thirty-minutes) of commit `dcc8610` at 1.2M operations/s. The figures are sums over the
six nodes, from each thread's `schedstat` and `io` files in `/proc`: the mean, and the highest of any 30 s.

| Threads | Cores, of 18 | Writes, MB/s |
|---|--:|--:|
| Log | 0.97; 1.09 | 138; 152 |
| Checkpoints | 0.32; 0.47 | 198; 223 |
| Compactions | 0.52; 0.99 | 104; 229 |

Latency rises with this work, so compactions run only as fast as the writes require. When all nodes were
killed right after that run, with 2.3 GB of data each, `cluster up` found every shard available after 3.9 s.

## Space and memory

Three runs of commit `6b51b22` on machine A. These clusters shared the machine with each other and with the
load of a 60M hub.

| Target | Run | Result |
|---|---|---|
| 40 bytes of disk per edge and replica | `import` of 35.7M edges, then 260 to 310 s idle | 32.5, 32.4 and 32.4, the log included; 82, 71 and 66 after 110 s |
| | The last five minutes of the run above | 2.3 to 3.1 times the live data |
| Resident memory within `--memory-mib 128` | 3 nodes of 3 threads; `import` of 2.1M rows in 97 to 122 s, then `bench --rate 1000000` for 5 s | Peaks of 115, 113 and 113 MiB |
| Six nodes of 1 GiB serve 40M edges | A load at 193,000 to 224,000 edges/s; after all loads, `bench --rate 100000` for 10 s | Peaks of 711, 698 and 713 MiB; no failure; p99 43 (18% steal time), 31 and 17 ms |

## Larger than memory

The target is 25,000 operations/s per core with data of four times the memory. It is **not met**: a core
serves 10,000 within 20 ms, and about 20,000 when saturated.

```sh
hivegraph cluster up --dir cluster --nodes 3 --threads 1 --pin-cpus --memory-mib 128
benchmarks/evict_page_cache.py cluster &
hivegraph bench --scale 0.4 --rate RATE --duration 10 --threads 1 --connections 12 --address ADDRESSES
```

Machine B. The graph takes 500 MiB on each node, and was loaded with more memory.

| Offered per core | Completed per core | p99, ms | Disk reads/s of all nodes |
|--:|--:|--:|--:|
| 10,000 | 9,990; 10,000; 9,970 | 19.97; 16.9; 15.6 | 18,500 |
| 15,000 | 15,000 | 49 | 26,400 |
| 20,000 | 19,970; 18,940 | 110; failures | 35,900 |

The tail is worse after a restart, while each node scans its keys and compacts: at 6,700 per core the
p99 was 29 and 786 ms in the first 10 s, and 37 ms in the next 10 s of the second run.

An operation needs 0.55 disk reads. Only leaders read: pages miss the cache because the hot keys change
every 10 s, and a write loads its two lists. This disk delivers about 49,000 random reads a second,
which bounds all nodes of the machine together at 89,000 operations/s. That is 30,000 per core on three
cores, and 5,000 on 18.

Three cores reach their own limit first. The target allows 40 µs for an operation:

| Threads, at 20,000 per core | µs per operation |
|---|--:|
| Cache loads: 43 µs each, mostly in the kernel's page cache, block layer and scheduler | 23.6 |
| Reactors | 15.0 |
| Compactions and checkpoints | 5.0 |
| Log | 4.1 |
