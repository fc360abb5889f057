# Scrubbing

A follower reads little of its data, and old blocks of a hub are rarely read or compacted. Their damage
would surface during a repair, which is when the second copy is needed.

| Option | Assessment |
|---|---|
| Compare the replicas' checksums periodically | Also finds divergence, but needs every replica at once and blocks the shard's splits and moves. |
| RocksDB's `VerifyChecksum` | One long call, which neither the scheduler nor the simulator controls. |
| Scan each replica's range in steps of 256 KiB | Chosen. The engine then reports damage as it does for any read. |

Only the chosen option was built. It saves no position; a pass starts at a random replica instead, so
frequent restarts still cover everything over time.

The scheduler's share alone is too weak a limit. On a quarter of the deployment benchmark, with four
nodes of one core at 25,000 operations/s each, alternating runs of 20 s gave:

| Scrubbing | Worst p99 |
|---|---|
| Default interval, so at most its first seconds | 17.9, 11.5 and 21.0 ms |
| Continuous, with `scrub-interval-ms = 1000` | 16.9, 33.3 and 27.4 ms |

A pass is therefore also spread over half of its interval. By default that is 1 MiB/s for a node of up
to 42 GiB. The latency at that rate was not measured.
