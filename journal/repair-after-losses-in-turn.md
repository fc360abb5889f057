# Open: a repair undoes removals after two shards lose writes in turn

An independent test of the repair found this.

**Symptom.** One node was restored from before 600 removals, and clients repeated them. The other node's directory was then
copied, without a repair between the two events. `verify --repair` restored 159 of the edges.

**Cause.** Only a shard with an unrepaired loss stores tombstones. After its own later loss, the source's shard takes a
missing tombstone to mean that it has lost the add.

**Status.** No fix has been attempted. If the second event can have lost adds, the source's shard cannot tell the two cases
apart by itself. It could compare the link's age with the last write that it has kept, but links store no version.
A repair after each recovery, restore or copy avoids the bug.

`test_repair_keeps_removals_between_the_losses_of_target_and_source` is the expected failure.
