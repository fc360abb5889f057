# Admission control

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

`bench overload --rate 170000 --scale 0.03` on three nodes of one reactor, one run on a machine with a
load average of 56 on 32 vCPUs:

| Phase | Offered a second | Completed a second | Read p99 |
|---|--:|--:|--:|
| Before | 102,000 | All | 55 to 180 ms |
| 8 s of overload | 510,000 | 195,000 to 292,000 | Refusals |
| First second after | 102,000 | All but 688 | 94 ms |
| Then | 102,000 | All | 29 to 42 ms |

No checked answer was wrong. The machine was too busy for a p99 under 20 ms in any phase, so this
shows a return to the earlier latency within 2 s, not the absolute target.

## Costs

- An overload that consists only of writes, or that arrives on fewer than four connections of a node,
  is slowed down instead of refused, and its backlog drains at the node's capacity.
- The backlog after a long failover is refused in part if it takes over a second to drain.

## Stale input

Backpressure conflicts with the rule that a connection unread for 3 s is closed. Input that the
node's own limits delayed therefore closes the connection only at its first write; reads are still
answered. At first every delayed read got a fresh timeout, and a fault test found a reply at 5.9 s
behind a shard without a majority; now only reads delayed by their client's unread replies do.

After a pause of the process, the reactor's timer can run before the sockets that became
ready meanwhile, so `PollMonitor` treats the pause as over only after a millisecond without one.
