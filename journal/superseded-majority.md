# An old majority acknowledged writes and then deleted them

An independent test of recovery found this.

## Symptom

After `shard recover`, the two lost nodes started while the survivor was restarting. They served the old data and
acknowledged 300 edges. When the survivor returned they deleted those, and `status` was healthy.

## Cause

The collector deleted a superseded replica like a merged one, whose writes live on in its successor.

## Fix

Whatever replaces a replica first saves it to `superseded/` if a recovered shard overlaps it, and `status` names
the node. The manual has a procedure that never lets the lost nodes form a majority before they are informed.

## Why the serving cannot be prevented

The two nodes have the same disks and receive the same messages whether their peer has recovered the shards or
has simply died. In the second case a returning majority must serve without an operator. Only fencing outside the
cluster can distinguish the cases. `test_superseded_majority_does_not_serve` is the expected failure.

## Test and cost

`RecoveryTest.OldMajorityKeepsTheWritesThatItAcknowledgedAfterTheRecovery`. A returning node needs space for a
second copy of its superseded replicas. An independent test found that the copy could fill the disk for good, so it now
waits for space (`ReturningNodeSavesSupersededReplicasOnlyOnceTheyFit`), and the shard stays under-replicated. It saves them even if the recovery had all their writes, because a route
does not say from which log position it was recovered.
