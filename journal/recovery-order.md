# Open: an earlier recovery supersedes a later one

An independent test of recoveries found this.

**Symptom.** One node of three ran `shard recover` and was then lost. A second node returned with a damaged log, ran
`shard recover` too, and acknowledged 200 adds. When the first returned, those went to `superseded/`.

**Cause.** Cluster time orders recoveries that have no record of each other. It restarts at zero if every running node has
retired its store, and [advances](time-after-recovery.md) only after the plan is made. A long downtime has the
same effect, because a restart counts at most 5 s.

**Status.** No fix has been attempted. The wall clock's time since the cluster's creation could order them instead.
`test_returning_node_does_not_supersede_a_later_recovery` is the expected failure. It is not strict, because a slow second
recovery can pass.
