# Tuning the peers

A comparison means little if the peers run with guessed settings. The first defaults gave Valkey
18 shards, 4 driver threads, a transaction every 4 ms and `WAITAOF 1 1`. With 18 shards and that
wait it missed the 20 ms p99 at every rate tried, from 400,000 operations/s up. Tuned, it passes at
848,000, and Hivegraph leads by 1.5 times.

All runs used a 32-vCPU AMD EPYC virtual machine, 18 server cores, three copies and
`--scale 0.1 --seed 7` (4.0M edges). Each round had a fresh machine.

Tuning runs lasted 1.5 s, once each, and the rows of one shard count shared a growing graph. Columns
are offered rates in thousands of operations/s. A cell is the worst class's p99 in ms, with the
completed rate in parentheses where it was under 97% of the offered one.

## Round 1: shards, driver threads and batch interval (22cb77d)

The host was contended: the vCPUs waited 13% of the time with 18 shards, 8% with 12, 5% with 6 and
30, and 1% with 9. The latencies therefore do not rank shard counts.

| Valkey shards | Threads | Batch, ms | 400 | 900 | 1,400 | 2,000 |
|--:|--:|--:|--:|--:|--:|--:|
| 6 | 8 | 4 | 23 | 1,147 (726) | | |
| 6 | 8 | 8 | 18 | 1,393 (545) | | |
| 6 | 4 | 4 | 172 | 1,409 (442) | | |
| 9 | 8 | 4 | 22 | 49 | 1,065 (1,109) | |
| 9 | 8 | 8 | 39 | 221 | 1,229 (820) | |
| 9 | 8 | 1.5 | 22 | 99 | 1,540 (698) | |
| 12 | 8 | 4 | 90 | 54 | 1,393 (1,283) | |
| 12 | 14 | 4 | 34 | 53 | 369 | 2,130 (845) |
| 12 | 4 | 4 | 31 | 233 | 1,655 (780) | |
| 12 | 8 | 8 | 67 | 373 (820) | | |
| 12 | 8 | 1.5 | 88 | 422 | 2,294 (477) | |
| 12 | 14 | 8 | 85 | 231 | 1,917 (498) | |
| 18 | 8 | 4 | 121 | 287 | 1,409 (768) | |
| 18 | 14 | 4 | 164 | 406 | 1,049 (1,148) | |
| 18 | 4 | 4 | 47 | 101 | 1,606 (819) | |
| 18 | 8 | 8 | 53 | 101 | 1,212 (838) | |
| 18 | 8 | 1.5 | 89 | 211 | 1,540 (762) | |
| 18 | 14 | 8 | 174 | 113 | 1,229 (1,288) | |
| 30 | 8 | 4 | 139 | 104 | 705 (1,353) | 1,802 (1,008) |
| 30 | 8 | 8 | 76 | 90 | 203 | 1,802 (878) |

| Kvrocks shards | Threads | Batch, ms | 20 | 60 | 120 | 240 | 480 |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 9 | 4 | 4 | 46 | 1,393 (51) | | | |
| 9 | 4 | 8 | 14 | 21 | 1,081 (101) | | |
| 18 | 4 | 4 | 30 | 150 | 623 | 1,442 (169) | |
| **18** | **2** | **8** | 13 | 15 | 17 | 377 | 1,901 (171) |

| MariaDB driver threads | 15 | 40 | 80 | 160 |
|--:|--:|--:|--:|--:|
| 14 | 23 | 43 | 108 | 1,311 (107) |
| **4** | 10 | 21 | 42 | 958 (104) |
| 8 | 40 | 29 | 152 | 1,393 (94) |

## Round 2: is the driver the limit? (22cb77d with temporary patches)

Steal time was 0 to 2.3%. Rows have 8 driver threads unless noted.

| Valkey shards | Batch, ms | Change | 500 | 800 | 1,100 | 1,500 |
|--:|--:|---|--:|--:|--:|--:|
| 9 | 4 | | 29 | 50 | 135 | 2,851 (481) |
| 9 | 4 | 4 read connections | 36 | 45 | 1,376 (1,001) | |
| 9 | 8 | | 21 | 36 | 99 | 2,589 (467) |
| 9 | 6 | 2 ms tick | 21 | 41 | 307 | 2,720 (686) |
| 12 | 4 | | 27 | 36 | 55 | 623 (1,388) |
| 12 | 4 | 4 read connections | 28 | 38 | 56 | 1,606 (1,363) |
| 12 | 8 | | 21 | 45 | 75 | 1,720 (1,145) |
| 12 | 6 | 2 ms tick | 33 | 41 | 62 | 1,638 (608) |
| 18 | 4 | | 37 | 46 | 60 | 549 |
| 18 | 4 | 4 read connections | 40 | 50 | 73 | 193 |
| 18 | 8 | | 30 | 50 | 98 | 236 |
| 18 | 6 | 2 ms tick | 34 | 47 | 68 | 1,393 (1,372) |
| 30 | 8 | | 49 | 60 | 73 | 287 |
| 30 | 8 | 4 read connections | 52 | 68 | 105 | 260 |
| 30 | 4 | 5 threads | 51 | 57 | 71 | 199 |
| 12 | 4 | Replicas sync | 10 | 16 | 67 | 381 |
| **12** | **8** | **Replicas sync** | 14 | 15 | 19 | 442 |
| 18 | 4 | Replicas sync | 15 | 37 | 262 | 999 (1,305) |
| 18 | 8 | Replicas sync | 15 | 23 | 59 | 811 (1,334) |

- A wrong guess was that one read connection per shard and driver thread limits a hot shard. Four
  cost more server CPU and did not lower the latency below saturation. A 2 ms tick, for deeper
  pipelines, saved only driver CPU. Neither was kept.
- At saturation the driver used 5 to 7 of its 8 cores, and 18 or 30 shards kept 16 to 17 of the 18
  server cores busy. The driver is not the limit.
- The gain came from taking the sync off the primary, where it blocks reads. With "replicas sync" the
  primary has `appendfsync everysec`, the replicas have `always`, and a write waits with
  `WAITAOF 0 2`. Two copies have still synced each acknowledged write, but a shard cannot acknowledge
  writes while either replica is down. It is the default because it favors the peer;
  `--sync-primary` restores `WAITAOF 1 1`.

The bold rows are the defaults. Valkey's `io-threads` and a sharded MariaDB were not tried.

## Round 3: the comparison (5cbb1cd)

```sh
benchmarks/compare_peers.py --scale 0.1 --seed 7 --duration 5 --store STORE -- --step-duration 1.5
```

Rows are in the order of execution. No answer was wrong.

| Store | Operations/s, p99 < 20 ms | Saturation | CPU µs per operation | Steal in the final run |
|---|--:|--:|--:|--:|
| Hivegraph | 12,530 | 1,943,417 | 8.8 | 19.7% |
| Valkey | 652,248 | 1,310,324 | 11.6 | 1.0% |
| Kvrocks | 98,456 | 178,820 | 88.2 | 0.0% |
| Hivegraph | 1,270,396 | 2,136,987 | 8.3 | 0.2% |
| Valkey | 848,186 | 1,271,237 | 11.8 | 0.0% |
| MariaDB | 5,386 | 100,648 | 167.8 | 0.0% |
| Hivegraph | 1,282,423 | 2,272,221 | 7.8 | 0.4% |
| Valkey | 848,186 | 1,238,533 | 12.2 | 0.1% |
| Valkey, `--sync-primary --shards 9` | 542,899 | 1,035,974 | 11.0 | 0.1% |
| Valkey, `--sync-primary --shards 30` | 34,280 | 1,515,885 | 11.1 | 0.1% |

- By medians, Hivegraph has 1.50 times Valkey's rate under the latency limit and 1.68 times its
  saturation throughput, or 1.41 times that of 30 shards. Valkey needs 1.42 times the CPU.
- The two equal Valkey results took the same path through the search's fixed sequence of rates.
- Steal time spoiled the first Hivegraph search. In its last saturation result, it refused 0.7% of
  the offered operations.
- Both stores passed 1.5 s steps at rates that they failed for 5 s: up to 1.81M for Hivegraph and
  1.02M for Valkey.
- MariaDB's search understates it. Its steps failed even at 5,600 operations/s in the first seconds
  after the load, yet a later 3 s run at 63,000 met the limit. The cause was not diagnosed.
- A faster store grows this small graph more: pages held 30 to 33 links for Hivegraph, 28 to 30 for
  Valkey with the defaults, and 23 to 24 for Kvrocks and MariaDB.

## Round 4: the full graph (53d3bf4 and f3e37ec)

Three rounds on 40M edges gave ratios of 0.03, 2.30 and 1.80; steal time spoiled the first. Four more on
the later commit gave 2.07, 2.34, 1.85 and 1.41. Hivegraph's seven results were 800, 117,200, 83,100,
98,600, 108,600, 94,400 and 76,600 per core.

- Valkey's result varies little, because its p99 rises steadily with the rate. Hivegraph's p99 was 9 to
  16 ms at the rates that passed, and single stalls failed the higher ones: one confirmation at 1.77M
  had a p99 of 565 ms, and one at 2.04M had 210 ms. Their cause was not examined.
- In the round with 1.41, the first 2 s step after the load missed with 23 ms at 1.44M. The search never
  tries a rate above one that has failed.
- In five rounds the search doubled to 3.74M, far above saturation. Whether that overload disturbs the
  following steps was not tested. The search was left unchanged for all stores.

## Round 5: after `background-pacing.md` (dcc8610)

Seven rounds gave a median of 101,000 per core and a median ratio of 2.17; `docs/performance.md` lists
them. The ranges of rounds 4 and 5 overlap, so this does not show a gain for runs of 10 s. The two lowest
results had 3 and 7% of steal time, while Valkey had almost none in the same rounds. The search is unchanged.
