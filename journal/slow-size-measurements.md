# A slow size measurement delayed a split and blocked other changes

**Found by** an independent test under continuous `KV.PUT`, on three nodes with one thread each.

**Symptom.** A leader transfer was refused with `busy with another change` for 10 to 20 s. Shards reached 247 to 458 MiB instead of
splitting at 64 MiB, and one reached 1,249 MiB with `--memory-mib 128`. Nothing was lost. The previous release reached 741 MiB.

**Cause,** by reading. `SplitController::split_if_oversized` scans the whole shard while it holds the `OperationRunner`. The scan is
maintenance work without a backlog, so a busy core gives it little time, and the shard grows faster than it is scanned.

**Fix.** [Sizes now come from the slices' counters](transfers-on-slices.md), without a scan.
