# Moving leaders off a slow node

[last-resort-refusals.md](last-resort-refusals.md) revises this.

## Problem

Replies on a connection are ordered, so one slow leader delays the clients of every node. With one node of
three stopped for 20 ms of every 60, release 0.1 kept that node's leaders, and the other nodes' p99 stayed at
28 ms ([network-benchmark.md](network-benchmark.md)). A node whose table reads hung kept its leaders too,
because only the log was monitored.

## Options

| Option | Result |
|---|---|
| Routers time each leader's replies | Not built. It costs time on the request path, and a write's latency includes other shards. |
| Followers campaign against a slow leader | Not built. An election costs more than a transfer, and one bad link would start it. |
| **A node samples its own delays and compares them with two peers'** | Chosen. It needs no agreement, and it names the resource. |

The margins in [the manual](../docs/placement.md#slow-nodes) are judgments, not fitted values.

## Result

One run of `benchmarks/run_network.py --mode slow-node --scale 0.1 --nodes 3 --cores-per-node 1`, on a
machine that also ran compilers. The node had no leaders from the sixth second on. The other nodes' p99 in
each second of the fault was 31, 31, 30, 37, 30, 31, 17, 11, 10, 15, 22, 19, 16, 11, 13, 14 and 22 ms, and
then 8 to 10 ms, as before the fault. [regression-check.md](regression-check.md) has later runs.

## What failed

- Peers first reported their medians. When all disks slowed at once, the node whose median rose first gave up
  its leaders. Peers now report their second greatest period.
- A fourth resource, the age of the oldest table read, detected hung reads in the simulator and moved three of
  four leaders. The transfer request of the shard with the blocked entry failed. Handing over as a shutdown
  does left that shard without a reachable leader, for a reason that was not found. Both were removed, so
  a node whose table reads hung kept its leaders, until [hung-disk-operations.md](hung-disk-operations.md).

Two slow nodes of three keep their leaders too.

Saturated nodes were first taken for slow ones, and handed their leaders to cold peers in turn. Commit d4cbc79
adds the filter that [regression-check.md](regression-check.md) measures.

# Second design: delays relative to load

## Problem

On 24 shared machines, nodes declared themselves slow about 100 times in 21 minutes, and each gave all of its leaders
to cold replicas. A node's background threads made it "slow", because only the reactor's CPU time counted as its own.
Slow reads were not measured at all.

## Options

| Option | Result |
|---|---|
| Count reads in `DiskOperation` | Not built. Its counters belong to the process, so the simulator cannot test them. |
| **The store reports each awaited read to the `CoreScheduler`** | Chosen. It is one call for any cache and engine. |
| A lease in the metadata shard limits the evacuations | Not built. The slow node can lead that shard. |
| **A slow node announces a claim, and then counts those of all nodes** | Chosen. It costs one call to each node for a verdict. |
| Maxima of a second, as before | Replaced by means. By calculation, the greatest lateness of a node that runs for 2 of every 8 ms barely exceeds the old margin. |

The thresholds are judgments, checked against the traces below, and not fitted.

## Timelines

`benchmarks/run_deployment.py --nodes 3 --cores-per-node 1 --size 0.07 --rate-per-core 15000 --warmup 5`, which is 42% of
saturation. Each row is one run, on a machine whose other cores ran compilers. The old program is 36f6e7a. The new runs
are of development builds that also had the new send pacer, but no admission by destination. The fault starts at 0 s.
No checked answer was wrong. Only the old `slow-reads` run ended with `verify`, which was clean.

| `slow-reads` for 25 s | 0 s | 2 s | 4 s | 6 s | 8 s | 10 s | 12 s | 14 s | 18 s | 22 s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Old: goodput, of 45,000/s | 2,208 | 116 | 4,255 | 695 | 471 | 6,711 | 581 | 6,958 | 3,630 | 11,341 |
| New: goodput | 3,518 | 1,849 | 5,347 | 3,082 | 59,915 | 75,512 | 46,390 | 44,955 | 45,219 | 45,146 |
| New: the node's leaders | 35 | 35 | 14 | 7 | 0 | 0 | 0 | 0 | 0 | 0 |

The old program failed 57% of the requests from the fault on and named no node. The new one named it after 5 s, failed
13%, none from 13 s on, and had a p99 of 20.7 ms from 15 s on.

| `slow-cpu`, p99 in ms | 0 s | 4 s | 8 s | 10 s | 14 s | 18 s | 20 s | 22 s | 24 s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Old | 1,180 | Failures | Failures | 47 | 35 | 40 | 82 | 91 | 133 |
| Old: the node's leaders | 53 | 53 | 0 | 0 | 0 | 0 | 4 | 3 | 0 |
| New | 1,753 | Failures | Failures | 57 | 62 | 57 | 67 | 49 | 61 |
| New: the node's leaders | 63 | 63 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

Both named the node after 5 s. The old one took it for recovered after 19 s, and the new one did not. The steps cost
failures: 1.3% against 0.7%. **Neither reaches 20 ms.** A third of the clients enter through the starved node, which
uses all of its quarter without any leader. One run with `--bypass-slow-node` had 113 ms, with two nodes doing all work.

In the old program's `absent-node`, the survivors won 29 and 18 of the lost leaders, so elections needed no change. They
failed requests for 8 s while their caches were cold. After the return, the p99 was 12 to 71 ms for 13 s.

## Under heavy steal

Three alternating pairs of fa7a99c and this design ran on six nodes of one core, with 20M edges and 15,000 operations/s
for each. The host withheld 17 to 28% of the CPU time, and every run failed 48 to 81% of its requests, from before the
event. So they compare only the verdicts under overload.

| | fa7a99c | This design |
|---|---|---|
| Seconds until `slow-reads` is named | Never, three times | 7, 5, 6 |
| Seconds until `slow-cpu` is named | 9, 19, 20 | 6, 6, 8 |
| Other nodes named in those six runs | 1 | 0 |
| Nodes named in `grow` | Unknown, 2, 5 | 0, 3, 1 |

Afterwards a peer with under 80% of a node's CPU time ceased to be evidence about `scheduling`, on the guess that
saturated nodes had been compared with the new ones. That was not measured again. `verify` was clean after the last three runs.

## What failed

- The first version named a healthy node during the saturated warm-up. It waited 50 ms for reads and its peers 2 ms,
  at 1.1 to 1.4 times the load of one of them. In a closed loop all queueing gathers at the busiest node, so no power of the load ratio
  explains it. A deep queue now counts only together with a low throughput. The price is that a disk which still
  completes as many reads as its peers', and over 2,500 a second, is not named.
- That node then held the only evacuation for its 60 s, while another was starved, and 34% of the requests failed. A
  claim now ends the first hold time of nodes whose delay has ended.

## Not done

- A mildly slow node can hold the evacuation that a much slower one needs.
- A slow node keeps its clients.
- The gains of the steps, the limit and the gradual return were not measured separately. Deterministic tests show each mechanism.
