# Directory changes were relied on before they were synced

Found by an independent test of power losses, which built the states from traces of real calls. None was produced
on a real file system.

## Symptom and cause

| Lost entry | Why no sync covered it | Result |
|---|---|---|
| A change file or a log segment | The process was killed before its sync, and the next one synced only what it created. | A retired store |
| A new `MANIFEST` | RocksDB syncs the directory only after renaming `CURRENT`. | A retired store |
| The data directory | `cluster up` or an operator had created it. | An empty cluster |

## Fix

Before it reads its store, a start syncs the data directory, every directory of the store, and the ancestors up to
the root of the file system. `cluster up` syncs the ancestors of its directory. If an ancestor is unreadable, `syncfs`
replaces its sync. The engine syncs its directory after creating a manifest.

## Tests

`tests/faults/test_interrupted_syncs.py` records a real node's directory changes and undoes the unsynced ones. It
kills or fails a start at each of its syncs in turn, with both engines. Its model loses new names and keeps deletions
and replacements; it does not try other subsets.

## Cost

About ten directory syncs at each start, and one for each manifest. Unmeasured.
