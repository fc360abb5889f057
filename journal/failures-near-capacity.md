# Failed requests and slow repairs near capacity

Benchmarks and fault tests saw these without a cause. Each got one further attempt, on four CPUs of a shared machine.

| Observation | Attempt | Result |
|---|---|---|
| Failures for 8 to 86 s after a cold start or a node's loss | Three cold starts and one loss of a node of three, with 4M or 10M edges, at up to 90% of the saturation rate | No failure |
| | 2,000 pipelined conditional writes of stored 1 MiB values, which take 20 ms on a warm node | No failure after two restarts. With a cache that cannot hold the values, **most fail**, in three of three runs. |
| 12 failures on surviving nodes after a kill with 725 shards | Eight kills of a node of four, with 521 shards and contended CPUs | None of 460,400 requests failed. The slowest pipeline took 4.1 s, which is near the timeout. |
| Stalls of 2 to 20 s in long runs | Sustained large writes; no long run | [One cause](write-stalls-behind-compactions.md), which is newer than that observation |
| Repeated snapshots beside a nearly full leader | `NeedsOneSnapshotWhenLeaderDiskIsNearlyFull` and `CatchesUpFromMemoryWhenLeaderDiskIsFull`; no real processes | They pass. |
| 19 under-replicated shards 50 s after the last fault | Seed 13 of `test_faults_with_data_beyond_the_cache`, with contended CPUs | It passed. |
| A shard stuck at four voters in the simulator | About 2,600 runs on several builds | No such failure |
| 149 MiB at a limit of 128, under small writes of uncached 1 MiB values | Three repeats | 123, 125 and 126 MiB |

## Open: overload of a cold cache

A cache miss costs far more than a hit, and a request must be answered within 5 s. Requests beyond the cold node's capacity
must therefore fail, unless the node refuses all of them until it is warm, which is a longer outage and impossible
when the data exceeds the cache. `test_cold_cache_fails_no_conditional_write` is expected to fail, unless the disk is fast enough.
