# List queries

## Problem

With only newest-first pages, clients transferred whole lists. On release 0.1 a feed over 7,000
followees moved 3.6 MB and took 111 ms from Python, common followers moved 391 KB, and counting a
window of 1M followers took 100 round trips. The aims were 10 ms for the feed, 5 ms to intersect 1,000
followees with a hub of 60M, 1 ms for a hub's oldest page or a window's count, and other traffic under
20 ms.

## Design

The alternatives were compared by argument; only the chosen ones were built.

| Query | Chosen | Rejected, and why |
|---|---|---|
| Ascending page | The request goes to the shard of the range's oldest position. The reply has the links in the reverse of the scan order, as a descending one does, so page assembly and formatting are shared. | Reading empty sub-partitions in rounds that grow eightfold, without seals: after a purge of the oldest 90% of a hub, its oldest page took 159 peer messages instead of 2. The seals needed no second protocol, only a gap for each order at the holder, and both bounds in a revocation. |
| Window count | Two ranks from the block directory of each sub-partition, all read in parallel. | Reusing sums for 1 s, as degrees do: windows rarely repeat. |
| Merge | Batches of 256 lists for each shard, which returns their newest links and the lists that it did not finish. The page's oldest candidate bounds later batches. | A page for each list: up to 100M links at the limits. Reading each list's newest link first: always a second round trip. |
| Merge cursor | The last link and vertex, for any vertices of that type and direction. | A position for each list: 140 KB. A hash of the vertices: one new followee would invalidate a feed's cursor. |
| Merge in a pipeline | Ordered with every write of the connection, by two counters. | A claim for each list: a request has room for three. A command kind of its own: it would also stall reads. |
| Intersection | Count both lists until one is known to be shorter, scan it, and look its neighbors up in their edge indexes. The cursor keeps the choice. | A merge join: lists are ordered by time, not by neighbor. Complete degrees: one request for each sub-partition of the hub. |

A batch blocks only if none of its lists can be read. A small cache may never hold 256 lists at once.

## Latency

Three nodes of 2 cores on one virtual machine of 8, right after loading the scaled graph and a hub of
60M followers in 65 sub-partitions. The client was redis-py 4.3 without hiredis.

```sh
benchmarks/run_queries.py --nodes 3 --cores-per-node 2 --rate 150000 --duration 10 -- --threads 2
```

| Median ms, three rounds | Alone | Beside 150,000 operations/s |
|---|---|---|
| Newest page of the hub, for comparison | 0.82, 0.60, 0.52 | 1.46, 1.06, 0.97 |
| Oldest page of the hub | 0.69, 0.56, 0.46 | 1.24, 0.92, 0.86 |
| Oldest page of a small list | 0.40, 0.38, 0.24 | 0.73, 0.84, 0.44 |
| Count of a window of 1M | 0.80, 0.51, 0.32 | 1.55, 0.67, 0.56 |
| Count of a window of 60M | 0.86, 0.82, 0.45 | 1.59, 1.01, 0.73 |
| Count of a window of a small list | 0.44, 0.39, 0.21 | 0.68, 0.50, 0.36 |
| 16 cursors of a window of 1M | 0.78, 0.68, 0.48 | 1.24, 1.00, 0.67 |
| Newest 20 of 100 lists | 1.28, 0.84, 1.41 | 1.87, 1.40, 1.53 |
| Newest 20 of 7,000 lists | **12.5**, 7.1, **12.4** | 14.7, 10.9, 17.8 |
| The same, with the command already encoded | 2.8, 2.0, 2.7 | 4.7, 3.0, 4.9 |
| Newest 10,000 of 7,000 lists | 77, 65, 82 | 125, 127, 137 |
| Intersection of 1,000 followees with the hub | 3.8, 3.2, 3.3 | 5.6, 2.4, 4.5 |
| Intersection of a small list with the hub | 1.6, 1.2, 1.3 | 2.6, 1.6, 1.7 |

The feed missed its aim in two rounds, because redis-py takes 5 to 10 ms to encode 7,000 arguments. A
packed form of the vertices would remove that; it was not built.

The workload's worst p99 was 30.2, 9.2 and 9.0 ms alone, and 10.8 and 9.5 ms beside the queries. Its
second round beside them is invalid: the machine's disk was nearly full, and 171,957 writes got `FULL`.

The standard workload at saturation, at scale 0.1, took 7.07, 7.74, 6.77 and 6.01 µs of server CPU per
operation before the queries (932cfba) and 6.70, 6.68, 7.24 and 6.47 µs with them (6032279), in
alternating runs. That shows no loss, but could not resolve one under about 10%.

## Concurrent merges

The first version bounded each merge, on the wrong guess that this bounds a reactor's iterations.
Concurrent merges add their steps to the same iteration, and their reservations exhausted the memory
for requests, so ordinary pages were refused. Two changes followed. `QueryLimiter` bounds the total
size of the running merges, and stops counting one after 30 ms, so that an unavailable shard does not
block the queue. A large reservation is refused before it makes memory scarce.

These are single runs of 1.5 s on a busy machine, with nodes of one thread. Closed-loop clients merged
10,000 lists of 200 links through one node, and one more client read single pages there.

| Memory, clients, `LIMIT` | p99 of the pages, ms | Pages refused | Merges completed |
|---|---|---|---|
| 1 GiB, 8, 20 | 18.9 to 6.2 | 0 to 0 | 630 to 493 |
| 1 GiB, 8, 10,000 | 57.9 to 4.8 | 0 to 0 | 90 to 114 |
| 1 GiB, 64, 20 | 107.9 to 7.8 | 0 to 0 | 729 to 532 |
| 1 GiB, 64, 10,000 | 234.5 to 8.8 | 41 to 0 | 62 to 112 |
| 128 MiB, 64, 20 | 13.8 to 10.4 | 91 to 0 | 656 to 397 |

No merge was refused in the first two rows, so their gain is the limiter's alone. The price is 20 to
40% of the saturated rate of wide merges with a small limit. Intersections are not queued: 64 clients
with `LIMIT 10000` gave the pages a p99 of 20.9 and 18.5 ms.

## Checks of the tests

A planted merge that keeps both links of an edge that moved during the page failed `MultiListTest`, and
the simulator's merge check in at least four of 40 seeds.
