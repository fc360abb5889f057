# Nodes ran on empty mount points

**Found by** an independent test of the documented limits.

**Symptom.** In a rolling restart, each node started without its disk and was rebuilt under the mount
point. When the disks were mounted together, no shard served, and the newest writes were hidden.

**Cause.** An empty directory is taken for a new disk, which needs no operator.

**Attempts.**

| Evidence | Result |
|---|---|
| The cluster knows a member at this address | The same holds for a new disk. |
| A marker beside the data directory | The service cannot write there, a container does not keep it, and it would also refuse a new disk. |
| `/etc/fstab` lists a file system above the directory that is not mounted | Used by default. A new disk is mounted, so it passes. |
| The operator says that a store must exist | `--require-store`. It cannot be the default, because every new or wiped node would need an operator. |

Without either, the node sees the same files, mounts and peers in both cases, so no complete fix exists.
`status` then names the node, no store is deleted while a shard needs it, and the manual has the way back.

**Tests.** `MissingDiskTest`, `test_missing_disk.py`, `DiskTest.StatusReportsANodeThatStartedWithoutItsStore`,
and the procedure and the expected failure in `test_undetectable_restores.py`.

**Cost.** A stale line in `/etc/fstab` prevents a new store below its mount point.
