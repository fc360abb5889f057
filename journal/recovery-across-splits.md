# `shard recover` lost the writes after a split or merge

An independent test of recovery found this. A test of retired stores already had it as an expected failure.

## Symptom

A shard split and took 470 more edges. All nodes were killed before a checkpoint, and table damage stopped each replay
before the split. `shard recover` exited with 0, and all 470 edges were gone, although every log was intact.

## Cause

A recovery treated a replica and its own log as a unit, and cut that log at its first split or merge. The log of a right
half belongs to a replica without a state, which the survey omitted. Remnants were cut in the same way. Only the entries
after damage in a retired log were shared between nodes.

## Fix

Keys follow the logs of all shards that own them later, wherever those entries are.

- `ShardLogs` pools the entries of every store of every running node. It keeps all terms of an index, and selects the most
  recent chain by the term of each entry's predecessor. Taking the latest term of each index, as before, is wrong in figure 8
  of the Raft paper, and it joined replaced entries to those after a damaged truncation.
- `plan_replay` traces the replicas of one store through that pool. The coordinator ranks the results, using entries without
  their commands. The selected node carries out the same plan in memory (`DetachedReplay`).
- A change of the epoch counts only with proof that it has committed: a commit index, a later command, or a log of the right
  half. An uncommitted split would otherwise outrank any later write. No write follows a change without such proof.
- If one half of a merge is unavailable, the other follows the merged log alone. A right half with a gap in its log stays
  behind, so that it cannot outrank a complete one.

The same change corrects three leads from reading. A wholly damaged replica hid a retired copy on its node; it is now
selected and removed first. An unapplied `Unfreeze` did not raise a source's epoch. A damaged or retired remnant was ranked by its
own log position.

A fourth lead was real too: a remnant on a node that was down during a recovery from an older copy was deleted without a
copy. It is now saved to `superseded/` like any other replica.

An independent test of this fix found two faults in it. A lagging replica that became a remnant between two attempts was
never continued, so its keys reverted. A remnant now records its source's shard and follows that log, inexactly, unless it has
applied an entry that was later replaced. And a retired store that supplied rows asked itself for others, which failed.

## Tests and cost

`tests/cluster/recovery_replay_test.cc`, `ReplayPlanTest` and `test_retired_log_supplies_the_writes_after_a_split`.

The survey is a new peer message. The cluster version cannot enable it, because the metadata shard may be lost. An upgraded
node must coordinate, and uses the earlier messages for older nodes, whose entries are not pooled. The first version refused
mixed clusters, which an independent test of upgrades found.

Later fixes cover [the log files of current stores](current-log-recovery.md) and [the pool's memory](recovery-memory.md).
