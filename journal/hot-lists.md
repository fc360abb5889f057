# Hot lists

## Problem

The first page of a hub is one key, however the list is cut, and one reactor serves it. Nobody
announces which list is hot, no read may be stale, and cold lists must not pay for any of this.

## Options

Only the last two were built.

| Option | Why not, or result |
|---|---|
| Cache with leases | A write would wait for every cache, or for a clock. A page can span shards or depend on an intent, so one version cannot validate it |
| Follower reads | At most three times the capacity, and each batch still needs the leader's read index |
| Coalescing | A reactor has one fetch of a page in flight, so the leader's load is at most reactors / round trip |
| Coalescing and relays | The leader's load is at most relays / round trip, for one more hop |

## Choice

- A reactor samples one read in 16 and ranks the lists every 400 ms. At 2,000 reads a second a list
  is hot. A cold read costs a decrement and a comparison, and one hash lookup while some list is hot.
- A read shares only a fetch that is sent after it arrives. It can thus wait for two round trips,
  which is why cold lists are not coalesced.
- Pages, degrees and edge lookups use the same path, keyed by the bytes of the request.
- The leader asks for relays from 50,000 fetches a second. A relay reports how many fetches each of
  its own stands for. Otherwise relays would lower the measured rate and switch themselves off.
- A relay keeps the reads that it relays apart from its own, so two relays never wait for each other.
- After 20 ms without an answer the fetch goes to the leader.

## Measurements

`bench hot-hub --rate 60000` for 5 s, on 3 nodes of one reactor and a split hub of 400,000 followers:
268,000 of about 300,000 operations shared another read's fetch, and none of 24,255 checked answers
was wrong. The machine was oversubscribed, so the latencies (p99 53 ms) say nothing about the design.

Coalescing alone kept the leader far below the relay threshold there. Relays have run only in
simulation, with a lowered threshold; their gain on a large cluster has not been measured.

## Mistakes

At first a timeout only excluded the failed relay. With every relay silent, a read waited for the
timeout of the fetch before it and then for its own: 43.7 ms in `SilentRelayCostsOneTimeout`. A timeout
now suspends all relaying on that reactor for 500 ms, which also suits overload.

Existence checks of different neighbors are different requests and are not coalesced. In the `IN`
direction they go to the sources' shards anyway. In the `OUT` direction they spread only as far as
the hub's index is split.
