# Scaling

All numbers are single runs of the standard workload on the 4-core virtual machines and tunneled
network of `docs/scaling.md`. Rates are thousands of operations per second per machine.

## Problem

The design that was tuned on one machine saturated at 88 on 6 machines, 59 on 12, 35 on 24 and 17.5
on 48: the cluster's total did not grow beyond 24 machines. A machine of the 6 still had a core idle,
but received 62,000 TCP segments a second at a rate of 20. Each reactor flushed to every peer in every
iteration. On loopback that limits itself, because the sender pays for the whole delivery. Here a
single-threaded tunnel pays, so the reactors kept sending and the packets queued.

## Options on 48 machines

Completed rate, and page p50 in ms. An asterisk marks refused requests.

| Design | Offered 20 | Offered 50 | Offered 80 | Seconds to load 10M edges |
|---|--:|--:|--:|--:|
| None | 17.5, 1,081 | 9.9\*, 4,325 | | 15.2 |
| Pacing | 20, 299 | 42\*, 1,229 | | 10.5 |
| Aggregation | 20, 262 | 46, 721 | | 7.7 |
| Both | 20, 94 | 50, 197 | 76\* of 77, 614 | 6.4 |
| Both, 40M edges | 20, 87 | 49, 160 | 78, 467 | |
| Both and two hops, 40M edges | 20, 90 | 50, 221 | 43\* of 77, 1,753 | |
| Both and `--routed`, 40M edges | 18 of 18, 64 | 50, 139 | 60\*, 827 | |

"Of" means that a client missed its start time. The routed design also completed 108\* of 115, more
than any other; its 60 of 80 shows how much a slow machine can disturb a 4 s run.

**Pacing.** A fixed cost per batch came first. On 12 machines with aggregation, 150, 300 and 600 µs
saturated at 76, 89 and 96, and p50 at a rate of 20 fell from 78 to 51 and 48 ms. Such a delay would
hurt on loopback (`threading-model.md`), so the cost became a third of the kernel's minimum round
trip for the link. The smoothed round trip is unusable: delayed acknowledgments made it 34 ms on a
quiet connection.

**Aggregation** divides a node's links by its reactor count, for one copy and one hand-over between
threads. The first version exempted a reactor's replica peers, to keep Raft's path short, and the
table measures that version. But hub sub-partitions gave each node of the 1B-edge graph 108 replicas,
which makes most nodes replica peers. Now every message to a peer takes one reactor, which also keeps
their order. The two were not compared on equal terms: when the second replaced the first during the
load, the round trips of two sampled machines fell from 19 and 12 ms to 10 and 6, and the load rate
did not rise.

**Two hops** double the bytes between nodes. At a completed rate of 63 a machine sent 100 MB/s, near
the network's limit, so on 48 machines they lose. At 1,000 nodes, direct routing would need 3,300
heartbeats a second each way on every node (computed, not run). The threshold of 64 nodes is a guess
between those two sizes; 100 and 300 machines were not run. A proxy is an ordinary router that sends
the request on and returns the response, so it needed no new rule for retries.

**Routing in the client** moves the fan-out to the client, each of whose threads then sends to every
node. It is optional, because stock clients cannot use it.

**Chosen:** pacing always, aggregation above 8 peers, and two hops above 64 nodes.

## What bounds it now

With two hops at saturation, a typical machine spent 1.2 cores in user space and 1.7 in the kernel.
Idle time ranged from 0.5 to 1.3 cores and steal time from 0 to 0.9, and the median round trip of a
machine's links from 7 to 18 ms. The slowest machine delays every connection, and a larger cluster
has a slower slowest machine. Not tried: omitting link times from page replies between nodes, which
would save 6 of their 14 bytes per link.

## `init` on 988 machines

It never completed. The initiator sent the proposal, which lists every node and shard, to all nodes at
once. Its peers closed 4,500 sessions in 32 s, as they do when heartbeats are late, and one failed
call restarts the attempt. The simulator has no bandwidth limit and had initialized 1,000 nodes in
1 s. With 16 proposals at a time, `init` took 15 s. A one-core initiator had become unresponsive
before that change, and was not tried after it.

## The hot hub at the peak: unresolved

Beside 1.5M operations/s and with cold caches, failures among 2M hot-hub operations:

| Change | Reasoning | Failures |
|---|---|--:|
| `hot-reads-per-second` 250 | Each of 192 reactors sees 520 reads a second, below the default for coalescing | 85,000 |
| The same, and a shared retry | After a fetch timed out, each of its reads went to the leader alone | 483,000 |

Neither helped. The default threshold stays. The shared retry was kept, because it only removes
requests. The remaining explanation is the order within a connection: 4.3 adds a second, at 0.3 s
each, block its pages all the time. The run with more connections that should have tested this did
not start.

## Wrong guesses

- BBR's pacing was suspected first, since latency grew with the rate. Its pacing rates were above
  1 Gbit/s.
- Two early sweeps reported wrong answers, and the scripts explain both. In one, overloaded clients
  were still draining a run while others added the next run's edges ("never added"). In the other,
  one client started before the rest had loaded the graph. With a barrier and longer gaps, no later
  run had one.
