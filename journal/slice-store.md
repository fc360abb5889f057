# The slice store

`src/slices/` is the engine that is to replace the write-back cache and RocksDB.
[The manual](../docs/slice-store.md) has its design, formats and current figures. This file has the
decisions. All times are from `slice_benchmark` on a shared virtual machine whose other cores were
saturated: one binary varied by up to 1.5 times, so only counts and alternating runs mean much.

## The problem

Apply read a list and spliced bytes into a write-back cache, so one miss blocked a shard. The page
engine ([page-engine.md](page-engine.md)) tied with RocksDB because it kept that cache. A prototype of
immutable pages with deltas, without I/O, checksums or general keys, took 0.7 to 1.1 µs per operation.

## Where the design left the plan

| Plan | Built | Why |
|---|---|---|
| One delta file for each reactor, in recycled extents | One immutable delta file for each checkpoint | Bases and deltas then share one rule: delete a file when its last `shared_ptr` goes. There is no allocator, no block is ever overwritten, and a changed reactor count moves no data. It costs one more directory sync per checkpoint. Slow slices pin old files under either plan, hence resaves. |
| Resident fences on every replica | The page table loads when a slice is first read | Followers, two thirds of the replicas, need 2% of their data less memory, and a restart reads only manifests. Because an open slice is derived state, closing it is the hard bound on fences and indexed deltas. |
| Two manifest copies | One file with two checksummed halves | With two files, one is older between the two renames, so using it would be a rollback. |
| Fold a page above 64 deltas | Apply divides the page's delta list at 64; reads fold | Folding needs the page, and apply must not load. Divided lists also make indexing linear, so a rewrite needs no sort: it builds the same index as a leader. |
| One-byte fingerprints in a page | A branch-free binary search of the group directory | Fingerprints answer only exact prefixes, and scans need positions. Not measured against each other here. The prototype's account read took 133 ns with them and 304 ns with its binary search, so this is the first thing to try for more speed. |
| Rewrite each slice at 1/16 | One budget of 1/16 for the reactor; the highest ratio goes first | Ratios then spread between 0 and 1/8 for the same memory. Bases cost 446 B per edge write, against 896 B by arithmetic for a fixed ratio. |
| Slices of 64 MiB | 16 MiB, or 1/8 of the memory | A rewrite holds the old and the new cached pages at once, and opening a slice delays its first read. |
| Snapshots send files | They send the pages in range, and the chunks | A half of a split would otherwise send its parent's whole file. Both sides verify while they stream. |

## Speed

An operation of the mix is 0.83 pages, 0.17 observations of two reads each, and one mutation, a third
of them on a leader. A read makes five dependent misses of the processor's cache: radix table, fence
words, cache slot, page directory and rows.

| Limit, counted | µs per operation |
|---|--:|
| 1.5 leader accesses of 5 misses, overlapped at 15 ns each | 0.11 |
| Their searches, at about 100 ns each, and 20 rows decoded | 0.20 |
| Rewrite: index one delta, and copy and checksum 16 rows | 0.15 |
| Direct I/O of 470 B | 0.05 |
| Total | about 0.5 |

| Change, in order | Reads and apply, µs per operation, at scale 0.5 |
|---|---|
| First version | 1.4 to 1.9 |
| Load a page's entries together with its fence words | 1.3 |
| `prefetch_keys()` for 200 steps at once | 0.93, against 1.30 without it in the next run |
| Continue each search from the previous position; compare short keys without `memcmp()` | Within the noise. In the profile, the two page searches fell from 13.6 to 10.7% and `memcmp()` from 4.4 to 0.5%. |

The store is three to four times above that limit. The profile is now flat, and no function has more than 6%. What
remains: the hint repeats the searches of its read (0.2 µs), each delta is inserted into a list on the
heap for the rewrite (0.15 µs), and this virtual disk takes 0.2 µs.

## Half memory

With 234 MiB, which a node of 768 MiB leaves each reactor, the store loads about as many pages as the
prototype's simulation predicted. That simulation gave 0.36 loads per operation for pages and 0.26 for
single lists with a filter under rotating skew, and 0.26 and 0.14 under stable skew. The old engine
needs 0.38 to 0.44 loads under rotating skew, at 21 to 58 µs each; a load here costs 8 to 15 µs. So
single lists are not cached. They remain the way to relieve the device: a cached page could be trimmed
to its directory and its valuable groups before it is evicted. The old engine was not measured under
stable skew, where it may load less than this one.

Reserving the largest possible rewrite index and page tables, in place of the actual ones, cost a
tenth of that memory: 0.366 loads at scale 0.5, against 0.317 at scale 1 afterwards. Charging indexed
deltas for fragmentation raised that to 0.346. With the memory that a lost zone leaves, it needs 0.023 loads, which misses the
aim of 0.02; the simulation gave 0.014.

## What went wrong

- **A read could miss forever.** One of 300 seeds with a full disk shrank the cache to 15 pages, fewer than
  a count over 22 slices needs at once. My first guess, that slices were being closed under it, was
  wrong for that seed, although that livelock was possible too. A miss now reserves cache and open slices for
  what its operation has touched.
- **An exact count may never finish under continual blind removals,** because each one makes the count of an uncached page
  an estimate again. `count_rows()` with a `CountCursor` always advances, with the guarantee of a
  paged scan. `RowReader` has no cursor yet, so degrees should move to it.
- **Two crashes during the very first start could make the directory unusable.** The first left `layout` or
  the directory itself visible but not durable, the restart trusted it, and a power loss then removed it. The 20th
  seed of the crash test found it; the default six did not. A start now rewrites the first `layout`, and
  `create_directories()` syncs the parent of an existing empty directory.
- **Long keys made slices tiny.** A limit on fence bytes cut a slice every four pages, and the slices'
  own bounds then exceeded the memory. Pages now grow until a fence is an eighth of them.
- **One rewrite that lacked space starved those that would free it,** because all paused together.
- **Blind deletions of absent keys looked like freed space,** and would have rewritten large values over and over. A rewrite that
  frees less than expected now disarms that trigger for three minutes.
- **The allocator's fragmentation was not counted.** A store of 32 MiB grew its process by 48 MiB.
  Its caller must still correct `set_memory_limit()` by the resident size, as the server does for its cache.

## What an independent test found

It found no wrong or lost row. The model test had run one read at a time, with no change while it waited.

| Fault | Measured | Change |
|---|---|---|
| Concurrent operations evicted each other's pages. | Of 200 operations on ten values of 64 KiB, in 16 MiB, none completed in 60,000 loads. | Operations that miss repeatedly share a budget, and the larger ones wait for the oldest. All complete in about 3,800 loads. |
| Single reads starved an operation. | Beside 300 continual readers of such values, it did not complete in 100 attempts. | The oldest operation's loads go first. |
| Operations closed their own slices, or each other's. | 32 lookups among keys of 4 KiB, in 4 MiB, never completed. | The oldest operation pins its slices. Counting their bytes in the budget was not enough, because the open slices are also limited in number. |
| An emptied page was not cached, so each blind delta forced another load. | A read took 792 misses instead of 2. | Such a page is folded. |
| Sweeps closed a follower's slice during its load. | With loads of 5 s, a read never completed. | A sweep closes nothing while an operation has waited since the previous one. |
| A deletion with a long key was estimated as a put. | Within the disk reserve, deleting all rows grew 0.8 MB to 2.8 MB and overloaded the store for good. | Slices count their deletions' bytes. |
| The page builder buffered whole keys. | A page of 3,184 keys of 4 KiB needs 12 MiB of them. | It omits the shared prefix. |

Overwriting 400 values of 64 KiB with one byte each kept all 28 MB, because no delta says what it replaces. [A later trigger](transfers-on-slices.md) frees them.

## Planted defects

Fifteen one-line defects were compiled into the store one at a time: no sync, files released before
the manifest commits or after it fails, deletion before recovery commits, a reused generation, later
deltas dropped by a rewrite, a resave or an opening, unverified pages or chunks, a stale count, and
others. The tests caught twelve. Two more, a manifest that fails after its rename and a split between
the inputs of one rewrite, got tests that catch them. The last, not clipping deltas while indexing
them, changes no result, because every read clips again.

## The converter's core

`convert_rows()` accepted every shard of the release fixtures of store versions 1 to 6, stopped and
killed, once their change files were ingested. Without them it refused the incomplete lists. That run
checked each list against its header and the files against the rows, but not against the fixtures'
expected edges, which need the log's tail too.

## Moving the key-value layer onto it

| Today | SliceStore |
|---|---|
| RowAdapter | `ShardRows` (a RowReader) and `apply_batch`; `set_role` on election, or before a planned transfer |
| LoadWaiters | after nullopt: `is_damaged()`, else `wait_for_load(cb)`; repeat the operation inside cb |
| Checkpointer | `is_checkpoint_due()`, `write_checkpoint(capture)`; `set_state` for changed replicas inside capture; tombstones and lineage in `reactor_state` (`redistribute_reactor_state` for a changed reactor count). Refusing log gaps is kv's job. |
| Apply pause | `is_overloaded()`: hold proposals and follower apply. It stays true on a full disk (`is_waiting_for_space()`): let removals through. |
| Snapshot sender/receiver | `create_snapshot`, `SnapshotEncoder`/`SnapshotDecoder` on executors, `install_slices`, checkpoint, then acknowledge |
| Remnants, verify, backup | `split_at` + `remove_shard`; `scan_snapshot`; `scan_rows` for KV.SCAN and vertex enumeration |
| Memory controller | `set_memory_limit` (still needed: RSS exceeds the accounting by 2-7 MiB at 32 MiB) |
| Degrees | use `count_rows(range, CountCursor&)`; the RowReader form can be postponed by continual removals |
| Prefetch hook | `ShardRows::prefetch_keys` (0.3 us per operation) |

After a retry misses, call `wait_for_load()` in the same callback, and start new operations in another. Each awaited read must reach
`CoreScheduler::record_read_wait`, which the slow-node detector uses.
