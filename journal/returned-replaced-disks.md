# A disk that returned after a recovery was deleted

An independent test of recovery found this.

**Symptom.** A lost disk was found again after `shard recover`, when a new identity had replaced its node. About 2 s after
the start, the only copy of the writes that the recovery had lost was gone.

**Cause.** The node retired the store before it had saved the superseded replicas. The store had already recorded the
recovery, so it did not get the file `keep`.

**Fix.** A store gets `keep` before it records a recovery that supersedes one of its replicas.

**Test.** `RestoredReplicaTest.ReplacedDiskKeepsTheWritesThatARecoveryHasLost`.

**Cost.** If such a store is retired much later, an operator must delete it.
