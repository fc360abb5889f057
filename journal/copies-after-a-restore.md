# Open: a restored node counts as a fork after copies of all disks

The simulator found this with seed 940013482 of commit 7c65671.

**Symptom.** One node of five was restored from an old copy, and rejoined. Half a second later all nodes crashed, and every disk was replaced by a
current copy. The peers refused that node for a different history, so it moved its store to `superseded/` and took a new ID. Shards that had
a replica there stayed unavailable.

**Cause.** Not analyzed. The peers had probably not yet saved their record of the restored node's run, and the remaining copies of a shard wait for the lost voter.

**Status.** No fix has been attempted. `MistakenForkTest.KnownIssueCopiesFromJustAfterARestoreDoNotServe` reproduces it, and shows that
`shard recover` ends the outage. With three nodes it occurred when the copies followed the restored node's start by 0, 100 and 500 ms, and with five
by 0 and 100 ms; it did not after 5 s. `test_cluster_serves_after_copies_that_follow_a_restore` runs the original seed, which has taken another course
and passed since the simulator gained further faults.
