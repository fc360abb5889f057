# Pacing reads from pipelined clients

At 60,000 operations a second per core, `recv` used 12% of the CPU time. Bare TCP acknowledgments, which the kernel
sent during those calls, were 7.2%. A reactor read each connection whenever a few requests had arrived.

A connection with pending requests is now read after its next write, or after a quarter of its recent latency,
limited to between 0.2 and 2 ms (`ReadPacer`). The reply then carries the acknowledgment. A connection without
pending requests is read at once, so clients that do not pipeline are not delayed.

## Results

The setup was that of [cheap Raft groups](cheap-raft-groups.md#results), on a busy machine.

| Median latency, ms | Before | After |
|---|--:|--:|
| Adds, with only this change, two pairs | 5.8 and 9.1 | 5.3 and 6.4 |
| Pages at 150,000 operations a second, all changes, one pair | 5.6 | 1.8 |
| Adds in the same runs | 7.4 | 3.0 |
| Pages at 3,000 operations a second, all changes, one pair | 0.35 | 0.33 |
| Adds in the same runs | 0.77 | 0.72 |

The 99th percentile at 150,000 operations a second did not improve: it was 55 ms before and 59 ms after.

## It does not cause the deployment benchmark's tail

Three alternating runs of 15 s of `8b0d120` on an idle machine, at size 0.25 and 50,000 operations a second per core,
with under 0.05% of steal time:

| | p99, ms | p50, ms |
|---|---|---|
| With pacing | 26.1, 22.8, 22.8 | 6.3 to 6.9 |
| Without | 23.3, 32.0, 23.8 | 7.3 to 8.6 |

[Checkpoints](paced-checkpoints.md) were the cause.

## Open question

On a second machine at 90,000 operations a second per core, which was near saturation, 4 of 6 runs with pacing had
`OVERLOADED` errors. The runs without pacing reported none. The cause is unknown, and the other results of those runs
were lost. Repeat that comparison first if refusals appear below saturation.
[last-resort-refusals.md](last-resort-refusals.md) has the probable cause.
