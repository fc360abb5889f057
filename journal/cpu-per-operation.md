# CPU per operation at saturation

## Problem

60,000 operations/s per core within a p99 of 20 ms leave about 12 µs for an operation of the deployment
benchmark. Commit 4e40602 took 15 to 30 µs, and 498 shards gave about 60% of the rate of 6.

## Method and limits

The machine was a guest with 8 cores and no performance counters, and builds had no compiler profile.
"Deployment" is `run_deployment.py --size 0.25 --cores-per-node 1 --mode saturation`, measured for 10 to
12 s, 18 to 40 s after a restart. "Cached" is three nodes of one core with 4M edges in a closed loop.

One binary completed 34,000 operations/s per core, and 63,000 twenty minutes later with a pause before the
load. So each change's gain is given as its functions' share of timer samples, from one profile unless stated.
A share can overstate a gain, because a cache miss can move to the next reader of the same line.

## Where the time goes

| Share of the deployment's CPU, before | Full memory | Half |
|---|--:|--:|
| Log thread and rescheduling interrupts | 12% | 8% |
| Checkpoint and compaction threads | 9% | 8% |
| Warming and size measurements after the restart | 5% | 9% |
| Eviction and heap compaction | 8% | 9% |
| `io_submit` | 5% | 10% |
| `sendto` | 6% | 4% |

The rest is flat: no other function of a reactor has over about 2%, and most samples are on loads and
prefetches. Even the lookup of a replica among 500 misses the processor's cache. At 130 to 260 ns for a miss
([cache.md](cache.md)), 12 µs are 45 to 90 serial misses, so memory latency is the roofline.

## Changes

| Change | Profile | Before | After |
|---|---|--:|--:|
| Payloads under 1 KiB are copied, not shared through an atomic count | 498 shards: copying and freeing entries | 2.3% | 0.5% |
| Replica lookups are prefetched, and payloads need one pointer less | 498 shards: the two prefetching loops | 2.9% | 1.1%, 1.3% |
| The two newest outcome generations are inline | 498 shards: `prefetch_outcome` | 2.0%, 1.8% | 1.0% |
| Effects are recorded, sent and queued without allocations | Deployment | 1.5% | 0.7% |
| AVX-512 formats `WITHTIMES` pages | Deployment: all page formatting | 2.2% | 1.4% |
| Each bucket of pending patches has a Bloom filter | Half memory | 1.6% | 0.4% |

Three smaller changes were not measured alone: prefetching the applier's last line, prefetching a freed
payload for its reuse, and omitting the lookahead for an entry's last edge.

With all changes and rising offered rates, 498 shards reached 91% and 70% of the rate of 6, and 4e40602
reached 59% in between. The machine's speed changed during these runs, so 80% is not established. A run beside
compilations on another machine gave 22%, after a stall of 2 s whose cause was not found.

### Probation

The eviction hand passed hundreds of slots for each victim, and most victims are recent loads. Those now
wait in a queue of 1/32 of the cache. An unused value is evicted at its end unless the hit density of its class
exceeds that of the hand's victims by a factor. Three rounds of the deployment, each in the order of the rows:

| | Eviction's share | µs per operation | Loads per operation |
|---|--:|--:|--:|
| No probation | 6.0, 6.7, 7.3% | 19.4, 17.6, 16.1 | 0.078, 0.070, 0.082 |
| **Factor 1.5** | 3.4, 4.9, 4.8% | 19.1, 16.8, 15.1 | 0.076, 0.077, 0.094 |
| Factor 1.01 | 4.7, 6.1, 3.4% | 19.5, 16.6, 16.5 | 0.080, 0.083, 0.104 |

It saves 2 to 6% of the CPU, and may cost 7% more loads. With half of the memory it showed no gain: eviction
had 10.6% in one profile. A fifth of that was reading the victims' entries, probably the dirty values that
followers create, which the hand reads again in each revolution.

## What did not help

| Attempt | Result |
|---|---|
| Probation only for loaded values, and only of the classes that the hand evicts (6debe06) | 6.6% against 7.4% |
| Huge pages for the whole heap, with 498 shards | 203,000 to 212,000 operations/s, against 188,000 to 223,000 |

## What remains

- With 192 MiB the cache gets about 85. The reserve takes 24, filters and indexes 18, and the program 15. An
  operation needs 0.39 loads.
- Tables that were written with that little memory have partitioned filters. Their lines are not prefetched,
  and they took 4 to 6% of the CPU.
