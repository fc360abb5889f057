# Moving the replicas onto the slice store

[slice-store.md](slice-store.md) and [blind-apply.md](blind-apply.md) built the two halves. This file has the decisions
that joined them, and replaced the write-back cache, RocksDB and the page engine.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which log records does a manifest cover? | Those up to each replica's saved sequence number, as before | The manifest's log position. A changed reactor count leaves replicas with different positions in one manifest, and a position cannot show a gap. |
| When does a restarted replica apply its log? | All of it, before the reactor takes part in Raft | The old scheduler, which replayed leaders first and followers in steps. It existed because each entry could need a load. |
| How does an unlogged change become durable? | One call swaps the slices and states in memory, waits for a checkpoint, and only then creates the new replicas. Suspended replicas hold their IDs meanwhile. | Creating the new replicas at once in a held state: every user of a replica would have to know that state. |
| Who waits for a load? | Each blocked read, write and split has a callback of its own | One callback for each shard. The store recognizes an operation that misses again only by its callback. |
| What does apply read? | Nothing. A split from a converted log carries its index command. | Letting such a split read its list, which needed a blocked state in apply. |
| May a degree resume across loads? | Yes, unless the range has undecided intents | Always. The correction for undecided links would then apply to rows that were counted before those links existed. |
| When does a leader drop its pages? | When it learns of another leader | When it steps down. An election that it wins again would empty its cache. |
| What if a checkpoint meets a full disk? | It is repeated every 0.5 s | Stopping the node. The log's own write still stops it. |

## What went wrong

- **An older manifest opened without complaint.** Sequence numbers find a gap only in shards that logged something
  afterwards, so an idle shard forgot its votes and entries, and an empty directory looked like a new store. The old
  engine had learned this ([table-damage.md](table-damage.md)). `log/MANIFEST_VERSIONS` has the version of each reactor's
  manifest, at one more sync for each checkpoint.
- **Applying paused for up to 2 s in 2 of 700 seeds.** Deltas were counted at once, but rewrites were woken only after
  4 KiB of growth. With a budget of 1 KiB the store was overloaded before that, and waited for the periodic sweep.
- **A split looked for its median key forever, in 1 of 700 seeds.** Its load's callback only scheduled the replica, so each
  attempt was a new operation to the store, and evicted the pages of the last one.
- **The manifest was not small.** It holds the outcomes of the last 5 s of writes: 16 MB for each copy at 93,000
  operations per second and core. It was built in three buffers and written through the page cache, once for each 1/32 of the
  memory in deltas, which took 4.6% of the CPU on tmpfs.
