# Moving leaders off a slow node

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
