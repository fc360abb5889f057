# An old cluster recruited a new one

**Found by** an independent test of the documented limits.

**Symptom.** A new cluster reused the only `--join` address of another, whose node there was dead. The new
nodes joined the old cluster, and their clients overwrote its data.

**Cause.** Members invited an empty node that had a member's peer address and join list, so that a wiped
seed node could return. A new cluster's seed is identical.

**Fix.** Members invite only a node whose data directory held a member's store. `shard recover` still
invites empty nodes. A cluster name was rejected, because it protects only those who set it. Refusing the
invitation once other new nodes have appeared was rejected too: the seed can start first.

**Why a wiped seed cannot also rejoin by itself.** In both cases an empty node starts at the member's address
with the same command line, and the same members contact it. Until someone runs `init`, which can be any time
later, no node has an input that differs. That contact is evidence of an earlier cluster, so the node waits.

**Test.** `RegistrationTest.NewClusterCanReuseTheOnlyJoinAddressOfAnotherCluster`.

**Cost.** A wiped node whose `--join` lists no running member now waits, and logs that it needs one.
