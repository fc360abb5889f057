# The pace and the volume of rewrites

## Problem

The slice store was worse than `36f6e7a` wherever rewrites had much to copy. With properties, the deployment benchmark
[left its reactors idle](engine-gate.md) for a quarter of the time at saturation, with a p99 of 0.5 to 0.8 s. Writes timed out behind
rewrites of 0.5 MiB/s. Large values, tiny shards and the export of a forward hub [cost more](slice-store-limits.md) than before.

All figures here are single runs on one core of a machine with a load average of 50 to 120, so counts are the evidence and times only
indicate. **The saturation rate with properties was not measured on an idle machine:** the one attempt ran out of time while it loaded.
Three nodes on one core never filled their backlog, so they showed neither the problem nor a gain (39,000 operations/s before, and 33,600 after).

## Writes follow the rewrite's steps

At twice a limit, apply paused on the whole reactor until a rewrite had *ended*. Now the rewrite grants 7/8 of a byte for each byte of
deltas that it has passed. The deltas stay bounded, because each rewrite removes more than it has granted. Abandoned rewrites remove
nothing, so five times a limit still stops all writes.

Writes of 256 KiB, behind rewrites of 0.5 MiB/s:

| Progress is | Longest write |
|---|---|
| Not counted | Times out at 5 s, in the first rewrite |
| The larger of the scanned share of the base and the built share of the output | The same. A step counted each delta as 96 bytes, so one step merged all of them. |
| The same, with deltas counted by their size | Times out in the third rewrite: three buffers were unwritten when the credit ran out. |
| The same, granted when a batch has been written | Times out in the second: the deltas lay after the last page of the base. |
| The scanned share of base and deltas together, granted when a batch has been written | 2.5 s |

Delaying proposals instead of apply would spare the reads of a shard with unapplied writes. It was not built: followers need the pause
anyway, and a step takes milliseconds on a working disk.

The indexed deltas count as full at 1.5 times their limit. At twice the limit they had already exceeded that of the open slices, whose
closing drops cached pages.

## Rewrites overlap their I/O

A rewrite read a batch, merged it and wrote it in turn, and each handover waited for an iteration of the reactor. With batches of 300 KiB
and iterations of 3 ms, that allows about 25 MB/s, which is what each reactor wrote with properties. This is an estimate, not a trace.
The read and the write now run beside the merge, for two more buffers.

## Budgets

One ratio of 1/16 served all slices. But reads and the index pay for deltas by their count, and rewrites by their bytes. The budget of a slice now
rises with the size of its rows, up to eightfold, which costs up to half again of disk space while large values are overwritten. Memory still
bounds all deltas, so properties at the deployment's memory gain nothing from this.

| `KV.PUT` of new keys, one thread, 2 GiB | `36f6e7a` | Before, from the earlier runs | Now |
|---|--:|--:|--:|
| 10,000 of 64 KiB: bytes written per byte | 4.5 | 7.0 | 3.6 |
| Processor time, relative | 1 | 1.4 to 1.5 | 1.08 |
| 300,000 of 1,000 bytes: bytes written per byte | 4.0 | 8.1 | 5.2 |
| Processor time, relative | 1 | 1.4 | 1.45 |

The profile of the second case is flat after `memmove` (11%) and the delta index (6%). Storing values outside the pages was not built: the
properties of one list would no longer share a page.

Each slice with deltas also adds up to 16 KiB to the budget, and tiny slices are chosen in batches, because each choice visits all slices.
The two were not timed apart.

| 2,048 shards of 13 KiB, overwritten three times | `36f6e7a` | Before | Now |
|---|--:|--:|--:|
| Rewrites | | 9,235 | 1,472 |
| Processor time, s | 1.6 | 22.7 | 3.1 |

The first version took a node of 128 MiB to 139 and 154 MiB under values of 1 MiB, where two tests allow 128. A store of up to 128 MiB therefore keeps
the plain budget and throttles a slice at 1.5 times its limit, and pages that exceed a batch do not overlap. That still left
peaks of 136 MiB, so large values now get credit only from a rewrite that has lasted 0.5 s.

## Reads

A page `WITHPROPS` first asks for all properties of its list, if they lie in at most 32 KiB of pages. A list without any needs no lookup for
each link. A cold one waits for its pages in the same request, where it fell back to two more round trips. This was not timed.

A search in a general page missed the processor's cache twice in each step. It now prefetches the offsets and the last eighth of the rows.
The export of a forward hub of 1M edges fell from 3.56 to 2.47 s of server time, against 2.56 s for `36f6e7a`. Inlining the comparison of
short suffixes came after that run. A packed encoding for index entries was therefore not needed.

## Checks that found no gap

Three nodes and the driver shared one busy core, so these are single runs whose latencies prove nothing.

| Case | Result |
|---|---|
| Random, dense and time-ordered IDs, at size 0.01 and saturation | 9.3, 9.3 and 9.2 µs of server time for each operation |
| A page right after the newest, the oldest or a random 90% of a hub of 500,000 are removed | 1.15, 1.06 and 1.04 times the server time before. The ratios of the p50 varied from 0.5 to 4 between runs. |
| The oldest page of a hub of 94 sub-partitions, after its oldest 90% are removed | 20 peer messages, against 2 before |
| One cursor scans the largest hub at size 0.05, beside 6,000 operations/s | 7.4M links/s, but the scan lasted only 0.04 s |

## Open: a write still times out in longer runs

The runs above lasted 90 s. With all 4,000 writes, one timed out in each of three runs, after 2.5 to 16 minutes. Two of six runs of 8 minutes
with other starting points failed too, one of them within two minutes. The cause was not traced. A rewrite grants credit in proportion to the deltas' share of its input,
so one of a large base with few deltas may take over 5 s to earn a write of 256 KiB. `test_overwrites_succeed_during_rewrites[2]` is the expected failure.
