# Placement

## Problem

Throughput is set by the busiest reactor, so leaders must be even per reactor and not only per node.
A hub adds hundreds of small shards to one parent's three nodes, and these must spread without
displacing the few large shards that carry the traffic. Repair has to work without the metadata
shard, and no node may hear from all others.

## Design

Each node decides for the shards that it leads (`src/cluster/placement/policy.cc`, a pure function).
It knows the loads of those shards' voters and of its gossip peers. A move must reduce the sum of
squared reactor and node loads by a margin, so moves cannot cycle. A central planner on the metadata
leader was not built: it would stop repair when that shard is down.

## Options tried

Each row disables one mechanism in the fixture of `tests/cluster`, over simulator seeds 1 to 5. Loads
are shares of the hash space per reactor, as multiples of the mean.

| Scenario | Variant | Result | With the mechanism |
|---|---|---|---|
| 9 nodes, 30 sub-partitions split off one shard | Every shard counts as one | Leaders 0 to 3.0, replicas 0.13 to 2.04 | 1.00 for both |
| 6 nodes of 3 reactors, all restarted | Greedy leader transfers only | Leaders stuck at 0.5 to 1.5 in 3 of 5 seeds | 1.00 in all |
| 3 nodes grow to 9 | No splits on growth | 24 to 27 moves, leaders 0 to 1.5 | 100 to 110 moves of a quarter of the size, leaders 0.75 to 1.13 |
| 3 nodes grow to 9 | No check of the gain after reserving | 117 to 309 moves | 100 to 110; the minimum is 96 |

- **Weight by hash range, and groups.** Counts let small shards push large ones onto a few nodes.
  A hashed shard therefore weighs its share of the key space, and each hub is balanced separately by
  count. Measured bytes were rejected without a trial: they are estimates that jump at a split, and
  any noise moves data in a cluster that is already balanced. Bytes only break ties.
- **First voters.** Greedy transfers stop at loads of 3, 2 and 1 when the first and the last reactor
  share no shard. While the voters are healthy and their first-voter loads are equal, leadership
  returns to the first voter, which restores the layout of `init`.
- **Splits on growth.** Twelve shards cannot give 18 reactors a leader each. A shard splits when it
  exceeds half of a reactor's share.
- **Reservations.** Leaders that act on the same reports overshoot together. Both nodes of a move
  count it from its start, and the leader recomputes the gain from their answers.
- **Load.** A shard whose request rate is at least twice what its weight predicts, for 60 s, counts
  as that many leaders. Hot keys that change every 10 s never reach that. Only unit tests cover this.

## Scale

Simulator, one reactor per node, 10 failure domains, dead-node timeout 3 s. Times are simulated.

| Nodes | `init` | Change reaches all | Repair of a lost domain | Most replica peers, before and after | Idle batches sent per second, busiest node |
|--:|--:|--:|--:|--:|--:|
| 10 | 0.90 s | 70 ms | 3.4 s | 4, 6 | 42 |
| 100 | 0.87 s | 111 ms | 3.4 s | 4, 9 | 50 |
| 300 | 0.92 s | 151 ms | 3.4 s | 4, 11 | 59 |
| 1,000 | 0.98 s | not measured | not measured | 4 | 63 |

The run with 1,000 nodes hit its limit of 400 s of real time before the repair ended.

Real processes, one run each, on a 32-core machine with a load average of 50 to 90:

- An idle node of five used 0.6% of a core with 13 replicas, and 1.2 to 1.4% with 1,055.
- Growing from 3 to 9 nodes with 2M edges, under 20,000 operations/s, settled in 7 s. Six
  decommissions in turn took 18 s. No request failed and no checked answer was wrong.
- A hub of 4.3M followers on 9 nodes had 32 sub-partitions after 63 moves, and each node held 0.94 to
  1.03 of its share.

## Mistakes

- The shard that holds the tail of a hub starts inside the list but extends over other hashes. It was
  first counted as a sub-partition, so its share vanished from its nodes and large shards moved to
  fill the gap. A range is now in a spread group only if it lies within one hash.
- Listing the replicas visits every reactor in one coroutine. When the other reactor ran the
  continuation before the coroutine had suspended, the coroutine stayed on its thread and used the
  other reactor's store. Nodes crashed or stopped sending. The simulator has one thread and could not
  show it; 60 hubs splitting on a loaded machine did within seconds. `switch_to` now always suspends.
- Gossip first only pulled, and a new node announced itself once. If that message was lost, no ring
  included the node and its shards were never repaired (about one simulator seed in 2,000). A pull
  now also counts as an announcement.
