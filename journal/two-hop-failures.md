# With two-hop routing, one node's fault failed requests on healthy nodes

Independent tests of replication and of client histories found two cases. `StaleRouteTest` has a test for
each, which fails without its fix.

## A returning proxy

A node that returned from an 8 s partition made up to 12 requests of other nodes fail. Its leader searches
were over 5 s old, so as their proxy it answered `Unavailable` at once, and they took that as final.

The entry node now repeats such a request without the grid. For a shard that is really unavailable, each
entry node therefore runs its own search, and its requests fail fast only after that has lasted 5 s.

## A silent zone

When a zone of an idle cluster of 72 nodes stopped without closing its connections, up to 13 requests timed
out. An idle session has no heartbeats, so a request spent 1 s on each dead proxy and leader in turn.

A router now watches the nodes of its row and column. In the test, that alone cut the reads that took over 2 s
from 67 to 11 of 1,536. The rest had waited for a dead leader at the entry node, and for the same one again at
a proxy with an outdated route. A router that sends to an unwatched leader therefore also asks the shard's
other replicas, and resends when they name another leader.

A node above `max-direct-nodes` now keeps about 2 * sqrt(n) more sessions open while idle, 62 at 1,000
nodes, each with heartbeats. The processor time was not measured at that size.
