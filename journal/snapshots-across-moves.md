# Snapshots that span shard moves

**Found by** the simulator, and repeated on real processes by an independent test.

**Symptom and cause.** All nodes were restored from snapshots between which replicas had moved.

| Moves | Symptom | State |
|---|---|---|
| Two | The old and the new configuration both elected a leader in one term. Their shared node aborted repeatedly. | [Terms are unique](repeated-terms.md), so the check no longer fails. By reading, the routes select the newer group, the older is collected, and the shared replica [saves what it gives up](undetected-rollbacks.md). |
| Three | No snapshot held the shard. | Open. |

No code can restore bytes that are in no snapshot, and a node does not learn that its disk is being
snapshotted. Keeping every moved replica for some time would only shift the limit, and double the disk
space of a repair. `shard recover` fails and names the shards. The manual now prevents the moves and checks
for them.

**Test.** `test_snapshots_of_all_nodes_keep_an_earlier_write`, whose third case is the expected failure.

**Cost.** None beyond that of unique terms.
