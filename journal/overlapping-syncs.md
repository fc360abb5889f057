# Overlapping log syncs

## Problem

A record that arrived during a sync waited for its end. That was 1.0 of a write's 15 ms on the emulated
cluster, and 22% of the write tail on a busy disk.

## Design

A second thread may start a batch beside one that is still in its sync.

- **Order.** The durable position and the completions pass only batches that follow no unsynced one.
- **Staggering.** The second sync starts after half of the mean sync time, and no sooner than the CPU
  budget of `shared-log.md` allows. On a fast disk that budget keeps the syncs serial.
- **Recovery.** A later frame used to prove that an incomplete one was damaged. Now a crash can keep the
  second frame and lose the first. Each sector therefore states how many blocks before its frame were
  unsynced, in five spare bits that are zero in old logs. Recovery drops such a successor and erases it.
- **Limits.** Only batches of one frame, up to 124 KiB and within one segment, overlap. So segment changes
  and large batches keep their old orderings.

The price: a device that acknowledges a sync and then returns the old content goes unnoticed in the last
two frames, if they overlapped, instead of the last one.

## Failed attempts

The first version closed a batch on the writer's thread, as before. In the simulator, where a job is atomic,
no batch was then ever in flight between events, and no sync overlapped: the crash tests passed without
testing anything. A batch now closes on the reactor, after the callback that appended. With the unsynced
count forced to zero, 17 of the 40 crash tests then failed, as they should.

The new timing also failed seed 12 of the old crash test. Its model required record 0 of a new log on behalf
of a reactor that had never appended. The old log fails that model too, with seeds 42, 47 and 99.

## Gain by itself

`benchmarks/run_emulation.py --nodes 6 --sync-ms 2 --duration 0.3`, two runs each:

| | Add p50 / p99, ms |
|---|---|
| Serial | 12.3 / 14.3; 12.4 / 14.6 |
| Overlapping | 11.1 / 13.1; 11.1 / 13.2 |

The emulated disk serves two syncs at once. A device that serializes its flushes gains less.
