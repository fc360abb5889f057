# A broken link during a merge

Independent tests of replication and of client histories both found this.

## Symptom

The link between the leaders of two merging shards broke after the right shard had frozen. Its requests
failed on every node until the link returned, and `status` counted no unavailable shard.

## Cause

Only the left leader's `Unfreeze` ends that state, and the router sent no administrative request around a
broken link. If the merge committed instead, the right leader's node missed the commit, and the requests
queued there waited until their deadlines.

## Fix

- Administrative requests pass through another replica like all others, but still not through the grid.
- A frozen leader redirects its queued requests every 250 ms, so their routers find the merged shard.
- `status` counts a shard as unavailable once its leader has not served for 1 s.

## Test and cost

`tests/cluster/merge_partition_test.cc` injects the fault every 4 ms of a merge. A request through a proxy
has a timeout of at most 65 s, so a longer move reports a timeout over a broken link, and continues.
