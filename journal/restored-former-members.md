# Restored former members end a current voter's quarantine

An independent test of restores found this in 3 of 3 runs. It is open, and the previous release has it too.

## Symptom

Nodes A, B and C were copied while they held a shard, which then moved to C, D and E. Only C and D received 200 writes.
With D down, A, B and C were restored. C and E elected a leader at once, and every node returned the old values. When D
returned, its replica went to `superseded/` with those writes.

## Cause

By reading, `Quarantine` asks the voters of the restored log's configuration. The reports of A and B, which are
quarantined themselves, complete that set. C leaves its quarantine with the vote floor of its copy, and then votes
under the same replica ID in the current configuration.

## Status and test

C's node has the newer route by then, so the quarantine could last until the voters of the newest known configuration
have reported. That fix has not been attempted.

`KnownIssueRestored/FormerMembersTest` in `tests/cluster/restored_replica_test.cc` expects the stale read and a lost
write. In its schedule D's history prevails, so the write from D's absence is the lost one.
`Intact/FormerMembersTest` restores only C, and loses nothing.

## Former members that reach no other node

The same independent test moved all three replicas, and started the three restored nodes while the four others were paused.
They returned old values, and acknowledged writes that were then lost. If their obsolete shard split meanwhile, its
greater epoch won, and all seven nodes returned old values.

By reading, a group whose voters are all quarantined waits for no other member, unlike a sole voter. This is open too, and
no fix has been attempted. `IsolatedFormerMembersNeitherServeNorSplit` in the same suites expects both failures.
