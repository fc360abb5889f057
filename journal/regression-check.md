# Checking the targets that release 0.1 already met

## Problem

The cache, compaction, scheduling, Raft messaging and catch-up were rewritten for data beyond memory and
for many shards. Their cost on a cached graph with few shards had not been measured.

## Method

Commit c22dcd9 and release 0.1 (f30b27f), both with the compiler's profile, ran alternately on the same
8-core guest: four nodes of one core, and the driver of the newer code on four. Lists give three runs in
order, with seeds 81 to 83 for the cached graphs. The guests' speed varied by up to 2 times within the
hour. The targets are for 18 cores, so rates compare only with 0.1. No checked answer was wrong.

A script called the functions of these programs, so that several measurements shared a cluster. Unless
stated, `bench` had `--scale 0.1 --threads 4 --allow-foreign-data`, on 4M edges in 10 shards.

```sh
hivegraph cluster up --dir cluster --nodes 4 --threads 1 --pin-cpus --memory-mib 4096
hivegraph generate --load --scale 0.1
hivegraph bench unloaded --duration 4
hivegraph bench add-load --pipeline 128 --duration 5
hivegraph bench churn --edges 1000000 --duration 2 --step-duration 2            # new cluster
hivegraph bench --search --rate 280000 --step-duration 1.5 --warmup 0.5 --duration 4   # gives $C
hivegraph bench overload --rate $C --duration 5
hivegraph import edges.csv --type follow         # new cluster; 7.1M edges of generate --scale 0.2

L="--nodes 4 --cores-per-node 1 --scale 0.1 --duration 10"
benchmarks/run_shard_changes.py $L --rate 45000
benchmarks/run_failover.py $L --capacity $C \
  --scenario kill --scenario pause --scenario restart --scenario erase
```

Before each fault the script waited until the node led a shard again. Each run used its own capacity, so
0.1 had the higher load in two of the three pairs.

## Results with everything cached

Bold figures miss their target.

| Figure | Release 0.1 | c22dcd9 | Target |
|---|---|---|--:|
| Unloaded page p50, ms | **0.86, 0.73, 0.82** | **0.84**, 0.44, **0.59** | 0.5 |
| Unloaded write p50, ms | **2.5, 2.2, 2.5** | **2.5**, 1.4, 1.9 | 2 |
| Split, merge and move: longest request, ms; no error | 21, **54, 56** | **56, 108**, 37 | 50 |
| Churn: worst p50 ratio of four patterns | 0.69, 0.97, 0.98 | **1.41, 1.50**, 0.90 | 1.2 |
| Churn: worst p99 after the removal, ms | 8.4, 5.9, 5.4 | 4.3, 7.6, 7.3 | 20 |
| Churn: MiB on disk from 90 s on, for 179 live; one run | 276 | 281 | In 5 minutes |
| Capacity, thousands of operations/s | 488, 493, 606 | 511, 428, 394 | |
| Overload: successes, % of capacity | 174, 140, 129 | 155, 158, 188 | 100 |
| Overload: p99 stays under 20 ms after, s | 1, 1, 1 | **7**, 1, 1 | 3 |
| Kill: lists serve after, s | 0.06, 0.05, 0.10 | 0.13, 0.18, 0.13 | 0.5 |
| Kill: p99 from 3 s on, ms | 11, 13, 12 | 16, 13, 14 | 20 |
| Pause: lists serve after, s | 1.16, 1.18, 1.15 | 1.17, 1.27, 1.18 | 2 |
| Pause: p99 from 3 s on, ms | 10, 11, **23** | **46**, 11, 11 | 20 |
| Erased disk: p99 from 3 s on, ms | **27, 21, 73** | **315, 143, 94** | 20 |
| Restart: serves after, s | 2.8, 2.9, 3.1 | 3.6, 3.3, 3.3 | 5 |
| Pipelined `EDGE.ADD`, thousands/s | 167, 196, 157 | 171, 143, 138 | 500 on 18 cores |
| `import`, thousands of edges/s | 476, 486, 445 | 403, 412, 388 | |
| `generate --load`, thousands of edges/s | 368, 357, 348 | 343, 368, 379 | |
| Idle CPU of the busiest node over 5 s, % of a core | 0.94, 0.94, 0.90 | 1.13, 0.87, 0.93 | 2 |

The worst single seconds from 3 s on had a p99 of 39 ms after a kill, 58 ms after a pause and 487 ms
with an erased disk. Those of 0.1 had 19, 31 and 84 ms.

Worse in all three pairs are the rebuild of an erased disk, `import` (by 13 to 15%), the restart (by 0.2 to
0.8 s) and the outage after a kill. Only the first was profiled. Capacity, `EDGE.ADD`, shard changes and the
churn ratio are worse in two of three. The churn ratio is noisy: it ranged from 0.33 to 1.50 over the patterns,
and 1.41 is 0.55 ms before and 0.78 ms after.

## Nodes of 128 MiB

These loaded `--scale 0.05`, and then ran three workloads of 5 to 6 s.

| Figure | Release 0.1 | c22dcd9 |
|---|---|---|
| Peak resident MiB of any node | 118, 93, 110 | 110, 112, 112 |
| Most resident MiB plus page cache at the end of a step | **514, 514, 489** | 102, 106, 105 |
| `generate --load`, thousands of edges/s | 84, 86, 88 | 61, 61, 61 |
| `bench --rate 600000`, thousands completed a second | 377, 398, 376 | 476, 457, 436 |
| The same with `--saturate --connections 1000 --pipeline 32` | 252, 251, 239 | 264, 271, 260 |
| `bench add-load --pipeline 128`, thousands/s | 35, 35, 33 | 40, 37, 36 |

Both versions refuse millions of those adds with `OVERLOADED`. The load is 29% slower, probably because
bulk writes now keep their outcomes for longer ([bulk-loading.md](bulk-loading.md)).

## Data beyond memory

This is `--mode absent-node` with the absence and the duration shortened to 20 s, and then
`--mode cold-start --duration 35`. Release 0.1 also had `--split-defaults 0.1 --evict`.

```sh
benchmarks/run_deployment.py --size 0.125 --cores-per-node 1 --load-memory-mib 3072 \
  --warmup 12 --rate-per-core 6000 --data-dir eighth
```

| Figure | Release 0.1 | c22dcd9 | Target |
|---|---|---|--:|
| Kill: lists serve after, s | 0.40, 0.03, 0.10 | 0.14, 0.11, 0.13 | 0.5 |
| Kill: p99 from 3 s on, through the return, ms | **Failures**, 16, **78** | 17, 5.9, 8.5 | 20 |
| Fully replicated after the return, s | Over 20, 14, over 20 | 2.1, 1.8, 1.5 | |
| Cold start: 200 new edges written and read after, s | 3.8, 1.8, **7.8** | 1.0, 0.9, 0.8 | 5 |
| Cold start: failed requests | 0, 0, 18,551 | 0, 0, 0 | |

An earlier run of 0.1, right after its import, failed requests throughout.

That rate is only 11 to 18% of the saturation rate of c22dcd9, so **the target at 60% of capacity is not
shown**. At 15,000 per core, lists served after 0.41, 0.20 and 0.29 s, and the p99 from 3 s on was 81, 109 and
487 ms. Those runs had 12 to 19% steal time, and a p99 of 12, 45 and 90 ms before the fault.

### Failures after a cold start

Two of two cold starts of dd30e8f at `--size 0.25` and 25,000 per core failed requests, for 8 and 12 s:
61,000 and 90,000, of which 99% were `DISCONNECTED`. No shard was stuck, because new edges were written and
read back after 1.4 and 1.7 s. The nodes were overloaded.

In the first run, a sampled node used its whole core, loaded 7,000 to 14,000 keys a second and warmed
about 100,000. It completed 6,000 to 20,000 commands a second of the 25,000 offered until second 8, and 39,000
by second 12. The backlog exceeded the request deadline, and the nodes dropped connections. By reading, that
is the rule for writes that could not be read for 3 s; the reason was not in the logs.

No command was refused with `OVERLOADED`. The load shedder attributes a wait of over 200 ms to an outage and
then refuses nothing for up to 5 s, which is the probable cause. This was not changed.

## Regressions found at dd30e8f

All three were in `storage/range_reader.cc` ([merged-scans.md](merged-scans.md)). The figures of the first two
are single runs on one guest, and the later one has both changes.

| Symptom | Cause, from a profile | Change | Result |
|---|---|---|---|
| Shard changes gave a p99 of 36 ms and a longest request of 82 ms, against 11 and 33 ms | While a snapshot was prepared, every reactor iteration had a sweep step of fixed size | f22e3e5 ends a step once it has taken as long as the rest of the iteration | Longest request 64 ms, which is within the spread above |
| `generate --load` reached 291,000 edges/s, against 462,000 | The check for foreign data left scan indexes, which every write maintained for 10 to 20 s | ca57b64 discards an index once that has cost more than a sweep | 383,000 edges/s |
| An erased disk gave a p99 of 172 and 116 ms, against 22 and 13 ms | With few shards, a snapshot's sweep sorts a large share of all unsaved keys, on half of each sender's core | 3f01a68 takes a checkpoint instead | See below |

The first guess for the shard changes was that the scheduler gave background threads too much spare time.
They took 3% of the samples.

Two changes for the third were measured at 180,000 operations/s, once on each of two guests.

| Version | p99 from 3 s on, ms | Worst second, ms |
|---|---|---|
| Release 0.1 | 12, 14 | 18, 19 |
| With the two changes above | 95, 133 | 111, 154 |
| Also a step of a quarter of the rest of the iteration | 16, 50 | 18, 61 |
| Instead a checkpoint for a shard with over a ninth of the unsaved keys | 26, 34 | 44, 54 |

A slower sweep is more often overtaken by a checkpoint, whose remaining keys it must then visit in one
callback. So the last row was chosen. It is commit 3f01a68, which follows c22dcd9, so the other tables do not
include it, and it still misses the target. The simulator's shards are probably too small to reach its
threshold. It does not help shard changes, whose longest requests took 42, 93 and 64 ms with it.

## Reproductions of 0.1's storage and shard count defects

One run each on c22dcd9, with default arguments. The scripts are not part of this repository.

| Script | Exit status | Result |
|---|--:|---|
| `full_disk_crash_loop.py` | 0 | No node exited; all reads and removals succeeded |
| `scan_after_delete.py` | 0 | 2.2 ms before 300,000 deletes, 4.0 ms after |
| `export_forward_hub.py` | 0 | 1.37 s for one hub, 0.37 s for short lists; the limit is 4 times |
| `backup_many_types.py` | 0 | 0.7 s, and 0.4 s with 100 empty types |
| `throughput_by_shard_count.py` | **1** | 498 shards give 66% of the rate of 6; the target is 80% |
| `short_outage_copies_all_shards.py` | 0 | No snapshot |
| `status_stalls_reactor.py` | 0 | Median stall of 8 ms with 13,572 shards |
| `placement_rate_by_shard_count.py` | 0 | 411 replicas/s with 498 and with 3,000 shards |
| `verify_checkpoints_each_shard.py` | 0 | 1.5 s for 500 replicas, with no checkpoint |

Commit 3f01a68 was later reverted; see [fault-testing.md](fault-testing.md#four-failures-with-data-beyond-the-cache).

## After the changes to pacing, flow control and round trips

The method above was repeated for 9654063, but only release 0.1 had the compiler profile.
[The manual](../docs/performance-network.md) lists every cached run, and
[the runs beyond memory](rocksdb-figures.md#faults-scans-and-shard-count). Shard changes and
the erased disk now meet their targets, and nodes of 128 MiB load 230,000 to 257,000 edges/s, against 81,000
to 84,000 for 0.1. With 128 MiB and `--rate 600000` they complete less: 265,000 to 287,000 operations/s,
against 304,000 to 380,000.

### Two suspected regressions

Neither was confirmed. Each run imported its own directory, and neither binary had the profile. The first
two pairs ran on one guest and the others on a second.

```sh
benchmarks/run_deployment.py --size 0.125 --cores-per-node 1 --mode cold-start --warmup 10 --duration 40
```

| Figure | 4e40602 | e715da1 |
|---|---|---|
| Import, thousands of edges/s | 99, 93, 111, 105 | 112, 104, 126, 173 |
| Warm saturation, thousands of operations/s | 98, 86, 150, 115 | 115, 101, 120, 169 |
| Cold start at 100,000/s: thousands of failed requests | 540, 889, 170, 170 | 638, 535, 240, 0 |
| Elections during it | 96, 132, 109, 97 | 214, 144, 218, 262 |

After two pairs the cold start looked worse; the other two were better. The higher election count was not
explained.

### The profile's part in the gap to 0.1

Capacity and `EDGE.ADD` were below 0.1 in every pair, and idle CPU was twice as high. Three alternating runs
with the method above:

| Figure | 4e40602 with the profile | 4e40602 without | cba872c without |
|---|---|---|---|
| Capacity, thousands of operations/s | 489, 661, 373 | 479, 410, 328 | 393, 493, 260 |
| Pipelined `EDGE.ADD`, thousands/s | 263, 255, 239 | 199, 221, 187 | 209, 225, 224 |
| `generate --load`, thousands of edges/s | 463, 579, 482 | 390, 392, 356 | 410, 450, 378 |
| Idle CPU from 8 to 13 s after the load, % | 0.69, 0.73, 0.78 | 0.91, 0.87, 0.83 | 0.83, 0.85, 0.69 |

So writes are no slower than at 4e40602. Capacity is about 20% lower in two pairs and 20% higher in one,
which decides nothing. The idle excess is absent in this later window; by reading, it is the delay prober,
which samples for some time after the last request.

### Saturated nodes detected as slow

One `absent-node` run, at 90% of its warm-up's saturation rate, stayed overloaded for 86 s, of which 38 s were
after the node's return. Six seconds after the kill, a healthy node logged that its network was slower than
its peers'. All four nodes then transferred their leaders in turn. The run had 1,163 elections and 0.38 cache
loads per operation, against about 130 and 0.12 in the other two, and it completed 47% of the offered rate.
The detector also fired in the one `rebuild` run with refusals, and in none of the other four runs.

By reading, there are two causes:

- A sample is ignored if the reactor used over 75% of its core, but a period takes the maximum of its samples.
  One sample in which other threads used the core is enough.
- A busy node reports no delay, but lengthens its peers' round trips. The least busy node then blames its own
  network.

A change for both ignores a period if most of its samples were busy, and reports unfiltered delays to peers.
It was compared with cba872c once on each of three guests: `--size 0.125 --mode absent-node --duration 10` at
95% of the saturation rate, which overloads the three remaining nodes. Each pair shared a data directory, and
the changed binary ran first in the second pair.

| Figure | cba872c | With the change |
|---|---|---|
| Warnings that a node is slow | 2, 3, 3 | 0, 0, 0 |
| Elections | 188, 402, 329 | 74, 82, 67 |
| Completed, thousands of operations/s | 79, 39, 68 | 107, 103, 81 |
| Caught up after the return, s | 7.2, 4.4, 7.1 | Over 10, 9.9, over 10 |
| Snapshots | 0, 0, 0 | 0, 1, 0 |

With the change, `run_network.py --mode slow-node` reached its latency target after 4, 5 and 4 s.

### Reproductions of 0.1's request path defects

Two runs each of 9654063 and cba872c, and one of release 0.1, with default arguments.

| Scripts | Exit statuses | Release 0.1 |
|---|---|--:|
| `hot_value_memory`, `slow_readers`, `dependent_pipeline_closed`, `forward_hub_read_write`, `contended_edge`, `cas_maximum_value`, `engine_hang_keeps_leaders`, `forward_hub_prepare_timeout`, `seal_revocation_timeout`, `property_page_round_trips`, `old_password_blocks_logins`, `repair_blocks_list` | All 0 | All 1 |
| `throughput_by_shard_count` | **1**, 0, 0, **1** | 1 |

`engine_hang_keeps_leaders` passes because no page fails, but cba872c does not detect hung table reads
([slow-nodes.md](slow-nodes.md)). Its exit status does not show that the defect is fixed.
