# A lost shard was deleted because its log ended with a freeze

**Found by** reading, and confirmed by a cluster test.

**Symptom.** A shard split, its right half acknowledged a write, and a merge froze that half. The other two disks were rolled
back to before the split. The last holder of the write deleted its replica without a superseded copy.

**Cause.** A final freeze counted as proof that a merge had absorbed the replica's writes.

**Fix.** Only the terms that the absorbing shard records are [such a proof](unverified-histories.md).

**Tests.** `LostShardIsSavedAlthoughItsLogEndsWithAFreeze`, and `NodeThatCrashedDuringAMergeSavesNothing` for the ordinary case.

**Cost.** A node that fails during a merge saves a needless copy if those terms are unavailable when it returns.
