# A history that could not be compared was deleted

**Found by** a review of the documented guarantees.

**Symptom.** After an unmarked rollback, the only holder of a write returned late. If the shard had held 64 elections or
was merged away meanwhile, its replica was deleted without a copy.

**Cause.** A replica was saved only on proof of a conflict, and the terms for that proof were gone.

**Fix.** `ReplicaReplacer` saves every replica unless it has one of these proofs.

| Proof | Reason |
|---|---|
| The leader's terms include its committed position. | Terms are [unique](repeated-terms.md). |
| So do the terms of its merged shard, of which the absorbing shard keeps eight. | The same |
| It has logged its own removal. | It has followed the group to its end. |

A replica that hears of its removal without having logged it now asks the leader first. An unbounded list of terms was
rejected, because every checkpoint writes it.

A final freeze is [no proof](lost-frozen-histories.md). Terms that an earlier release never recorded count as shared, or
each snapshot during an upgrade would leave a copy.

**Tests.** `SnapshotSavesAReplicaWhoseTermItHasForgotten`, `RemovedReplicaIsSavedIfItsLeaderHasForgottenItsTerm`,
`ReplicaIsSavedIfItsShardWasMergedAwayWithoutIt` and `NodeThatWasOnlyDownSavesNothing`.

**Cost.** Ordinary faults can leave needless copies, which take disk space until an operator deletes them. Without the terms of merged shards, an
independent test got one for each missed merge (`NodeThatMissedAMergeSavesNothing`). Those terms add up to about 10 KiB to a replica's record.

An independent test of upgrades got a needless copy after one missed merge of store version 3, which records no such terms.
That stays, and the manual lists it: nothing tells that replica from one with lost writes, so deleting it would restore this bug.
