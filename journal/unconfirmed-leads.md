# Leads that no test has confirmed

Independent tests and reviews left these. Each comes from reading unless it gives an observation.

| Area | Lead |
|---|---|
| Recovery | A replica that missed a merge into a recovered neighbor is saved as superseded. |
| | One random run reverted 22 edges with status 0 beside overlapping damage. It was not repeated after the [fix of reordered writes](reordered-recovered-writes.md). |
| | An earlier release's replica with an unapplied split can lose to one with fewer writes. |
| | After its coordinator was killed, an immediate second `shard recover` was refused, and a third succeeded. |
| | With both record tables damaged, a retired store's intact log was not used, and a lagging replica lost writes. |
| | If every running node has retired its store, a recovery is not ordered after an earlier one that they never saw. |
| | Two `shard recover` commands that started at the same instant both failed once; a third succeeded. |
| | Two recoveries by an earlier release, after one by this release, could get one level. |
| Restores | A lost route whose quorum is on other nodes needs `shard recover`. So may a shard that waits for an emptied member. |
| | A delayed reply could mark a shard's history as verified. Two restores of one node hid no fork in 128 scenarios. |
| | For 1 s after a recovery at new addresses, `status` listed the old ones. |
| | The simulator's forks have no client writes, and it checks nothing in `superseded/`. |
| | Seven of 66 recorded runs saved a superseded replica although no write was lost, one of them without any restore. |
| Elections | On saturated CPUs, shards twice had no reachable leader for 5 to 12 s after their nodes had returned. |
| Storage, repair | [Several observations near capacity](failures-near-capacity.md) did not repeat. |
| | The first checkpoint after a start can be partial on a nearly full disk. |
| | The limit on [copied outcomes](split-burst-disk-use.md) omits manual splits and `KV` shards, and the disk reserve omits outcomes. |
| | A `KV` shard with over 64 merged loss records would log an entry every second. |
| | Each further shard that loses its leader can keep another quarter of the outcome limit. Loads and merges turn shared outcomes into copies. |
| | A superseded copy that does not fit keeps its range reserved. |
| Edge repair | A resent `EDGE.ENDREPAIR` can end one shard's loss early. |
| | A shard that merges with one that has a loss record never records its own presumed loss. |
| Requests | With 25% packet loss on one peer link for 20 s, about 40 writes failed. |
| | A TLS handshake of 4 s expires its connection. A handshake with a SYN cookie has no 3 s limit. |
| | `EDGE.TYPES` behind a long cluster change in one pipeline can get `UNAVAILABLE`. |
| | A write-only connection once got `OVERLOADED` at 128 MiB. That did not repeat in 1.05M adds. |
| | One of 800 `EDGE.ADDMANY`s got `INDETERMINATE` while two hubs split on saturated CPUs. |
| | With a retransmission timeout of about 330 or 700 ms, or a lost window update, a partition of under 5 s could deliver a write after 10 s. |
| Import | Each seen once: a matrix with only its dimensions has no rows; a part that omits its last column ignores the time unit in the first part's header; `# from Alice to` is refused as a header. |
| Tools | `status`, `ok-to-stop` and `shard list` do not fail over from an empty node, and can report on another cluster at a given address. |
| | `status --wait-healthy` can exceed its `--timeout` by 30 s if no node answers. |
| Clients | `RoutingClient` refreshes its routes only through the configured addresses. |
| | The `KV` writes of `replay_changes.py` have no deadline. |
