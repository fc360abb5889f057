# Merging and writing tables without RocksDB

## Problem

At 30,000 operations/s for each core on a quarter of the deployment graph, compactions took 9.2% of the CPU.
The profile is flat: copying is 9% of it, and comparisons, RocksDB's heap and its iterators 2 to 4% each.

## What was built

`experiments/native-compaction.patch` applies to efe06c6. It has a table writer for checkpoints and compactions,
and a merger whose outputs reach RocksDB as the result of a `CompactionService`. Jobs with range deletions,
older snapshots or damage fall back to RocksDB. Deleted tables are truncated in steps after their last lookup.

## Result

Compactions took 6.8% of the CPU instead of 9.2%, in runs that compacted 0.28 and 0.29 of the data. Each figure is one
profile of 20 s; the later run included other changes, and all of its operations were slower. Checkpoints took
2.9% against 2.6%. The estimate had been a fivefold gain. Some jobs still fell back.

**Not kept.** The model tests pass, but three others fail. Two throttle a compaction with RocksDB's rate limiter,
which the writer ignores, and one breaks a descriptor that the merger does not use. RocksDB also warns at each
ingestion that the table has no unique ID.
