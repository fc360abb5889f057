# Open: requests between `shard recover` and `verify --repair`

An independent test of the data tools recovered the shard of a source from a stale replica, which left reverse
links without index entries. Until the repair reaches such an edge:

- A removal does not find the reverse link, whose key contains the lost time, and leaves no record. The repair then
  restores the edge, although the removal was acknowledged after the recovery.
- `backup` and `export` read only forward lists, so they omit the edge and exit with status 0.

Neither is fixed. These options were examined, but none was built.

| Option | Obstacle |
|---|---|
| The repair deletes a reverse link without an index entry. | It destroys the last copy of an acknowledged add. |
| `verify` decides. | The stored state is the same with and without the removal. |
| A removal scans the target's list. | That takes minutes for a hub. |
| A recovered shard records removals, and refuses enumerations, until a repair has completed. | This would fix both. It needs a new kind of key and logged commands, and must survive splits and merges. After a restore from snapshots, a shard that resumes by itself would need the mark too. |

The documented procedure now keeps writers and backups away until the repair has ended. The expected failures
are in `tests/faults/test_unrepaired_edges.py`.
