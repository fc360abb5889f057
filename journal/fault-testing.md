# Fault testing on real processes

The simulator replaces sockets, threads, RocksDB and the RESP front end, so it cannot show that those
keep the promises. The fault suite checks them from outside. Its promises and checks were written
from the user documentation, not from the server's source.

## Choices

| Question | Options | Decision |
|---|---|---|
| Linearizability search | Debian packages no checker. Porcupine needs a Go toolchain. | The register search of the simulator. The projection of requests onto registers is separate, and has its own unit tests. |
| Omissions from hub pages | Exact: up to 4,000 observations for each page. | Exact for the 16 busiest edges. The others are checked once for each complete scan, which is what the promise says. |
| Telling nodes apart in the packet filter | A namespace for each node needs non-loopback addresses, and so credentials. | One namespace. Each node runs with its own group ID, which becomes the conntrack mark of its connections. |
| Clock jumps | libfaketime hung `hivegraph --version`, reporting recursive `clock_gettime` calls during its initialization. | A wrapper in the library that already delays the disk. |

## Runs

None of these runs found a wrong answer or a lost write. Operations include refused and abandoned requests.

| Run | Schedules | Operations | Acknowledged writes | Faults |
|---|--:|--:|--:|--:|
| Suite, 3 or 4 clusters at a time on each 8-core machine | 134 random, 2 x 20 fixed | 280,343,837 | 66,156,974 | 2,430 |
| Power loss on 5 machines | 1 | 1,133,647 | 148,889 | 19 |
| The same without `O_DIRECT` | 1 | 1,109,446 | 132,557 | 19 |
| Quick subset under ThreadSanitizer | 3 | 500,220 | 41,684 | 20 |

The first row counts the schedules that passed, of seeds 1 to 138. Seeds 25, 119 and 133 met the
checker defect below, and seed 104 the corrupt-block defect. The row includes 36,547 complete hub
scans and, besides the automatic ones, 5,635 splits, 11,940 merges, 4,459 moves and 8,907 leader
transfers. Six random schedules took 184 to 242 s on 8 cores. A check takes seconds.

Each power-loss run cut all nodes 8 times and one node 8 times, and had 3 partitions. The power loss
was emulated by dropping unsynced writes, which spares `O_DIRECT` writes. Only the second run, in
which a preloaded `fcntl` refused that flag, therefore tests the log's `fdatasync`.

ThreadSanitizer reported only races between RocksDB's frees and its comparators. That library is not
instrumented, so reports with a RocksDB frame are suppressed.

Each fuzzer ran for 45 s without a finding: commands 1.4M inputs, replies 0.8M, cursors 1.8M, peer
frames 0.3M, log frames 0.6M, and edge lists only 9,334.

## Defects found

| Symptom | Cause | Regression test |
|---|---|---|
| Without a majority, replies came after 5.9 s. | Each group of reads behind a full request window got a new timeout. | `DoesNotExtendTheDeadlineOfReadsBehindABlockedWindow` |
| A node with a corrupt data block exited instead of rejoining (seed 104). | Two threads reported the damage through one temporary file. The loser's rename failed, and it stopped the node first. | `RestartsWhenManyThreadsReportDamageAtOnce` |
| Two segmentation faults and a silent node, in the first 25 schedules. | A coroutine could continue on the wrong reactor's thread. It was found and fixed independently, and neither symptom has returned. | `make test-races` |
| A node whose disk was full for 0.7 s exited more than 1 s after space was back (seed 145, one of 11 schedules at a later commit). | A compaction failed, and RocksDB returned that stored error to a later write. Fixed in 134c2a2. | `test_random_faults` |

Two defects were in the tests:

- The checker ordered the reads of a pipeline with each other, which is not promised. Two of them may
  see an unacknowledged write in either order. The three histories pass the corrected checker, which
  still orders every write (`LetsTheReadsOfAPipelineRunConcurrently`, `RejectsAReorderedPipeline`).
- A reversed patch applied with fuzz and left a planted defect in the scratch copy, so later defects
  seemed caught and the clean build seemed broken. The script now applies patches exactly and first
  runs without any. The affected rows below were measured again.

## Repeat with bulk writes, divided scans and deadlines

The recorder gained `EDGE.ADDMANY`, `EDGE.CURSORS` and `DEADLINE`. Its first run found a write that
was refused before its deadline: the writer kept a fixed margin of 50 ms, plus a backoff. Widening
the check to 150 ms was tried and rejected as less strict. The margin is now 1% of the write's time
(`RetriesBlockedWriteUntilLastPercentOfItsTimeout`).

The suite found nothing else, but the simulator did, at one seed in several thousand:

| Commit and seeds | Symptom after the loss of one disk | Cause | Regression test |
|---|---|---|---|
| 1dcd247: 8363 | A shard without a leader | A copied store lost its `ShardLineage` at a restart. | `KeepsLineageAcrossRestart` |
| 1dcd247: 15798; 3982 and 9376 look alike | The same | A quarantined learner was promoted. | `PromotesLearnerOnlyAfterItsQuarantine` |
| 1dcd247: 18457; 7016 looks alike | A repair that never ends | After a merge and a split at one key, the obsolete replica blocked the snapshot, and its collection needed that snapshot. | `FormsMajorityAfterMissingMergeAndSplitAtSameKey` |
| b538358: 25606 | The right half of a split was lost | Both followers skipped the split by a snapshot, which deletes that half. | `AppliesLoggedSplitBeforeInstallingLaterSnapshot` |

Seed 25606 takes another course with its fix, so only the regression test shows that the fix works.
Two more paths seemed able to discard a logged split: destroying a replica that does not know that the
split is committed, and a snapshot from more than 64 splits later. Both need a later entry of the
shard to commit, and the majority that acknowledges it logs a commit index beyond the split. So it is
enough that no replica discards a split that it knows to be committed. Destruction already checked
that; the same check was added to snapshots after the runs below.

Everything passed on commit 8a39eac, as did simulator seeds 1 to 32,000:

| Run | Schedules | Operations | Acknowledged writes | Faults |
|---|--:|--:|--:|--:|
| Suite, seeds 145 to 150 and 401 to 442 | 48 random, 26 fixed | 96,495,406 | 23,711,395 | 847 |
| Power loss on 5 machines | 1 | 2,240,356 | 415,309 | 15 |
| The same without `O_DIRECT` | 1 | 2,234,456 | 420,049 | 15 |

Each edge of an `EDGE.ADDMANY` counts as an operation. The two power-loss clusters shared their
machines and faults: 4 cuts of all nodes, 7 of one node, and 4 partitions.

## Repeat with partial checkpoints, patches and deferred replay

The recorder's 9,583 edges never fill a cache, so the suite gained a writer of cold edges and two
kinds of random schedule. The existing schedules did not change. The simulator needed no new setting:
95% of its seeds write a partial checkpoint, 38% apply a patch and 98% warm a cache.

| Symptom | Cause | Regression test |
|---|---|---|
| A small node often took over 8 s to start. | A commit waited for compactions, which are disabled for the first 8 s. | `EndsMaintenanceDelayBeforeCommitsBlock` |
| With slow disks, a read that started up to 2.7 s after a write's `DEADLINE` missed the edge, which then appeared. | The expiry bounds an entry's stamp, not its commit, and a read waited for committed entries only. | `test_read_after_a_deadline_is_final` |

A read now also waits for the proposed entries whose expiry has passed. Waiting for all proposed
entries would be simpler, but would add a commit to most reads; it was not measured. The checker gives
every unacknowledged write 10 s, so it could not see this defect. A variant that allowed only the
deadline missed it too, in 408,746 operations on slow disks, probably because few reads follow such a
write closely enough. The targeted test failed at its first run.

These runs used the profile-optimized server and found no violation. The two commits differ only in
`src/server`, which the simulator does not run.

| Commit | Run | Schedules | Operations | Acknowledged writes | Faults |
|---|---|---|--:|--:|--:|
| 94a9564 | Suite, seeds 2001 to 2040 | 120 random, 27 fixed | 492,203,103 | 127,645,724 | 3,063 |
| 94a9564 | Power loss | 1, on 4 clusters | 17,135,098 | 3,137,267 | 26 each |
| 2b45b94 | Suite, seeds 3001 to 3040 | 120 random, 27 fixed | 469,733,219 | 121,365,971 | 2,915 |
| 2b45b94 | Power loss | 1, on 4 clusters | 15,085,936 | 2,676,184 | 30 each |

Each suite run also checked over 30M cold writes. The power-loss clusters had five machines each,
with 128 or 512 MiB, with and without `O_DIRECT`. They ran the cold writer and shard changes, and
ended with `hivegraph verify`. The two schedules cut all nodes 25 times and one node 18 times, and
had 13 partitions.

Simulator seeds 100,001 to 185,000 showed no violation. Nor did seeds 200,001 to 210,000 of a build
in which a replay counts as long from 256 bytes, not 256 KiB. Five of these seeds (104446, 113371,
126684, 131211 and 209242) first failed without a verdict, at the limit of the linearizability search.
The limit stayed. A second search, without the optional writes that no read returned, finds an order
for each of them.

No fault schedule has enough keys for a second layer of the key filter. On one node with 4,608 MiB,
whose filter has room for that layer, a second import of 30M edges between distinct vertices created
none.

## Repeat with seals, proxies and postponed write-backs

Neither the recorder nor the simulator kept a sub-partition empty: 40 seeds revoked no seal. The
suite gained purged hubs with an exact model, and the simulator a second phase after a purge, in which
200 seeds revoke 291 seals. No counter shows a postponed write-back. A temporary log line showed that
the new schedule keeps values dirty for up to 35 checkpoints, and that the simulator already did so.

| Symptom | Cause | Regression test |
|---|---|---|
| Behind a broken link, 2 of 561,841 requests failed before their `DEADLINE`. | A proxy gave up after 75% of a short timeout. It now uses 99.5%. | `test_one_broken_link_causes_no_errors_on_any_node` |
| A shard had no leader after the loss of one disk (bf80f34, seed 421333, the only failure of seeds 400,001 to 450,000). | `ShardLineage` kept a shard's first range. After merges, a copied store could not prove that a missed split of the absorbed range was new, so that replica stayed quarantined. | `VotesInLaterSplitOfMergedRange` |

The recorded runs found no violation on either commit. On dcc8610, which has the second fix, seeds
421,001 to 422,000 and 500,001 to 560,000 passed too.

| Commit | Run | Schedules | Operations | Acknowledged writes | Faults |
|---|---|---|--:|--:|--:|
| bf80f34 | Suite, seeds 1 to 33 | 165 random, 30 fixed | 481,575,338 | 121,686,102 | 3,263 |
| bf80f34 | Nine machines | 1, on 4 clusters | 35,980,877 | 7,853,145 | 43 |
| dcc8610 | Suite, seeds 1 to 33 | 165 random, 30 fixed | 481,458,865 | 121,713,937 | 3,263 |
| dcc8610 | Nine machines | 1, on 4 clusters | 37,848,882 | 8,410,323 | 50 |

| Nodes | Settings | `O_DIRECT` | Load beside the recorder |
|--:|---|---|---|
| 9 | 8 GiB, default tuning | No | 42M edges, the standard workload at 100,000/s, shard changes |
| 9 | 512 MiB, two-hop routing, long replays | No | Cold edges, purged hubs |
| 5 | 128 MiB | Yes | Cold edges, purged hubs, shard changes |
| 4 | 512 MiB, a checkpoint after 1 MiB | No | Small changes to large lists |

The clusters shared their machines' file systems, so one's sync may have saved another's creates and
renames. A heartbeat process on each machine supplied the checker's intervals: a gap meant
`unresponsive`, and hearing no other machine meant `no_majority`. The second schedule included an
outage of 80 s, longer than the dead-node timeout, and an erased disk. The standard workload's driver
checked 16M and 15M answers, and 8% and 11% of its requests failed.

## Repeat with TLS, backups and cancelled compactions

A new list of the documented promises had four without a fault test: TLS, backup and restore, SIGTERM
during a full compaction, and a store without its `metadata` file. Each now has one, and none found a
defect.

- A compaction of the cold edges on tmpfs could end before the signal, and the disk delay does not cover
  RocksDB's `write` calls. The preloaded library therefore slows the compaction threads to 1 MiB/s. A
  server from before 73efc07 fails the test: it had not exited after 60 s.
- Backups run back to back, and only the two slowest are restored. The guess was that a backup takes
  under a second and rarely meets a fault. Beside the recorder on a busy machine, the slowest took 6 to
  26 s, and a schedule completes only two or three. In all, 36 completed and 28 were restored. Another
  146 could connect to no node, and left no manifest.

No run on commit 6b51b22 found a violation. Simulator seeds 600,001 to 640,000 passed.

| Run | Schedules | Operations | Acknowledged writes | Faults |
|---|---|--:|--:|--:|
| Suite, seeds 5001 to 5005, 6003 and part of 6004; 1 to 10 for backups, 1 and 2 for TLS | 50 random, 36 fixed | 151,718,919 | 37,318,948 | 918 |
| Nine 1-core machines, saturated | 1, on 4 clusters | 2,810,803 | 487,566 | 3 |
| Nine 8-core machines | 1, on 4 clusters | 34,831,032 | 7,187,442 | 50 |
| 48 machines at the full peak | 1 | 904,782 | 132,850 | 2 |

The suite had less time than on dcc8610, and so a third of the operations. One more schedule
(`test_faults_with_long_replays`, seed 6004) was stopped during its history check to free the machine.
That history of 8,822,427 operations passed on another machine in 79 s, and is not in the table.

The four clusters were those of the previous section, except that the two-hop cluster also had TLS and
shard changes. In the 48-machine run, the isolated node was listed as `unresponsive`, so its refusals
and reply times were not checked.

## Planted defects

| Defect | Failing simulator seeds, of 40 | Quick subset | Power loss |
|---|--:|---|---|
| Acknowledging before the sync | 27 | Missed: a kill keeps the page cache | Caught: no store survived the first cut |
| Skipping read confirmation | 10 | Linearizability, degree, refusal | |
| Never retrying an intent | 40 | Recovery | |
| Ignoring a fence | 0; 2 at an earlier commit | Linearizability | |
| Sharing a fetch that was already sent | 2 | Missed | |
| A cursor that is off by one at a split | 19 | Omission from a scan | |
| Voting from an old disk | 0 | A Raft assertion, and no recovery | |
| Ignoring the revocation of a seal | 7; 0 without the purge | Not run; `test_faults_with_purged_hubs` caught it | |

The quick subset first missed the skipped confirmation. Ten pauses under shard changes catch it, so
that test joined the subset. Neither the simulator nor the suite catches everything at this volume.

## Four failures with data beyond the cache

All 313 tests passed on c22dcd9. On c0dc264, four seeds of `test_faults_with_data_beyond_the_cache` failed.

| Seed | Symptom | Cause | Change |
|--:|---|---|---|
| 9 | A node aborted at its second start after a full disk: "shard 0 exists". | By reading: replacing an unchanged replica relies on a full checkpoint that is already queued. If that checkpoint fails, the replacement could still commit, and the change file then restored state of a replica that no longer existed. The simulator stops a node too quickly to show it. | No batch commits after a failed one. |
| 13 | `verify` did not compare the replicas. | It waited 10 s for a busy shard, and a move may take over 60. | It waits as long as a move may take. |
| 19 | Replies after 6.4 s. | The test paused the node to copy its disk, and did not tell the checker. | The test declares that pause. |
| 20 | No recovery within 90 s from an old disk. | The leaders' disks were nearly full, so they dropped their retained entries, and the follower needed further snapshots. | 3f01a68 and c0dc264, which can both slow a snapshot, were reverted. The cause was [fixed later](catch-up.md#snapshots-that-repeated). |

All 313 tests then passed on 6fa220c.

## Repeat with direct replies and flow control

Commit a2c8343, built without a profile, ran as three clusters and a control on five 4-core machines,
with the recorders on a sixth. The servers' CPUs were 88 to 100% busy when sampled after the last fault.
The 240 s had 2 power losses of all machines and 2 of one, 2 kills (one with an erased disk), pauses of 12
and 3 s, and 4 partitions: one machine, two against three, one-way, and one link. Power could only be cut
one machine at a time, so all nodes were first stopped within 1 ms by SIGSTOP. Clients completed 154
splits, 391 merges, 53 moves and 214 leader transfers.

| Cluster | Operations | Acknowledged writes | Checked load beside the recorder |
|---|--:|--:|---|
| 5 nodes of 192 MiB with 385 MB each; 974 shards; buffered writes, 5 ms delays | 2,794,617 | 523,678 | 1,654,674 answers of the standard workload |
| 5 nodes, 5 replicas; 65 shards; the same disks | 2,061,588 | 389,892 | 19,729 pages of purged hubs; an import of 599,737 edges through all faults, equal to its export |
| 4 nodes of 128 MiB; 725 shards; direct I/O | 1,317,453 | 346,343 | 615,284 cold writes and 6,712 scans of cold lists, some before the faults |
| Control: 3 nodes without the log's sync | 867,614 | 108,488 | |

The three clusters passed the checks of linearizability, scans, degrees, refusal without a majority,
reply deadlines and recovery, and `hivegraph verify`. The control lost all three stores at the first power
loss and failed the recovery check, so it does not show that a single lost write would be found.

Heartbeats between the machines supplied the intervals. The other nodes were `available` during a
minority's fault that began in a healthy cluster, except for the one-way and one-link partitions. That
check failed in every cluster:

| Requests | Symptom | Cause |
|--:|---|---|
| 51 | A write failed up to 34 ms before its `DEADLINE`. | The checker assumes one wall clock. The machines were 3 to 44 ms ahead of the recorder after the run, and no write was early by more than its node's offset. |
| 12 | In the four-node cluster, requests without a `DEADLINE` got `UNAVAILABLE` on surviving nodes after the first kill. A shard of keys did not answer for 4.7 s. | Not found, and not fixed. |

Not run: thousands of shards in one cluster, TLS, the page engine, backups, full or old disks, clock
jumps, and pipelines long enough to restart their timeout.

## Open failures at a2c8343

- One test of the whole suite failed. Its name and log were lost with its machine.
- Simulator seed 56801623, one of 6,000, fails with "a write of pipeline 47 returned 0". Two similar failures on
  other builds followed a forced shard recovery, so the checker may be wrong. A lost write is not ruled out.
- On 4db538e, `test_purge_under_faults[2]` timed out: a node's exit on a full disk ended 0.3 s after the test's
  restart step. A correction of the test was less strict, and was reverted.
- On 4db538e, the node of `test_sigterm_cancels_a_full_compaction` ran out of space for its log. That test then
  failed in none of six runs on a2c8343, and in one of six on 4e40602.
