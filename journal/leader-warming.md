# Warming a successor before it leads

## Problem

If the data exceeds the cache, followers cache nothing. A returning node caught up in seconds, and the p99
then stayed at 75 to 98 ms while its new leaders missed the cache ([catch-up.md](catch-up.md)).

## Design

Before a leader transfer, or a move of its own replica, the leader polls its successor. Each poll makes that
follower count as a leader for 3 s, so its cache scans the shard and does not evict it. The leader serves
meanwhile, and hands over when the scan has ended or after 20 s. Shutdowns do not wait.

Warming when a node reserves the leadership was rejected: it would miss manual transfers and moves.

## Results

`benchmarks/run_deployment.py --size 0.25 --cores-per-node 1` on a virtual machine of 8 cores, one run each.
The build also had that day's changes to the scheduler and the cache, so the gain is not this change's alone.

| Mode | Rate per core | Result |
|---|--:|---|
| `absent-node` | 10,000 | Caught up in 3.6 s with a p99 of 16 ms. The 35 seconds after the return had 6 to 28 ms, and those of the absence up to 111. |
| `rebuild` | 10,000 | 25 MB/s with a p99 of 100 ms |
| `cold-start` | 25,000 | Overloaded throughout, with 120,923 failed requests. Half an hour earlier, on freshly loaded data, 4e40602 had none and a p99 of 88 ms after 30 s. The cause of the difference was not found. |

A trace of a rebuild at 12,000 per core showed no single stall. The sender's core was saturated: 73% for the
reactor, 11% for reading snapshots and 3% for warming. Three caches cannot hold what four did, so its loads
rose from about 500 to 3,300 a second.

## What failed

- After one cold start the nodes led 77, 1, 44 and 83 shards. Warming each successor delayed the balancing,
  although the old leaders were as cold. A leader that is not warm now hands over at once.
- The first version warmed inside the transfer operation, for up to 40 s. In seed 20 of
  `test_faults_with_data_beyond_the_cache`, `verify` then found a shard busy for over 60 s. By reading, frequent
  checkpoints invalidated each read of the warming. The wait now precedes the operation, and each invalidated
  read halves the size of the next. A move still warms inside its operation.
