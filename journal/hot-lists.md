# Hot lists

## Problem

The first page of a hub is one key, however the list is cut, and one reactor serves it. Nobody
announces which list is hot, no read may be stale, and cold lists must not pay for any of this.

## Options

All but the first were built.

| Option | Why not, or result |
|---|---|
| Cache with leases | A write would wait for every cache, or for a clock. A page can span shards or depend on an intent, so one version cannot validate it |
| Follower reads | At most three times the capacity, and each batch still needs the leader's read index |
| Coalescing | A reactor has one fetch of a page in flight, so the leader's load is at most reactors / round trip |
| Coalescing and relays | The leader's load is at most relays / round trip, for one more hop |

## Choice

- A reactor samples one read in 16 and ranks the lists every 400 ms. At 2,000 reads a second a list
  is hot, and so it is as soon as it has 800 reads in the current window.
  A cold read costs a decrement and a comparison, and one hash lookup while some list is hot.
- A read shares only a fetch that is sent after it arrives. It can thus wait for two round trips,
  which is why cold lists are not coalesced.
- Pages, degrees and edge lookups use the same path, keyed by the bytes of the request.
- The leader asks for relays from 50,000 fetches a second. A relay reports how many fetches each of
  its own stands for. Otherwise relays would lower the measured rate and switch themselves off.
- A relay keeps the reads that it relays apart from its own, so two relays never wait for each other.
- After 20 ms without an answer the fetch goes to the leader.

## Measurements

`bench hot-hub --rate 400000 --add-share 0.002 --lookup-share 0` on 9 nodes of 2 cores and a hub of
400,000 followers. Three alternating runs of 3 s each, with 4 to 8% steal time. No answer was wrong.

| Design | Page p50, ms | Page p99, ms | Add p99, ms | Server µs per operation |
|---|---|---|---|---|
| Every read goes to the leader | 2.0, 2.1, 3.3 | 23, 17, 29 | 38, 22, 43 | 18.4, 17.7, 17.7 |
| Coalescing | 2.3, 2.1, 2.1 | 12, 11, 20 | 17, 17, 23 | 16.8, 16.9, 16.5 |
| Coalescing and relays (`relay-fetches-per-second = 4000`) | 3.1, 2.6, 2.6 | 14, 16, 16 | 18, 23, 19 | 17.1, 17.1, 17.5 |
| Coalescing and follower reads | 2.1, 2.7, 3.0 | 9, 15, 23 | 12, 19, 26 | 16.2, 16.0, 16.0 |

Coalescing removes about nine fetches in ten here, and what remains is the cost of formatting and
sending 2.6 KB to each client. Neither addition then changes the p99 by more than the noise.

- Relays cost 0.5 to 0.8 ms and 3% CPU, so they stay off until the leader sees 50,000 fetches a
  second. They are kept because they alone bound the leader's load as reactors are added. A cluster
  large enough to show that gain was not measured.
- Follower reads (`experiments/follower-reads.patch`, for commit 24ad90d, `IN` lists only) save 4% CPU.
  A follower asks the leader for one read index per reactor iteration, so they act as two fixed
  relays. They cannot go beyond three nodes, and a lagging follower delays its readers. Not adopted.

A connection that both reads and writes the hub has a lower limit. Pipeline order makes an add wait
for the earlier reads of its list, and the later reads wait for the add, so a connection completes one
add per write latency plus read latency. 8,000 adds a second on 64 connections leave 8 ms for both.
Beside 500,000 pages a second, that gave a p99 of 46 ms, 279 ms and refusals in three runs, against
20 and 27 ms with the adds on their own connections.

Those runs had 4 to 13% steal time. With 1 to 2%, the same load on shared connections had an add p99 of
15.6, 13.1 and 14.2 ms. A minimum sync interval of 0.3 ms instead of 1 ms shortens each add, and gave
56.8, 9.1 and 11.4 ms in alternating runs (p50 3.2 to 3.9 ms, from 4.2 to 4.5). It was not adopted,
because the additional syncs would take an estimated fifth of a core from every node.

## Mistakes

At first a list became hot only at the end of a window. When a hot spot of 513,000 operations a second
moved, its new leader received every read for up to 400 ms: p99.9 was 463 ms and 7,557 reads were
refused. With early detection it is 29 ms, with no refusal.

At first a timeout only excluded the failed relay. With every relay silent, a read waited for the
timeout of the fetch before it and then for its own: 43.7 ms in `SilentRelayCostsOneTimeout`. A timeout
now suspends all relaying on that reactor for 500 ms, which also suits overload.

Existence checks of different neighbors are different requests and are not coalesced. In the `IN`
direction they go to the sources' shards anyway. In the `OUT` direction they spread only as far as
the hub's index is split.
