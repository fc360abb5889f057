# A restore invalidates some cursors

Independent tests of upgrades found this.

A cursor's checksum covers the IDs of its edge types. A backup keeps only their names and order, so `restore` gives
each type that it creates a hashed ID, and the cursors of a type whose ID was its index were refused as damaged.
`ScanOptions::apply_cursor` now also tries the types' indexes. `tests/integration/test_restored_cursors.py` covers that.

## Still open

Two kinds of cursor still get that error, so their scans must start again:

- An `EDGE.INTERSECT` cursor of one type with an index as its ID and one with a hashed ID. Both IDs are replaced, or neither.
- A cursor of a type that was created with `INDEX n`, if `n` is not its index in `EDGE.TYPES`.

The first needs every combination of IDs to be tried, and the second needs the IDs in the backup. Neither has been attempted.
`test_cursor_outlives_a_restore` in `tests/faults/test_edge_type_faults.py` has both expected failures.
