# The last of several restored nodes was taken for a fork

**Found by** an independent test of [fork detection](restored-forks.md).

**Symptom.** Each node was restored in turn from its own backup. The last one was rebuilt or, with one replica, exited.

**Cause.** Its backup remembered starts that the earlier backups lacked, and the other nodes remembered starts that it
lacked. Evidence on both sides meant a fork.

**Fix.** A restored store records the newest position of its own node that a peer has named, and takes nothing up to that
position for a foreign process. Evidence on both sides implies that the two nodes have met since the first restore, so the record
exists. A fork's later generation still exceeds it.

**Tests.** `NodesCanBeRestoredInTurn` and `NodesWithTheOnlyReplicasCanBeRestoredInTurn`. Both restore every backup twice.

**Cost.** One more peer record in the progress file, whose format is unchanged.
