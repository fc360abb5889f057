# Tracing the tail, and an even pace for background work

## Problem

`compaction-and-cached-latency.md` blamed background I/O for the log's lower flush rate. On these guests that
was mostly wrong.

## The disk

Four threads each wrote and synced 16 KiB once a millisecond, beside 200 MB/s of one direct operation. One run
of 2.5 s each, on a virtio disk with ext4 and `discard`:

| Beside | Sync p99, ms |
|---|--:|
| Nothing | 0.45 |
| Appends of 256 KiB; of 1 MiB | 0.49; 1.05 |
| Reads of 256 KiB; of 1 MiB | 0.43; 0.81 |
| Truncations of 1, 4 and 16 MiB | 0.60; 1.37; 3.61 |

A sync cost 80 to 90 µs of CPU and about three wake-ups. `RWF_DSYNC`, with or without AIO, saved no CPU. In a
cached cluster at 1.4M operations/s, the device completed writes and flushes with a p99 of about 1 ms.

## Causes and changes

`perf` recorded context switches, block requests and each reactor's `epoll_wait` calls, beside CPU samples.

| Finding | Change |
|---|---|
| The log's thread waited over 2 ms behind a reactor 203 times in 5 s on four nodes, up to the 4 ms tick. | It raises its weight if it may, and a reactor reads its CPU clock in each iteration, which lets Linux end its slice. The count fell to 0, as root. |
| It took 10% of a one-core node. | The sync interval holds the measured cost to 5% of the cores, up to 2 ms. It then took 7%. |
| Eviction was 14% of the iterations over 4 ms, and 2% of all. | It is a scheduled class, whose backlog is the excess over the capacity. |
| Shares followed a sawtooth backlog. | Recurring work starts slightly above its mean share. All work yields while iterations or syncs are slower than usual. |
| Sweeps of unsaved keys doubled an iteration. | Those that no client awaits add a sixth. |

Tables are also truncated in steps of 1 MiB, and spare log segments follow the last 40 s of writes.

## Results

A quarter of the deployment graph on four nodes of one core, 60 s at 30,000 operations/s for each core,
alternately on one data directory. The first pair was traced. The changes were not timed one by one.

| Version | Worst p99, ms | Bytes per write and replica | Disk ratio |
|---|--:|--:|--:|
| 4e40602 | 40.5; 43.5; 66.6 | 1,098; 1,045; 987 | 2.08; 2.02; 2.11 |
| These changes | 22.8; 19.5; **210.9** | 826; 1,005; 850 | 1.99; 2.24; 2.17 |

The cause of the 211 ms is unknown. That run was slow throughout: its closed-loop warm-up took 35 µs for each
operation, against 19 to 26 in the other five, with 0.2% steal time. The runs compacted different amounts: in the first pair the new version
compacted half as much. The cached main number was not measured again. There is no budget of disk bandwidth.

**No gain is shown on the cached graph.** For 20 s at 1.4M operations/s on 18 cores, 4e40602 had a p99 of 35.3
and 24.6 ms. One later run of ee6f224, which has other changes too, had 30.7 ms on a busier machine.

A checkpoint's start still appears in iterations of 5 to 9 ms, in which it collects the outcome tables.
