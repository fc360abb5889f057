# Writes expired after a recovery from retired stores

**Found by** an independent test of restore and recovery.

**Symptom.** After `shard recover`, reads were correct and `status` was healthy, but writes got
`UNAVAILABLE the deadline passed`. The report included a node kill during the recovery and a split. Neither is
needed.

**Cause.** A node takes its initial cluster time from its current store only. After every running node had
retired its store, cluster time restarted at zero, while the recovered shards kept their shard time. A shard
rejects a write whose expiry precedes that time, so writes failed for up to the previous age of the cluster,
or until a node restarted. The same happened when entries from a retired log extended the replica of a node that
had been down.

**Fix.** `ReplicaReplacer::add_replica`, which installs every recovered replica, advances cluster time to the
greatest time in the replica's state and entries, as a start does. Messages carry it to the other nodes.

**Tests.** `RecoveryTest.WritesDoNotExpireAfterARecoveryFromRetiredStores`,
`RecoveryTest.WritesDoNotExpireAfterRetiredLogsExtendALaggingReplica`.

**Cost.** Writes that are in flight when cluster time jumps can fail.
