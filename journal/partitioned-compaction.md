# Compaction by key partition

## Problem

Under universal compaction the tables grew to twice the live data, and a full compaction then needed one
more copy. A quarter of the deployment graph peaked at 4.0 times its nominal size while loading and 2.4 times
in a run, and an edge write cost 1,909 bytes on each replica. The targets are 2 times and 1,000 bytes.

## Options

Only the last was built. The others were estimated, or rejected after reading RocksDB's source.

| Option | Assessment |
|---|---|
| A lower amplification limit | The temporary copy alone exceeds the target. |
| Leveled compaction | Each merge of level 0 rewrites the next level: about 6 compacted bytes for each committed one, against 2 to 3. |
| Merge level 0 into a new level that is cut by key range, and fold ranges into the base in turn | The levels are used up, and `CompactFiles` cannot move a table without rewriting it. |
| **Cut each batch at partition boundaries** | RocksDB ingests each table just above those that it overlaps, so each partition has its own stack of runs. |

Partitions take turns, so a mean of 50% garbage lets each one wait until it has 100%. That halves the
rewritten bytes for the same space, and makes the work steady. The temporary space is one partition. The
price is 10 to 64 small files for each checkpoint.

## Details that needed care

- A table that arrives during a compaction stays above the levels that it frees, so a stack can rise without
  growing. A merge lowers it before it reaches level 0.
- Ingestion now reads tables while it holds the database's mutex. Readers therefore share one snapshot for
  each commit, and never take that mutex on a reactor.
- RocksDB takes the exclusive end of a range deletion for a key of its table, which would chain all
  partitions of a rebuilt node together. Deletions leave out the parts that hold no row.
- A damaged block reads as empty, so a replacement could be placed below it. While there is damage, batches
  go to level 0.
- `CompactFiles` of 7.8.3 cannot be cancelled, and calls no listener. A space limit of one byte stops it at the
  end of the current table.
- The old bound on deleted data assumed that each new entry replaces one of the largest, which is absurd for
  patches. Each table now stores up to 32 rows' keys and sizes, sampled by size, and 64 lookups estimate a
  partition's dead share.

## Patches on leaders

Removing one old link of a hub made a block of 2.7 KB dirty, for an estimated 450 bytes per write on its
leader. Such a change now stays a patch, and the block stays evictable. Counting a key's patches would cost
a cache miss for each, so a change makes the value dirty with probability 32 / size instead. A miss still
took only 1.06 disk reads.

A load of a patched key waits while it is unknown whether the engine has the patch. That interval used to
start before the tables were finished; it now starts after their ingestion.

## Results

A quarter of the deployment graph, four nodes of one core and 384 MiB, one run each on a guest with 1 to 10%
steal time. Other changes landed between the rows.

| Version | Offered for each core | Seconds | Bytes per write and replica | Disk ratio in the run |
|---|--:|--:|--:|--:|
| Before, with 543 replicas on each reactor | 20,000 | 90 | 1,909 | 2.36 |
| Partitions and patches; 16 runs, 40% garbage; 69 replicas | 20,000 | 150 | 953 | 1.62 |
| The same with logged effects, during a cold start and a round of merges | 15,000 | 90 | 1,733 | |
| 24 runs, 50% garbage; logged effects; 157 replicas | 20,000 | 420 | 1,333 | 1.77 |

Only the last run compacted as much as the data's size; the others depend on where they fell in the cycle.
**It misses the target for bytes written.** The log has about 730 of its bytes, checkpoints 230 and compactions
the rest. An estimated 280 of the log's are the padding of each frame to 4 KiB, which falls as the rate of a
node rises. Outcome tables are still saved with their empty slots.
