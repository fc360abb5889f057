# Damaged tables and manifests

## Problem

One flipped bit at byte 100 of the second table of a sorted run made 3,869 of 40,000 edges read as
absent. The merging iterator of RocksDB 7.8.3 can drop the rest of a run with status OK, and scans,
the key filter and compactions all use it. One bit in a record length of `MANIFEST` read as a torn
tail and lost an acknowledged write. RocksDB also errs the other way: it reports a failed `stat` as
corruption, which retired intact stores. So its status proves neither health nor damage.

## Tables

These were compared by argument; only the last was built.

| Option | Weakness |
|---|---|
| A later RocksDB | Debian 12 has none, and a bad block would still fail every compaction. |
| Note errors in the file layer, and fail the iterator's user | Compactions fail for good, so sorted runs accumulate until commits block. |
| Fail a compaction through its output file | A compaction without output would still delete its inputs. |
| Delete the damaged range at once | It destroys the intact rows of other tables before a replacement exists. |
| Verify in the file layer, record the range, then present the block as empty | It depends on the table format, and compactions compute each checksum twice. |

A block that fails twice, the second time from the disk, starts a scan of that one table, which finds
the keys on both sides of it. That range goes into `DAMAGED_RANGES` before the read returns. RocksDB
then sees an empty block, or an empty table if the table cannot be opened, and compacts as usual.
Older versions reappear in the range and patches lose their values, which is harmless because every
read of it fails until a batch has deleted it. Any other failure sets a latch that fails all reads and
all writes to the manifest.

`storage_benchmark --benchmark_filter=commit_checkpoints`, three alternating runs on a shared machine
with 32 cores under other load, in microseconds of CPU for each key:

| | Write | Read | Compaction |
|---|---|---|---|
| Before | 0.63, 0.60, 0.62 | 9.72, 9.59, 9.75 | 1.24, 1.07, 1.15 |
| After | 0.62, 0.59, 0.63 | 9.70, 9.47, 9.86 | 1.26, 1.16, 1.28 |

Reads turn off RocksDB's own checksum, so they cost the same. Compactions have no such option, and
each table is also opened once more to verify its metadata; together that adds 2 to 11%.

Wrong guesses:

- A table that opens has intact metadata. RocksDB only logs a damaged properties block, and continues
  without the table's sequence number and index type.
- RocksDB reads one block at a time once readahead and prefetching are off. In level 0 it always
  preloads the partitions with one read, so the first version took intact tables for damaged.
- An empty block suits every reader. By the source, a point lookup in a block without restart points
  follows an uninitialized pointer, so lookups get an error instead.
- A range deletion keeps lookups from the older tables. `MultiGet` reads them anyway, so after a repair
  a key that the snapshot lacked stopped the node. The tests had written every key again. Such a lookup
  is now repeated with an iterator.

## Manifest

RocksDB deletes the tables that its manifest does not list, so three checks precede the real open:

| Check | Finds |
|---|---|
| A record with an impossible header matches its checksum under another length or type | A flipped bit, also in a store of release 0.1 |
| The manifest has fewer commits than `log/ENGINE_SEQUENCE` | A truncated manifest, or an older or empty engine directory |
| Listed tables are missing while unlisted ones exist | The lost record of a compaction, which adds no commit |

The count costs one sync for each commit. A log record for each checkpoint would have kept a segment
for every idle reactor, and would have missed installed snapshots.

## One descriptor for the data directory

A disk that was mounted after the start lost all tables, because RocksDB deletes unknown files by path
when it closes. A `rocksdb::FileSystem` on `openat` would have duplicated RocksDB's POSIX layer, and
`fchdir` would have changed the meaning of relative paths in options. Paths through `/proc/self/fd`
need neither, at the price of requiring `/proc`.

## Limits

- A checkpoint's table spans the replicas' own records, so the loss of that whole table, or of the
  blocks with those records, still costs the store. So does a damaged change file.
- A damaged block counts even if newer tables have overwritten all of its rows.
- A sector that fails with `EIO` proves nothing, so it [costs the store](bad-sectors.md) or stops the node.

## Two suspicions that tests did not confirm

| Suspicion | Attempt |
|---|---|
| A range that is never repaired stops compaction, because every commit then goes to level 0. | `KeepsCompactingBesideRangeThatIsNeverRepaired` and `ReclaimsDeletedRowsBesideMissingTable` pass without a change. |
| Debian's RocksDB has assertions, and one `EIO` was once seen to give SIGABRT. | Table reads failed from a random call on, in 537 starts under writes, with and without scrubs. Each process exited with status 1, and `verify` found nothing. An abort would act like a kill. |

## A deadlock in ingestion

The guard first asked RocksDB for a damaged table's key range, which takes the database's mutex. That
was safe under universal compaction, where an ingestion reads no table. With partitioned compaction,
an ingestion searches for overlaps while it holds that mutex. A node with change files and a damaged
block then hung at every start. One random fault schedule found it. A first reproduction without
change files passed 771 trials; with them it hung within 10. The guard now has its own copy of the
ranges.
