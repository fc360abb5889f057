# Holding the rate through compactions

## Problem

Runs of 10 s met the p99 of 20 ms at 1.7M operations/s, but 30 minutes at 1.2M did not
(`reactor-stalls.md`). In a run at 1.5M, the mean write took 4 to 5 ms for a minute and then 9 to 50 ms
for half a minute, in a cycle of 90 s. Compactions took 0.5 of the 18 cores in the first phase and 1.6
to 2.1 in the second. Their pace followed only the backlog. So a full compaction crawled until 36 more
runs had arrived, a second compaction started, and both then ran at the fastest pace.

From minute 16 on that run fell behind, and by minute 19 it had nearly filled the disk. The guesses
that longer pages or small memory pages were the cause were wrong: between compactions, minute 11 was as
fast as minute 1.

## Method

Six nodes of three pinned cores on the guest whose host takes back free memory; the driver had six
cores, and compilers often ran on the other eight. Every 60 to 100 ms, each temporary switch took a
random value, independently of the others. A regression over about 1,000 such windows gave each switch's
effect on the time from a request's arrival to its reply. The standard error is 0.7 to 1.7%. One run
had five switches that were not compiled in, by accident, and showed them between -0.6% and +2.6%.

## Latency is linear in background work

At 1.8M operations/s, relative to a fixed urgency of 0.3:

| Variant | Background work | Mean latency |
|---|--:|--:|
| Urgency 0.7 | +36% | +17% |
| Urgency 1 | +56% | +27% |
| At each pause, move to the CPU whose reactor has the shortest iterations | -21% | -10% |
| At each pause, move to the next CPU | -47% | -16% |

Moving the thread looked like a gain of 7 to 17% in three runs, and in the first two the work was not
yet counted. It only makes the thread slower, and all four points lie on or above one line. So the only
remedies are less work and a steady pace.

## Changes

- **A pace that follows the write rate.** The urgency is the committed bytes of the last 90 s, relative
  to 22 MiB/s, divided among the running compactions. A backlog still raises it.
- **64 runs instead of 36**, if the engine has 512 MiB. A merge of 36 small runs took 6 s of CPU and
  freed 12 to 15% of their bytes, beside 11 to 13 s for the full compaction that followed. With 64, no
  such merge ran in the six minutes that were logged. A cold read probes more filters; that cost was
  not measured.
- **Postponed write-backs.** On 40M edges a partition's values are twice the size of its changes. The
  ratio grows with the lists. From 2.5 on, a checkpoint skips the write-back while the partition's dirty
  bytes have nearly stopped growing, up to a change file of five times the log limit. The first
  criterion compared the oldest partition with the mean. A unit test showed that it latches: once
  write-backs stop, all partitions look alike. The price is a longer restart.
- **Size measurements** for splits ran at urgency 0.5 under load. They no longer have an urgency, and
  [can be slow](slow-size-measurements.md).

One run each at 1.5M operations/s, with the same graph and seed. The second and third had 16 GiB per
node instead of 8.

| Version | Length | Compactions in minutes 1 to 6, cores: mean; highest 30 s | Checkpoints, cores | Largest on disk until minute 9, GiB | p99 |
|---|--:|--:|--:|--:|--:|
| Before | 19 min | 1.08; 1.88 | 0.68 | 36 | 672 ms |
| These changes | 13 min | 0.54; 0.91 | 0.41 | 26 | 1,147 ms |
| And the page release of `failover.md` | 9 min | 0.48; 0.81 | 0.34 | 27 | 18.9 ms |

The changes were not timed one by one over long runs. Two shorter runs bear on the pace alone. With a
fixed urgency of 0.5, 120 s at 1.7M had a p99 of 15.9 ms. With the write-rate pace but 36 runs, 70M edges
at 1.5M and 2.7% steal time still had two compactions at once, 0.9 to 1.9 cores, and a p99 of 80 ms.

The p99 of the second row is that of one collapse of 20 s, in which mostly writes were slow. The first
run collapsed in the same seconds, which suggested a coincidence of hot keys. The third run logged
slow syncs, waits for log segments and long commit queues in order to find it, and had no collapse. Other
traces on this guest showed syncs of up to 690 ms on all nodes at once, so the disk is the probable
cause. It is not proven.

## Small changes

Change of the mean latency, one figure for each run, at 1.5M to 1.8M operations/s:

| Variant | Change | Kept |
|---|--:|---|
| Sync interval of 0.6 or 0.7 ms instead of 1 ms | -6.5%, -8.2%; -0.4% when saturated | 0.65 ms, from three reactors on |
| Sync interval of 1.4 ms | +6.7% | No |
| Pool 8 MiB of reply buffers instead of 1 MiB | -2.5%, +0.4% | Yes: page faults in these buffers had stalled reactors 37 times in 15 s |
| Format a page when it is sent (`experiments/deferred-page-formatting.patch`) | -0.6%, -1.3%, -0.2% | No |
| Read the thread's CPU clock in each iteration, so that the scheduler acts between ticks | -3.6%, -1.1%, +1.0% | No |
| Handle siblings' messages again before the flush | -2.1%, +0.8% | No |
| Poll the sockets then too | -2.8% | No |
| Minimum iteration of 200 µs; of 300 µs | +10.5%; +23% | No |
| Flush to peers at most every 300 µs; 500 µs | +9.5%; +19% | No |
| Background slices of 50 µs; of 250 µs, instead of 100 | +1.3%; +0.6% | No |
| Move the log's thread to the least busy CPU; to the next | +1.3%; +7.2% | No |

Preparing several log segments in advance was written and dropped, because the instrumented run never
waited for a segment.

Deleting files costs latency on this guest even in steps. Without Hivegraph, the slowest small sync of a
second took 2 to 4 ms in most seconds beside 600 MiB/s of writes, and 10 to 15 ms while six files were also
being truncated.

## Thirty minutes

On dcc8610 at 1.2M operations/s, the latency no longer rises as the graph grows: the p50 is 4.8 ms instead
of 10, nothing is refused, and 7% of the seconds miss 20 ms instead of about 60%. That run had less steal
time and twice the memory limit. Its p99 is still 45 ms, because one minute had stalls of up to 3 s, which
resemble the collapse above. It had no instrumentation.

## The late stalls

The disk was a wrong guess, at least for the next run. A separate process synced the same disk 45 times a
second, and its slowest sync in 30 minutes took 23 ms. The run, at 1.2M, still stalled in minutes 23, 24 and
28, and had a p99 of 23.3 ms. In two of those half minutes, checkpoints took 0.56 cores instead of 0.4 for
the same bytes. Waits for log segments, heap evacuation and the driver's hash tables were suspected from
reading the code. A cluster aged for 12 minutes at 2M did not stall in 4 minutes at 1.2M.

A run at 1.0M with a continuous profile stalled in its last minute, for 0.6 s:

| Measure | Minute 16 | Around the stall |
|---|--:|--:|
| Data directories, GB | 23 to 28 | 42, their maximum |
| Clearing new pages, share of checkpoints; of compactions | Not among the top 14 | 46%; 41% |
| Compaction output per core, MB/s | 140 | 102 |
| The slowest reactor's wait for its core | | Up to 52% |
| Page faults of a reactor, per second | | Up to 40,000, and 45% of its time |

The first access to 2 MiB takes 0.1 to 0.4 ms on this guest, or 10 to 16 ms if the host has taken that memory
back. Tables are written through the page cache, so background work slows when they outgrow the memory in
recent use. The likely sequence is that its backlog then raises its urgency, several such threads share one
reactor's core, and the requests that queue need new buffer pages too. Only this stall was profiled.

Not tried: direct I/O for checkpoints and compactions while the cache holds all data (`storage-engine.md` has
its cost to cold reads), and one budget for all background threads of a core.

That run's p99 was 22.8 ms, with five minutes at 1 to 3% steal time. A third at 0.8M met 8% steal time, and had
154 ms. A lower rate does not help on this guest.
