# Requests between a loss of writes and `verify --repair`

An independent test of the data tools found this by recovering shards from stale replicas.

## Symptoms and cause

| Symptom | Cause |
|---|---|
| The repair restored 40 of 40 edges that clients had removed after the recovery. | A removal cannot find a reverse link, whose key contains the lost time, and left no record. |
| It restored 429 removed edges although their source's shard had lost nothing. | It did not know which side was stale. |
| `backup` and `export` omitted edges and exited with status 0. | They read only forward lists. |

## Options

These were compared by argument.

| Option | Obstacle |
|---|---|
| Always delete a reverse link without an index entry | It destroys the last copy of an acknowledged add. |
| A removal scans the target's list | That takes minutes for a hub. |
| Refuse removals until the repair | A repair of a large graph takes hours. |
| `shard recover` marks its shards | After a restore from snapshots, most shards resume without it. |
| Refuse backups until the repair | Moving a single node's data directory would stop its backups. |

## Fix

1. A replica sets `HardState::loss_term` if `shard recover` created it, or if a majority of the voters was
   quarantined with it. The last replica to leave its quarantine sees no such majority, so reports and votes
   carry the term.
2. A leader with a loss term that no entry has recorded logs a loss for its key range before any write.
   Splits and merges keep the range, so that an intact index stays authoritative.
3. In that range, each removal writes a tombstone beside the index entry. `EDGE.REPAIR` removes the links of an
   edge with a tombstone, and of one whose reverse link alone is in such a range.
4. `verify --repair` reads the IDs of the losses first. After repairing every edge it ends those losses, and the
   shards delete their tombstones. It lists an edge as lacking properties only after a pass that removes links,
   because an operator would add the listed edges again.
5. `backup` and `export` verify the edges while a loss is unrepaired, and compare the IDs at their end.
   `purge` cannot find an edge that the vertex's own lists have lost, so it fails until the repair.

`verify` also dropped a stale link as "changing" while a client added and removed its edge with other times.
A repair would then have ended the loss too early, so probes now compare only the copies with the link's time.

A second independent test found the `purge` case, and two gaps in step 1. With only votes carrying the term, the second of
two restored voters and the intact one elected a leader without it. And a term that covered only the restored logs was
below an earlier record in the intact log. `src/raft/raft_recovery_test.cc` covers both.

Covering every reported log then made `test_upgrade.py` fail now and then: a slow voter combined an outdated report of a
quarantine with the new leader's term, and a second record aborted an export. A greater term now repeats those reports.

A node of an earlier release recovers a shard without any record, and the repair then deleted 119 of 506 adds whose
targets' shards had one. A recovery below cluster version 5 therefore sets no loss term on any node.

Below cluster version 5 nothing can be logged, so the record of a restore follows the upgrade.

Later tests found that the repair [deleted the last copies of adds](repair-deleted-adds.md) in two cases, and that it
[ended a loss beside a hidden type](repair-of-hidden-types.md).

## Tests and cost

`tests/integration/test_writes_before_repair.py`, `tests/faults/test_unrepaired_edges.py` and `src/graph/loss_test.cc`.
The simulator removes edges between its recovery and its repair.

The store and cluster versions rise to 5. Until the repair, a removal stores 28 more bytes, and a backup also does
the scans of `verify`. A backup, export or purge always asks each shard twice, so a purge now needs them all. The repair scans the keys of each affected
shard once more. None of these times was measured. Tombstones accumulate until the repair, because each can be the only
record of a removal. The leader's log, `EDGE.LOSSES`, `status`, `backup`, `export` and `purge` say that a repair is due.
