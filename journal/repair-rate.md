# The rate of repair

## Problem

A wiped node with 4,000 empty replicas took over 8 minutes to rebuild, and one with 500 took 18 s. A
placement round started six actions, and rounds lengthened with the replica count. Each snapshot was
one engine commit, and replacing a replica forced a full checkpoint. Fixed timeouts of 60 s and 2 minutes
could not move a large shard, and a lost connection restarted its snapshot.

## Many small replicas

| Change | Reason |
|---|---|
| A round plans every action, and each success starts the next one with its target | Rounds no longer set the rate. Refilling after a refusal too would drain the plan against a busy target. |
| Concurrency is a sum of weights, by shard size | Small transfers wait for syncs, and large ones for bandwidth. |
| Snapshots of one chunk share an engine commit | A commit takes several syncs. |
| Leader transfers are spaced by their request rates | Idle shards need no spacing. |

Together they rebuilt 307 replicas a second of 498, and 969 of 3,000, in one run. Leaders returned at 137
and 277 a second. At c555d76 the replicas' rates were 410 and 2,098. The changes were not timed separately.

## Large replicas

`benchmarks/run_deployment.py --size 0.25 --cores-per-node 1 --mode rebuild --rate-per-core 10000`
rebuilds about 950 MB, on a virtual machine of 8 cores and one disk. Each row is one run, and other
changes landed between them. Rates marked ~ are from runs that ended before the rebuild did.

| Change | Finding | MB/s |
|---|---|--:|
| None | One sender took all of the receiver's four slots. The receiver warmed replicas until its cache was full. | ~20 |
| Three slots for each sender and eight in all; scans of seven chunks; no warming if the sender's cache is full | Leaders arrived halfway, and their warming took the core | 34 |
| No leaders during a repair; the engine now compacts by partition | Snapshots counted as garbage. The node compacted 1,074 MB, and all commits blocked for 4 to 8 s at a time. | ~23 |
| A partition boundary before the replicas' records; new rows make no compaction urgent | 112 MB compacted. Size measurements held the shared threads, and 160 replicas replaced 70. | ~28 |
| Threads for snapshots only | 50 to 55 MB/s while large shards remain | 39, 32 |

The target of 50 MB/s with a p99 under 20 ms was missed: the p99 was 25 to 244 ms. Each sender's scan
yields about 110 MB/s for a core, and gets 15% of one. A scheduler trace showed the senders' cores
saturated, with 65% for the reactor and 15% for the log. A larger share would trade latency for time, so
the remaining gain is in the scan, or in more senders. At 25,000 for each core, which overloads this
machine, c555d76 rebuilt 14 MB/s while 265,601 requests failed.

One shard of 1.26 GB was rebuilt in 26 s between nodes of 256 MiB, with the receiver stopped for 4 s in
the middle. The receiver wrote 1.28 GB, so the snapshot had resumed, and its peak memory was 32 MiB.

## Checkpoints

A replacement needs a full checkpoint only so that no later one writes the old replica's keys or state.
It is now skipped if the replica has applied nothing since the last full one, which holds for new replicas
and for those that wait for a snapshot. A damaged replica, or one that moves away under writes, still needs
one, which concurrent replacements share.

Discarding a range's unsaved changes instead was not built. It needs excluded ranges in the change file's
format and the removal of dirty entries in steps, and an error in either loses data.
