# Scaling

All numbers are single runs of the standard workload on the virtual machines (4 cores unless stated) and tunneled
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
hurt on loopback (`threading-model.md`), so the cost became a share (then a third) of the kernel's minimum round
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
heartbeats a second each way on every node (computed, not run). On 100 one-core machines they win: write p50 was 133
against 219 ms at a rate of 1, and 166 against 557 at 3, with half the packets or fewer. The threshold
of 64 nodes lies between 48 and 100. A proxy is an ordinary router that sends
the request on and returns the response, so it needed no new rule for retries.

**Routing in the client** moves the fan-out to the client, each of whose threads then sends to every
node. It is optional, because stock clients cannot use it.

**Chosen:** pacing always, aggregation above 8 peers, and two hops above 64 nodes.

## Wake-ups and packets

With those choices, 12 machines had a write p50 of 28 ms at a rate of only 5. Each sent 12,500 packets
a second at that rate and 14,000 at a rate of 50, and 1.2 cores went to the network outside the
server. The reactors together spent as long waiting for a core (1.0 to 1.2 s a second) as running.
Four busy threads of idle priority raised the bare network's p99 from 7–12 ms to 21–27 ms. So the
cores' contention delays packets, and the packets cause the contention.

| On 12 machines | Write p50 / p99 at 50, ms | CPU per operation, µs | Write p50 at 100 |
|---|--:|--:|--:|
| A third of the round trip per batch | 49 / 80 | 26.0 | 152 |
| 1 ms per batch | 48 / 85 | 25.8 | 76 |
| 2 ms per batch | 61 / 88 | 24.2 | 79 |
| 1 ms, and unpinned reactors | 50 / 91 | 23.5 | 95 |
| The same, with a time slice of 5 ms | 46 / 73 | 23.4 | 85 |
| 1 ms, unpinned, and nice 10 | 47 / 73 | 23.4 | 111 |
| 1 ms, and iterations of at least 0.5 ms | 45 / 60 | 20.7 | 71 |
| 1 ms, and 3 reactors on 3 of the 4 cores | 46 / 68 | 20.9 | 62 |

| On 48 machines: batch cost, longest delay, shortest iteration | At 50 | CPU, µs | At 90 |
|---|--:|--:|--:|
| A third, 8 ms, none | 150 / 1,786 | 26.3 | 1,196 / 3,277 |
| A third, 8 ms, 0.5 ms | 112 / 381 | 22.9 | 414 / 2,785 |
| 0.7 ms, 8 ms, 0.5 ms | 105 / 803 | 22.6 | 252 / 2,720 |
| 0.7 ms, 8 ms, 1 ms | 93 / 170 | 20.5 | 199 / 1,130 |
| 1 ms, 16 ms, 1 ms | 104 / 483 | 20.4 | 137 / 319 |

**Chosen:** two thirds of the round trip, at most 1 ms per batch and 16 ms in all, and iterations of up
to 1 ms while a batch waits. A minimum iteration time hurts on loopback (`threading-model.md`), but no
batch waits there. On 6 machines, two groups saturated at 120 and 131 with half that cost, four at 125
to 171 with it, and two at 125 with twice as much. The price is paid on a network with long round trips
and cheap packets, where a busy link now waits twice as long; no such network was available.

Leaving one core to the tunnel also helped on 48 machines (p50 197 against 360 ms at 110). It stays a
choice of the operator, `taskset` on the server, because it would waste a core on other networks.

## Lists that are hot only in total

A reactor coalesced a list's reads from 2,000 a second. With 192 reactors, a leader could get 384,000
a second before any did. The hot hub's 100,000 pages are 140 MB/s from one machine, about what this
network can carry. The standard workload's most popular lists had the same effect on a smaller scale:

| Rate per reactor at which a list is hot | Bytes sent by the busiest machine at 90, relative to the median |
|--:|--:|
| 2,000 | 1.35 to 1.58 |
| 187 | 1.33 to 1.35 |
| 75 | 1.12 to 1.16 |

The rate now falls with the reactor count to the power 1.5, from 18 reactors on, down to 75. That is
two samples in a measuring window.

## The hot hub at the peak

Beside 2.4M operations/s the hot hub failed 15% of its requests. Two earlier attempts, beside 1.5M and
with cold caches, had not helped: a threshold of 250 reads a second (85,000 failures of 2M), and with
it a shared retry (483,000). The shared retry was kept, because it only removes requests.

There was a second cause. A connection's pages of a list wait for its adds to that list, and the
reverse. Each of 192 connections sent 4.3 adds a second, and an add took 0.3 s, so it could never catch
up. With the lower threshold, the shorter latencies above and 1,536 connections, no request was
refused. Those three changes were not separated. At half the rate, 3,072 connections and 192
connections with `--separate-writes` gave the same page p50, 48 and 49 ms.

## The stall after a rejoin

Service once stopped for 2 s, 11 s after a machine's restart. It has not recurred since a restarted
node warms its cache and catches up before it takes leaders (`failover.md`). That makes a leader with
a cold cache the probable cause, but no profile of the stall exists.

## Idle nodes

At 988 machines the median node used 1.4% of a core and the worst of 98 used 2.5%. Placement queried
about 14 peers twice a second and gossip one more. Any traffic counted as a use of its session, which
then exchanged heartbeats for 6 s, so they never stopped. Four changes were made together:

- Only one-way messages count as a use. A call watches its peer while it is outstanding.
- A replica peer without traffic gets a heartbeat every 300 ms instead of 100. The timeout is the same.
- While no load changes, the interval between placement queries grows to 5 s.
- A tick visits the connected peers, and not every member.

The median at 1,000 machines fell to 0.9%. In a profile of 240 processes, most of the rest is the
kernel's work for about 80 packets and 67 wake-ups a second.

## `status` on 988 machines

The first `status` listed live nodes as down: one node opened 987 sessions at once, and gave each call
1 s. A longer timeout would only move that limit, and would slow every `status` with a silent node.
Now about 32 delegates each ask a share of the nodes, and a node without an answer is asked again
through another delegate.

## Bulk loads on many small nodes

240 processes on 8 cores loaded only 9,700 edges a second. With 480 shards nearly every edge has its
own commit message, which takes two hops and its own log syncs. With 162 connections the client also
halved its batches down to about 80 edges, because their latency stayed above 1 s. Separate machines
have the cores for this, so it was left alone. Not tried: grouping a load's edges by both shards.

## `init` on 988 machines

It never completed. The initiator sent the proposal, which lists every node and shard, to all nodes at
once. Its peers closed 4,500 sessions in 32 s, as they do when heartbeats are late, and one failed
call restarts the attempt. The simulator has no bandwidth limit and had initialized 1,000 nodes in
1 s. With 16 proposals at a time, `init` took 15 s. A one-core initiator had become unresponsive
before that change, and was not tried after it.

## Loading 1B edges

The first attempt filled four 8 GB disks at 1.15 GB of data each: 4.6 GB of table files, and 3.3 GB that
awaited their gradual deletion. With partial checkpoints and immediate deletion on a tight disk, the one
machine left on such a disk lasted until 2.07 GB, at 98% of the load.

At that time 384 connections were adding to one hub. Nine clients exited with `INDETERMINATE`, because
their writes kept expiring; whether the stopped node or the number of connections caused that is not
known. The checker then found hub edges missing. An import of the missing ranges restored only four
clients' shares, because `generate FILE` and `generate --load` number their batches differently. The 502
distinct edges in the checker's reports all lie in the last million of a failed client's share.

### What takes the space

Six 8-core machines with 8 GB disks loaded 128M edges, 2.1 GB each. Three stopped at 98%. In a repeat with
larger disks on five of them, a node's peak had 4.4 to 6.2 GB of tables, about 1 to 2 GB of unfinished
compaction output, 0.8 to 1.3 GB of log and change files, and up to 1 GB awaiting deletion. The tables were mostly
old versions of lists: compaction was at its limit of 108 sorted runs, and nothing tied it to the free space.

`FullCompactor` now starts a full compaction when the free space falls below 1.75 times the tables, and
delays commits that would take the space for its output. In the same test no node stopped, and the peaks
were 6.4 to 6.7 GB on the five nodes sampled to the end. While commits waited the log grew to 2.3 GB.

It then failed on 1B edges and 24 machines: two nodes filled 24 GB with 18 GB of tables, and no node
had started the compaction. For root, RocksDB's `GetFreeSpace` reports `f_bfree`. Those file systems
had about 200 GB of reserved blocks that root could not use, and the 8 GB ones almost none.
The engine now reads `f_bavail`; the load was not repeated.

`SpaceReclaimer` also started full compactions, without a check of the free space; it filled one disk twice,
which that node survived. It now requests them from `FullCompactor`. The output's size is unknown in advance.
Requiring space for all tables would be safe, but a disk that is half full of garbage would then never be
reclaimed. So the check uses the largest sorted run less the estimated deletions, and a compaction that
outgrows the estimate is cancelled before the disk is full. Unit tests with simulated free space cover this;
it was not run on machines. RocksDB's automatic compactions remain unchecked.

### Loaders

`generate` retried for 15 s, and `import` for 60 s, both with an unchanged batch of up to 8,192 edges. Now both
retry for 60 s, and each failure divides the batch by 8. A unit test covers batches that keep expiring. The
gain on machines was not isolated. There 384 connections loaded nearly all of 1.02B edges in 310 s, but the
two full disks and a deliberate kill took three nodes down within 20 s, and 11 loaders gave up after
their 60 s. Repeating their shares took about 20 s.

## Failures after a rejoin

On that graph, 0.046% of the requests failed from the restart until about 30 s later, which is 1 / 47² of
them: one machine's requests to one other. The network was reconnected in the same second as the restart,
and it retries a missed configuration every 30 s, so one link may have stayed down. But a second node was
dead and returned at about that time, and the restarted one had 2 GB to warm, so a defect is not excluded.
The node's log was lost. Runs on 170M and 540M edges had no such failure, and neither had a restart
beside a dead node among 20 local processes with 1M edges.

A reading of the transport found no state that lasts 30 s. Cutting one link among 6 machines for 14 s gave
the same pattern: latencies of 4.8 s, then a steady share of `UNAVAILABLE`, which ended within a second of
the link's return. So the link probably was down, and the defect was that one link could fail requests at all.

A replica's answer to a leader query now says whether it reaches the leader. After 400 ms of searching, a
router whose own link is down uses that replica as a proxy, and keeps searching. The delay is meant to keep an
ordinary failover off this path.

| One link cut, 1.68M requests | Failed | Latency |
|---|--:|---|
| Before | 55,787 | Write p50 of 4.8 s at first, and above 1 s for 9 s |
| Through a replica | 0 | One delay of up to 1.6 s, then p99 of 57 to 91 ms, against 54 to 71 before the cut |

## The peak on 8-core machines

The guess was that 24 machines of 8 cores, with a quarter of the pairs, would have a lower latency than 48
of 4. Six of them had completed 200 each. Only 21 remained for the measurement: two had stopped in the load,
and one virtual machine was lost. In the first run, half of the standard clients still listed that machine
and missed their start, hence 1.2M operations/s. Of the second run, half of the clients' reports were lost.

| Commit 0b31a13 | 1.2M operations/s | 2.4M operations/s |
|---|---|---|
| Write p50 / read p99 before the power loss | 110–231 / 190–582 ms | 0.6–1.3 / 1.2–3.7 s |
| From 3 s on, read p99 of each second | 135–598 ms, and once 1.7 s | 3.6 s to over 24 s |
| `UNAVAILABLE` or `INDETERMINATE` | 726 of 130M | 0.24% |
| Wrong answers | 0 of 34M | 0 of 27M |

The machine that lost power alone had an 8 GB disk, too small to compact its 4.6 GB of data.

The second run, at 114 per machine and the hot hub, was saturated before its fault, with 22–43% of each machine idle.
Probes beside it took 13 ms at the median, so five round trips explain about 65 ms of a write, but not 0.6 s.
Untested causes: the single-threaded tunnel (81% of a core at 100 per machine in the cluster of six), the
clients' 20% of steal time, and the nearly full loop device of the machine that lost power. The comparison
with pacing turned off was not run.

In the first run the restarted node reported a pause 9 s after its start, and reset stalled
connections from 8 to 18 s. No other node reported a stall. Cache warming and its disk are the suspects; there is no profile.

## The peak on 4-core machines, repeated

Two clusters of 48 machines loaded 1.02B edges completely, and lost a machine at the peak with no failure
but its clients' closed connections (`docs/scaling.md`). No node reset a stalled connection. The restarted
node was still warming its cache and key filter 30 s later, with 0 to 20% of its time idle; the p99 did not
show it. Its 8 GB disk kept at least 2.4 GB free in the samples read, with three or four low-space compactions.

The second load took 95 s for its last 5%, the hub, and fell to about 300,000 links a second. That was not investigated.

On the first cluster, two later runs without a fault reported 982 wrong answers. Those printed were adds and
removals that returned 0. Each client had either none or dozens, although the clients shared their servers. The cause was
the driver. The standard and the hot-hub process of a client stored their write counters under one key, so
the later one erased the other's, and the next run repeated edges. Six local clients reproduced it in three
of three later runs, and in none with a key for each workload. The same sequence on the second cluster had
no wrong answer among 109M.

A last run there added the history recorder, on 12 of the nodes, to the peak and the hot hub. One machine was
isolated for 7 s and another lost power. The checker found no violation in 904,782 operations.

## What bounds it now

At saturation on 48 machines, the median machine spends 1.5 cores in Hivegraph and 1.3 outside it, and
still has 0.75 idle; its reactors wait 1.1 s a second for a core. The slowest machine, with up to half a
core of steal time, delays every connection. Not tried: flushing the links that carry Raft more often
than the others (an estimated 15% of a write's latency), and omitting link times from page replies
between nodes (an estimated 10% of the bytes).

## Wrong guesses

- BBR's pacing was suspected first, since latency grew with the rate. Its pacing rates were above
  1 Gbit/s.
- Two early sweeps reported wrong answers, and the scripts explain both. In one, overloaded clients
  were still draining a run while others added the next run's edges ("never added"). In the other,
  one client started before the rest had loaded the graph.
- It happened twice more. After an overloaded run, late clients appear to have written their counters
  into the next, new cluster: in each case the clients without a violation disagreed with all the
  others, and it ended with a barrier before the erasure. Later, clients left from an aborted script
  loaded a second graph into a 100-machine cluster, whose pages then had 33 links instead of 23.
- An apparent congestion collapse on 100 machines was a script that had erased 90 of their disks.
- Spinning idle cores were expected to shorten the network's round trip. They left the median alone
  and tripled the p99.
