# A burst of splits filled the disk

The fault suite found this: in `test_split_burst_sends_a_slow_follower_few_snapshots`, a node with 200,000 edges exited because
its disk of 1 GiB was full. Commit fbbd12c has the defect too.

## Cause

Outcomes are not stored by key, so both halves of a split keep all of them until they expire. The halves share the memory, so
the memory limit never applied. But a checkpoint saves each shard's table separately, and a copy of it. The hub split into about
140 shards within the 3 s lifetime of the import's fences, which take 1.6 MB. One checkpoint then exceeded the disk reserve.
The obsolete tables stayed until a compaction, which an idle engine starts only after at least 35 s.

## Fix

A shard and its descendants count the bytes of outcomes that their splits have copied. From 8 MiB, a leader starts no split by
size, load or list length until its shard has removed those outcomes. Each descendant can have one split in progress by then.
The count affects only what a leader proposes, so the replicated state and the formats are unchanged.

Dividing the outcomes between the halves was rejected. It needs a key for each outcome, and so a new format.

These cases are not limited:

- Splits that an operator or the placement policy requests, and those of a leader that runs an earlier release.
- A replica that restarts or installs a snapshot counts from zero.
- Key-value shards also copy their outcomes, but have no splits by list length. Their disk use in a burst is unmeasured.

## Tests and cost

`test_split_burst_uses_bounded_disk_space` failed before. `SplitsShareCopyLimitUntilCopiedOutcomesExpire` covers the count.
In one run of the original workload with each build, the engine's greatest size fell from 755 to 116 MiB.

A split can wait for up to about 6 s while its shard keeps serving and growing. In that run the last split came about 3 s later.
The effect on the rate of a bulk load is unmeasured.
