# A restore test's recovery rolled back the cluster

**Found by** an independent test of restores, and by reading for attached volumes.

**Symptom.** A snapshot of one node was tested with `shard recover`, and its directory later returned to the
cluster. All 500 writes since the snapshot left the intact nodes for `superseded/`, and `status` was healthy.

**Cause.** The routes of a recovery supersede even a serving majority, so every gap in [fork
detection](restored-forks.md) was fatal. That needed a new copy, and a record of a later run. The first is
missing for an attached volume or after a restart, and the second if the node had stayed down or was replaced.

**Fix.** A hello states the time of the newest recovery that its sender knows. A node that starts with a newer
one than a peer lets its own peers decide first. Without their majority it gives way to two nodes that have one,
unless they know exactly its store: the same generation, no lost position, and an ID that is not removed. It
serves nothing while that is being decided at its start.

For tests without a recovery, a generation that the judge has never seen now counts like a new copy, and a removed ID is
judged too.

The first version let the fork win once it had run for 2 s. A wrong firewall rule would have sufficed for that.
The second always discarded it, and an independent test showed that returning lost nodes then undid a real recovery
(`RestoredSurvivorKeepsItsRecoveryBesideAReturningMajority`). Only a new copy or a removed ID is now discarded. Any other such
store exits, and the operator decides.

The simulator also found a starting node that quarantined itself on the word of a fork, just before the others refused it.
A starting node now waits up to 2 s for any accuser to have a majority.

**What cannot be decided.** A restored survivor of a real recovery has the same bytes as such a fork. A lost node that returns alone
must accept it, so an intact node without a majority accepts the fork, unless that is a new copy. So does every node if
the test left no trace but the recovery. The superseded replicas stay on disk.

Each expected failure has a twin with the same disks, starts and messages that requires the opposite result, so no rule passes both.

| Case of `RecoveredForkTest` | Twin |
|---|---|
| The test ran on an unmarked volume, and its node has stayed down. | The node was cut off and recovered on its own disk. Its acknowledged writes must prevail when the others return. |
| One intact node restarts beside the fork before its peer. | A restored survivor recovered, and the lost nodes return one at a time, as the manual prescribes. |

Refusing the second fork until the intact nodes have a majority would let every real lost majority reassemble and serve old
data. A flag that marks a recovery as a test would protect only operators who remember it, as deleting the directory does.

**Tests.** `ForkedStoreTest`, `ForkedMinorityTest`, `UnrecognizedForkTest`, and `test_returning_nodes.py` for real
recoveries. `RecoveredForkTest` has the expected failures.

**Cost.** A node that starts beside an uninformed peer serves 3 s later. If both lost nodes return at once, they
stop a lone survivor that was restored and has restarted. The hello uses four bytes that were zero, so earlier
releases connect, and give no such protection. Speed was not measured.

An independent test found that a store which exits in this way was accepted at its 65th start, so a supervisor's restarts
rolled the cluster back: the refused starts had evicted the store's records of earlier ones. The exit now leaves a mark that
refuses every start until an operator deletes it. The test is `RestartedForkTest`.
