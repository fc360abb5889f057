# Cheap Raft groups

Before this work, 18 shards served 1.3 to 1.5 times as much as 389. The target was that reactors with 500 replicas
reach 85% of the saturation of reactors with 8. **They reach about 68%, so the target is missed.**

## Changes

| Change | Share of the profile before, % | After, % |
|---|--:|--:|
| Followers apply entries in batches while the reactor is busy (`ApplyBatch`) | 11.9 | 8.8 |
| A 4-ary heap replaces the red-black tree of timers | 0.9 to 1.5 | 0.4 |
| Each connection has its own conflict table, which is prefetched | 1.8 | 0.5 |
| A read prefetches its shard's intent table | 1.45 | 0.5 |
| The route cache also covers key prefixes at shard boundaries | 1.4 | 0.8 |

These changes were measured only together, as the Raft row of the next table:

- Messages and log records are encoded directly from the Raft log, without copies of the entries or vectors of output.
  That leaves 3 of about 18 allocations per entry, counted in the source and not at run time.
- A replica is processed directly after its input, and its frequently used fields share cache lines.
- An envelope omits the term of the previous entry if it equals the message's term. No stored format changed.

## Results

The setup was three nodes of one core on a busy 32-vCPU virtual machine, with 10 million edges in tmpfs and pipelines
of 64. Both binaries had the slice store and no compiler profile. The new one also had
[read pacing](client-read-pacing.md) and [edge-triggered polling](edge-triggered-polling.md).

| CPU µs per operation | Before | After | Alternating pairs |
|---|--:|--:|--:|
| 445 shards | 11.10 | 9.52 | 8, all better |
| 155 shards, pipelines of 256 | 7.29 | 6.47 | 6 |
| Pooled connections without pipelining | 28.4 | 25.6 | 3, one worse |
| 3,000 operations a second | 401 | 324 | 1 |

A separate comparison of the new binary gave 5.93 µs with 8 shards and 8.75 µs with 446, which is the 68%.

| Profile with 445 shards, µs per operation | Before | After |
|---|--:|--:|
| Storage | 2.64 | 2.30 |
| Kernel | 1.91 | 1.57 |
| Raft | 1.33 | 1.13 |
| Graph | 1.33 | 0.98 |
| Frontend | 0.93 | 0.87 |
| Dispatch | 0.57 | 0.59 |
| Router | 0.44 | 0.43 |
| Log | 0.48 | 0.35 |

**A second machine did not confirm that gain.** It ran four clusters at once, with an earlier version of the change.
That version detected a busy reactor by the gap between iterations, which probably disabled batching at saturation.

| Saturation in 1,000 operations a second per core, three runs | Before | After |
|---|---|---|
| About 500 shards | 62.5, 53.0, 76.8 | 75.8, 62.8, 65.0 |
| 8 shards | 104.8, 103.8, 105.5 | 111.0, 103.5, 105.8 |

The means differ by 6% and 2%, which is within the variation. The final version was not measured there.

## What failed

- Removing the copies gave no gain by itself. A replica's state left the L2 cache between its input and its
  processing, so the cost was in cache misses.
- Retaining each replica's queue of pending writes on the heap cost 1.1%, and was reverted.

## Groups that hold several ranges

With 8 shards, Raft costs 0.17 µs per operation and dispatch 0.25 µs. Groups of several ranges would therefore save
about 1.3 to 1.5 µs of the 3 µs difference, and reach about 80%. This is an estimate from the profiles. The remainder is
storage and graph state, which stays per range. Splits, moves and recovery would all change, so it was not built.
