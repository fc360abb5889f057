# A remnant ended the quarantine of a restored replica

An independent check of recorded histories found this regression: 22 edges were not linearizable.

**Symptom.** A shard moved off a node and back, and the node was restored from an earlier copy. It then formed a
majority with a lagging replica, and acknowledged writes were lost.

**Cause.** The copy's outdated replica became a [remnant](missed-split-remnants.md), which is not quarantined.
`ShardLineage` took it for a replica that had caught up, and so every shard in its range for newer than the restore.

**Fix.** Remnants prove nothing, also if a store has already saved one as an ancestor.

**Test.** `RestoredReplicaTest.RemnantOfAnEarlierReplicaEndsNoQuarantine`. The fix has no cost.
