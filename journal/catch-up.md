# Catching up from a log on disk

## Problem

Only memory held the entries that an absent replica lacked. After 25 s away at 50,000 operations a
second, 423 of a node's 500 replicas needed snapshots, and it wrote 14 times its data. Entries from
memory also came without effects, so the returning node loaded every list that they changed.

## Options

Only the last was built; the others were rejected by argument.

| Option | Assessment |
|---|---|
| More memory for entries | Ten minutes at 50,000 writes a second for a node are about 8 GB (extrapolated), which the cache needs. |
| Keep the shared log's segments, and index them by shard | It writes nothing more, but a shard's entries are about 100 bytes each among those of all others. Reading one shard reads the whole log, and the index needs an element for each entry. The log had no effects then. |
| Keep the segments, and replay them once for all shards of a peer | One blocked shard stalls the pass, and each snapshot or change of leader needs another. It also retains the shards that the absent node does not hold. |
| **Copy applied entries and their effects into blocks of one shard each** | It writes them a second time, but only while a member lacks them. A block of 30 KiB costs one read and 48 bytes of memory. |

## Design

- Raft is unchanged. When it requests a snapshot, the leader first offers its retained log. The follower
  passes the blocks to Raft as ordinary appends of committed entries, and the leader then probes as it
  does after a snapshot. No safety property depends on the transfer.
- The blocks are never synced and do not survive a restart. Losing one costs a snapshot.
- Followers retain entries too, because leaders move during an absence. That doubles the disk space.
- While a log is retained, Raft keeps only the last second in memory. Otherwise its whole budget would
  arrive without effects.
- The same log covers the time that a snapshot takes. Before, a shard had to outrun its memory budget.

## Results

A virtual machine of 8 cores and one disk, with nodes of one core. The deployment benchmark ran at
10,000 operations a second for each core, because four such nodes saturated at 13,000 to 48,000 for
each core in the warm-up. Other changes landed between the rows, and each row is one run.

| Scenario | Version | Snapshots | Caught up after, s | p99 meanwhile, ms |
|---|---|--:|--:|--:|
| 25 s away, 498 shards, cached | Release 0.1 | 423 | Over 60 | |
| | d92b31d | 0 | Under 60 | |
| `--mode absent-node --size 0.25` | 6df8370 | 0 | 21 | 75 |
| | 962f851 | 0 | 11 | 94 |
| | About 4ee50eb: half of a core guaranteed, steps of 30 KiB | 0 | 6.5 | 90 |
| | A fifth of a core, steps of 6 KiB | 0 | 11 | 98 |
| `--mode absent-domain --size 0.1` | The same | 0 | 45 | 246 |

The five minutes retained 455 MB, or 270 bytes for each edge write. Applying those 1.7M writes took
about 11,000 loads, and most of these followed the node's first leaders. The rate was 25 MB/s until
compactions took their share, and then 6 to 14 MB/s.

The p99 target of 20 ms was missed in every run. It was 10 to 30 ms during the absence.

The target's rate of 25,000 for each core overloads this machine once a node is missing. At c555d76 the
node still caught up in 33 s without a snapshot, but the p99 was 10.7 s and 230,666 requests failed.

## Wrong guesses

- Shorter steps and a smaller share did not lower the p99. It was as high after the catch-up, for as
  long as the returned leaders were warmed. The steps were kept, and the share was not.
- A node took leaders from one peer while it still lacked another's entries. It now waits; that was not
  timed by itself.
- The returning node retained 33 MB for itself, because its replayed log exceeded the memory budget.
- Replaying only six followers at a time was tried against the loads of a restart. Logged effects then
  removed those loads, so it was dropped.

## Snapshots that repeated

In one fault run a follower did not recover within 90 s, because its leaders' disks were nearly full. Reading
the code gave three causes:

- Below 1 GiB of free space a leader abandoned every log, also that of a running snapshot. It refuses
  writes only much later, so the snapshot was outdated when it ended.
- An abandoned log still limited the entries in memory to the last second.
- A queued transfer kept its abandoned log, so its snapshot could never be followed by entries.

| Option | Assessment |
|---|---|
| Delay the shard's writes until the snapshot ends | It makes a shard with a healthy majority unavailable while the disk still has room. Not built. |
| Never abandon the log of a running transfer | Built first. A receiver that always fails would fill the leader's disk. |
| **Pin the log for 60 s after each accepted chunk** | A pinned log is abandoned only below half of the reserve at which the node refuses new data. That refusal is the backpressure. |

`NeedsOneSnapshotWhenLeaderDiskIsNearlyFull` and `CatchesUpFromMemoryWhenLeaderDiskIsFull` failed before.
A snapshot can still repeat if removals alone exceed the memory for entries on such a full disk, or if the
disk writes more slowly than the log grows. A follower that is always slower than the writes catches up only
once its leader refuses them.
