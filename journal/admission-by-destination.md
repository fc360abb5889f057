# Admission by destination

[last-resort-refusals.md](last-resort-refusals.md) revises this.

## Problem

On 24 machines, 57% of the peak failed while the median server's reactors used a quarter of their cores. One disk was
saturated. Replies are ordered and every connection reaches every node, so all windows filled, and the entry nodes refused
commands for healthy shards too ([admission-control.md](admission-control.md)).

Four nodes of one core reproduce this at 36f6e7a: 8M edges in 128 MiB each, 50,000 operations/s (a quarter of saturation),
and one node without clients limited to 600 reads/s for 10 s. That node's share is 29% of the operations: a quarter of the
reads, and the 44% of the writes for which it leads either direction. Goodput fell to 5,000 to 15,000/s, 60 to 82% failed, the
median success took 2 to 6 s, and connections expired.

## Design

Two questions have different owners, because no place has the information for both.

**Which commands?** The router knows. Every 20 ms during an overload, and otherwise every second, it scans its pending
requests and computes their mean age for each leader and shard (`DestinationLimiter`). That needs no work for each request,
no message and nothing from the storage engine. Each destination has an admitted share, which falls while the age exceeds its limit
and the count is not falling, and otherwise rises. A handler draws against the share before it starts any work.

**Whether at all?** Only the connection knows. To a router, sustained overload, a finite pipeline, a closed loop at saturation
and the backlog of a failover all look like a standing queue. They differ in that only an overloading client's unanswered
input keeps reaching new maxima while replies flow (`LoadShedder`). A connection without a pipeline cannot show growth, so many of
them that all wait long count instead.

| Option | Outcome |
|---|---|
| The leader refuses when its queue is old, as CoDel does | Not built. It cannot see the queue in its sockets, and it cannot tell whether the client would rather wait. It could refuse only the cache misses of a slow disk, which would fail fewer reads. |
| A concurrency window for each destination | Not built. At full size a router has about 5 requests at each node, so a window of 1 is still too coarse, and a write's second leader gets its request from another router. |
| The latency of completed requests as the signal | Not built. It is as late as the queue is long. Its minimum is blind to a slow disk, because 94% of the reads hit the cache. The mean age of pending requests weighs each by its duration, so those 6% dominate. |
| The latency of a write as a sample | It would blame the index shard's leader for a slow reverse link. The `Commit` that this router sends as a coordinator is sampled instead. |
| Remove the refusals at a full window | Kept. When the entry node itself is the bottleneck, no destination stands out, and that refusal needs no request object, claim or route. |

## What failed

Each row adds to the previous one, in the reproduction above, on a busy machine. Figures are of the last 4 s of the fault.

| Version | Goodput | Failed | Successes' p50; p99 |
|---|--:|--:|--:|
| 36f6e7a | 6,000 to 11,000 | 33 to 63% | 850 to 4,500 ms; 1.9 to 5.4 s |
| Shares with a floor of 1/512. A delay that refusals do not lower becomes the baseline. | 19,000 to 34,000 | 33 to 39% | 500 to 1,300 ms; 1.4 to 3.9 s |
| No floor, that baseline at most 10 ms, and old reads abandoned: one run | 10,000 to 41,000 | 54 to 67% | 2 to 2,300 ms; 1.7 to 3.6 s |
| The same in three more runs | 34,000 to 40,000 | 20 to 29% | 1 to 10 ms, as before the fault; 74 to 332 ms |

- **A floor is too much.** One admitted command in 512 blocked each connection for a second, every few seconds. Now the share can
  reach zero, and a read that outlasts six age limits fails at once but stays in the router as a sample. A write cannot be
  abandoned, and the few that are admitted are the remaining tail.
- **Some queues do not respond to refusals.** The slow node's followers alone needed more reads than its disk had. Taking the
  resulting second as its baseline passed that second on to every client.
- **A healthy node's read can wait for the slow node,** when it finds an undecided intent. One such read among two pending ones
  cut a healthy node's share to 2%. A node with under an eighth of the worst one's total waiting time is now left alone.
- **A queue passed to the next leader.** Requests were first counted for the leader of their current route. In the simulator, a transfer away from
  the slow node then refused 96% of all commands. They now count for their receiver, and a share falls only while further requests become overdue.
- **Counting growth at input was dropped.** Growth is seen only at replies, which are rare behind a very slow node. Counting it at input too, while
  some connection got replies that had waited half as long, refused 3,217 of 10,000 commands in the simulator when a link merely became 200 ms longer.
- **Equal steps oscillate on long queues.** In the unit test's model with all nodes overloaded, the servers were idle 23% of the
  time, and the refusals that emptied all queues also lowered the limit. Steps now shrink with the limit, which falls slowly. They
  are idle for under 3%.

## Result

The same cluster, with the slow-node detector and blind apply in both programs, on a machine whose load average was about 100. "Before"
lacks this change and admission by cost. One node is limited to 1,500 reads/s from second 2 to 12, and the detector moves its leaders meanwhile.
Three alternating pairs:

| | Before | After |
|---|--:|--:|
| Failed, of 500,000 offered during the fault | 41,000; 73,000; 58,000 | 45,000; 33,000; 38,000 |
| Of those, timeouts and closed connections | 25,000; 12,400; 6,600 | 0; 0; 0 |
| Seconds of the fault with a median success over 100 ms | 9; 7; 6 | 2; 1; 2 |

| Second pair, second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before: goodput, thousands | 50 | 13 | 24 | 23 | 23 | 23 | 52 | 99 | 64 |
| Failed, % | 0 | 0 | 7 | 24 | 38 | 37 | 26 | 11 | 3 |
| Successes' p50, ms | 7 | 918 | 2,163 | 2,884 | 2,556 | 1,786 | 860 | 124 | 17 |
| After: goodput, thousands | 50 | 16 | 66 | 41 | 44 | 47 | 50 | 49 | 49 |
| Failed, % | 0 | 8 | 22 | 21 | 11 | 4 | 0 | 0 | 0 |
| Successes' p50, ms | 2 | 664 | 64 | 2 | 5 | 5 | 5 | 6 | 4 |
| Successes' p99, ms | 13 | 1,409 | 1,049 | 274 | 115 | 93 | 25 | 20 | 14 |

**At 600 reads/s, one pair showed no gain.** Both programs completed 1,000 to 11,000 operations/s for 4 s and closed connections, because
the queue of the first second outlasted the 5 s timeout, and then the leaders moved.

Goodput in thousands a second against the offered load of all nodes, beyond memory; the mean of the last 6 s of one 8 s run each:

| Offered | 100 | 150 | 200 | 300 | 300, another pair |
|---|--:|--:|--:|--:|--:|
| Before | 103 | 116 | 124 | 130 | 134 |
| After | 99 | 121 | 137 | 187 | 116 |

Saturation varied from 93,000 to 134,000 between these runs, so they show no collapse and no gain.

`run_deployment.py --mode overload --nodes 3 --cores-per-node 1 --size 0.01 --memory-mib 128`, once for each program, with steps of 2 and 3 s. The earlier
program also lacks the detector and blind apply.

| Offered, times the saturation rate | 1 | 1.25 | 1.5 | 2 | 3 |
|---|--:|--:|--:|--:|--:|
| Before (saturation 178,000): goodput, thousands | 178 | 217 | 118 | 200 | 235 |
| After (186,000) | 185 | 188 | 221 | 215 | 218 |

Three times a capacity of 75,000 was below saturation and was served. From 3 s afterwards p99 was 28 ms, which misses the target. A quarter of a
node's CPU, unpipelined connections, retrying clients and several reactors were not measured with the final version.

## Limits

- Refusals begin 0.5 to 2.5 s after the fault. The queue that has built up by then must drain at the slow node's rate, which took
  up to 5 s above, and commands for healthy shards are refused meanwhile. Holding requests in the router before they are
  refusable would shorten that.
- A node that is slower but keeps up causes no refusal, so its delay reaches every pipelined connection until its leaders move.
- A removal is judged by the newest sub-partition of its reverse list, because only the shard knows its time.
