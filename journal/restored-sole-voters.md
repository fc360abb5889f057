# A restored sole voter served old data

An independent test of restores found this.

**Symptom.** A node was restored from a copy that was made just after `shard recover`, or with one replica before a move.
It returned hundreds of old values, and acknowledged writes that were then lost.

**Cause.** A quarantine waits for the other voters of the restored configuration. With none, it ended at once.

**Fix.** `SoleVoterCheck` ends such a quarantine only once every member has answered, and neither a replica nor a route
of its keys is newer. A second test found that the first version missed members that had joined later, and took the route
of its own last merge for evidence against itself.

**Tests.** The four tests of `RestoredReplicaTest` that name a sole voter.

**Cost.** Such a shard is unavailable for 2 s after a restore. If a member is lost, it needs `shard recover`.

**Limit.** A copy cannot know of members that joined later. If all of those are unreachable and no earlier member has a
newer route, the state equals a restore of all nodes, and the copy serves. One that answers
is [registered again](unregistered-later-members.md).
