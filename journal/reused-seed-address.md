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

These kinds of evidence were considered again, and none separates the cases.

| Evidence | Why it fails |
|---|---|
| The time since the member died | A disk swap can take a day, and an orchestrator reuses an address in seconds. |
| Host name, failure domain, machine ID or peer secret | A new cluster on the same machines has the same, and a replacement machine has another ID. |
| No other new node has called, or `init` has not run | Both can follow at any time, and a node that has joined has already served the old data. |
| A client's request | Clients of either cluster can start first. |

**Tests.** `RegistrationTest.NewClusterCanReuseTheOnlyJoinAddressOfAnotherCluster`. The expected failure
`KnownIssueWipedNodeDoesNotRejoinWhenItIsTheOnlyJoinAddress` starts with the same steps and requires the opposite result.

**Cost.** A wiped node whose `--join` lists no running member now waits, and logs that it needs one.
