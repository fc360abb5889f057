# An earlier recovery superseded a later one

An independent test of recoveries found this.

**Symptom.** One node of three ran `shard recover` and was then lost. A second node returned with a damaged log, ran
`shard recover` too, and acknowledged 200 adds. When the first returned, those went to `superseded/`.

**Cause.** Cluster time ordered recoveries that have no record of each other. It restarts at zero if every running node has
retired its store, and [advances](time-after-recovery.md) only after the plan is made. A long downtime has the
same effect, because a restart counts at most 5 s.

**Fix.** The epoch comes from the coordinator's wall clock, as seconds since 2023, or from cluster time if that is greater.
The origin is fixed because no store records the cluster's creation. Each plan waits for 1 s, since two
consecutive recoveries could otherwise get one epoch. The wait precedes the survey: an independent test found that a wait after it
superseded a majority that had returned meanwhile, with up to 69 acknowledged adds. Waiting only for the next whole second made commands on two nodes
collide, and both failed.

**Tests.** `RecoveryOrderTest` and `test_returning_node_does_not_supersede_a_later_recovery`.

**Cost.** Each attempt of a recovery, and its final check, takes 1 s longer. The formats are unchanged. A recovery by an earlier release
still uses cluster time, so it gives way to any recovery by this one that it has no record of. A restore test's recovery now
outranks the cluster's earlier ones, so only [fork detection](recovered-forks.md) protects a recovered cluster, as it does any other.

## Still open

The earlier recovery prevails if the two wall clocks differ by more than the time between the recoveries, even where cluster time
would have ordered them correctly. No rule can decide this: the same disks and messages result from correct clocks and the
opposite order. `LaterRecoveryPrevailsIfTheWallClockOfTheEarlierWasAhead` is the expected failure.

An independent test of the fix found a second case, which the fix introduced. After a recovery whose wall clock was ahead, the next level is always
the known one plus 1, until the clock has reached it. Two further recoveries without a record of each other then tie, and each range
can keep either history. Adding cluster time instead of 1 would move the level further ahead with each recovery, and make the original
bug permanent. The fix stays because that bug needed no wrong clock and only two recoveries.
`RecoveriesAfterOneWithAWallClockAheadGetIncreasingLevels` is the expected failure.

The same test ran `shard recover` on a lost node's own disk in isolation, after the real recovery, and then returned that node. It superseded
the cluster in every run; with cluster time that depended on the node's uptime. The disks cannot show which recovery the operator meant, as with
[recovered forks](recovered-forks.md). Decommissioning the lost node first prevented it, and the manual now says so.
