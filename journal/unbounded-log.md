# The log had no bound behind a slow checkpoint, and a restart loaded all of it

Found by an independent test of storage.

## Symptom

| Case | Peak of the restart | Limit |
|---|--:|--:|
| Overwrites while compactions were slowed to 1 MiB/s | 850 MiB | 256 MiB |
| A kill with `--memory-mib 4096`, then a lower limit | 531 to 620 MiB | 256 MiB |

## Cause

Only dirty memory held writes back, and overwrites of a few keys never reached its limit. A start then read all change
files at once, and held the log three times: as entries, as dirty values and as their change lists.

## Fix

- A reactor stops applying entries while its unreleased log exceeds its share of twice `--checkpoint-log-mib`, plus up
  to 32 MiB if the cache is that large. Leaders then fill their queues and refuse writes, and followers withhold their
  acknowledgments. Those queues, of 128 KiB to 8 MiB for each shard, come on top of the limit.
- A start ingests the change files in steps of whole groups, within half of the cache's size. Each step commits
  with the extents that remain.
- A replay that fills half of the cache frees the entries that it has applied, and one that fills all of it stops
  recording change lists.

In one run of the first case, with a factor of three instead of two, the restart peaked at 88 MiB.

## What remains

A start still reads the whole log before it applies any entry, so it needs the log's size plus about 50 MiB. That fits
the limit with which the log was written, but not every lower one. The last change above was the attempt to close
that gap: it lowered one such restart from 332 to 139 MiB, at a limit of 128. A complete fix needs Raft logs that are read
from disk on demand, and checkpoints during a replay. `test_log_is_replayed_within_lower_limit` is expected to fail.

## Tests

`test_log_stays_bounded_while_checkpoint_is_blocked`, `test_change_files_are_ingested_within_lower_limit` and
`ResumesAfterCrashBetweenGroups`.

## Cost

Writes now wait for a slow engine, and time out or get `OVERLOADED` if it stays slow. A restart with large change files
makes more commits. The effect on peak throughput is unmeasured.
