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

## A cold cache

With those changes a rejoin at 900,000 operations a second still had a p99 of 40 to 70 ms for 14 s. The
node loaded about 100,000 keys a second, each for one blocked entry or read, and the load threads took
more than a core from its reactors. The figures below are from 20M edges at 700,000 operations a second,
on a machine whose p99 without a fault varied between 7 and 30 ms. Each is one run, read from a timeline
of 100 ms steps.

| Change | Before | After |
|---|---|---|
| Scan each shard into the cache, and defer a follower's replay until then | 60,000 to 156,000 loads a second while the replay ran beside the scan | 0 once the key filter is built. The scans take 1.4 s of CPU for the node. |
| Defer it also until the key filter is built | 119,000 loads of absent keys in one second | 0 |
| Defer it from the start, until a leader is heard | p99 of 70 to 129 ms in the first 200 ms | 12 to 31 ms in three runs, and 87 ms in one beside compilers |
| Send a follower three times what the log grows by, instead of 512 KiB a round trip | p99 in the second after a pause ends: 120 ms at 900,000, but 25 ms at 800,000 | 17 and 22 ms at 900,000 |
| One busy leader every 100 ms | 53 ms during six simultaneous transfers | 8 to 22 ms, as without transfers |
| A transfer waits until its target lags by 16 entries, and is not paced | 39 to 43 ms, because a paused log does not grow | Not measured separately |
| Free retained entries 128 at a time | Reactor stalls of 25 to 29 ms in a profile | Not measured separately |
| Pause 100 ms before removing a spare log segment | Sync stalls of 10 to 22 ms after the replay | Not measured separately |

A deferred follower still logs and acknowledges entries, so its shard regains three durable copies
before the replay ends. It applies at once if it becomes the leader, if a checkpoint is needed, after
20 s, or before its backlog would withhold acknowledgments. If its leader fails meanwhile, it lets the
other follower campaign first. `status` reports its shards as under-replicated, so that a rolling restart
waits.

Refusing clients until the cache is warm would remove the node from every request's path. It was not
built, because a client that knows only that node would then wait 10 s instead of 20 ms.

## Repair

Five nodes rebuilt 18 replicas in 4 s, with a p99 of 50 to 89 ms.

| Cause | Change |
|---|---|
| Balancing ran beside the repair and added half as many moves again | It waits for the repair |
| Snapshots took 0.35 to 0.40 cores of each node | A quarter of the rate while a reactor is busy: 0.23 to 0.31 |
| All reactors started their snapshots' checkpoints together | A node starts one busy replica every 2 s, and receives two at a time |
| A full checkpoint for each snapshot took 0.24 to 0.32 cores | Snapshots read the change file: 0.11 to 0.17, against 0.09 without a repair |
| A new replica applied with a cold cache | It is warmed before the leader sends entries |

The price is time: under load the repair takes about ten times as long. An idle cluster is not slowed.

## Restart of the full graph

Earlier restarts were timed on 20M edges. On 40M, with change files to absorb, one took 10 s.

| Variant | Serves after, s |
|---|--:|
| Leaders replay with loads, which now also merge patches; they spread 3 to 11 for each node | 10, 9 |
| A leader's shard is scanned first; other voters campaign only after their own replay | 6.0, 4.0 |
| And every leader's shard is scanned in the foreground (another machine) | 5.2 |
| And compactions and file deletions wait after a start | 4.2 |

## Result

On 40M edges at 900,000 operations a second, the worst second from 3 s on had a p99 of 23 ms after a
kill, 15 ms after a pause and 29 ms with an erased disk. Before these changes and partial checkpoints, a
graph of half the size gave 70, 120 and 65 ms on another machine. A repair still has single seconds of up
to 80 ms, whose cause was not found. Earlier spikes of that size coincided with stalls of the shared disk.

## Mistakes

- The first version replayed all shards together until the control entries were applied, and one run
  still took 5.0 s. Shards with such entries now go first.
- That change deadlocked a merge that waited for a deferred right half (simulator seed 173). The turn
  now goes to a replica that can be deferred.
- The delay of a deferred follower's election also applied to first voters in a restart, so the two
  nodes that opened last led no shard for 5 s and another led 16.
- One rejoin ended with a reactor that never sent again. `INFO` started a job for one reactor from
  another's thread. When the job finished before the coroutine had suspended, the reply ran on the wrong
  thread and could lose the owner's flush task. This was inferred from a profile, in which the sends
  stop at an `INFO` request, and from the code; it was not reproduced, and has no test.
- `status` called a shard healthy while a voter was still quarantined (simulator seed 196).
