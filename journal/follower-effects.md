# Applying a write without loading it

## Problem

With data of four times the memory, an operation of the standard workload needed 1.1 disk reads, and
a core served 6,700 a second. A write loaded its two lists on all three replicas, because every
replica decides the write's outcome from the stored list.

## Options

| Option | Assessment |
|---|---|
| The leader evaluates a write before it logs it | It needs a speculative state for the entries in flight, and the log format depends on the storage layout. Not built. |
| Logical operands ("add this link") that a later read folds in | The leader would skip the reverse list too, for an estimated 0.46 reads. But a fold spans a header and its blocks, reads would write, and replicas would stop being equal byte for byte. Not built. |
| **The leader sends what it read and wrote, after it has applied the entry** | The log and the replicated state are unchanged. A follower that gets nothing loads the keys as before. |

## Design

- A follower whose cache is full asks for effects with its Raft responses. Otherwise nothing is
  recorded or sent, and followers keep warm caches.
- The state machine wraps its reads in `read_keys` and its writes in `write_keys`. A follower runs
  the same code for intents and outcomes, takes the observations from the message, and skips the
  writes.
- The message's splices go to the cached values. Those of other values wait in a list that the next
  checkpoint writes as RocksDB merge operands.
- A follower waits up to 200 ms for an entry's effects, once.

A load must apply each waiting splice exactly once, although a checkpoint may be committing it. Waiting
for that checkpoint would stall a new leader for seconds. A load of such a key is instead discarded and
repeated if it overlaps the commit itself.

## Results

Three nodes of one pinned core and 128 MiB on the development guest, scale 0.4 (500 MB on each node),
with `benchmarks/evict_page_cache.py`. One run of 8 to 10 s for each row.

| Version | Offered/s | Completed/s | Loads per operation | p99, ms |
|---|--:|--:|--:|--:|
| Before | 20,000 | 20,000 | 1.13; 1.12 | 14; 29 |
| Before | 40,000 | 38,000 | 1.05 | 1,638 |
| Effects | 30,000 | 30,000 | 0.59 | 20 |
| Effects | 45,000 | 45,000 | 0.57 | 49 |
| Effects | 60,000 | 59,900 | 0.55 | 110 |
| Effects | 75,000 | 61,500 | | Failures |

Three changes to the loads were then tried at 51,000 operations/s, in four rotating runs of 4 s each, on a
busy machine and without the compiler profile. None gained, so none was kept. The load threads' profile is
flat: no function has over 3.5% of the samples.

| Variant | p50 of each run, ms |
|---|---|
| Unchanged | 9, 17, 8, 36 |
| A batch of one key skips the nonblocking attempt | 12, 10, 34, 89 |
| At most one batch in flight, so that batches fill; at most two | 23, 30, 64, 51; 17, 31, 22, 37 |
| Sleep 200 µs between the two attempts, to wake once | 34, 16, 12, 95 |

The cost is that a follower's cache holds little of the shards that it follows, and that a value's
operands lie in several runs, so a new leader's first loads are slower. That was not measured.
