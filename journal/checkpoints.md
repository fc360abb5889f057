# Checkpoints of a whole reactor

## Problem

A write changes two lists on each of three replicas. At 4 to 20 µs for a RocksDB update, storage
would cost more than everything else together, so lists are changed in a write-back cache and reach
the engine later. The question was the unit of that later write.

## Options

These were compared on paper; only the second was built. `storage-engine.md` has the measured cost
of the batch that it writes.

**One checkpoint for each shard.** Each shard has a dirty list and is written when it pins the oldest
log segment, splits, merges or sends a snapshot.

- A split must divide the dirty list or write it first, while requests wait.
- A segment can be recycled only after the terms, votes and unapplied entries in it have been copied
  forward, so the log needs a second kind of record and a way to tell which copy is current.
- With thousands of shards a node writes thousands of small files.

**One checkpoint for each reactor.** The cache has one dirty list. A checkpoint freezes it in constant
time, and another thread sorts it and writes one file, together with a record for each changed
replica. That record holds the Raft hard state and the unapplied entries as well.

- Everything that the reactor logged before the checkpoint is then obsolete. The log is never
  rewritten.
- A split or merge writes nothing. Both shards are on one reactor, so any checkpoint has both or
  neither side of the change.
- The price: whoever needs one shard on disk (a snapshot, a size measurement, an export) makes the
  whole reactor write early, which coalesces fewer changes. Such requests are therefore batched: a
  checkpoint that no limit forces waits eight times as long as the previous one took, up to 1 s.

[partial-checkpoints.md](partial-checkpoints.md) describes how a checkpoint later came to write only
part of the dirty values.

## Details that needed care

- **Which log records does a checkpoint include?** A log position is not enough, because a snapshot
  is installed between checkpoints and the reactor count can change at a restart. Each replica
  numbers its own records, and its checkpoint stores the last number. A gap is then detected too.
- **A split's new shard logs entries before any checkpoint knows it.** The parent logs its commit
  index when it applies the split, ahead of those entries. Recovery holds the child's entries aside
  until the parent's replay has created it again, and the store sends nothing before that.
- **A cache miss can stop an entry halfway.** Waiting for an entry boundary on every shard at once
  might never succeed, so the record counts the commands applied of the next entry.
- **A snapshot bypasses the cache.** Removing a range from a hash table of millions of values needs a
  sweep. Each value instead carries the generation in which it was loaded, and a replica ignores
  values older than its own generation.
- **Properties have no column family of their own.** They have their own keys, so a page never reads
  them, and one column family keeps a checkpoint one file.
