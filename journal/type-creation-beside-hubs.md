# `EDGE.CREATETYPE` timed out beside a split hub

An independent check of recorded histories found this regression of the [type records](edge-type-ids.md#collisions).

**Symptom.** With 449 sub-partitions of one hub and commits of 10 ms, every creation got `UNAVAILABLE` on a healthy cluster.

**Cause.** A creation visits every graph shard twice, in concurrent ranges whose shards take turns. The ranges divided the
vertex hashes evenly, and all sub-partitions of a hub have one hash.

**Fix.** The ranges now end at the boundaries of the known shards. Up to 1,024 run concurrently.

**Test.** `test_type_is_created_beside_a_split_hub_on_a_slow_disk`.

**Cost.** None. A creation takes two commits for each 1,024 shards, so commits of 10 ms allow about 250,000 shards, by calculation.
