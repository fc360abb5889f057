# A replica led one term twice

**Found by** an independent test of the documented limits.

**Symptom.** After a block rollback, a key alternated between two values with the leader, and `status` was
healthy.

**Cause.** The rolled-back replica repeated an election and wrote other entries at the same terms and
indexes. Raft takes equal positions for equal entries.

**Fix.** A term is the number of elections, shifted left by 28 bits, plus a flag and 27 random bits. Raft
needs terms only to rise, so no format changes, and earlier releases follow such terms. Two histories now
differ in their positions, except with a probability of 2^-27, and [the minority's gives
way](restored-forks.md). A hash in every position would have cost bytes in each message and record.

**Test.** `DivergenceTest.ReplicaThatRepeatsAnElectionGetsAnotherTerm`.

**Cost.** A term takes five bytes as a varint instead of one: 8 more bytes in a Raft message and 4 in a log
record. Speed was not measured. A leader that is reverted with its memory holds no new election, and is not
covered.
