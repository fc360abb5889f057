# A restored fork overwrote an intact majority

**Found by** an independent test of restores.

**Symptom.** Copies of three nodes ran once as a restore test. One of them later replaced a lost disk, and
the two intact nodes lost 3,000 of 3,500 acknowledged edges.

**Cause.** Every comparison assumed one history. The copy remembered greater generations of its peers, so
they quarantined themselves. Its terms were greater, so it won the elections, and the intact replicas took
their own committed entries for damage. Neither generations nor terms order two forks.

**Fix.** There are three layers, because the first needs evidence that can be missing.

| Layer | Rule |
|---|---|
| Handshake | A store records its last 64 starts. A peer's record of a process that is not among them comes from another copy. Hellos carry each side's verdict, and whether a majority has accepted the sender. A node without a majority is refused if both sides lack what the other remembers, or if it is a new copy and remembers an unknown process of a node that has one. An outvoted store moves to `superseded/`. |
| Raft | A log keeps the first position of its last 64 terms. A vote names the voter's committed position, and a candidate that lacks it does not count the vote. A quarantine takes no vote floor from another history. |
| Replacement | A replica whose committed entries conflict with a leader's log or snapshot is saved first. |

The Raft layer alone passed the original case. It was not enough, because a fork's routes and metadata
also spread by gossip. Comparing generations was rejected: a test on block-level clones keeps them.

**What went wrong on the way.** The simulator's new fault found, in 1 of about 1,100 seeds, that an
identification replaced the fork's record of a peer before that peer had judged it. A record now changes
only in an accepted session.

An independent test of the fix then found four more cases.

| Case | Cause | Fix |
|---|---|---|
| The test had copies of only some nodes and ran `shard recover`; or a node joined after the copy. | The fork had no record of those nodes, so they accepted it. | A store that lacks what such a peer remembers lets its known peers decide first. A new copy of a store that has written in a generation which a majority never saw is a fork by itself. |
| Two nodes were restored, and the intact third discarded its store. | It looked like a fork whose node had been down since the copy. | One-sided evidence counts only against a new copy. [A later fix](recovered-forks.md) adds attached volumes. |
| All nodes were restored in turn, and the last copy was taken for a fork. | It remembers processes that the earlier copies lack, exactly like a fork. | See [restores in turn](restores-in-turn.md). With one replica a fork exits, and the operator decides. |
| The newest of a cluster's snapshots was discarded. | The others' random generations fell below those that it remembered. | A generation starts from the wall time, and a new copy judges nobody by one-sided evidence. |

**Tests.** `ForkedStoreTest`, `DivergenceTest`, and the simulator's forked disks.

**Cost.** A restored node needs one more handshake, about 100 ms. A replica's record grows by 20 bytes for
each of up to 64 terms. The verdict takes the last four bytes of the hello's address, which is now limited to
259. Nodes of the previous release send no verdict and no position, so a mixed cluster is only partly
protected. Speed was not measured.

## A fork without replicas

The simulator found a node without replicas that returned from a restore test, and made all six intact nodes quarantine
their stores. Each of its runs had log position 0, so the peers' record of its real run seemed to precede its recorded
starts, and it was not refused. An unknown run at position 0 now counts as evidence. The cost: a node that has restarted
over 64 times without a replica, while a peer was down throughout, quarantines itself when that peer returns.
