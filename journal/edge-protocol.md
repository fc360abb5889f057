# The edge write protocol

## Problem

An edge lives in two or three shards. No reader may see one direction alone, a retried write must
apply once with an exact result, and all of it runs on three replicas for every write.

The reverse link is the commit point. The shard of the index entry logs an intent, a split forward
list takes the same intent (prepare), the reverse shard commits, and the intents are finalized with
a later entry. A write that has expired is refused, and the refusal reports whether the link exists.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When does the forward list change? | At finalize: a second visit to a cold list on every replica, and reads would overlay acknowledged writes | With the intent. An abort undoes it, and finalizing a commit is 8 bytes of log that touch no list |
| Who decides between 0 and 1? | The leader, by a read. The delayed first attempt of an add that returned 0 could then create the edge after a removal | Apply. Every write is logged and its outcome recorded |
| Where does a write wait behind an intent? | A queue on the leader, which needs a bound and is lost with it | The sender retries with backoff, and knows that nothing was applied. A queue came later; see `round-trips.md` |
| Which intents does a read wait for? | All of the list: a list under constant writes starves its readers | Those up to its read index that fall in its page. Later ones are undone in the reply |
| Bulk writes | A protocol of their own | The same commands with many edges: 56 bytes of log for an edge instead of 120 |

## Fences are duplicate detection

The first design kept the greatest version of each link and refused lower ones. That needs a lookup
by link over 5 s of writes. A filter of the greatest version in each hash bucket would not help bulk
commits, which arrive far out of order.

Lower versions need no fence. A write begins only after the previous write of its edge was admitted,
which left its own record, or expired at the reverse shard. It is enough to recognize the same
(link, version) again, and a duplicate has the same expiry. Fences and request outcomes are therefore
one table of 16-byte keys, in generations of 268 ms by expiry. A lookup probes one generation, expiry
frees it whole, and checkpoints and splits share it without a copy.

An exhaustive state search of this variant (one edge, two times, three writes, arbitrary duplication
and clocks; no splits) visited 77,883 states and found no violation. It needs one more rule: after an
abort the next version exceeds the aborted expiry, and preparing a version raises the forward shard's
horizon to it. Without that rule the search finds a violation after 1,368 states.
`randomized_test.cc` covers splits and merges.

## Repairs

A repair uses the steps of a write, but two inferences of a write do not hold for it.

| Inference | Failure in release 0.1 | Now |
|---|---|---|
| A write may abort only once it has expired | A restore that a removal had overtaken kept its intent, and pages of the list waited 4.7 s | A restore never changes the reverse link, so that shard refuses it at once, and its fence refuses duplicates |
| After the expiry, a reverse link in the requested state proves a commit, and so a prepare | A repair can begin in that state. With its prepare lost, it replied `OK` without the forward link | The intent ends without an undo, and the sender repeats the repair |

`Abort` fits neither case. In the first it would raise the shard's horizon to an expiry 5 s ahead, which
expires other writes, and the sender would retry until its deadline. In the second it would undo a
restore that an earlier leader may have acknowledged. Hence the steps `CancelRestore` and `ExpireRepair`.

Their first version took the forward link's reply to them for an admitted commit, so reads could briefly
see a removed edge. The unit tests missed it, because their index shard always applied the step first.
Two of 1,200 simulator seeds found it.

## Repeated neighbors

A page that spans sub-partitions reads them in parallel, so an edge that was removed and added with a
newer time could be in two replies. Reading them in order would cost a round trip each, and still repeat
an edge that moves to an older time. The page drops the repetition instead, and reads on until it is
full. Only a page with links from two replies builds the hash set for that.

## Apply cost

CPU of all server processes for each edge of `generate --load --scale 0.05` (2M edges; 3 nodes of one
reactor, so every node applies every edge). Three alternating runs, with only `src/graph` differing.
The 32-core machine had a load average of 60 to 90, so only the ratios are meaningful.

| Version | µs for an edge |
|---|---|
| Intents in a B-tree; every entry prefetched whole, again at each resume | 18.7, 17.8, 18.6 |
| Commands resume between edges; intents in intrusive hash chains | 15.3, 16.3, 15.0 |
| Staged prefetch of 16 edges just before they apply; one intent pool for a reactor; presized generations | 13.1, 13.5, 13.8 |

The changes within a row were not measured separately. In the last version the graph layer's own
functions take 39% of the CPU: about 8% in the intent chains and 5% in the outcome table. Keeping one
intent for a whole bulk command is the next thing to try.

## Mistakes

- A bulk command first had to have all its keys cached before it changed any. A blocked entry resumes
  after every batch of loads, so this was quadratic, and with a small cache it need not finish. A
  command now blocks between two edges, and its position is part of the checkpoint. The first test of
  this invalidated loads in flight every 3 ms, which the cache never does, so no load could complete.
  It was replaced by one that restarts the replica in the middle of a command.
- Misrouted and timed-out bulk commits were resent one edge at a time. They are now regrouped.
- Outcomes grew with the write rate: 38 MB on a node of 128 MiB during an import.
  `write_state_bytes` now delays bulk writes and then refuses others. Its first version counted a
  shared generation once for each split, and refused writes to a hub that had just split 30 times.
- Every retry of a bulk write took the 5 s lifetime instead of 1.5 s, which tripled that memory just
  when it was short. Only a retry after an expiry does now.
- A bulk add that failed after some edges reported `UNAVAILABLE`, which promises that nothing was
  applied. The cluster simulator found it.
