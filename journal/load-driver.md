# The load driver

## Problem

The driver must send millions of operations a second to a graph of up to a billion edges, from
several machines, and know the right answer to each. Adds must be new and removals real, because a
write that changes nothing is only a read to the server and would inflate the result.

All figures here are from a shared 32-core machine with a load average of 35 to 90, so they show
CPU costs and gross defects, not tail latency.

## A graph that is computed, not stored

| Option | Outcome |
|---|---|
| Keep the lists in the driver | Not built: 32 GB per client for a billion edges. |
| Pair stubs with a pseudorandom permutation | Not built: it makes duplicate edges, and finding which duplicate holds the time takes a pass over the source's list for every link. |
| Pair stubs with a modular multiplication | Chosen. The multiplier sends the stubs of one target further apart than the largest source degree, so there are no duplicates. The Euclidean algorithm checks that and yields the inverse. |

Time increases with a link's position in its target's list, so a page of a 60M-follower hub costs
the same as any other. `generate - --scale 25` prints its first edges after 0.1 s.

The cost is that the two largest degrees of an edge set multiply to at most half its size: an
account follows at most 230 hubs, and other degrees stop at 2,000 at scale 1. The graph has no
communities, which hashed keys would hide from the store anyway.

## Writes that are always effective

Drawing both ends from Zipf distributions fails on paper: the hottest account would follow all 3,000
hubs within seconds. Using a new account for one end is easy, but makes every add create a list. So
one end is Zipf, and a counter selects the other through a permutation of index differences. Removals
walk a permutation of the edge numbers. Both maps are invertible, so any link in a reply can be
traced to a counter value. The whole state is 2,050 counters, stored in the cluster and reserved
ahead of each run in case the driver is killed.

## Checking

Reads and writes have different hot keys, so the workload by itself rarely reads what it has just
written. Probes do that, as extra load. `benchmark_test.cc` injects eleven defects into a store, and
each is reported.

One thread with 6 connections sent 200,000 operations a second on 0.63 and 0.60 cores in two runs,
about 3 µs each, while comparing 10–12% of the pages with the model. By extrapolation, 12 cores send
3.8M a second; that rate was not measured. The largest item in the profile, 18%, was parsing IDs with
`std::from_chars`. With eight digits at a time it was 9%, but three alternating pairs of runs could
not separate the total from the noise. Checks are capped at a quarter of a thread's time, because a
hot account with a long OUT list must be sorted for each check.

Small batches are expensive on both sides. A 3-node cluster took 126 µs of CPU per operation at
30,000 a second on 64 connections, and 12–15 µs at 200,000 a second on 6. Compare CPU per operation
only at equal rates, connections and ticks.

## Being fair to the peers

The first version of two adapters had stalls that were the adapter's fault.

| Peer | Symptom | Explanation | After the change |
|---|---|---|---|
| Valkey | Worst p99 of 230–760 ms at every rate | A replica answers the request for its offset before it syncs, and volunteers the next report up to 1 s later. `WAITAOF` with a 1 ms timeout, repeated, asks again. | 31–36 ms at 30,000 a second |
| MariaDB | Worst p99 of 2.3–3.5 s at 3,000 a second | `sync_relay_log=1` syncs after every event. Two shared write connections with multi-row statements make a fixed number of events per transaction. | 26–27 ms at the same rate |

Shard counts and the 4 ms batch interval are starting values that have not been swept.
