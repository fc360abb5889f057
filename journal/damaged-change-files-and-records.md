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

## Gaps in the first fix

An independent test of that fix found the first three, and reading the code found the last.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Damage to a record's copy, and later in that run to the record, left nothing to recover. | Only a start rewrote the copies, and the scrubber did not read them. | The scrubber reads them, and a running node rewrites them once the engine reports damage. | `test_damaged_record_copies_are_rewritten` |
| An unreadable sector of a change file prevented every start. | A read error did not lead to the copy. | It does, and both files are removed after their ingestion. If the copy fails too, the result is the read error, which discards nothing. | `test_node_starts_from_the_copy_of_an_unreadable_change_file`, `test_change_file_with_bad_sector_is_not_reused` |
| After `verify`, the loss of both change files cost shards that had no write. | Every control entry counted as a write. | Only splits and merges do. | `test_damaged_change_file_costs_no_other_shard` |
| With the page engine, one damaged page left nothing to recover. | A record and its copy shared a page. | The copies get their own slices and runs. Older runs stay shared until their next rewrite. | `test_page_engine_stores_record_copies_in_separate_pages` |

A rewrite of the copies waits for the running checkpoints of all reactors, and delays their next commits meanwhile.
