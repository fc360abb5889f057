# The cost of a Raft group

Runs use three nodes of one pinned core on an 8-core virtual machine, 4M cached edges and the standard
workload, offered above saturation for 3 to 4 s, without a compiler profile. Repeats of one binary differed
by up to 30% there.

## Problem

With 498 shards the cluster completed 237,000 operations/s, against 502,000 with 6. An operation sent 3.8
messages and 630 bytes instead of 1.55 and 323.

For 80%, all per-group work must fit in 1.4 µs per operation. An operation has 0.83 reads and 0.33 logged
commands, and with so many shards nearly each had its own round or entry. An entry took about 13 steps of its
replicas, commit notices included. The profile was flat, and its samples were on loads: a line that has left
the 1 MiB L2 cache costs about 130 ns there. The budget is therefore eleven misses per operation.

## Changes

| Commit | Change | Thousands of operations/s, alternating |
|---|---|---|
| Before | | 237, in a separate run |
| c8a5329 | Reads confirmed for a peer (`read-protocol.md`), compact batched messages, lazy commit indexes, measured timeouts, collected entries, inline logs | 385, 342, 335 |
| 3089bcf | Prefetching across shards, a cache of route targets, one table of senders | 432, 341, 401 |
| d43a34d | No processing for an acknowledgment that commits nothing | 314, 417, 383 |
| The same with 6 shards | | 454, 503, 503 |

The last step is within the noise. Its evidence, like that of 0780f94 (route prefetching), is that its functions
left the profile. a2657dd (a shared pool of replies) was not measured alone, nor were the parts of
c8a5329, with one exception:

| A shard collects commands until its previous entry commits | Thousands of operations/s |
|---|---|
| Never | 305 |
| **Above 64 unapplied entries on the reactor** | 338, 336 |
| Above 8 | 299, 332 |

Collecting adds up to one commit to a write's latency, so the higher threshold stays.

By the formats, a Raft message shrank from about 130 bytes to 25, and a log record's overhead from 110 to 25.
Peer bytes fell from 630 to 330 per operation, and are 320 with 6 shards.

## What did not help

| Attempt | Result |
|---|---|
| Huge pages for the whole heap (`MALLOC_CONF=thp:always`), on the guess that the misses were in the TLB | 316 against 335 |
| A 24 KB route cache with two levels, meant to stay in L2 | It did not: 178 ns per operation, against 420 before. One line per lookup, prefetched three requests ahead, replaced it. |
| Spacing a shard's entries by 4 or 10 times the queueing delay of its commits | 350, 292, 340, 347 and 408, 321, 356, 354, against 334, 294, 375, 308. The second may gain 10% in overload, but delays an entry by up to 100 ms. See `experiments/overload_entry_interval.patch`. |
| Batches keyed by lane (not built) | Every initial shard has its own lane. Each batch carries its sender's reactor count instead. |

## What remains

The target of 80% is missed. With all changes, and rising offered rates for each cluster in turn, 498 shards
reached 334, 352 and 329 against 480, 480 and 511: 70, 73 and 64%. On an otherwise idle 32-core machine, alternating
between the parent of c8a5329 and that commit with only these changes:

| Thousands of operations/s | 6 shards | 498 shards | Ratio |
|---|---|---|---|
| Before | 615, 621, 566 | 336, 294, 253 | 55, 47, 45% |
| After | 618, 704, 601 | 455, 482, 404 | 74, 68, 67% |

No function has more than 0.13 µs of the remaining difference. The largest items are the prefetches themselves
(a replica is 2.4 KB and a leader 1.3 KB more), outcome tables, timers and the atomic reference counts of
payloads. On the deployment benchmark with 72 replicas per reactor, `raft/` and `kv/` had 8% of the samples, and
the kernel 37%.
