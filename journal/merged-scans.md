# Scans that merge the cache with the engine

The cache is a hash table, so in release 0.1 only the engine could read keys in order. Every checksum,
vertex enumeration, size measurement and snapshot first forced a checkpoint. `KV.SCAN` had an ordered
set of its dirty keys, but fetched only `limit` + 1 of them for each request, deleted ones included.

Three alternating runs of three nodes on one machine of 8 cores. The builds also differ in other work.

| | Release 0.1 | Merged |
|---|--:|--:|
| `ADMIN.CHECKSUM` of 500 idle shards | 21.3 to 22.7 s | 2.1 to 2.4 s |
| Its checkpoints on one node | 505 to 510 | 0 |
| `KV.SCAN` of 10 rows after 300,000 deletes, median of three scans | 4,700 to 4,780 ms | 0.8 to 1.0 ms |

## Finding the unsaved keys of a range

Only the chosen option was built.

| Option | Assessment |
|---|---|
| An ordered index of all dirty keys | A tree insertion on every write, for scans that are rare. |
| An unsorted key log for each shard | Its memory grows with the writes and not with the keys, until a write-back. |
| Wait for the next checkpoint and read the change file | Up to 30 s when idle, and the whole file for each shard. |
| Sweep the dirty entries on demand, in short steps | Chosen. A write pays one virtual call. |

A point-in-time view copies a key's unsaved change when the sweep reaches it, or just before its next
write. Checksums and sizes copy an 8-byte digest. Snapshots copy values, up to an eighth of the cache,
and beyond that take a checkpoint, which then writes only a few times what they need. A paged scan
keeps the swept keys in an index, which writes maintain until it has been unused for 10 to 20 s, or until
that has cost more than another sweep.

A patch is not idempotent, and while its checkpoint commits nobody knows whether an engine snapshot
includes it. Such a view takes its engine snapshot when that checkpoint ends.

## Deleted keys

Looping inside the shard removes the round trips but still visits every tombstone, in memory or in
RocksDB. So a scan records the ranges in which it stepped over at least 256 deleted keys, and a write
divides such a range. Only the first scan pays: 150 to 370 ms for 300,000 keys.

## What failed, and what it costs

- One sweep for each size measurement. With that build, a load that created 13,000 shards did not
  finish in 200 s. By reading, thousands of sweeps were queued and every write visited each. With one
  sweep for all waiting measurements, the whole test took 97 to 104 s, against 149 s with release 0.1.
- The first `KV.SCAN` of a shard now builds its index: 130 ms with 300,000 dirty keys. It took 200 ms
  while the sweep also pruned the index.
- Exporting 1M freshly loaded edges in short lists takes 0.31 to 0.35 s. Release 0.1 took 0.18 to
  0.23 s once an earlier export had forced its checkpoint. The probable cause is that each page merges
  the dirty keys again.

## Sorting off the reactor

With few shards, a snapshot's sweep inserted a large share of all unsaved keys into a B-tree on the reactor.
It now adds them to a hash set, and the first scan sorts them on its own thread.

`benchmarks/run_failover.py --nodes 4 --cores-per-node 1 --scale 0.1 --duration 8 --capacity 300000
--scenario erase` gave this p99 from 3 s on, in ms. The first and last columns alternated.

| 4e40602 | With this change | Also with shorter sweep steps and the scheduler of 0c07361 |
|---|---|---|
| 174, 160, 182 | 52, 34 | 54, 35, 47 |

The target of 20 ms is still missed, during the two seconds of the rebuild. A trace of one sender had no
iteration over 4 ms and no sync over 10 ms, so the remaining delay is elsewhere.
