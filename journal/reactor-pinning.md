# Releasing pinned reactors

## Problem

On 24 separate machines, pinned reactors waited for a core about as long as they ran, while two or three
cores were idle. But pinning is what made the tail acceptable near capacity (`tail-latency.md`).

## Options

**Never pinning, or releasing whenever a reactor waits beside idle cores.** On twelve tunneled machines at
480,000 operations/s (`link-pacing.md`), a server's unpinned reactors waited *more*: 2.2 to 2.4 cores against
1.6 to 1.8, with 0.9 idle. Their p50 was 70 to 110 ms against 88 to 117, and p99 348 to 901 against 373 to 418.
So an idle core does not prove that a release helps.

**Chosen: a trial.** Once a second a thread reads the reactors' waiting times and the CPUs' idle time. If one
reactor waits a tenth of the time and half a core is idle, all are released for a second. They stay so if the
wait falls by a third, until no core is idle. Otherwise the next trial follows after a minute. All are released
together, because one free reactor would only share the CPU of a pinned one.

## Result

Six nodes of three cores on a quiet machine, 3,000 operations/s per core, and a busy loop on one reactor's CPU.
Three alternating runs gave a p99 of 8.8, 9.0 and 8.6 ms for `36f6e7a`, and 6.7, 6.9 and 6.8 ms with the trial.
The medians were equal. That build had the other changes of `reactor-visits.md` too, so the gain is not isolated.
The trial itself has not run on separate machines.
