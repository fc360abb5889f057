# Fewer replica moves

## Problem

A load of 1,341 shards on 24 machines moved replicas about 2,100 times. The first guess was that sub-partitions move
repeatedly, or merge again. In a local load of six long hubs on 24 nodes, only 14 of 180 moves took a replica from a
node that had received it, and nothing merged. Instead, spreading each hub evenly moves all three replicas of each sub-partition.

## Design

Among many hubs the excesses cancel out. So a node keeps up to three sub-partitions of a hub, whose leaders can still
differ, unless the hub spans only three nodes or a target holds 10% fewer sub-partitions in total. With few hubs that
last condition always holds, and nothing changes.

A leader that has served an eighth of the rate that splits a shard offers no merge for 10 minutes. No load showed such a
merge, so only a unit test covers it. A new leader does not know of the burst.

## Results

`generate --load --scale 0.05` into 24 nodes of one reactor that shared five cores, with `split-link-count` 600. The moves
were counted in the logs until 20 to 30 s after the load. Each row is one run, and ends with about 270 sub-partitions and 550 hashed shards.

| Program | Seed | Moves of sub-partitions | Moves of hashed shards | Moves for each shard |
|---|--:|--:|--:|--:|
| Without the change | 1 | 804 | 1 | 0.98 |
| With it | 1 | 364 | 2 | 0.44 |
| 36f6e7a | 1 | 1,134 | **8,588** | 11.9 |
| 36f6e7a | 2 | 999 | **5,810** | 8.3 |
| With the change | 2 | 1,019 | **6,033** | 8.6 |

After the second run the nodes held 7.7 to 8.2 MB each. In the policy's model, 240 hubs of two sub-partitions take 346 moves.

## Hashed shards that kept moving

In three of those five runs, hashed shards went from node to node, and in the one whose log was read, at 250 moves a second
until the end. The tolerance was about two of these small shards, and each node had dozens of moves reserved.

A reservation counted as a completed move, although the check of the gain refuses many. So its target looked like a source to
other leaders, whose reservations caused further errors. That check now assumes that every unfinished move in the
opposite direction fails.

These runs also had the change above and later commits of the graph layer, and were counted until 15 s after the load.

| Program | Seeds | Shards | Moves | Of replicas that had already moved |
|---|---|---|---|---|
| Without this change | 2 | 927 | 5,773 | 3,467 |
| A wrong guess: keep a reservation until the local replica shows its outcome. That case never occurred. | 2 | 913 | 5,639 | 3,385 |
| With this change | 2, 2, 1 | 941, 915, 931 | 707, 851, 719 | 14, 40, 24 |

In those three runs the moves ended with the load. No deterministic test reproduces the cycle yet.

Still open, from reading the policy: a hub with at most one sub-partition on each node gives none to a new node.

## Moves that yield to requests

`experiments/yielding-moves.patch` lowers the guaranteed share of a transfer from a fifth of a core to a twentieth, if no
voter is down. One run each of `run_deployment.py --mode grow`, from three nodes of one core to four and back at 15,000
operations/s for each, beside compilers:

| | p99 before, ms | While growing | While shrinking | Seconds to shrink | Failures |
|---|--:|--:|--:|--:|--:|
| 36f6e7a | 10 | 25 | 34 | 15 | 0 |
| The new detector | 24 | 69 | 22 | 16 | 0 |
| And the patch, with tracing | 10 | 38 | 1,098 | 27 | 0 |

The second of latency was in slow log syncs, which other users of the disk may have caused. The patch showed no gain and
nearly doubled the time, so it was not kept. No run named a slow node, and `verify` was clean after the last.
