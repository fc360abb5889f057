# Reactor steps that grew with the shard count

With 13,500 shards on three nodes of one thread, a `PING` waited for each `ADMIN.STATUS`. Each figure is
the median of nine requests in one run.

| Build | Longest wait |
|---|--:|
| Release 0.1 | 104 ms |
| Decoding, summary and JSON on a background thread | 35 ms |
| The node's own replicas listed in steps of 1,024 too | 6 ms |

The guess that the first change would suffice was wrong: with three nodes, each has every shard.

Caching the status would make `ok-to-stop` stale, and only reduce the frequency of the stall. Passing
the finished status to a reactor would leave its destruction there. So callers pass a function that
runs on the background thread and keeps what they need.

## Other steps

These were found by reading, and not timed.

| Step | Change |
|---|---|
| Dropping superseded routes; finding the voters of all shards | Updated with each route |
| Encoding the metadata shard for a checkpoint | An appended log, rebuilt four changes at a time |
| Loading its snapshot | In steps, unless a read, a reply or a checkpoint needs the result first |
| Pages of 10,000 gossiped changes | 512 |
| Saving a node's copy; `EDGE.ROUTES` | In steps |
| Planning `shard recover`, and its copy of the metadata | On a background thread, and in steps |

Still proportional to the shard count are the routes that a node publishes before it serves, the copying
of reports and replies, and in `shard recover` the listing of routes and survivors and the final update.
