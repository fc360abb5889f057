# `EDGE.ADDMANY` starved

Independent tests of the graph layer and of membership found two causes. `BulkProgressTest` has a test for
each, which fails without its fix.

## Behind single writes

While other clients kept adding and removing two of its edges, a batch failed after 4.7 s. A shard queues
a single write behind the intent of its edge, but answers a batch with `Busy`. The queued writes kept an
intent on each edge at all times.

After a round in which busy edges made no progress, `EdgeWriter` now sends up to 256 of them as single
writes. Those can overtake each other, so `BulkPacer` first drops the repeated edges of a batch, which
could not have changed anything. That costs one hash table insertion for each edge; it was not measured.

## Behind an unavailable shard

After two batches had been admitted for a shard without a majority, batches for healthy shards failed until
it returned. A reactor delays bulk writes while intents take a quarter of `write_state_bytes`, and those
intents could not finish.

Intents whose writes have expired no longer count toward that quarter. A reactor above it counts them at
most twice a second. Memory stays bounded: all intents together stop bulk writes at `write_state_bytes`,
so during an outage they can take four times as much as before.
