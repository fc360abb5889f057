# Whole-cluster simulation

## Problem

Tests on real processes reach a few fault schedules a minute and cannot replay them. The defects that
matter need two or three faults within milliseconds of a split, a restart or an edge write.
`docs/simulation.md` describes the result.

## Decisions

**One checker for the read promises.** Every edge is a register. A page is a read of every edge of
its list: present with this time, or not within the interval that the page covers. Agreement of the
two directions, exact replies, settlement and exactly-once scans then all reduce to linearizability.

**The search.** Keeping every reachable state exceeded 4 s on 8 of 30 seeds, because each
unacknowledged write doubles the states. A depth-first search for one order did so on 3 of 100. With
at most five writes in flight for each edge as well, none of several thousand seeds hit the search
limit, which fails a seed. Fixed sets of 256 and then 1,024 concurrent operations both overflowed.

**Open-loop load.** A fixed set of clients would all be waiting on a paused node within milliseconds.

**A process for each seed,** so that an abort or an endless loop is reported with its seed.

## Sensitivity

Each defect was inserted alone, and 30 seeds were run.

| Inserted defect | Failing seeds |
|---|--:|
| A retried write ignores its recorded outcome | 27 |
| Reads do not confirm leadership | 8 |
| Prepares and commits ignore fences | 1 |
| Followers acknowledge before their sync | 0 |
| The same, after adding a fault that stalls all disks and then cuts the power | 4 |

Release 0.1 simulated no vertex scan, index read, repair or backup, and did not check a page for repeated
neighbors. After these were added, two later fixes were reverted in turn, and 200 seeds were run.

| Restored defect | Failing seeds |
|---|--:|
| A vertex scan uses the checkpoint of an unrelated scan with the same cursor | 5 |
| A page holds a neighbor twice | 36 |

Random hashes would rarely give two scans the same cursor, so each hub has a neighbor whose hash follows
its own. A vertex scan forces a checkpoint and so shortens log replays; only half the seeds run them
during faults.

## Defects found

| Layer | Defect | Fix |
|---|---|---|
| graph | A partly applied bulk write returned `UNAVAILABLE`, which promises no effect. | It is `INDETERMINATE`. |
| kv | On a copied store, a pre-vote that preceded a split created the new replica in quarantine. With another voter lost, the shard never served again. | The split decides from its parent's state. |
| cluster | A replaced node's registration was announced once. After a partition the other nodes never learned it, and repaired nothing (2 of about 4,000 seeds). | Gossip no longer depends on that announcement. |
| cluster | Cluster time was first saved after 1 s. Nodes that kept crashing before that counted no downtime, and a write committed 11 s after it began (1 of 4,000). | It is saved before the node serves. |
| cluster | After a lost reply, repeating a finished decommission always failed (2 of 1,500). | It succeeds. |
| cluster | A corrupt store on a full disk reported only the corruption, not why it could not rejoin. | The error names both. |

A fix usually shifts the random draws, so the failing seed no longer replays its schedule. The second,
third and fourth were diagnosed from traces and code, and have not recurred. `src/kv` and
`tests/cluster` have regression tests of the kv and cluster defects.

On commit 6f21369, which has all these fixes, seeds 1 to 3,484 passed.

## Corrections to the simulator

A model that wrote neither the simulator nor these changes reviewed them.

| Change | Verdict |
|---|---|
| A cursor had to follow the page's last link. It may now skip to a sub-partition's bound. | As strict. The old check refused valid cursors. The skipped interval now counts as read and empty, so a skipped link fails linearizability, and a repeated one still fails. |
| At most five writes are in flight for each edge. | The checks are as strict and the workload is lighter: during an outage an edge gets no sixth write, so long queues of retries are untested here. Kept, because the search otherwise gives no verdict. `edge_protocol_test.cc` runs 20 concurrent adds. |
| A copied store counted as a failed disk for as long as it kept its identity. | Weaker, and reverted. It hid a defect: the copy quarantined the new half of any split that it received by snapshot, so one seed lost a shard for good after two further disk losses of five. `old-disks.md` describes the fix. |

## Not covered

Block-level rollback of a disk, `shard recover`, the RESP server, RocksDB and races between threads.
