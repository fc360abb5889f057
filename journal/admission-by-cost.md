# Admission by cost

[last-resort-refusals.md](last-resort-refusals.md) revises this.

## Problem

A connection's window counted only the bytes of commands and replies, and was the same whatever others suffered. So one
connection with 1,000 pipelined adds, or one page with 10,000 property lookups, put tens of milliseconds of work in front of everyone.

## Design

The queues that matter are in other nodes' sockets, logs and disks, where nothing can be reordered. So the heavy client has to wait at
its entry node, and the signal is the latency of the light clients there (`FairShare`). It is delay-based congestion control for
background traffic, with the classification made by the node.

| Option | Outcome |
|---|---|
| A fixed smaller window | It slows a lone bulk client, and every client on a long link. |
| One adaptive limit for all connections, as in max-min fairness | One monitoring connection would throttle 64 equal pipelines to protect itself. Heavy now means eight times the lower quartile of the connections of the lightest active user. |
| Heavy as soon as the cost in progress is high | A stall of 50 ms makes every open-loop connection heavy at once, and the limit then keeps them behind. It takes three periods in a row, and a connection whose input grows is exempt. |
| No limit after a wait of a second | A long pipeline would be throttled and then flood. The limit doubles with each 250 ms instead. |
| Light traffic counts from 100 commands/s | Failed a unit test: two unpipelined clients that wait 50 ms each send only 40/s, so they were never protected. Their concurrency counts too. |
| Priorities at the leaders | Not built. It would also protect clients of other entry nodes, but not at the disk or in the log. |

One expensive command is not helped by a window. `EDGE.ADDMANY` already ran in slices that follow its own latency, and property lookups
now use the same pacer, with a target of 1 ms of queueing.

## Result

Four nodes of one core with 8M edges in 128 MiB each, at 25,000 operations/s, on a busy machine. The noisy client shared the driver's core. Three
alternating pairs of 6 s; a cell has the range of the others' p99 over the seconds of each run, in ms. Without the noisy client it was 5 to 54.

| Noisy client | Before | After | Its rate before | After |
|---|--:|--:|--:|--:|
| Pages of 10,000 links with properties (slices alone) | 36-115; 55-128; 21-48 | 9-15; 8-19; 7-10 | 26; 15; 37 | 6; 8; 7 |
| Pipelines of 1,000 adds (the window alone) | 39-56; 33-62; 30-50 | 17-49; 25-76; 28-44 | 24,000; 25,000; 32,000 | 22,000; 19,000; 23,000 |

The property scan no longer shows, and pays with three quarters of its rate. **The adds miss the target of 20 ms:** the others' median fell from 8-20 ms to
4-11 ms, but their tail only a little. Shrinking the window when 3% of the writes alone are slow gave 16-77, 19-36 and 34-48 ms against 22-32, 13-26
and 19-110, so it was not kept. One suspect is that the usual latency is also learned at the smallest window, and so rises with the heavy client's
effect.

`run_deployment.py --mode noisy-clients --nodes 3 --cores-per-node 1 --size 0.01 --memory-mib 128 --rate-per-core 5000`, once for each program, with
periods of 2 and 3 s. The earlier program also lacks the detector and blind apply.

| Others' p99, ms | Alone | Scan | With properties | Adds | Purge | Backup |
|---|--:|--:|--:|--:|--:|--:|
| Before | 8.3 | 8.8 | 15.1 | 38.9 | 664 | 12.9 |
| After | 8.7 | 10.1 | 13.6 | 16.0 | 18.4 | 14.6 |

## Limits

- A heavy client on a reactor without light clients is not slowed, although it delays those of other reactors.
- A user whose load is spread over thousands of light connections is not heavy.
- The cost does not know whether a list is cached. The window follows the resulting latency, but 100 pipelined cold pages are not heavy.
