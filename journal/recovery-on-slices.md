# Recovery on slices

## Problem

`shard recover` was built around an engine whose apply read blocks. Its replay loaded keys, stopped at damage and planned
again. Replicas had to agree on a position inside an entry, down to pending mutations. Supplied blocks were limited to 64 MiB,
and the entries and changed rows of a replay were all in memory. With blind apply and immutable slices, none of that is needed.

## Design

A step now has one path for every source: verify, complete, replay, install.

| Question | Options | Choice |
|---|---|---|
| Where does a replay run? | In a temporary `SliceStore`, which has a cache, workers and a manifest. Or on a `ShardImage`. | On the image. Applying appends a chunk, a split clips and a merge concatenates, so remnants copy no row. |
| How does an intact local source become a shard? | As before: a replica whose log ends in synthetic splits, with a detour through remnants if the log has a split or merge. Or the path of retired stores. | The latter. It deletes the only split that a replica had to read rows for. The source keeps running during the replay, so the installation checks that its log has not grown. |
| How do damaged replicas combine? | Each yields its intact ranges as shards. Or one fetches the rows that it lacks. | Fetching stays. A list, its index and its properties must be of one position, so ranges alone would lose a hub that has a bad page on every replica. Suppliers no longer ask each other, because their replay needs no row. |
| How is memory bounded? | Limit the lag. Or stream. | The plan is made on an outline of the logs. The replay fetches entries in pages of 1 MiB, and folds its deltas into new bases at 1/16 of the store's memory. Supplied rows go to disk in pages of 2 MiB. |
| Why fold, and not save delta files? | | A slice with gigabytes of chunks could not be opened afterwards. |
| Is a retired store opened for writing? | | No. So it needs no lock, damage that a step finds is remembered in memory, and a lost `layout` or manifest costs nothing or one reactor. |

In `test_recovery_memory.py`, a retired replica replays 256 MiB of values on nodes with `--memory-mib 128`. In one run, the resident
size peaked at 106 MiB on the replaying node and at 108 MiB on the one that offered the entries. The old code was not run on that test.

A source is saved to `superseded/` only if the result lacks one of its rows or entries. Before, every damaged source was.

## A chunk is a worse unit of damage than a block

A damaged chunk can hold a change of any key of its slice, so it costs the slice. A small shard is one slice without a base. The
existing test that damages one value on each of three replicas would have lost the whole shard, where the old engine lost nothing.

| Option | Result |
|---|---|
| Let a majority of the replicas decide each row | Wrong if two damaged chunks cover the same write, and nothing shows whether they do. |
| Sort each chunk, and give it fences | It narrows the loss, but adds a sort to every checkpoint. |
| Write each delta file twice | It doubles their bytes. |
| One XOR parity block for each delta file | Chosen. It costs 4 KiB for each file. The chunk's checksum finds the damaged position. |

Only a recovery uses the parity. A serving replica still takes a snapshot, so that a failing disk stays visible. With one replica, a
damaged delta file therefore needs `shard recover`, where a change file had a copy that a start used by itself. Two bad blocks in one
file, or a missing file, still cost slices. A page of properties also spans more lists than an old block did, because links are not between them.

## Two simulator seeds of 2a8bf78

Both were outages without a lost write.

- **27034016.** A node connected to the members and lost its disk 0.15 s later, before it had registered. Its peer record was never
  dropped, because only removed members are forgotten. After all disks were copied, every shard waited for it as for a member that joined
  later. A node now forgets a silent peer that a fresh read of the metadata lacks, unless its own replicas are in quarantine. Copies
  from the few seconds before that still wait, like [those after a decommission](copies-after-a-decommission.md).
- **27043246.** A node whose store had once been a copy missed a split, so its replica of the right half started in quarantine. Its lineage
  proved that half to be newer than the restore, but only pre-votes carried the descriptor, and the leader was stable. When a second
  voter was then restored, two of three could have forgotten entries, and the shard recorded a loss. Reports now carry the descriptor too.
  The first guess, that the simulator's early repair had skipped a range, was wrong: the loss arose 26 s after it.
