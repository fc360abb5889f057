# Snapshots, sizes and warming on slices

## The problem

A snapshot merged the cache with RocksDB's runs, sent rows, and built tables from them, at 16 to 18 ns of CPU for each
byte. It needed a guaranteed fifth of a core to finish at all, and requests paid for that. A split first scanned its shard,
and [grew far beyond its limit](slow-size-measurements.md) meanwhile.

## Decisions

| Part | Now | Gone |
|---|---|---|
| Snapshot | Stored pages and deltas, captured in one reactor step with the state machine | The merged scan, its fallback checkpoint, staged batches |
| Installation, removal, remnants | One swap in memory, then a checkpoint | Range deletions, the queue of grouped commits, waiting for dirty keys |
| Size | Counters in each slice | Measurement batches, corrections, `is_size_measured` |
| Key scans | Steps of the reactor that seek past each prefix | The executor, copies of unsaved keys, the memory of deleted ranges |
| Checksum | A sum of row hashes over a snapshot | The check that the replica has not changed |
| Damage and scrubbing | The slice store's own | The monitor, the scrubber, copies of the records |
| Warming | The successor takes the leader's role early | The cache warmer |

**Size.** Stored bytes would give a shard of dense IDs 1.6 times the edges, and no small shard could merge, because a
page has at least 4 KiB. So a packed row counts 16 bytes, as it about did before, and other rows their unpadded pages.
A blind delta does not say whether its row existed, so overwrites look like growth, and both halves of a split keep all
deltas. Splitting on that estimate alone would divide a shard of a few hot keys down to single keys. Each slice therefore
also reports what is uncertain, and the leader splits only if three quarters of the limit are certain. Otherwise it
requests a rewrite, which it would need after the split anyway.

**Pacing.** Snapshots have a work class of their own, without a backlog, so they get what requests leave. The retained log
keeps its guarantee, because it must outpace the writes.

**Large values.** A rewrite is due if each delta could have replaced a large row and that would free a quarter of the
slice. Small hot rows beside large ones trigger it falsely, so its delay doubles: 6 rewrites in 100 minutes instead of 34.
Values under a kibibyte still count by the average.

## Measurements

Three nodes of one core and 205 MiB, with 16M edges in 155 shards, on one disk. **The machine had a load average of 70 to 120
on 32 cores, and other processes used that disk.** So only the ratios and the bytes for each CPU second carry over. Runs
alternate with `786c0d4`. A rate is the node's 510 MB over the time from its start until `status` is healthy.

| A wiped node is rebuilt | `786c0d4` | Now |
|---|--:|--:|
| Without load, MB/s | 86, 90, 97 | 174, 175, 197 |
| MB for each CPU second of all three nodes | 54, 54, 65 | 143, 148, 164 |
| At 30,000 operations/s, MB/s | 25, 25, 28 | 66, 78, 112 |
| Worst p99 of a class meanwhile, ms | 44, 109, 877 | 20, 16, 15 |

The loaded runs are `run_deployment.py --mode rebuild --nodes 3 --cores-per-node 1 --size 0.1 --rate-per-core 10000`. The two
senders were about three quarters busy with requests, and each sent 33 to 56 MB/s. Log syncs of all nodes stalled for
hundreds of milliseconds in one run of each version. In the new one that was 2 s after the rebuild, and 3% of the requests failed.
The target of 100 MB/s is for six nodes of two cores, which have four or five times the senders, and has not been measured.

| Change by itself | Effect |
|---|---|
| A rate limit of 2,000 MiB/s instead of 96, one run each | Without load, 153 to 194 MB/s. The default is now 256. Under load the limit was never reached. |
| A receiver without leaders is not paced by its own syncs | Under load, 59 and 62 to 71 and 72 MB/s; p99 from 17 and 16 to 20 and 16 ms |

With `--mode absent-node`, one run, the node caught up on 50 s in 1.6 s, and the p99 was 16 ms from 3 s after the kill.

While 589 MiB of 4 KiB values were put into nodes of 128 MiB, the largest shard had 65 MiB, against 290 MiB before, for a limit
of 64. That load took 26 s instead of 18, in one run each. It made 12 more shards, and the difference was not profiled.

## What went wrong

- **A piece was a chunk.** A delta chunk has up to 256 KiB and a value 16 MiB, which defeated the rate limit and resumption at
  small chunk sizes. Large pieces now span chunks.
- **A split could wait forever,** in 3 of 500 seeds. It repeated its reads as the condition of a wait, outside the store's callback,
  so the store did not keep the slices of its earlier attempts open.
- **A full cache prefetched nothing.** Scans of hubs fill it in time, so the prefetch now evicts tail pages.
- **A warm successor could still not serve,** if its applying was paused. It now refuses the transfer.

## Not done

- **Sending from followers.** The leader's snapshot is what ties the rows to its retained log. Leaders are spread over all
  survivors, and a follower's core serves other leaders, so it would add no idle sender.
- **Overlapping a transfer's reads and calls.** One shard moves at about one chunk for each round trip, read and write. Three
  transfers on each reactor hide that in a rebuild, but not in a single move.
- A snapshot includes overwritten deltas, up to the budget of a slice.
