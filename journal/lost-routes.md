# The route of a lost split hid the serving shard

**Found by** two independent tests of restores.

**Symptom.** A rollback or a restore of all nodes lost a split. A node that still had its routes returned, and the shard
stayed unavailable on that node or on all of them.

**Cause.** The greater epoch wins in every route table, and nothing ever withdraws a route.

**Fix.** A router that finds no leader for 1 s publishes that route. A leader that sees a route for its keys which its log
does not explain confirms its term, and logs an epoch above it. The lost replicas then look merged away, and are
[saved](unverified-histories.md). Withdrawing routes was rejected, because updates of the tables must commute.

- A quorum of the other route's nodes must follow the leader. The first version lacked this rule, and an independent test
  restored three former members of a shard: both groups raised the epoch in turn, and lost writes
  (`RestoredFormerMembersDoNotSupersedeTheirShard`). A lost route on other nodes therefore still needs `shard recover`.
  The same test read old values from those nodes in their first moment, so a copy now pulls its peers' routes before it starts.
- A leader never passes the epoch of a forced recovery.
- If another shard covers its start key, it raises the epoch only when that shard has no leader, so two never compete.
- If both histories have split, their epochs are equal. The blocked node then publishes its route with a greater version.

**Tests.** The three `ShardServesBesideALostSplit` tests, `NodeWithoutAReplicaRecoversFromTheRouteOfALostSplit`,
`UnrecognizedForkTest` and `test_shard_serves_after_the_holder_of_a_lost_split_returns`.

**Cost.** Each leader looks up its routes every 2 s; the CPU time was not measured. The shard's requests wait until then.
No epoch was raised in 100 seeds of the simulator. Formats are unchanged.
