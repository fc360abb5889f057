# Where a request's time goes, and what stalls a reactor

## Problem

After the work in `tail-latency.md`, the cluster completed 2.5M operations/s when overloaded, but met
the p99 of 20 ms only at about 0.85M on 40M edges.

## Method

Six nodes of three pinned cores on a 32-vCPU AMD EPYC guest whose host takes back free memory. Its speed
drifted by a factor of 1.5 within minutes, so separate runs could not resolve small effects. Temporary
switches in shared memory changed the variant inside one running cluster, every second or every 75 ms
in random order. Temporary histograms timed each stage. Each reactor logged its iterations of over
2 or 3 ms, and the `perf` samples inside those intervals named the cause.

## The stages

A quiet second at 1.6M operations/s and 8M edges, in ms:

| Stage | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| Log append until durable | 0.93 | 4.4 | 5.4 |
| Read, from the router and back | 0.93 | 3.7 | 6.9 |
| Commit step of a write | 1.7 | 5.4 | 7.9 |
| Whole write | 3.5 | 8.7 | 11.8 |
| Any request, until its reply is sent | 4.4 | 10.8 | 14.9 |

An iteration took 120 µs on average, so the earlier guess that half-millisecond iterations set the
latency was wrong at this rate. Replies leave in request order and a connection has over a hundred
requests in flight. One stalled reactor therefore delays every connection of the cluster.

## Stalls

Iterations of over 6 ms in 14 s, on all 18 reactors and 40M edges:

| Cause | Before, 1.6M/s | With `partial-checkpoints.md`, 1.3M/s | With the two changes below, 1.4M/s |
|---|--:|--:|--:|
| Another thread faults in a huge page | 275 | 13 | 0 |
| jemalloc returns pages | 38 | 22 | 2 |
| Checkpoints and compaction | 32 | 0 | 1 |

- **Huge pages.** Clearing one takes 512 host faults, 8 to 30 ms, and the kernel does not preempt it
  before the next tick or two. Moving that to another thread had not helped, because that thread shares
  the reactor's CPU. A cache now grows by small pages while interactive requests arrive, and by huge
  pages during imports and recovery. Small pages throughout looked slower, in one disturbed run.
- **jemalloc.** Its background thread returned several MiB at a time. Without it, each thread returns
  its own pages in small steps, and a timer covers the idle ones.

What remains is a reactor that is briefly short of CPU, with no single function on top.

## Cache misses on request state

A pointer chase costs 170 ns from 8 MiB on, so the guest has no useful L3, and a pooled object is gone
from L2 by the time of its reuse. The profile showed that as 2.5% in an empty function of
`absl::AnyInvocable`, and 2.5% in the route lookup, which read a key just copied to a cold line.

Pools now prefetch their next objects, the router holds a request inline, and whole replies are
prefetched before they are collected. With 16,000 requests in flight, medians of six seconds each:

| Variant | Operations/s |
|---|--:|
| No prefetch | 1.60M |
| Pools and write callbacks | 1.74M |
| **And waiting replies** | 1.84M |

On a second guest, with iterations held at 500 µs, both together cut the reactors' time per operation
from 11.05, 10.16 and 9.61 µs to 10.06, 9.78 and 9.38.

## Fewer log entries

A leader proposed an entry in every iteration, with one or two commands, although the log syncs once a
millisecond. With two entries in flight it now waits 700 µs or for 2 KiB. At 1.4M operations/s the six
logs took 126 MB/s instead of 158 (one run each). The latency did not change; see the table below.

## No measurable gain

Change of the mean latency at 1.65M to 1.75M operations/s, with a standard error of 3 to 5%:

| Variant | Change |
|---|--:|
| Handle siblings' messages once more before the flush | -5% |
| Forward to siblings after each frame | +10% |
| Send to peers before clients | +1% |
| Sync interval of 0.6 ms; of 1.6 ms | -3%; +5% |
| One reactor carries all traffic for a peer | +5% |
| Minimum iteration of 150 µs | -6% |
| `sched_yield` in each iteration | +8% |
| At most a third of a connection's input per iteration | -4% |
| Entries at least 0.4, 0.8 or 1.4 ms apart | -2%, -4%, -1% |

- A fixed quota of 16 commands per iteration lowered the median p99 from 27 to 19 ms in one run. In the
  next it starved a busy reactor's own clients for up to 400 ms.
- CUBIC and Reno instead of BBR made no difference.
- Unpinned reactors that yield raised the p50 from 7.6 to 13.1 ms.
- A thread that wakes every 500 µs, to force scheduling decisions between ticks, raised it from 21 to
  38 ms.
- Huge pages for all of `malloc` saved 1 to 2% of CPU, and would bring back the stalls above.

## Unloaded latency

A trace of single requests shows 100 to 170 µs for each wake-up of a halted virtual CPU, and 30 to 65 µs
for the send that causes it. A page needs six network hops and on average 1.3 between siblings.
Polling for 300 µs while a reply is due (`experiments/poll-for-replies.patch`) took the p50 from 1.22,
1.05 and 0.90 ms to 1.04, 0.96 and 0.81, for a fifth more CPU. It was not kept. Sending the term check
from the entry node, beside the read, would save two hops and was not built.

## Disks

A 9-minute run at 1.15M operations/s had stalls of 1 to 11 s in a third of its 10 s windows, and a node
reported a stalled log. On another host, a like run wrote 400 MB/s and discarded up to 1.1 GB/s with no
stall, and so did a test without Hivegraph. So the first host's disk was probably the limit. Deleting
2 GiB at once cost a small sync 27 ms there, and deleting it in steps of 4 MiB cost 4 ms.

## Thirty minutes

The first 30-minute run (2b45b94, 1.2M operations/s) had a p99 of 48 ms, and 0.013% of its requests
were refused. Even in its seven quiet minutes, one second in eight missed 20 ms. From minute 18 on the latency
rose without much steal time, and in minutes 20 and 21 requests were refused. Candidates, none tested:

- Disk writes doubled over the run, because a checkpoint rewrites whole values and they grow.
- With little free space, the engine deletes files at once instead of in steps.
- By then most of each cache was in small pages.
- Pages were several times as long, which raises the cost of every read.

`background-pacing.md` continues this entry.
