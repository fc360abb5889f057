# A list with different bad blocks on every replica was lost

The test of [the fix for disjoint damage](disjoint-damage.md) had this as an expected failure.

## Symptom

Each of three replicas had one bad block in the same `OUT` list. `shard recover` failed, although every block had two intact copies.

## Cause

A list's blocks must be from one moment, and damaged replicas stop applying at different entries. So a recovery took each
list whole from one replica. It also replayed that replica's log without its damaged lists, which could reorder
overlapping writes of another edge.

## Fix

Of the damaged replicas, a recovery selects the one that has applied most. It asks the other stores for its damaged ranges at
exactly that position: the entry, the command and the edge within it. Each of them replays in memory up to there, after
asking the remaining ones for its own damaged ranges. With all ranges supplied, the replay is that of an intact replica.

A damaged key costs a replay nothing until a command blocks on it. Its list then reads as absent, and the replay starts again if
it has read a part of that list. From that command on the replay is inexact, and it supplies no list that it uses afterwards.

## Tests and cost

`test_replicas_with_disjoint_damage_supply_every_edge` with one source. The supplied rows are held in memory, up to 64 MiB for each
shard. Applying an edge has one more comparison, which is unmeasured.

## Still open

If the unapplied log writes to the damaged block of each replica, all in one list, the list stays unavailable and the command
fails. The first replica cannot get past its own block, and the others have only later versions of it. Using one of those
could contradict the list's header. `test_list_survives_if_each_replay_stops_at_another_block` is the expected failure.

An earlier version of a block would do if no command in between had changed it. That was rejected by argument: which blocks a
command changes depends on the damaged one, which holds the edge's time and decides whether neighbors merge. The header's count
is no proof either, since an add and a removal cancel out.
