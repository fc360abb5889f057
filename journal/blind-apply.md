# Apply that reads nothing

## Problem

Apply read a list and spliced bytes into the cache. One miss blocked its shard, every replica needed the list or the
leader's effects, and the log depended on the stored layout. An earlier engine tied with RocksDB because it kept that
interface. So the interface changes first, over the old store, and the engine second.

## Design

The leader logs what it has read. Apply keeps every check that needs only memory, and writes rows blindly.
`docs/architecture.md` says why each observation stays valid, and `docs/log-format.md` has the formats.

| Question | Options | Choice |
|---|---|---|
| Is a forward list indexed? | Index every edge: half as many link rows again, and a write would read another page than the reads. A marker row: it needs a command to delete it, or leaks. Derive it from the index rows. | Derive it. The leader remembers the lists with unapplied indexed commands, because removals can empty a list under an unapplied add. |
| Building the index | Drain the list's proposals first, which needs a table entry for every write and stalls the list. Or let apply correct the logged links. | Apply corrects them: every write that was unapplied at the observation still has its intent. The leader corrects them for unapplied aborts. |
| Does an abort touch the index? | A flag in the intent, which old saved states lack. Or an observation. | An observation. Old aborts then translate like old writes. |
| Can an edge have properties? | Observe a flag of the list. Or a replicated set of edge types for each shard. | The set. An update creates no intent, so it can apply between a removal's observation and that removal, which would then leave the properties behind. |
| The commit of a restore | Read after apply, which leaves a refusal without a fence. Or observe before. | Observe before. A restore changes no link, so a stale observation only orders it earlier. |
| A split inside a short list | Put the index into the split entry. Or log it just before. | Just before: a forced recovery blanks control entries, and would keep the later indexed writes without their index. |
| A conditional `KV` write | Evaluate it against the unapplied writes. Or wait for them. | Evaluate it, and let apply check that the write it relied on took effect. Waiting came first, because an unapplied write can prove a duplicate or expire. That was wrong: an independent test of one lock key on 200 connections fell from 18,913 to 372 replies a second, and to none once the waiters expired. |
| The format of requests | Log them as received. Or convert them. | Convert. The peer protocol and the log now change independently. |

A leader that stops serving and starts again in one term, as after a failed transfer, now first applies its own proposals.
Otherwise it would observe without knowing them.

## The adapter

One row for each link does not fit the cache, which is a hash table. So the adapter keeps the blocks and makes each
mutation to its block, which can need a load after the state machine has moved on. Those mutations are saved with the replica,
and reads of their lists miss. Followers with a full cache still take the leader's changed bytes. All of this goes with the cache.

## Old logs

Rewriting a log's tail at startup would drop the entries below the checkpoint, and would need a second path for
retired stores. Instead, an entry's kind says that it is old, and each replica translates it when it applies it. That
must give the same stored bytes as the old code did on another replica, because effects are byte offsets. It does if the translation
goes edge by edge and builds the index at exactly 256 links. One bit differs, the old flag for properties, so checksums skip it.

A script ran the previous program on three nodes under bulk adds, removals, property updates and `KV` writes, with lists that crossed
256 links and split. It killed the nodes up to a second apart, started this program, wrote again, and compared replies, sampled edges and replica checksums.
Seven such runs passed. The translation ignores the old logged effects and loads one edge at a time, so an independent test replayed
512 MiB of old log in 6.0 to 7.2 s, where 36f6e7a took 0.8 to 5.7 s.

## Cost of this step

It gains nothing by itself, and was meant to cost little. `run_deployment.py --mode saturation --nodes 3 --cores-per-node 1 --size 0.07 --warmup 10 --duration 15`
ran three times for each program, alternately, on four CPUs of a machine with a load average near 100:

| Program | Operations/s per core | Loads per operation |
|---|---|---|
| 36f6e7a, with the compiler profile | 34,789; 27,402; 33,810 | 0.33; 0.31; 0.32 |
| Just before this step, with tracing and without the profile | 22,280; 31,498; 30,961 | 0.35; 0.31; 0.32 |
| This step, likewise | 26,455; 28,944; 25,221 | 0.29; 0.32; 0.33 |

That noise hides a difference of 15%. One more pair ran under `perf`, and reached 27,883 before and 28,716 after, at equal loads. The unchanged Bloom filter search took 6.4% and 6.5% of the
samples, so the other work of an operation had not grown noticeably. `Begin` is 8 bytes longer, which adds 1% to the peer bytes.

## For the next engine

| Stays | Goes with the cache |
|---|---|
| `storage/rows.h`, `graph/layout/`, `graph/shard/`, the `KV` commands, `Shard::defer_write`, `UnappliedKeys` | `RowAdapter`, `stored_format.h`, `ShardData`, `ShardState::pending_mutations` with its use in recovery, effects, `legacy/block_format` |

- The converter can call `apply_graph_command` and `apply_key_value_command` over converted rows. It must first store `pending_mutations`, and should compute `PropertyTypes` exactly.
- A forced recovery's split has no leader, so each replica calls `prepare_split` and reads rows. That is the one read that remains beside old logs.
- If three replicas stop at three entries, each at a damaged block of one list, none can reach another's position to supply a block. Merging logical rows would end that limit.

## Mistakes

- I took conditional `KV` writes of one key to be rare enough to wait for each other. With the predecessor, the lock test above reached 25,112 replies a second, beside 21,676 for 36f6e7a.
- A recovery first refused supplied blocks of any list with pending mutations. But a pending mutation is how a replica usually finds its damage. The supplier now leaves out the same mutations.
- The index first waited for the shard's unapplied aborts. An independent test kept a shard aborting, and a list of 200,000 links stayed without an index, at 41% of the leader's CPU.
- Another independent test made a merged, empty list unindexed while an abort from its divided time could still restore a link. A later add then hid an acknowledged edge. Such a list now stays indexed.
- Eight deliberate defects in the observation rules were run against the tests. One survived, the record of an unapplied indexed abort, and now has a test.
