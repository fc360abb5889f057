# A second recovery ignores the newer retired stores

An independent test of recoveries found this in 4 of 4 runs. It is open.

All nodes retired their stores, `shard recover` ran, and 300 edges were acknowledged. Within about 1 s, all nodes were killed
and retired their stores again. The second recovery exited with status 0, but used the older stores, so those edges were missing.

By reading, a recovered shard takes writes before its nodes' new identities are in the metadata. `is_replica_of_cluster` then
drops the newer replicas, because it knows none of their members. The store's cluster ID could decide that instead; this fix
has not been attempted.

`SecondRecoveryTest` in `tests/cluster/recovery_replay_test.cc` has the expected failure, and a control with registered nodes.
