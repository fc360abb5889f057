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

## A much lower limit

A start still read the whole log before it applied any entry, and wrote no checkpoint until it had applied all. At a limit
of 128 MiB, a long log took 139 MiB, and a short one that changed 200,000 lists took 212 MiB.

- If the log exceeds the cache and the memory for Raft entries, the start replays it in steps, before it opens any port.
  Each step builds a store without a network from the next part of the log, applies the committed entries and writes a
  full checkpoint. A store that has not started writes nothing to the log, so its later records still follow without a gap.
- Any replay pauses for a checkpoint when its dirty values exceed the cache. That checkpoint releases no log, because
  the right half of a split that is still to be replayed has records and no replica.

The two restarts now peak at 94 and 113 MiB, in one run each. Reading Raft entries from disk on demand would have changed
every user of the log. If a table or a replica is damaged, or the disk is full, the start reads the rest of the log at once.
The unapplied entries that a checkpoint holds are always read at once.

**Partly open.** An independent test killed a node during a bulk load of small edges. At a limit of 128 MiB the restart
peaked at 125 to 142 MiB instead of 183, and took over 100 s instead of 39, on contended CPUs. Halving a step's limit of dirty
values gave 152 and 164 MiB, so that is not the cause. The state machines' states, which each step loads and saves whole, are
suspected. `test_bulk_load_is_replayed_within_lower_limit` is expected to fail.

## Tests

`test_log_stays_bounded_while_checkpoint_is_blocked`, `test_lowered_memory_limit.py` and
`ResumesAfterCrashBetweenGroups`. Three tenths of the simulator's starts replay any log above 2 KiB in steps.

## Cost

Writes now wait for a slow engine, and time out or get `OVERLOADED` if it stays slow. A restart with large change files
makes more commits. A replay in steps uses one core, and took 3 s for 120 MB. The effect on peak throughput is unmeasured.
