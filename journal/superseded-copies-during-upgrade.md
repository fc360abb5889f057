# A node saves its removed replicas during an upgrade

**Found by** an independent test of upgrades.

**Symptom.** A node was down past the dead-node timeout, and returned upgraded while its peers ran an earlier release. It copied
all of its replicas to `superseded/`, and `status` reported that the cluster may lack their writes. None was lost. With 1,520 MiB of data
and 1,860 MiB free, the copies left 391 MiB, and the node logged that its disk was full. A move that coincides with a restart can do the same.

**Cause.** A replica that has not logged its own removal is compared with the term history in its leader's `ShardStatus`.
A leader from before store version 4 sends none, so the replica counts as unverified.

**Why it stays.** Counting an absent history as shared would delete the last copy of writes that such a leader has lost in a restore.
Keeping the replica until the leader has been upgraded was not attempted.

**Since store version 7** a node refuses peers of those releases, so every leader sends its history.
