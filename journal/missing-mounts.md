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
| The cluster records each member's mount point, and a successor must have the same | Used by default. The earlier conclusion that no fix exists was wrong: the node sees the same files in both cases, but not the same mounts. |
| The mount point alone | systemd's `StateDirectory` and containers bind-mount the directory, so it is a mount point with and without the host's disk. |
| The mount's device or source directory | A new disk has another device, and Kubernetes puts a new ID into each volume's path. Both must rejoin. |
| The depth of the bind mount's source | Used. `/mnt/disk/data` is one level deep in its disk, and three levels deep in the root file system. |

Another empty volume at the same path still looks like a new disk, and so does a majority that starts without its disks and reaches no member.
`status` names such a node, no store is deleted while a shard needs it, and the manual has the way back.

**Tests.** `MissingDiskTest`, `test_missing_disk.py`, `DiskTest.StatusReportsANodeThatStartedWithoutItsStore`,
`test_missing_mounts.py` with real mounts, and the procedure in `test_undetectable_restores.py`.

**Cost.** A stale line in `/etc/fstab` prevents a new store below its mount point.
