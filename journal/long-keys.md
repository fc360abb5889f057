# Long keys with a common prefix stayed in memory

Found by an independent test of storage.

## Symptom

30,000 keys of 4 KiB that differ in their last 8 bytes took up to 455 MiB at a limit of 128, and 288 MiB after a restart.

## Causes and fixes

The first three rows fixed that case. Larger values and ten times as many keys then showed the others.

| Cause | Fix |
|---|---|
| Each key filled a data block and an index partition. | A block is at least 12 times as large as its index entry. |
| The catalog kept all partition lists, whatever its budget. | Lists above 4 KiB that exceed it are dropped. Iterators read those tables, one lookup at a time. |
| RocksDB pinned each open table's top-level index, and kept 32 sampled keys. | Pinning stops at an eighth of the engine's memory, and samples at 4 KiB. |
| Lookups through iterators made writes ten times slower. | Partition lists store a shared prefix once, and partitions have 32 KiB once long index entries have occurred. |
| Level 0 grew to hundreds of tables, which one compaction opened together. | Commits wait at 24 such tables, or four for each partition. From half of that on, they raise the compactions' CPU share. |
| The first and last key of each table have many copies. | Long keys reduce the number of partitions, down to four. |
| A shard's median search kept 256 more keys at each doubling of its spacing. | It keeps at most 512. |

The last cause was the largest of the later ones, 52 to 66 MB in two heap profiles. The larger partitions and the
partition limit came before that profile, from estimates. Together they lowered one peak from 204 to 151 MiB; they were
not measured separately.

With a limit of 128 MiB, 600,000 such keys with 10-byte values peak at 109 MiB. With 4,000-byte values the peak was 115 MiB
after 210,000 keys; that run then ended, apparently because a write waited 5 s for a compaction. Memory still grows with the number
of tables, by their first and last keys, and larger data sets were not tried.

## Tests

`test_long_keys_with_common_prefix_are_evicted`, `LongKeyMemoryTest` and `DelaysCommitsWhileLevelZeroHasManyTables`.

## Cost

A lookup of such a key reads up to 50 KiB. Graph keys are too short to change any block. The table format is the same.
