# Failover, rejoin and restart

## Problem

`benchmarks/run_failover.py` on 6 nodes of 3 cores at 480,000 operations a second showed that elections
were already fast: lists served 0.1 s after a kill and 1.3 s after a pause. The return of a node was
slow. Its rejoin stalled every connection for 0.9 and 1.7 s in two runs, and a restart of all nodes took
5.1 s. The machine was shared, and its p99 without any fault was 20 to 40 ms.

## Rejoin

The stall began when the node's leader count rose. A follower acknowledges entries before it applies
them, so it looked current while it had up to 2 MiB per shard to apply with a cold cache. A shard pauses
until its new leader has applied everything, and replies are ordered, so one shard stalls every
connection.

| Change | Reason |
|---|---|
| A node takes no leader until no replica has had 128 KiB unapplied for 1 s | The stall above. A transfer now takes 6 to 13 ms. |
| 512 KiB in flight to a follower instead of 4 MiB | All shards sent their backlog at once, ahead of the replies to the node's own clients. That second had a p99 of 370 ms. |
| One replica of a reactor replays at a time | Iterations stay short, and fewer loads compete with the reactor. |
| The key filter's startup scan pauses like other background work | It takes about 2 s of CPU while the node already serves. Two alternating cold starts with and without the pauses showed no difference. |

The first three together lowered the worst second's p99 from 1,737 ms to 80 ms (the latter at 396,000
operations a second). They were not measured separately. What remains is probably the cold cache: at 130,000
operations a second, six newly started nodes of one core have a p99 of 30 ms, and 20 ms after 8 s.

A resumed node discards its stale connections, and lingered on them for 250 ms while clients kept
sending. Closing its side at once cut the failures of that second from 4.6% to 0.2% of the requests.

## Restart

Replay is bound by CPU, at about 15 µs per write or 0.1 s per MiB: 44% engine reads for the cold cache,
30% applying, and 12% the key filter's scan. A reactor's full log of 43 MiB takes 4.5 s.

| Option | Outcome |
|---|---|
| Checkpoint twice as often | Not tried. Checkpoints and compactions already take 18% of the CPU at peak. |
| Sort the replay's loads | Not tried. 4,096 pending keys rarely share a block, so the estimated gain was under a quarter. |
| Elect first, and replay the leaders' shards first | Chosen. A shard needs one applied replica, not three. |

Replicas vote and append once the reactor has replayed its splits, merges and configuration changes. The
remaining commands are an ordinary apply backlog that does not withhold acknowledgments. First voters
get a lead of 300 ms in these elections, to spread the urgent work. The spread is imperfect, because a
first voter with a shorter log cannot win: in one run a node led 9 of 36 shards and another 2.
Checkpoints wait for the replay, since they would copy the unapplied entries.

Four restarts at 396,000 to 600,000 operations a second now served after 3.3 to 3.9 s, against 5.1 s in
both earlier runs.

## Mistakes

- The first version replayed all shards together until the control entries were applied, and one run
  still took 5.0 s. Shards with such entries now go first.
- That change deadlocked a merge that waited for a deferred right half (simulator seed 173). The turn
  now goes to a replica that can be deferred.
