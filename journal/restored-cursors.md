# A restore invalidates some cursors

Independent tests of upgrades found this.

A cursor's checksum covers the IDs of its edge types. A backup keeps only their names and order, so `restore` gives
each type that it creates a hashed ID, and the cursors of a type whose ID was its index were refused as damaged.
`ScanOptions::apply_cursor` now also tries the types' indexes. `tests/integration/test_restored_cursors.py` covers that.

Two more kinds of cursor got that error:

| Cursor | Fix |
|---|---|
| `EDGE.INTERSECT` of one type with an index as its ID and one with a hashed ID | All four combinations of IDs are tried. |
| A type that was created with `INDEX n`, if `n` is not its index in `EDGE.TYPES` | `backup` reads `n` with `EDGE.TYPES WITHIDS` and stores it in the manifest. `restore` passes it on, unless a type of the target has it. |

Trying all 1,024 indexes would need no change of the backup, but takes a million checksums for an intersection. Other
types still get hashed IDs, because only those are recorded with their names in the graph's shards.
The test is `test_cursor_outlives_a_restore` in `tests/faults/test_edge_type_faults.py`. Earlier releases ignore the field.

A further test found that `restore` then stopped midway below cluster version 5, which has no `INDEX`. If the cluster refuses the
index, `restore` now creates the type without it, and the type's earlier cursors can get an error. The test is
`test_restore_omits_a_type_index_that_the_cluster_refuses`.

## Still open

If the name of a type with an index as its ID has the same hash as a newer type's, `restore` gives it the newer type's ID,
whose cursors are then refused. Storing the older type's index in that case should fix it, but has not been attempted.
`test_cursor_of_a_type_with_a_colliding_hash_outlives_a_restore` is the expected failure.
