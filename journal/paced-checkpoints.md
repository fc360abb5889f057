# Pacing checkpoints and deletions

## Problem

The deployment benchmark's p99 was 23 to 39 ms even at 55% of saturation ([engine gate](engine-gate.md)).

Temporary instrumentation recorded every reactor iteration, and the `perf` samples inside the long ones named their
cause. At 50,000 operations/s per core, half of the time was in iterations under 0.2 ms. But all 14 of the longest in
5 s, of 5.7 to 8.1 ms, were one callback: a checkpoint captured the 147 replicas of its reactor. Most of that is the
outcomes of the last seconds of writes, about 20 generations for each replica. The checkpoint's thread then hashed,
copied and wrote a manifest of 4 MB on the same core, and the worker deleted all obsolete files in a row.

A reply waits for the earlier ones of its connection, and those visit every reactor. With eight reactors that each
checkpoint every few seconds, far more than 1% of the requests met such a stall or the backlog after it.

## Options

| Option | Assessment |
|---|---|
| A cheaper capture, with one allocation for each generation | It would still grow with the replicas of a reactor. Not built. |
| Fewer checkpoints | The stalls keep their length, and a restart replays more. Not built. |
| **Capture the shards one after another** | The replay already skips the records up to each replica's own log sequence. |

## Design

- Beside interactive requests, a step captures four shards. The log position is from before the first step.
- Only an addition, removal, replacement, split or merge relates the states of two shards. Each of them discards
  the images of the shards that it involves. The last step captures those again, and the reactor's state. The first
  version captured all shards again, which brought the stall back whenever replicas moved.
- The steps and the checkpoint's thread form a class of the [core's scheduler](core-scheduler.md). It has no spare time,
  because that would let it write megabytes at once. The manifest is written in pieces of 256 KiB.
- The class gets a larger share when a replica waits for the checkpoint, and stops pausing when applying is halfway
  to a pause.
- Obsolete files are deleted beside the rewrites, with a pause of 2 ms for each MiB. On a file system with `discard`,
  one deletion occupied the device for up to 5 ms.

## Gain by itself

Temporary switches alternated in random order inside one running cluster of four nodes of two cores. Nodes had the
1,536 MiB of the full size, and therefore its checkpoint interval. Cells are p50 / p99 in ms, over all windows.

| Machine and load | Before | Without the pauses of deletions | After |
|---|---|---|---|
| Busy, tmpfs with syncs of 0.4 ms; size 0.125, 60,000 per core; 4 windows of 3 s | 4.5 / 35 | | 4.5 / 12 |
| The same with three nodes of 717 MiB, after [smaller rewrite steps](latency-near-capacity.md); size 0.35, 90,000 per core; 38 windows of 1 s | 7.7 / 65 | | 6.8 / 19 |
| Idle and slower, real disk, 0.16% steal time; size 0.25, 70,000 per core; 2 windows of 4 s | 17.2 / 55 | 17.8 / 35 | 15.9 / 31 |

The second machine saturated at 96,000 per core, and its median shows that it was short of CPU time:
[the next entry](latency-near-capacity.md) continues there. The gain of the pauses between deletions is within the noise.
