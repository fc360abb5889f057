# One unreadable sector makes a node exit after every start

Found by an independent test of suspected losses.

## Symptom and cause

One sector of a table returned `EIO`. The node exited about a second after each start, five times in six seconds.
Every failed read counts as a failure of the system and stops the node, and the next start reads the sector again.
A later test showed the same for the log, the manifest, `CURRENT`, `ENGINE_SEQUENCE` and the metadata file.

## The failed attempt

Commit c46967c took a table block for damaged if its read failed ten times over a second, while another page of the
table was readable after each failure. The node kept running, and a snapshot replaced the replica.

An independent test then failed one page for 6 s. With one replica, or with that fault on all three, the shard stayed
unavailable for good although every byte was intact, and `shard recover` found no replica. One unavailable object of a
striped or network volume looks the same. Without the change, the nodes exit and serve every key after a restart.
That loss is worse than a node that stays down, and a longer probe would only move the threshold.

## Fix

No duration proves that a sector is lost, so the decision now rests on the other replicas, and discards nothing. A failed
read is recorded, and still stops the node. The next start repeats it until the dead-node timeout, after which the cluster
would rebuild the node's replicas anyway. Meanwhile it asks a member whether every shard has an up-to-date majority without
this node. If so, it retires the store, whose files stay until all replicas have been rebuilt.

The node asks before it opens its store, so two nodes that ask together cannot count on each other. It uses a temporary ID.
One mechanism serves every file and both engines. An unreadable `identity` is simply rewritten from its second copy.

An independent test broke the first version. The only running member had missed the moves of all shards to the node, so it
reported that none depended on it, and the only copy was retired. `ok-to-stop` approved that node too. Every unavailable
shard now counts as dependent on every node, since no leader has confirmed its route.

Replacing only the affected replica would be cheaper, but a compaction discards a damaged block before the snapshot
has arrived, and a replica cannot return from the damaged state.

## Tests

`test_bad_sectors.py` covers ten kinds of file, a sector that recovers, a disk that is too small, and the fault on a
majority. `test_replica_with_bad_sector_is_replaced` requires that the node keeps running and loses one replica only,
and is still expected to fail. So is `test_only_replica_keeps_running_with_bad_sector`, for the repeated stops, and
`test_bad_sector_stops.py` has those beside an unavailable shard or without space. A fix needs a
table block that fails reads without being discarded: RocksDB can skip a failed block silently, so `TableGuard` must either
record it as lost or fail the whole engine. `test_temporary_read_failure_records_no_damage` is unchanged.

## Cost and limits

One sector costs an exit, a minute's wait and the transfer of the whole store, and needs space for both stores. Without
that space or without a majority, the node still exits whenever it reads the sector. Earlier releases ignore the new
file, and refuse the new peer call, which keeps the store.
