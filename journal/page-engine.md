# Page engine

## Problem

RocksDB needed several reads for a cold list, and its compactions cost tail latency and disk space.
A prototype without Raft or hubs suggested that pages and deltas would be 1.6 to 2 times as fast. To
replace RocksDB, an engine must give 1.3 times the deployment number and lose at most 10% elsewhere.

**It has not shown that.** On 32 cores the two engines tie, so RocksDB stays the default, and
`--engine pages` was experimental, until [the slice store](slice-store.md) replaced it.

## Design

- A **slice** is a key range of about 16 MiB with a base run and delta runs. A **run** is immutable:
  sorted pages of 3 KiB or more, with first keys and a Bloom filter in memory.
- A commit writes a run for each changed slice, syncs, replaces the manifest and advances
  `log/ENGINE_SEQUENCE`. A row is a value, a deletion or a byte patch.
- A lookup folds rows from the newest run down. Delta pages that are read stay in memory, up to an
  eighth of the cache's size.
- A **rewrite** folds the most changed slice while deltas exceed 0.2 of the bases. More than 24 runs
  in a slice are merged. A commit does overdue rewrites itself.
- All runs are in recycled extents of one file. Checksums are in the referrer, so a stale page fails.
- Apart from asynchronous reads, all I/O goes through `runtime/`, so the simulator runs this code.

| A full design of pages and deltas | This engine |
|---|---|
| Logical link deltas, applied without loading the list | Byte patches behind the same `storage::Engine`, cache and checkpoints |
| Times and IDs encoded against a frame of reference | The same values as in RocksDB |
| A manifest and a delta file per reactor | One manifest and one file per node |
| Evictable page indexes | Resident indexes and filters |
| Imports and snapshots transfer base files | They write batches |

## Measurements

Both series use `benchmarks/run_deployment.py --size 0.25` without a compiler profile, and alternate
the engines. The first run follows the import, and the others a restart. No answer was wrong. The
deployment number itself was not measured.

### 32 cores, commit bbcfe1e

Four nodes of two cores, with `--warmup 20 --settle-timeout 45`: `--mode saturation --duration 30`,
then a restart and `--mode rate --rate-per-core 35000 --duration 40`. Steal time was below 0.2%.

| Figure | RocksDB | Pages |
|---|---|---|
| Saturation per core | 40,755; 40,189; 41,919 | 33,731; 45,243; 40,490 |
| CPU per operation there, µs | 21.2; 22.9; 21.8 | 24.0; 19.4; 21.4 |
| Loads per operation there | 0.234; 0.155; 0.161 | 0.297; 0.215; 0.216 |
| Bytes per write and replica there | 814; 785; 712 | 760; 767; 759 |
| p99 at 35,000 per core, ms | 43; 113; overload | overload; 40; overload |
| Failed requests there | 0; 0; 2,314,070 | 348,498; 0; 476,585 |
| Peak disk ratio there | 1.96; 2.20; 2.25 | 1.68; 1.78; 1.86 |
| Import, edges/s, one run | 319,000 | 447,000 |

Neither engine meets the latency target at that rate. The page engine loads about a third more often
for an unknown reason. Its resident deltas and indexes may displace the cache.

### 8-core guests, commit 706e1d4

This precedes the scheduling changes of 0c07361, and used `--cores-per-node 1 --warmup 25 --duration
40`. Saturation, half memory and the fixed rate each had a guest of their own. "Patches" is the page
engine with a delta ratio of 0.083 and nearly every change written as a patch. It was not kept.

| Figure | RocksDB | Pages | Patches |
|---|---|---|---|
| Saturation per core | 31,561; 24,314; 25,140 | 36,145; 45,915; 38,972 | 33,604; 35,829; 35,089 |
| Loads per operation there | 0.109; 0.158; 0.137 | 0.129; 0.099; 0.091 | 0.135; 0.101; 0.094 |
| Half memory, at 0.38 to 0.44 loads | 18,611; 13,803; 11,341 | 15,480; 19,539; 19,139 | 34,004 (unexplained); 14,316; 14,034 |
| p99 at 25,000 per core, ms | 62; 4,260; 557 | 25; 61; 79 | 25; 35; 29 |
| Peak disk ratio, first run | 1.55 | 1.37 | 1.32 |
| Bytes per write and replica, first run | 1,169 | 1,361 | 1,342 |
| Import, edges/s | 187,000 | 194,000 | 193,000 |

These medians suggested 1.55 times RocksDB, which the later series (0.99) did not confirm. Faster
warming after a restart was probably part of the gain. The machine, the cores per node and both
engines changed between the series, and no run separates those causes.

### Roofline

An estimate from component costs gives 133,000 operations per CPU-second, or 7.5 µs each, if all
reads are cached and a write costs 3 to 4 µs of storage work per replica. Adding 0.2 loads at the
prototype's 8 µs gives about 110,000. Both engines reach 37% of that. Their 52,000 to 80,000 loads a
second compare with about 100,000 asynchronous reads a second on a similar machine's disk.

## Review and simulation

| Defect found by reading | Fix |
|---|---|
| An old engine could be combined with a newer log. | The manifest counts commits. |
| A read of an old snapshot marked a repaired range as damaged. | Only slices that share a run with it are marked. |
| A pending lookup or rewrite could outlive the engine. | Runs share the file, and jobs check a guard. |
| Asynchronous reads were used on any file system. | The same probe as for RocksDB's tables. |
| Scans neither yielded to reactors nor counted deleted keys. | They do both. |
| The replicas' records could share a slice with user keys. | A fixed boundary. |

At bbcfe1e, `hivegraph_simulate --page-engine` passes 3,997 of seeds 1 to 4,000, with slices of 1 to
16 KiB and flipped bits. 161 passing seeds had damaged replicas. The simulator runs each job without
interruption, so it does not test a commit during a rewrite.

Replays at that commit explain the three failures. In seeds 2712 and 3983, the only survivor of a lost majority has
flipped bits that nothing had read, in a run's index or in the replicas' records. It retires its store at its restart, so no
replica is left to recover. In seed 3261, a pipeline reads an absent key 0.7 s after a forced recovery, as in the
[checker's error](pipeline-checker-and-recovery.md). At 17f4059, whose seeds take other courses, seeds 2,700 to 3,999 pass.

## Before it can be the default

1. Run 20,000 more seeds with misdirected writes and read errors, planted
   defects, a test with real threads, and recorded histories through a power loss.
2. Explain the additional loads, profile, and measure the deployment number, half memory, the cached
   graph, hub churn and `KV` overwrites.
3. Remove the limits (`docs/page-engine.md` at `36f6e7a`), fix the format and add a migration.
