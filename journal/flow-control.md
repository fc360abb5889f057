# Flow control for clients

## Problem

Memory was checked after a reply had been built. 2,000 readers of one 1 MiB value took a 512 MiB node to
2.2 GiB. Four clients that did not read made 5 to 16% of the requests of others fail, eight writers of 1 MiB
values got 32% refusals, and a long dependent pipeline was disconnected on an idle cluster.

## Replies of unknown size

Only the last option was built.

| Option | Assessment |
|---|---|
| Reserve the maximum | A reactor of a 512 MiB node would run 18 `KV.GET` at a time, however small the values. |
| Reserve an estimate | It bounds nothing when many connections meet a large value together. |
| **Send the reservation with the read, as a credit** | The shard refuses to exceed it, and the entry node repeats the read with 16 times as much. |

Two rules make repeats rare. A connection's credit follows its recent replies, and a read takes idle
memory in addition. A page with a large `LIMIT` is treated alike, since most lists are short.

## Waiting

Requests over 16 KiB have their own pool, so they cannot delay small ones. Replies are ordered, so the pool
could fill with replies that wait for an earlier request, which waits for the pool. Hence only a connection's
oldest request queues, after the client has taken the earlier replies, and one such request for each node
may exceed the pool. That overdraft also serves a 16 MiB scan on a 128 MiB node. Input buffers work alike.

A request that a shard refuses waits in the router, where its memory is already reserved. It is sent again
within 20 ms, which wastes bandwidth for large writes but needs no queue on the leader.

## Deadlines of a long pipeline

A write's 5 s start when its socket was last seen empty, so a pipeline that takes a minute must fail.
Starting them at the parse would apply writes long after a partitioned client had given up. They now restart
while replies flow and TCP hears from the client's host. Requiring each reply to be acknowledged was rejected
by argument: redis-py reads nothing until it has sent everything.

That [applied writes late](late-pipeline-writes.md), so it now holds for reads only.

## Logins

200 clients with an old password delayed other logins by 30 s. Skipping closed connections would miss those
whose end of stream lies behind a pipelined command. User names now take turns, and the last wrong password
of a name is not hashed again.

## Measurement

Single runs on three local nodes of a busy 32-vCPU machine.

| Load | Result |
|---|---|
| 2,000 readers of 1 MiB, 512 MiB | Peak 97 MiB. The one Python client is too slow for 28% of the replies, which reach their deadline. |
| 1,000 such readers, 128 MiB | Peak 47 MiB, no error |
| 20 slow readers | 0 of 1,985 other requests fail |
| 40,000 dependent commands | All succeed |
| Login beside 200 old passwords | 0.1 s |
| 750,000 offered a second on three cores | 571,000 succeed, against 503,000 on 4e40602, from which other changes differ too |
| `EDGE.EXISTS` of 20 on a hub, 1,700 connections of depth 32, three cores | 41,000 a second against 47,000 at depth 1; 1,035 fail |

For the last row, a reactor with 8,192 requests in progress gives each connection only one, and a command
counts by its internal reads. `KV.SCAN` of 170,000 recently written keys still had no success in that run.
Letting a slow scan keep its share of the window did not change that, so the number in progress is probably
not the cause.

## Pooled connections

A connection now holds its input buffer and its queues inline, and is prefetched. No gain could be measured.
With `run_network.py --mode pooled --no-search --scale 0.03` on three nodes of one core, alternating runs
saturated at 35,200, 30,900 and 40,300 operations a second per core, against 29,700, 36,200 and 36,600 on
4e40602. The bare server reached 73,000 to 90,000 in the same runs.
