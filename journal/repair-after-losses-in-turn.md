# A repair undid removals after two shards lost writes in turn

An independent test of the repair found this.

## Symptom and cause

One node was restored from before 600 removals, and clients repeated them. The other node's directory was then
copied, without a repair between the two events. `verify --repair` restored 159 of the edges.

Only a shard with an unrepaired loss stored tombstones. After its own later loss, the source's shard took a
missing tombstone to mean that it had lost the add.

## Fix

1. The leader of a shard with an unrepaired loss notifies the following shards in cyclic key order, up to the next one with a
   loss of its own. Each logs a remote loss with the same ID, and stores tombstones until the repair.
2. A later loss of that shard replaces the record. Its tombstones then count unless an [add record](repair-deleted-adds.md)
   or a repair version is later, so the repair still restores an add that followed the removal.
3. A remote loss leaves the index authoritative. It is logged as a presumed loss with one appended flag, which only the leader
   reads. A build that drops the flag applies the same entries, and restores a doubtful edge instead of deleting it.
4. Tombstones in intact shards need [more add records, and an ordered end of the repair](restored-tombstones.md).

Comparing the time of the target's loss with the source's last surviving write would need no notice. It was rejected by argument:
links store no version, and a restore can roll back cluster time, so the repair could delete an add.

## Tests and cost

`test_repair_keeps_removals_between_the_losses_of_target_and_source`, and `RemoteLossTest` in `src/graph/remote_loss_test.cc`.

Until the repair, every shard stores a tombstone for each removal and reads one more key for each write that changes an edge.
A loss costs two requests and one log entry for each shard, and the end of a repair scans the keys of every shard.
No times were measured.

## Open

A removal that applies before the notice reaches its shard leaves no tombstone, and a later loss of that shard still lets the repair
undo it. An unavailable shard delays the notices of those that follow it. A shard that a merge has left with a loss in part of
its range accepts no notice for the rest. A removal of an absent edge involves only the source's shard, so closing the interval
needs either permanent tombstones or a query of every shard of the target's list in each removal.

`RemoteLossTest.RepairKeepsRemovalThatPrecedesTheNotice` is the expected failure.
