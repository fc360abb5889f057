# A shard without a leader stopped the writes of others

An independent test of failures under load found this.

**Symptom.** A shard lost its majority during a burst of writes. The other shards of its surviving replica's reactor then answered
`OVERLOADED` on an idle cluster, until that majority returned.

**Cause.** Only an applied entry removes expired outcomes, and they counted toward the reactor's limit.

**Fix.** The reactor counts outcomes by their expiry. Recent ones can always use a quarter of the limit.

**Test.** `AcceptsWritesBesideExpiredOutcomesOfAShardWithoutALeader`.

**Cost.** Beside such a shard, or a lagging replica, outcomes can exceed their limit by a quarter: 3 MiB at `--memory-mib 128`.
