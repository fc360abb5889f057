# Raft without heartbeats

## Problem

A node holds thousands of replicas, and an idle node must use under 2% of a core. Ticks and
heartbeats for each group cannot meet that, but textbook Raft relies on them for failure detection,
leader stickiness, check-quorum, retransmission and spreading the commit index. A replica can also
return with an old copy of its disk, which Raft's model excludes.

All numbers come from `TestGroup` (simulated time, 0.1 ms one way, 1 ms sync) unless stated.

## What replaces each use of a heartbeat

| Use | Replacement |
|---|---|
| Failure detection | The transport reports a node as down. A request on a follower also probes a leader that has been silent for 250 ms. |
| Stickiness | A follower with a leader refuses a pre-vote and probes that leader. It forgets the leader after six unanswered probes. |
| Check-quorum | Eight failed checks of 250 ms, only while an entry or a read round is pending. A probe starts a read round, so an idle leader without a majority cannot hold its remaining followers. |
| Retransmission | An empty append, only to a follower that is behind and not down. |
| Commit index | The next append, or an empty one after 3 ms; after 60 ms in a busy group (`group-cost.md`). |

An append does not count as contact with the leader unless it raises the commit index. Otherwise a
leader that can send but not receive would keep its followers indefinitely.

A follower's acknowledgment states what is durable instead of waiting for the sync. It therefore
answers an empty append during a 10 s sync, and a slow disk causes no election.

## Failover

Candidates start at random within 15 ms. A replica that grants a pre-vote abandons its own, so two
simultaneous candidates would both yield and wait. A random tie-breaker in the pre-vote makes exactly
one yield. Time from the report of the failure to the new leader's first commit, 10,000 seeds each:

| Voters | Tie-breaker | p50 | p99 | Maximum |
|--:|---|--:|--:|--:|
| 3 | No | 8 ms | 83 ms | 126 ms |
| 3 | Yes | 8 ms | 17 ms | 18 ms |
| 5 | No | 6 ms | 120 ms | 207 ms |
| 5 | Yes | 5 ms | 13 ms | 17 ms |

Short timeouts would livelock on slow disks. A replica whose vote is still being synced therefore
neither starts nor grants a pre-vote, and a candidate keeps its votes while it asks again.

## Copied disks

The first rule was: a quarantined replica waits until enough voters to intersect every majority have
reported their term and last position. It had four defects.

1. **An acknowledgment outlives the disk.** With five voters, the leader holds A's acknowledgment,
   A is restored, the three others report without the entry, and then one of them acknowledges it.
   The entry commits on two real copies. A reporter now changes a token in its messages, and a
   leader or candidate that sees a new token discards what it has counted. Without the token,
   `ForgottenAcknowledgmentDoesNotCompleteLaterQuorum` commits the entry. Raising the term at each
   report was rejected: it forces an election, and does not cover a candidate of a later term.
2. **The configuration is as old as the disk.** Reports carry the reporter's configuration, and the
   voters of the most recent log must report.
3. **Reporters can be quarantined too.** Their reports count only once every voter has reported,
   which also resolves the case in which all disks are copies.
4. **A learner had the most recent log.** It cannot campaign, but its report set a vote floor that no
   voter reached, and it refused a candidate whose uncommitted configuration had promoted it.
   Leaving it out of reports alone still left 23 leaderless groups in the randomized test's longer
   runs. Its log now restricts neither, which is safe because the earlier voters also hold every
   committed entry that it has.

The first three were found by reasoning and the fourth by the randomized test. That test also showed
that a removed replica's pre-votes caused endless probes, so the group never idled. After these
changes 90,000 seeds of 1,000 steps passed.

## Cost

One thread drove all three replicas of a group, without encoding or I/O, a million times: 0.87 µs to
propose, replicate and commit an entry, and 0.23 µs for a read round. Both are far below one socket
exchange, so the remaining vector allocations were left alone.
