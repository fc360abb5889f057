# The replay example lost properties

An independent test of the connectors filled the disks during a replay. To replace an edge's time,
`replay_changes.py` removed it and added it again. The removals succeeded, the adds got `FULL`, and the
program exited with the only copy of the properties. A kill at that moment had the same effect.

**Fix.** The properties are written to a key before the removal, and the key is deleted after the add. Each
change of an edge reads its key, so a restart finds them with any batch boundaries, and parallel replays
leave each other's keys alone. A logged removal discards the key. `FULL` is retried. The program waits for
one deadline at its start, because a killed run's removal could otherwise follow the new run's add.

An option of `EDGE.ADD` that replaces the time would also close the interval in which the edge is absent. It
needs a new step in the edge protocol, and was not attempted.

**Test.** `test_replay_faults.py` ends the example before each of its commands in turn and restarts it, and
injects `FULL` at four points. The old example failed both tests.

**Cost.** One key read for each changed edge, two key writes for each replaced edge that has properties, and
5 s at the start. Not measured.
