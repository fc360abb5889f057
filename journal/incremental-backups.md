# Increments, point-in-time restores and resumable backups

## Problem

A backup was a scan of the whole graph that was consistent with no single moment. It could not be continued or shared among machines,
so a lost region lost up to a day, and going back before a bad deployment also undid a day of real removals and erasures.

## A full backup is a scan and a range of the stream

It takes cursors, scans, reads `latest_time`, and stores the stream until its resolved time has passed that. The argument needs no clock:

- A change is before the cursors, and then committed before the scan began, or it is after them.
- A shard assigns a version when a write begins, before any link is visible. So the scan shows no change above `latest_time`.
- An edge that the scan missed or read twice changed during it, and so has a stored change.

The first point was false for a write that began before `CHANGES.RETAIN` and was still undecided: it has no record, and the scan can pass its list before it commits.
Writing this argument down found that. A shard now ships nothing while it has such a write, so neither `CHANGES.RETAIN` nor a cursor precedes its outcome.

The last pages hold changes after the end time. The cursors have passed them, so they stay in that backup's files, and a restore filters by time over the whole chain.
The first draft ended at `latest_time` itself. On an idle cluster that is 0.3 s behind the clock, so noting the time, taking an increment and
restoring to that time would be refused. The end is now the tool's clock, limited to between `latest_time` and 2 s more.

| Question | Options | Choice |
|---|---|---|
| The cursors expire during the scan | Fail; follow the stream during the scan; keep the scan alone | Keep the scan, say so, and refuse it as a base. A retention of a minute for notifications must not prevent backups. |
| What an increment stores | The last change of each edge; every change | Every change, since `--until` can name any time. It drops versions, origins and previous properties. |
| Later purges | Apply them; list them | List them. The result is then exactly a state that existed, and the operator repeats each with one command. |

## The overlay

| Option | Cost |
|---|---|
| Load the scan, and replay the changes as writes | One replicated write for each change, in order for each edge, and no gain from the bulk loader |
| A hash map of the changed edges | Unbounded memory, or one pass over the scan for each part of the map |
| Sort the scan together with the changes | Sorts the whole graph once more, on one thread |
| **A Bloom filter selects the scanned edges that are sorted with the changes** | One pass, at most 64 MiB for the filter and 32 MiB for a run. Too many changes only make it sort more. |

These were compared by their complexity; only the last was built. Keys are replayed in order instead, with the last write of each batch, because values reach 1 MiB and keys have no bulk loader.

## Checkpoints

Scanning one interval of hashes at a time would make checkpoints trivial, but would load a few shards at a time. The scan instead pauses: workers stop
enumerating, finish their lists, and close their files. The position is one hash for each interval, so it also serves the types whose vertices were
enumerated together, which are now sorted by hash. The interval is a quarter of the elapsed time, so an hour has about 35 checkpoints, each with one file for each worker.

The directory's claim was a subdirectory, which cannot tell a killed backup from a running one. It is now a locked file.

## Partitions

Each part is a complete backup of an interval of source hashes, with its own chain of increments, so its processes share nothing. The processes of a restore share
one key, which they change by compare-and-swap. Only the holder of its claim checks that the cluster is empty: another's check would wait for a
type that a third process has begun to load in bulk, and that load would wait for the checking process.

A bulk load needs all processes to begin and finish the same types, but parts that ended at different times can list different ones. The first process therefore
stores its choice in that key, and every other type takes the normal write path. The run's name contains the claim, since a finished run of an earlier restore of
the same backup would otherwise make `--resume` skip a type. A process samples only its own interval of sources, so its plan replaces them by evenly spread ones.
