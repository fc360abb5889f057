# The shard count of a 40B-edge graph

Simulated figures are from `ScaleTest` in `tests/cluster`, with one reactor on each node, empty shards
and 3,000 hubs. CPU times are the simulator's, divided by the node count. Each is one run.

## Problem

The hubs of a 40B-edge graph hold 28B links. A sub-partition was cut in half at 262,144 links, which
makes about 210,000 shards of under 2 MB, beside about 15,000 others of up to 64 MiB. Every node holds
every route, and several of its tasks visit every replica. On 30 nodes:

| Shards | Memory per node | CPU per node for the splits | Until the leaders were balanced |
|--:|--:|--:|---|
| 39,000 | 62 MiB | 1.4 s | 140 simulated seconds, 3.9 s of CPU |
| 210,000 | 281 MiB | 10.1 s | Not within 80 s of CPU, the test's status queries included |

Placement pauses for longer when a node has more replicas, so its total time grows with the square of
their number.

## Options

| Option | Shards (computed) | Drawback |
|---|--:|---|
| Keep the limit | 225,000 | The costs above, and 9,000 elections when one of 24 nodes fails |
| A limit of 2M links everywhere | 42,000 | A 5M-follower hub has four parts, too few to spread over a small cluster. |
| A limit of 4M links | 28,000 | The same, and a sub-partition's header reaches 512 KiB. |
| **A limit that rises by its base for each 1,024 shards, up to 8 times** | About 42,000 | Older sub-partitions stay small. |

The last leaves every cluster below 1,024 shards unchanged. Only a leader decides on a split, so the
count can come from its own route table. Sub-partitions of 2M links have not been measured under load.

## What else grew with the count

| Cost | Change | Effect |
|---|---|---|
| Each reservation for a move or a leader transfer measured all replicas twice, on both nodes' first reactors. | It adjusts a recent measurement. | Balancing the leaders of 39,000 shards: 26.3 s of CPU per node, then 3.9 s. Spreading 4,000 sub-partitions: 3.3 s, then 1.8 s. |
| Each reactor had its own copy of each route, and the directory had two. | They share one. | Not measured alone. |
| Every node rewrote its directory file up to four times a second while shards changed. | A change of routes alone waits 1 ms for each route. | Computed for 42,000 routes: 25 MB/s, then 0.15 MB/s. |
| Choosing relays copied every route, on a reactor. | It reads at most 1,024. | Not measured alone. |
| A route lookup descended a B-tree of four keys per node: 4.2% of a reactor's time among about 1,000 routes. | A direct-mapped cache by hash bucket | Not measured alone. |

## Running 1,000 nodes

A simulated node took 56 MiB with 39,000 routes, too much for 1,000 of them on the 32 GiB machine at
hand. `NodeOptions::intern_change` lets them share equal route objects, which leaves 32 MiB. Each node
still decodes every change and keeps its own tables.

The run omits the moves that spread each hub. They would publish about 300,000 routes to 1,000 nodes,
which is hours for one thread; they were run with 4,000 shards on 30 nodes. Not tried: publishing only
the last of a move's three configurations.

## Limits that follow the shards per reactor

The 42,000 shards above are 650 replicas on each of 192 reactors, which cost 60% of the cached throughput.
What matters is the count per reactor, so the rule by 1,024 shards was replaced. Both limits now rise by their base
for each shard per reactor beyond four, up to 16 times. The counts below are calculated for 3,000 hubs of
5M to 60M links with exponent 3, and assume that the final limits always applied. With 1 GiB shards nearly
every boundary is a cut of a hub.

| Link limit | Cuts per hub: random order; time order | Replicas per reactor | Parts of a 5M hub |
|---|--:|--:|--:|
| 2M | 5.3; 7.4 | 250; 345 | 4 |
| 4M | 2.2; 2.9 | 100; 135 | 2 |
| 2M until a list has four parts, then 4M | 3.4; 4.6 | 160; 215 | 4 |
| **2M until it has three, then 4M** | 2.8; 3.9 | 130; 185 | 3 |

Shards that were cut while the limits were lower add an estimated 40 replicas per reactor.

Two parts do not spread a hub: both extend over other hashes, and placement has no reason to separate them.
Three did not either, because the single inner part was already balanced within its group. The last part now
counts as a load of that group, so the inner one moves away from it.

An explicit limit no longer rises. Tests and benchmarks need exact limits, and an operator who sets one
means it. Headers of 4M links reach 512 KiB; neither they nor 1 GiB shards were measured under load.

The first limits for the deployment benchmark were proportional to the data per reactor. A hub's cuts are
`2 × links / limit − 1.5`, though, so a quarter-size run had 72 replicas per reactor and was too easy.
