# Converting the stores of versions 1 to 6

## Problem

The slice store reads none of the old files, and apply no longer reads the rows that the old commands need. A killed cluster has
three different checkpoints and log tails, and no replica knows which of its entries have committed.

## Design

`docs/upgrading.md` describes the result. These were the choices.

| Question | Options | Choice |
|---|---|---|
| When is an old command translated? | During apply, as the adapter did. Or once, at the first start. | At the first start. Apply then never reads, and the server knows no old entry. The cost is that entries below a checkpoint are dropped. |
| Which entries stay in the log? | Apply all that are known to be committed, and translate only the rest. Or translate everything after the checkpoint. | Everything. A leader's base then stays up to 30 s older, so a replica that was killed a moment earlier needs no snapshot. |
| One command for each edge? | It is what the scratch copy applies. | No. The edges of a `Begin` share a version, and the first would raise the watermark for the second. The translation joins them again, and puts `BuildIndex` last. A repair can need three operations in one command, so it becomes up to two commands. |
| A split inside a short list | Keep the read in apply for old splits. Or put the index command into the entry. | Into the entry. |
| Tombstones and add records | Convert them, which needs a command that writes them. Or drop them. | Drop them on every replica. A repair in the tail reads them from the old engine. |
| Where do translated entries go? | Into the manifest's records. Or into a new log. | A new log, so the replay in bounded memory applies to them. Peers and the progress files remember the log's position, so every batch claims the old end position, and the segments get unused numbers. |
| How are tables read? | Keep the guarded reader, which found damage block by block. Or verify each table first and then use RocksDB's iterator. | Verify first. It reads the tables twice, and replaces about 1,500 lines. A table that is lost whole is removed from a copy of the manifest in memory. |
| Which files does RocksDB see? | The real directory, read-only. | None: it deletes obsolete tables even then. It reads through our file system under a path that cannot exist, which also lets the tests run it on the simulated disk. |
| Edge types with properties | Assume all, which costs every later removal a deletion. Or take them from the rows. | From the rows. Replicas can then differ in types without rows, which changes no row. |
| Retired stores | Convert one when `shard recover` opens it. Or at the start. | At the start, where nothing else needs the memory. |

## Measurements

One node held `generate --load --scale 1`, 40M edges, and was killed 5 s after the load. It had 1,535 MiB of tables, 341 MiB of change
files with their copies, and 105 MiB of log. Each row is one run with `--threads 2`, on three cores of a machine with a load average near 100.

| Disk | `--memory-mib` | Conversion, s | Processor, s | Peak resident, MiB | Disk before, at the peak and after, MiB |
|---|--:|--:|--:|--:|---|
| Virtual disk | 1,536, as before | 12.7 | 17.5 | 405 | 1,980; 3,136; 1,155 |
| Virtual disk | 128 | 29.0 | 19.2 | 169 | 1,980; 3,137; 1,157 |
| tmpfs | 128 | 12.7 | 13.4 | 158 | |

With a twelfth of the earlier memory, one shard's changes fill a pass, so the shards convert one at a time, and the translation of one
shard's log exceeds the limit. Dividing a shard would need scratch rows that spill to the disk.

A script ran 36f6e7a on three nodes of 128 MiB with both engines, under bulk adds, removals, property updates, conditional `KV` writes, splits
and merges. It killed the nodes up to 0.5 s apart, converted them in place, and compared all acknowledged writes and the replicas' checksums.
Ten runs passed: four as described, two killed during a bulk load, two stopped cleanly, and two with overwritten bytes in the old files, of
which one hit live data. Five entries that a checkpoint had divided were finished. No process exceeded 122 MiB.

## Finds of an independent test

Each was shown on real processes, with 36f6e7a or the fixed program as the control.

| Case | Before | Now |
|---|---|---|
| One bulk add takes 5,000 lists of a shard to 256 links, and a follower lacks it | Its translation of 18 MB holds every link of those lists, and crashed each leader that sent it. | A message can have 48 MiB. With 10,000 lists, the three nodes peaked at 374, 259 and 76 MiB. |
| A table has damage that the old engine had recorded, and whose keys a recovery had replaced | The shard was damaged again: 1,687 of 2,000 lists were unavailable, against 4. | Recorded blocks and tables read as empty, as they did. New damage costs each block, not all keys between two. |
| The only replica has undetected damage when it stops | The recovery after the conversion lacked 1,445 acknowledged adds to intact lists, against none. | The conversion refuses, and the earlier release recovers them. |
| Each of three replicas has one other damaged block | The recovery lacked 1,450 of 2,000 logged adds, against none. Without those adds in the log, it lost nothing. | See [untranslated entries](untranslated-entries.md). |
| An interrupted `shard recover` has pooled entries | The next recovery applied them untranslated, and crashed. | The conversion removes the pool. |
| A log with merges is replayed in steps | A merge preceded its right shard's entries, so the replay read the whole log: 214 MiB under a limit of 128. | 91 MiB; the old program took 83. |

The index builds cannot be deferred to later entries: a replica that applied the add before the upgrade has the indexes, and does not
know that another lacks them. Translating the writes beside a damaged key would need guesses of its observations. A wrong guess shifts the
versions of later intents, and a recovery could take that entry for the intact replicas' one.

## Mistakes

- I expected a clean stop to need no snapshots. But the nodes that stop later elect leaders, and one checkpoint after that puts their
  base beyond the first node's log: with a checkpoint interval of 1 s, it took 51 snapshots. The manual now says to stop all nodes together.
- Verifying the tables first was not enough. With one wrong read during the later scan, RocksDB returned other values and no error.
  The reader now remembers a hash of each 64 KiB, and the conversion stops if two reads differ. The table above precedes that; three runs of its
  first row then took 14.5, 14.7 and 13.2 s.
- The crash test first failed in the simulator, whose rename removed the source, synced the directory, and only then created the target.
- A replaced log segment can be the only sign of a restore, and the conversion deletes the segments. Writing the `outdated` mark would also
  have lifted the refusal of a duplicate store, so the conversion replaces the inodes of the progress files instead.
