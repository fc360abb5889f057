# The route of a lost merge fenced a shard

**Found by** reading, and confirmed by a cluster test.

**Symptom.** All nodes were restored, and only one node's cache had a merge. The right shard stayed unavailable.

**Cause.** A new leader took any newer route of another shard for a forced recovery, and left Raft. It therefore never
[raised its epoch](lost-routes.md), as it does if the route arrives after the election.

**Fix.** A new leader of a shard that is not frozen fences itself only for an epoch that a recovery can have assigned.

**Test.** `ShardElectsALeaderBesideTheRouteOfALostMerge`.

**Cost.** None is known.
