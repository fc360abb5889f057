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

## First result

On 40M edges at 900,000 operations a second, the worst second from 3 s on had a p99 of 23 ms after a
kill, 15 ms after a pause and 29 ms with an erased disk. Before these changes and partial checkpoints, a
graph of half the size gave 70, 120 and 65 ms on another machine. A repair still had single seconds of up
to 80 ms.

## The remaining stalls

A temporary patch logged each reactor iteration over 5 ms with its own CPU time, each sync over 8 ms, the
driver's misses every 50 ms, and each checkpoint, snapshot and warming. The `perf` samples inside each long
iteration named its cause. The evidence for each change is that its stalls left the trace; only their sum
was timed.

| Stall | Cause | Change |
|---|---|---|
| 190 to 370 ms, and hundreds of 8 to 30 ms | A node returned after the repair. Its replaced replicas had no leader, so they were replayed urgently. Destroying them needed a checkpoint, which copied their unapplied entries on the reactor. | Replicas with a long replay are checked at the start. One that has applied nothing is destroyed without a checkpoint: all 18 within 35 ms of the start. Others wait for the end of the replay. |
| 5 to 10 ms, every 20 to 30 ms | jemalloc purged the entries that had been retained for the failed node, on a reactor | A background thread purges 256 KiB at a time, on nodes of 2 GiB or more |
| 11 to 20 ms after a checkpoint | A purge too, probably because jemalloc purges 8 MiB of adjacent free pages at once | The same |
| 5 to 22 ms during warming | Huge-page faults. The cache grew so often that under 1,000 requests arrived in between, which counted as idle. | The rule also considers the request rate |
| 28 to 46 ms with an idle CPU, on a new process | Inferred: the kernel waits for an RCU grace period when it grows the descriptor table | The table is grown before threads start |
| None, but misses while snapshots were created | Their checkpoints and scans each took a third of a core | A seventh while the reactor is busy. The rebuild took 33 s instead of 30. |
| 50 to 140 ms, 20 s after a restart | The replay timed out with a backlog, which the first checkpoint copied | Checkpoints wait 5 s longer than followers |

After a restart the last shards served over 1 s later than most. Their first voters had shorter logs and could
not win, so some reactors warmed and replayed four shards. The winner now transfers the leadership to the first
voter before it replays anything.

Alternating runs at 1,080,000 operations a second. The p99 is that of the whole window from 3 s on.

| | Before (95db53b) | After |
|---|---|---|
| No fault, p99 in ms | 10.8, 7.7, 11.1 | 7.3, 7.7, 8.4 |
| `kill`, p99 in ms | 9.3, 9.2, 13.4 | 8.6, 8.6, 10.6 |
| `kill`, worst second | 11, 17, 28 | 13, 14, 18 |
| `repair`, p99 in ms | 84, 89 | 14.3, 19.2, 500 |
| `repair`, slow seconds of the 20 after the return | 20, 19 | 6, 7, 1 |
| Restart, seconds until it serves | 3.55, 3.89, 3.68 | 3.29, 2.94, 3.28 |

The later `repair` runs (574b9a8) also have the changes of `background-pacing.md`; the other rows (ab2f131) do
not. A time limit left two `repair` runs before. The restart that once took 5.3 s took 3.7 s on this machine
without any change, so most of that difference is the machine or the run.

Not fixed:

- The 500 ms run stalled before any rebuild, and three more runs did not repeat it. In a trace on a shared
  disk, stalls of that length were syncs of up to 690 ms on all nodes at once.
- The 20 s after a replaced node's return still have seconds of 20 to 60 ms, and two of about 150 ms. They were
  not traced. Each replica that moves back costs its source a full checkpoint.
- When a paused node resumes or a killed one exits, the other nodes spin for 10 to 110 ms on a lock of the
  kernel's page allocator. Separate machines do not share that lock.
- A killed process closes its sockets only after its memory is freed. With a cache of small pages that takes
  0.3 to 0.4 s, and warming under load now always makes such a cache.
- One virtual CPU stopped for 10 to 25 ms about once a second, without any sample, at 0.2% steal time.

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
