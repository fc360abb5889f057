# What sets the latency near capacity

## Problem

After [paced checkpoints](paced-checkpoints.md), an idle but slow machine still had a p50 of 16 ms and a p99 of 31 ms at
70,000 operations/s per core, which was 73% of its saturation rate.

## Method

Temporary switches in shared memory changed the variant inside one running cluster, in random order. The driver counted
latencies in shared memory for each window, and each reactor recorded its iterations. Unless stated otherwise, the
cluster had three nodes of two cores on a busy machine, on tmpfs with syncs of 0.4 ms, and 145 to 175 replicas for each
reactor. Changes are relative to the other variants of the same round, with standard errors.

## Findings

**A busy reactor is no sign of overload.** It fills its spare time with smaller batches: at 60,000 per core, half of the
time was in iterations under 0.2 ms, and a reactor sent 22,000 batches a second to its peers.

**The median follows the slowest reactor.** It was 14 to 25 times the length of the iteration that a request typically
meets. A reply waits for the earlier ones of its connection, and those visit every reactor. An iteration lasts its
fixed costs divided by the spare share of the core, so a few percent of CPU time matter. Pausing all rewrites, which
took about 9%, changed p50 / p99 from 11.4 / 21 to 5.2 / 10.4 ms at 85,000 per core.

**The log is not the cause there.** On the idle machine, with four nodes on one disk, a write and its sync took 0.5 ms.
Replacing both by a sleep of 0.1 ms changed p50 / p99 from 18.1 / 29 to 16.1 / 26 ms. Far from capacity it matters more:
when other work made syncs take 1.2 ms, omitting them halved the p50 at 50,000 per core. That disk serves one request
at a time, and was 82% busy, about 70% of that with the logs.

## Changes

| Change | Gain by itself |
|---|---|
| A rewrite's step lasts twice its share of an iteration, and copies at least 16 KiB. Steps had 128 KiB and took 430 µs. Its reads and writes have 256 KiB instead of 1 MiB. Both grow with the backlog. | At 90,000 per core the old sizes had a 14 ± 1% higher p50 and a 17 ± 3% higher p99, in 38 rounds. Either half alone was within the noise of an earlier run. |
| The sync pacer assumes a sequential writer after eight batches of one record, instead of one. A busy reactor appends one record in each long iteration, so the bucket was refilled all the time, and syncs took 7.7% of the CPU instead of 5%. | Not measured on a real disk. A fixed pause of 1 ms, which halved the syncs, gave 16.7 / 27 against 18.1 / 29 ms on the idle machine, in 12 rounds, which is near the noise. |
| When releases of the allocator's pages repeat within a second, the stores leave it half of the reserve. On 24 machines near their limit, the releases took 29% of a core, because each freed just enough to avoid a cut. | Neither reproduced nor measured on one machine. **Reverted:** it had no test, and of 24 caches that one pass of reads filled, the smallest took 44% of the memory with it and 56% without. |

Six alternating pairs against `8b0d120` on a busy machine with a real disk showed no change at light load. Cells are ms.

| | `8b0d120` | After |
|---|---|---|
| 500 operations/s: p50 of a page; of an add | 0.49 to 0.57; 1.7 to 2.4 | 0.47 to 0.57; 1.7 to 2.2 |
| Its worst p99 | 3 to 17 | 6 to 25 |
| 1,024 pooled connections at 20,000 per core: p50 | 1.26 to 1.39 | 1.25 to 1.44 |
| Their worst p99 | 9 to 26 | 9 to 28 |

## No gain

At 85,000 per core, in 41 rounds. The present pacing is at a flat optimum: whatever one interval saves, it adds as a wait.

| Variant | p50 | p99 |
|---|--:|--:|
| Poll once more before the flush, as in `experiments/late-input.patch` | -1 ± 2% | +9 ± 5%; -4 ± 3% in another run |
| Read and write a client at most every 1.5 ms, as in `experiments/postponed-client-flush.patch` | +10 ± 1% | +10 ± 2% |
| Do not pace client reads | +9 ± 1% | +6 ± 3% |
| A shard's entries at least 1.5 ms apart, which saved a third of them | +14 ± 1% | +8 ± 3% |
| Batches to a peer at least 0.2 ms apart | +2 ± 2% | +6 ± 4% |
| The first, second and fourth together | +20 ± 1% | +11 ± 2% |
| A pause of 0.5 ms after each sync | +5 ± 1% | +11 ± 4% |

Shorter runs showed no gain from a quarter of the followers' apply batches, from denying rewrites the spare time, from
running their steps only after a short iteration, or from handling siblings' messages again before the flush.

A wrong guess: a closed loop seemed far cheaper than the open loop at the same latency, so the driver's small packets
were suspected. With a p50 of 10 ms, both reached 85,000 to 87,000 per core.

## Not built

- **Log writes by Linux AIO on the reactor.** They would save at most the 5% of the log's thread. But ext4 updates the
  modification time in `io_submit`, which can block, and a hung disk must not stop a reactor. This is from reasoning only.
- **Priority for continuing work, with a quota for new requests.** A hot key slows one reactor for over 100 ms, and it
  needs its long iterations to keep up. A quota would move that wait to its sockets.
- **A link for each pair of reactors.** It would save about a quarter of the waits, and add about as much to each iteration.

## Ten minutes at full size

One run of `88d83f42`, without the compiler profile, on an idle 32-vCPU AMD EPYC virtual machine without AVX-512. Steal
time was 0.03%. The store was loaded in bulk, served 85 s of load, and was restarted.

```sh
benchmarks/run_deployment.py --data-dir data --mode rate --rate-per-core 70000 --warmup 30 --duration 600
```

**It missed the target in its first minute.** No request failed, and none of 93M checked answers was wrong.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Worst p99, ms | 24.1 | 18.9 | 14.5 | 16.9 | 18.9 | 18.4 | 17.2 | 16.4 | 16.6 | 17.9 |

The first 75 s had a p99 of 21 to 28 ms. They followed the saturated warm-up, so rewrites were probably catching up; that
was not measured. One interval of 5 s in minute 6 had a p99 of 110 ms, of unknown cause. The saturated warm-ups reached
129,000 per core right after the load and 99,000 after the restart. The run rewrote the data 3.1 times.

Cells are mean ms of the typical request and of the slowest 1%. The limits are those of the [engine gate](engine-gate.md).

| Stage | Reads | Writes |
|---|---|---|
| `socket` | 0.71 / 1.55 | 0.73 / 1.53 |
| `hop` and `second_hop` | 1.02 / 2.73 | 1.76 / 5.09 |
| `ordering`, `queue` and `confirmation` | 0.30 / 0.69 | 0.54 / 1.71 |
| `log` | | 2.40 / 4.38 |
| `replication` | | 0.99 / 2.37 |
| `stall` | 0 / 0.38 | 0 / 0.77 |
| `earlier_replies` | 4.46 / 17.57 | 0.65 / 7.62 |
| `send` | 0.09 / 0.27 | 0.09 / 0.27 |
| At the driver | 6.90 / 23.62 | 7.51 / 24.22 |
| Limit | 0.03 to 0.16 | 0.45 to 0.75 |

Reactors computed for 70% of the time, sent for 24%, did background work for 5% and were idle for 2%. Other threads
preempted them for 10%. The four nodes' slowest 1% differed by 0.3 ms.

## What stands in the way

The CPU time of an operation and of rewrites. In a profile of 15 s at 85,000 per core, no callback or other thread held
a core for more than 3.3 ms. The longest were the allocator's purges, writes to tmpfs, and the status of all replicas at 1.3 ms.

Steal time cannot be absorbed at this load: one machine with 31 to 37% of it completed under half of the requests.
