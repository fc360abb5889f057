# Admission control

[admission-by-destination.md](admission-by-destination.md) and [admission-by-cost.md](admission-by-cost.md) build on this.

## Problem

At three times capacity, 80% of capacity must succeed, and latency must recover within 3 s of the
overload's end. Yet `redis-cli --pipe` and a long redis-py pipeline also offer unbounded load, and
must get no error. To a node, each of them is a socket that never empties.

## Options

Only the last was built; the others were rejected by argument.

| Option | Outcome |
|---|---|
| Stop reading at a window, and never refuse | The queue moves into the clients. Ten seconds at three times capacity leave 20 s of backlog. |
| Refuse whatever exceeds the window | Fails every pipeline longer than the window, and turns a failover into errors. |
| Refuse once one connection's backlog has persisted, as CoDel does | Fails every bulk load that outlasts the threshold. |
| Refuse once several connections have a persistent backlog, bulk loads excepted | Chosen. |

A few backlogged connections delay mainly themselves, because each has its own window. So refusals
begin only when four connections of a node have had a backlog for a second. Waits over 200 ms without
a completion do not count, because they mean an unreachable shard. A connection whose last 256
commands were writes is a bulk load and is never refused for its backlog. A refusal costs the parsing
of the command, an increment and a copy of a constant reply.

## Measurement

`bench overload --scale 0.25 --duration 8` on six nodes of one core:

| Offered a second | Completed a second | Write p99 before | In each of the 3 s after |
|--:|--:|--:|--:|
| 900,000 | 395,000 to 635,000 | 16 to 19 ms | 44, 10, 17 ms |
| 2,100,000 | 420,000 to 654,000 | 26 to 99 ms | 141, 113, 41 ms |

Offering 2.3 times as much did not lower the throughput, so refusals are cheap enough. No shard held
an election. A first attempt on 18 server cores seemed to need 8 s to recover with no refusals. Its
driver had 8 shared cores for 2.7M operations a second, and was probably behind its own schedule.

## A regression that did not exist

Throughput in a 2 s overload seemed to have fallen from 2.1M-2.3M operations a second on commit 22cb77d
to 1.6M-1.9M on b538358, but those runs were on different machines. On one machine, in three alternating
runs of four 2 s steps at 2.6M offered, the medians were 2.21M (1.76M to 2.58M) and 2.25M (1.82M to
2.44M). A step that short depends on steal time and on whether a checkpoint falls into it.

On six nodes of three cores, 4.5M offered requests a second left a backlog in the driver, and the median
latency reached 3.6 s. A driver thread sent up to 2,000 requests in an iteration but read at most 128 KiB
from each connection, which is the suspected cause. It now reads 512 KiB. The only run since had 16% steal
time and a longer backlog, so the change has no measured gain.

## Ten thousand connections

`KV.CAS` and `EDGE.PAGE WITHPROPS` of a hub failed at 10,000 connections with one request each. A shard's
request queue held 2 MiB, and 10,000 swaps of 100-byte values take about 2.7 MB. Each of those pages sent
100 internal reads, which makes about 3 MB for each shard. The queue now takes up to 8 MiB if the memory
budget allows, and the property reads are batched. A run of all commands then had no failure. Two
`EDGE.TYPES` had also failed in a run before the change; that error was not recorded.

## The backlog of an outage

An outage leaves a backlog that looks like overload but drains by itself. A connection whose oldest
request waited over 200 ms is therefore exempt for three times that wait, up to 5 s. The first version
measured the wait for the window instead. Replies from the available shards kept that wait short, and
a restart of all nodes under load refused 260,000 requests.

## Costs

- An overload that consists only of writes, or that arrives on fewer than four connections of a node,
  is slowed down instead of refused, and its backlog drains at the node's capacity.
- The backlog after a long failover is refused in part if it takes over 6 s to drain.

## Slow replies that are no outage

After a cold start every wait exceeded 200 ms, so the exemption was renewed and nothing was refused
([regression-check.md](regression-check.md)). A round now ends when the requests that were pending at its start
have their replies. An outage delays one or two rounds, so from the third slow round in a row the backlog
counts. A unit test covers this; a cold start was not measured again with it.

## Stale input

At first a write that had been unread for 3 s closed its connection. [flow-control.md](flow-control.md)
describes what replaced that. Every delayed read once got a fresh timeout, and a fault test found a reply
at 5.9 s behind a shard without a majority; now only reads delayed by their client's unread replies do.

After a pause of the process, the reactor's timer can run before the sockets that became
ready meanwhile, so `PollMonitor` treats the pause as over only after a millisecond without one.
