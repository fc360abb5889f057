# A bad block in a change file or a replica's record cost a whole store

An independent test of storage found this.

## Symptom

After damage to a change file or to the table block with the replicas' records, the node retired its store, and
`shard recover` could read no shard from it. With one replica, all data was lost.

## Cause

Both existed once, and every shard depended on them. A change list holds the keys of one hash partition of all shards of a
reactor, and nothing else tells which. Without the records, the ranges, the log positions and the change lists are unknown.

## Fix

Recording the key ranges of each list was rejected: under load they cover every shard of the reactor.

- Each change list is also written to `changes/N.copy`. A start reads that if a checksum fails, and keeps its store.
- The record of a change file lists the shards that have applied a command since the last full checkpoint. If both copies are
  damaged, a recovery omits only those, and still uses their log entries. Other shards keep nothing in that file.
- Every batch repeats its local records under the key prefix `y`, which RocksDB keeps in separate tables. A start creates or
  rewrites these copies if they are missing or damaged. Damaged records still retire the store, but a recovery restores them from the copies.

## Tests and cost

`test_node_starts_from_the_copy_of_a_damaged_change_file`, `test_damaged_change_file_costs_no_other_shard` and
`test_damaged_replica_records_cost_no_edge`. The second replaces an expected failure of that name, which wrote its key
just before the partial checkpoints, so that the overwritten files could hold the key itself.
`test_destroyed_change_files_cause_no_wrong_reply` keeps that workload, and accepts only the right value or `UNAVAILABLE`.

This is part of store version 5. Change files take twice the writes, syncs and disk space, and each commit of the engine
writes one more table. The effect on speed is unmeasured.

## Still open

An independent test of this fix found three gaps. Their causes come from reading, and no fix has been attempted.

| Symptom | Cause | Expected failure |
|---|---|---|
| Damage to a record's copy, and any time later in that run to the record, leaves nothing to recover. | Only a start rewrites the copies. The scrubber does not read them. | `test_damaged_record_copies_are_rewritten` |
| An unreadable sector of a change file prevents every start. | `ChangeFile::read_extent` returns the error without trying the copy. | `test_node_starts_from_the_copy_of_an_unreadable_change_file` |
| After `verify`, the loss of both change files costs shards that had no write. | A checksum entry counts as a write until the next full checkpoint. | `test_damaged_change_file_costs_no_other_shard` |
