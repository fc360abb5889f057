# Hub layout

## Problem

A list of 60M links must spread over the cluster. Cutting it by time keeps the order, but sends every
new link to one shard. Striping it by the hash of the follower spreads the adds, but every page must
merge all stripes.

All runs used 9 pinned nodes of 2 threads on one 32-vCPU AMD EPYC virtual machine with one disk. Other
jobs kept its load average near 60, and steal time was 1 to 5%. A single figure is a single run.

## Time ranges against hash stripes

`experiments/hub_striping` stripes a hub of 3.8M followers over k ordinary lists in the client, and
checks the order of what it reads. A first page asks each stripe for its share plus three standard
deviations, not for 100 links. The layouts ran alternately; a time limit cut the third round short.

| Per second | Time ranges | 4 stripes | 16 stripes |
|---|---|---|---|
| Bulk adds | 550k, 568k, 511k | 925k, 881k | 1,392k, 1,194k |
| Single adds, pipelined | 206k, 158k, 156k | 214k, 223k | 423k, 288k |
| First pages, 64 clients | 68k, 61k, 74k | 39k, 36k | 53k, 52k |
| Server CPU for one of those, µs | 80, 91, 84 | 213, 264 | 265, 289 |
| Links of an ordered scan | 7.8M, 6.4M, 5.9M | 5.4M, 5.1M | 5.4M, 5.3M |

The latency of a lone first page was 0.4 to 0.8 ms for time ranges and 0.6 to 0.8 ms for stripes,
which is within the noise of the moves that were still running. The emulation overstates the cost of
stripes by one RESP command each, and its stripes are still cut by time.

**Time ranges stay.** Stripes more than double the rate of adds, and triple the CPU of a first page.
The hottest hub is specified at 8,000 adds and 500,000 pages a second, and time ranges already take
20 times those adds. Stripes would also need a count that grows with the list, and changing it moves
every link. Only the import of a single huge list would gain.

## Split threshold

`bench hub-growth --scale 0.02 --hub-followers 4000000 --rate 10000`, without pacing or the move delay
below. Disk writes are the whole machine's.

| `split-link-count` | Shards added | Links/s | p99 of the mix | Disk writes |
|--:|--:|--:|--:|--:|
| 65,536 | 106 | 336k | 170 ms | 9.8 GB |
| 262,144 | 28 | 519k | 105 ms | 4.7 GB |
| 1,048,576 | 6 | 559k | 94 ms | 3.0 GB |
| Never by count | 0 | 617k | 87 ms | 2.2 GB |

A split cost 70 to 120 MB of disk writes, although a new part of the default size holds 1.8 MB. Both
halves keep all the parent's unexpired fences, and each checkpoint and snapshot of each half stores
them. Delaying the first move of a new part by 2.5 s, when bulk fences have expired, cut the writes
from 4.7 to 3.6 GB. It did not raise the rate (499k). Dividing the fences would need a position in
each 16-byte slot, which is half as much memory again for every write; that was not built.

**262,144 stays.** Four times as much loads 8% faster and makes a quarter of the shards, but a first
page that misses the cache would read a header of up to 128 KB, and a hub of a million followers would
stay on three nodes. A cluster with thousands of hubs of over 5M followers should raise it.

## Bulk loads beside interactive requests

Eight connections with 8,192 edges each put 65,000 commits into the queue of the hub's newest shard.
Replies are ordered on a connection, so every request waited behind that shard. The existing limit on
bulk bytes applies at the sources' shards, of which none was busy, and the hub's shard must not delay
a commit. So the sender now cuts a bulk add into slices, and sizes them to keep their latency within
`bulk-queue-delay-ms` of its recent minimum.

| Delay | Mix | Links/s | p50 | p99 |
|---|--:|--:|--:|--:|
| Unlimited | 50,000/s | 377k, 409k | 40 ms | 176, 186 ms |
| 8 ms | 50,000/s | 190k | 5.1 ms | 34 ms |
| 4 ms | 50,000/s | 120k | timed out | |
| Unlimited | 10,000/s | 499k | 10.9 ms | 110 ms |
| **12 ms** | 10,000/s | 316k | 2.3 ms | 27 ms |
| 8 ms | 10,000/s | 242k | 2.3 ms | 22 ms |

Pacing costs 40 to 50% of the rate. The controller cannot tell its own queueing from a slow sync, so
it yields more than necessary on a busy disk: the server cores were over a third idle in the run of
60M links. Nothing is paced on a reactor that sees no interactive requests.

One request of the unpaced run at 10,000/s failed at once, and its error was not recorded. By reading
the code, the commits filled the shard's 2 MiB queue, which then refused an interactive write. A unit
test covers that case, and only interactive bytes now count toward such a refusal.

## First pages after a purge

Removing the newest 90% of a hub leaves empty parts in front. The last of them never merges with a
full neighbor, so every first page took at least two round trips, and its p50 was 1.76 times that
before the purge. A reactor now remembers the parts that a list's last first page spanned, and reads
them at once. That alone gave a ratio of 1.37, because a page waited for the slowest of them.

Merging a purged part at once, instead of after 20 s, was tried in commit 8c6f369 and reverted. The
merges need moves, so they lagged behind the purge and competed with the pages: the p50 ratio was 1.64,
1.29 and 1.58, against 1.13, 1.27 and 1.25 without. None of these six runs, on nodes of 2 GiB, had a
failure.

### Seals

An add with an old time can reach any empty part, so skipping them seemed to need a lease. It needs only
a promise that is revoked explicitly:

1. A leader whose pages continue past its part asks the next part for a seal, at most every 100 ms.
2. An empty part logs the seal with a key of that holder, and then applies no write of the list. The
   holder continues with the following part, and its pages cover all sealed ones, its gap.
3. Before a write, the sealed part sends a linearizable read to the holder, which truncates its gap. The
   part then logs the end of the seal, and grants no new one for 1 s.

The gap is not replicated, so a new leader, a split or a merge of the holder simply starts without one.
Seals follow splits and merges. The price is paid by the first write into a gap: one more read, and the
holder's shard must have a majority. Adds with the current time go to the first part, which is never sealed.

| Alternating runs | p50 ratio | p99, ms |
|---|---|---|
| All parts in parallel (ebcaa3f) | 1.46, 1.38, 1.37 | 1.47, 1.26, 1.47 |
| **Seals** (ebc9616) | 1.00, 1.00, 0.96 | 0.98, 0.85, 1.01 |

| Not built | Why |
|---|---|
| Seals held only in the leader's memory | After any election, each older part of every hub would need the first part before its next write |
| Gaps cached by the readers | Each reactor would walk all empty parts once for each hub |
| Sealing all parts in parallel | Sealing in turn takes an estimated 1 s for 400 parts, and seals none needlessly |

Two faults made pages skip an acknowledged link:

- `Begin` writes a forward link in its own shard without looking at seals. A merge cannot join the index with a descending gap without its holder, but it can
  with an ascending one. Such a `Begin` now leaves the link to a `Prepare`.
- A recovered part can have lost its seals while their holders keep serving. It cannot find them without a walk of the list, which is quadratic after a
  restore of every shard. Instead a leader drops its gaps when its losses are read, which a repair does at every shard before the part accepts writes.

Two planted defects checked the tests. A holder that ignores revocations fails the randomized graph test, and
one simulator seed in 100. A holder that accepts a seal whose revocation has overtaken it fails the former.

## Pages with properties

Answering a forward page and its properties in one request raised pipelined pages of 20 links from
404k to 1,443k a second without properties, and from 244k to 739k with 100 bytes each (6 nodes of 3
threads; plain pages ran at 1,504k and 1,564k in those two runs).
A hub's `IN` page needed a read for each link. It now sends one request to each shard, and identical
pages of one reactor iteration share them. Two alternating runs of 0.3 s, with pipelines of 32:

| Pages/s | Before | After |
|---|--:|--:|
| Without properties | 53k, 52k | 582k, 615k |
| With 100 bytes each | 43k, 41k | 354k, 414k |
| Plain pages in the same runs | 1,636k, 1,821k | 1,289k, 1,358k |

The two changes were not measured separately, but without pipelining the difference was within the
noise (6k to 16k before, 5k to 18k after), so the gain is the sharing. The builds also differed by other
commits. One read for any `IN` page would require sending
every property update to the reverse shard too; that was not built.

The plain rate was timed again on a quiet machine, in thousands of pages a second and without a compiler profile:

| Pages | ebcaa3f, before | ebc9616 | Medians |
|---|---|---|--:|
| Hub | 1,312, 1,413, 1,385 | 1,284, 1,095, 1,262 | -9% |
| Hub, `PACKED` | 2,048, 2,391, 2,508 | 2,093, 1,733, 2,041 | -15% |
| Small lists | 1,801, 1,731, 1,727 | 1,593, 1,574, 1,665 | -8% |

The loss is smaller than 23%, and small lists have it too, so it is probably not in the code for hubs. The commits
between the two were not bisected.
