# Open: a restored node counts as a fork after copies of all disks

The simulator found this with seed 940013482 of commit 7c65671.

**Symptom.** One node of five was restored from an old copy, and rejoined. Half a second later all nodes crashed, and every disk was replaced by a
current copy. The peers refused that node for a different history, so it moved its store to `superseded/` and took a new ID. Shards that had
a replica there stayed unavailable.

**Cause.** Not analyzed. The peers had probably not yet saved their record of the restored node's run, and the remaining copies of a shard wait for the lost voter.

**Status.** No fix has been attempted, nor `shard recover`. `test_cluster_serves_after_copies_that_follow_a_restore` runs that seed.
Since the simulator gained further faults, the seed takes another course and passes, so no test reproduces this bug.
