# A late presumed loss made `verify --repair` restore removed edges

An independent test of upgrades found this regression of [presumed losses](repair-deleted-adds.md). One of three data
directories was copied before an upgrade. Later the targets' shard lost removals, clients repeated them, and the copied node
became the leader of the intact shards. The repair restored 31 of 600 removed edges and exited with status 0.

## Cause

The mark of a copy belongs to one replica. Under an unmarked leader, removals stored no tombstones. A marked leader then recorded
a loss, and the repair read each missing tombstone as proof that no client had removed the edge.

## Fix

The first removal without a tombstone at cluster version 6 sets a flag in the shard's replicated `LossSet`. No leader presumes a
loss in a shard with that flag. Splits copy it, and a merge keeps it if either shard has it. The leader passes the cluster version
in an existing bit of the removal's header, so all replicas agree and no log entry is added.

Tombstones in every shard of every upgraded cluster would also work, but would grow until a repair that most clusters never need.

## Tests and cost

`LateLossRecordTest` in `src/graph/late_loss_record_test.cc`.

A shard's saved state has one more appended field. If a restore below version 5 did lose adds in a shard, and a replica that was
never copied leads its first removal after the upgrade, the shard counts as intact under every later leader too. The repair then
deletes those adds if the target's shard has a recorded loss.

## Open: a leader that was never copied

With real processes, three replicas of release fbbd12c were restored, and one then moved to a new node, which led the shard after
the upgrade. The targets' shards recorded a loss, and the repair deleted 82 of 82 last copies of adds. It restored them all
under a copied leader. `RemoteLossTest.RepairRestoresLostAddUnderALeaderThatWasNeverCopied` is the expected failure.

No fix was implemented. Votes could carry the mark, but a leader that was elected by nodes of the earlier release gets none.
A marked follower would have to poll the cluster version and notify its leader, and a removal or a repair could still come first.
