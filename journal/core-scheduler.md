# One scheduler for each core

## Problem

Each kind of background work had its own rule: compactions a rate relative to 22 MiB/s, transfers and
warming a quarter of their rate above 20,000 requests/s, checkpoints an urgency, space reclamation a pause
of 25 times its duration, and bulk writes their own detection of load. The constants were fitted to one
machine and a cached graph. Each thread paused by itself, so four of them could take most of one reactor's
core; `background-pacing.md` traced a stall to that. None of the thread pacing ran in the simulator.

## Options

These were compared by argument; only the last was built.

| Option | Weakness |
|---|---|
| `SCHED_IDLE` threads | A batching reactor has almost no idle time even at a third of its capacity. An unprivileged thread cannot leave that class when its backlog grows, and it can hold locks that a reactor needs. |
| All background work on the reactor, as in Seastar | RocksDB's compactions and table writers block. |
| Charge elapsed time, which includes waits for the disk | It also includes being preempted, so work gets least when it is most behind. |
| **A token bucket of measured CPU time for each class and core** | The disk is governed only indirectly, through the log's sync latency. |

## Design

- A class's guarantee rises with the square of its backlog. That is a proportional controller, so the
  share settles where the work keeps up, on any processor, and no rate is configured.
- Spare time is found as in congestion control. The signal is the iteration time weighted by the
  interactive requests in it, so long iterations of pure bulk work do not count.
- Threads keep pausing between slices of 200 µs, and are pinned to the core that they are charged to while
  it has interactive load.
- The request path gains two clock reads for each iteration, and loses an atomic counter that all reactors
  shared.
- The simulator gives each measured step a nominal cost, so jobs wait for their turn there too.

## Results

A quarter of the deployment graph on four nodes of one core and 384 MiB, at 15,000 operations/s for each
core, one run with 3.7% steal time. From second 30 to 80, compactions took up to 21% of a core, checkpoints up
to 12% and scrubbing up to 9%, and their sum was at most about 25%. The write p99 of those seconds was 11 to 45 ms,
mostly 13 to 22. In the last five seconds, nearly without compactions, it was 17 to 35 ms.
The scheduler's own gain was not isolated.

An earlier run, of commit f86e476 at 20,000 a second with 10% steal time, stalled for 3 s four times in
150 s. The cause was not found. The seven-minute run below had no such stall.

**The p99 of 20 ms through a compaction is not shown.** At 20,000 operations/s for each core, with 157 replicas
on each reactor and 1% steal time, the cores were 95% busy. The worst class had a p99 of 20 and 23 ms in the
first two minutes, and of 27 to 35 ms in the next five. In the sampled part of those, a node's compactions
took 4 to 13% of its core, and the run compacted the size of the data once. No request failed, and no second
exceeded 78 ms.

## What it does not replace

- The size of a bulk write's slices follows their end-to-end latency, because their cost arises on other
  nodes. Only the detection of load is the scheduler's.
- The intervals between log syncs and between peer batches delay requests, not background work. The log's
  thread took 15 to 19% of a core in the run above, at 1,000 syncs a second. Deriving its interval from the
  measured cost of a sync would trade that for latency, and was not tried.
