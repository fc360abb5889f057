# Tracing every request

## Problem

Replies leave in order and every connection reaches every node. With one node stalling, the p99 of the
three healthy ones rose, and the dashboard showed nothing on the stalled one. The server's histograms ended
at a command's result, so they also missed the wait behind earlier replies, which is most of a slow read.
Finding where a write's time went had needed a patched build and one machine's clock.

## Options

| Option | Verdict |
|---|---|
| Trace a sample, and join the nodes' events by ID | A request is known to be slow only at its end, when the other nodes have forgotten it. Not built. |
| Timestamps in replies | Needs synchronized clocks. Not built. |
| Only the server's total in each reply | Names the first leader for everything: also for a slow follower, and for a stalled second leader. Not built. |
| **Durations of all stages, and the longest wait with its node, in every reply** | Chosen. 6 bytes for a plain read, and about 40 for a write. |

## Design

- A trace extends an interval stage by stage, in whole microseconds, so the stages sum to it exactly. A hop is
  the round trip less the receiver's stages.
- It travels in the `Responder`, which every state machine already keeps. On the way back, the router publishes it
  during the response's callback. The graph service thus needs no changes, and a request that a callback sends
  continues the trace.
- A commit is charged to the response that completed the majority. An acknowledgment carries the follower's sync
  time, which tells its disk from its link.
- A second leader replies to the entry node directly, so no node sees both ends of the hop between the leaders.
  That one hop is measured in cluster time.
- A request that waits behind another inherits that one's longest wait as its cause.
- A stalled reactor would blame the nodes whose replies lie in its sockets. It notices its stalls from long
  iterations and late timers, and keeps a 5 ms timer while it has requests.

`tests/faults/test_latency_attribution.py` pauses a leader, a second leader, a follower and the entry node, and
slows a leader's and a follower's disk. Each time the entry node names the right node and stage.

## What was wrong at first

- A paused second leader reported `stall` or `second_hop`, depending on when its next timer was due. It now always
  reports the hop.
- Reads of a hot list named their entry node, because the fetch that they had waited for was not theirs.
- The dashboard forgot a cause after 20 s, while its chart still showed the peak.
- Bands of durations are up to 25% wide. Without interpolation, the typical write was 92 to 98% explained at an
  unchanged load.

## Cost

The estimate was 0.1 µs per operation. The first measurements used the cheapest traffic: a cached graph in 8 shards at
saturation, at 6 to 8 µs per operation, with most requests slow. These figures are from three nodes of one core
on a busy 32-vCPU AMD EPYC virtual machine, without the compiler profile. "Paired" is the median ratio of CPU time per
operation over 40 or 50 alternating runs of 1 s against the commit before tracing; its standard error is 1.4 points.

| Version | Tracing's functions in `perf`, % | Paired, % |
|---|--:|--:|
| First | About 5 | |
| Slow requests sampled beyond 128 in 100 ms; a shorter reply; costs summed in batches | 2.8 | 6.5 |
| 800 samples a second instead of one request in 32; fewer copies | About 2 | 4.6 |

The difference between the whole profiles with and without tracing was about 3% for the last version. No function
has over 0.3%. The rest is in copies of the 96-byte trace and in a request's two additional cache lines.

In the deployment benchmark, the same functions had 1.2% of the profile.

On an otherwise idle machine of the same kind, `f59f6c8` alternated with itself plus the three versions above. Each figure is the
mean of two runs of `benchmarks/run_benchmark.py --scale 0.1 --duration 4 --rate 5000000 -- --saturate --pipeline 64`, on six
nodes of three cores with data in memory. The vCPUs waited under 0.4 s for the host in each pair of runs.

| CPU µs per operation | 1 | 2 | 3 | 4 | Median | Mean |
|---|--:|--:|--:|--:|--:|--:|
| Without tracing | 18.29 | 17.63 | 17.54 | 17.35 | 17.58 | 17.70 |
| With it | 18.62 | 18.85 | 18.69 | 17.28 | 18.65 | 18.36 |

**That is 4 to 6%, so the target of 2% is missed.** The profile understates the cost, and the cost did not fall with a more
expensive operation, as a constant time per request would. The reason is unknown. These runs include the script's
polling of `ADMIN.PROFILE`, which the paired ones do not. Link-time optimization and the compiler profile were not tried.

A later measurement on the slice store compared one build with a build from which tracing was removed. The difference
was 3.1% of the CPU time, over 54 alternating pairs with 8 shards on three nodes of one core. Tracing's functions had
1.3 to 2.3% of the profile. Tracing itself had not changed, and the target is still missed.

## Not done

- A compact trace for reads, which have one or two stages at their leader. It is the next step toward 2%. A switch
  that disables parts of tracing in one binary would show where the cost is.
- If a write's first leader stalls just after it has queued the next step, the second leader is blamed. That was 18 of 651 slow
  requests in one run with 100 ms pauses; the cause is inferred.
- `send` ends when the reactor starts to flush, and so misses the sends of the connections before this one.
- An edge write that its entry node repeats after a backoff keeps only the stages of its last round. The rest counts
  as `routing`.
- Input that backs up in the kernel because the node has stopped reading is not counted.
