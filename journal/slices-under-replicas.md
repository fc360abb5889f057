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
- **An import kept 797 MB of delta files for 91 MB of deltas.** Resaves yielded to urgent rewrites, and an import's rewrites
  are always urgent. Up to eight resaves now precede each one.
- **A follower reported healthy with damaged delta files.** It reads them only for a rewrite or a scrub, whereas the old engine read its
  change files at every start. Damaging each node in turn therefore lost shards. A start now verifies all chunks and page
  tables. It waits for that only 0.5 s, because a reactor can have over 1 GB of deltas.

## Where the time goes

`run_deployment.py --size 0.25 --cores-per-node 1 --mode saturation`, on a shared machine whose other CPUs were saturated. One
binary needed 8.6 to 11.4 µs per operation there, so the changes below are judged by counts and by shares of the profile.
The limit is about 5 µs.

| Share of the servers' CPU | % |
|---|--:|
| Kernel: sends 8, the log's writes and syncs 7, other I/O and switches | 26 |
| `slices/`: reads and their prefetch hints 12, apply 4, rewrites 5 | 20 |
| `kv/`: routing, replicas, read confirmation | 12 |
| `server/`: parsing, ordering, replies | 12 |
| `graph/` | 11 |
| Copying, the allocator and other libraries | 11 |
| `raft/`, `rpc/`, `trace/`, the reactor | 7 |

| Change | Gain by itself |
|---|---|
| Stream the manifest with direct I/O, and write deltas without a manifest | Saving fell from 4.6 to 0.4% of the CPU, but the first figure is from tmpfs and the second includes the next row. No page cache remains. |
| Dense outcome arrays, with 64 MiB of log for each reactor in place of 28 | 668 to 566 bytes per write and replica, in one run each |
| Prefetch whole delta lists, index 16 deltas at a time, and prefetch a rewrite's next page | `slices/` fell from 22.1 to 20.2% of the profile. `slice_benchmark` showed no difference. |
| Resaves between urgent rewrites | The import's peak disk use fell from 1.68 and 1.87 to 1.28 and 1.24 times 32 B per edge and replica. |
| A binary search in delta lists of equal sizes, and a hint of the last leaf | None: 21.0 against 20.2% at saturation, and 42.7% either way in an import. Not kept. |

No function of the program has more than 4% now. What stands in the way:

- Most of the cache has small pages, because it fills while requests arrive ([reactor-stalls.md](reactor-stalls.md)). Half of
  the samples in `prefetch_keys()` are on two prefetch instructions, probably waiting for page walks.
- With 210 MiB for each node, an operation needs 0.35 loads and 17 µs. The kernel takes about half of a load's 22 µs. Only 80 MB hold
  pages, and a page holds many lists that nobody reads.
- A rewrite waits one reactor iteration for each read and each write. At saturation the deltas therefore settle at 1.5 times
  their budget. With `--properties` in 170 MiB they reached twice the budget, and the slowest 1% of the writes waited 100 ms
  for apply. Reading ahead would shorten that, but more rewriting also costs CPU.
- An import spends 43% of its CPU in `slices/`, because it builds its bases from deltas.
